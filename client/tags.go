package client

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/series"
)

const updateTagsTimeout = 30 * time.Second

// UpdateTags sets the tags in changes on existing streams, and removes those whose value is empty.
// Other tags remain. It returns when that is durable, and no later write of points undoes it.
//
// The update is atomic for each stream. Nothing changes if a stream does not exist,
// or would get too many tags. If a concurrent call causes that, other streams may be updated. It needs the scopes read and write.
func (c *Client) UpdateTags(ctx context.Context, ids []series.StreamID, changes map[string]string) error {
	return c.changeTags(ctx, ids, changes, false)
}

// AddTags is UpdateTags, but fails with CodeInvalid if a stream has another value for one of tags, even from a concurrent call.
// Other streams may then be updated. A node of a release up to 8e01133 replaces the value instead.
func (c *Client) AddTags(ctx context.Context, ids []series.StreamID, tags map[string]string) error {
	return c.changeTags(ctx, ids, tags, true)
}

func (c *Client) changeTags(ctx context.Context, ids []series.StreamID, changes map[string]string, onlyAddsTags bool) error {
	if len(changes) == 0 {
		return series.Errorf(series.CodeInvalid, "no tag is set or removed")
	}
	updates, err := c.planTagUpdates(ctx, ids, changes)
	if err != nil {
		return err
	}
	writer := c.NewWriterWithContext(ctx, WriterOptions{RetryTimeout: updateTagsTimeout})
	defer writer.Close()
	ack := writer.newRequestAck(ctx)
	for _, update := range updates {
		ack.write.AddTagUpdate(writer.layouts.getLayout(update), onlyAddsTags)
	}
	if _, err := writer.submitWrite(ctx, ack); err != nil {
		return err
	}
	return ack.Wait(ctx)
}

// CreateStreams creates those of streams that do not exist, without points. The others keep their names and tags.
func (w *Writer) CreateStreams(ctx context.Context, streams ...series.Stream) (*Ack, error) {
	ack := w.newRequestAck(ctx)
	for _, stream := range streams {
		if err := stream.Validate(); err != nil {
			return nil, err
		}
		ack.write.AddDescription(w.layouts.getLayout(stream))
	}
	return w.submitWrite(ctx, ack)
}

// planTagUpdates returns the streams of ids, with changes as their tags.
func (c *Client) planTagUpdates(ctx context.Context, ids []series.StreamID, changes map[string]string) ([]series.Stream, error) {
	stored, err := c.Describe(ctx, ids)
	if err != nil {
		return nil, err
	}
	updates := make([]series.Stream, len(ids))
	for index, stream := range stored {
		if stream == nil {
			return nil, series.Errorf(series.CodeNotFound, "stream %s does not exist", ids[index])
		}
		if updates[index], err = planTagUpdate(*stream, changes); err != nil {
			return nil, err
		}
	}
	return updates, nil
}

func planTagUpdate(stored series.Stream, changes map[string]string) (series.Stream, error) {
	if _, err := stored.UpdateTags(changes); err != nil {
		return series.Stream{}, err
	}
	update := series.Stream{ID: stored.ID, Name: stored.Name, Tags: changes}
	return update, update.Validate()
}
