package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/internal/platform/requestid"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/series"
)

const (
	updateTagsTimeout = 30 * time.Second
	// An owner that refuses one update discards the later ones, which are sent again up to maxTagUpdateRounds times in all.
	maxTagUpdateRounds = 8
)

// UpdateTags is UpdateEachStreamTags, but returns only the first failure. That has MayBeStored if any stream may have changed.
func (c *Client) UpdateTags(ctx context.Context, ids []series.StreamID, changes map[string]string) error {
	outcomes, err := c.UpdateEachStreamTags(ctx, ids, changes)
	if err != nil {
		return err
	}
	return series.SummarizeTagOutcomes(outcomes)
}

// UpdateEachStreamTags sets the tags in changes on existing streams, and removes those whose value is empty.
// Other tags remain, and no later write of points undoes it. It needs the scopes read and write.
//
// With an error, nothing has changed, as when a stream does not exist, is forbidden to the token, or would get too many tags at the start of the call.
// Otherwise each of ids has its own outcome: its update is atomic, and a concurrent deletion or update can make only that one fail.
func (c *Client) UpdateEachStreamTags(ctx context.Context, ids []series.StreamID, changes map[string]string) ([]series.TagOutcome, error) {
	if len(changes) == 0 {
		return nil, series.Errorf(series.CodeInvalid, "no tag is set or removed")
	}
	updates := make([]series.Stream, len(ids))
	for index, id := range ids {
		updates[index] = series.Stream{ID: id, Tags: changes}
	}
	return c.ApplyTagUpdates(ctx, updates)
}

// tagUpdate has the changes of one stream, and its element of the result.
type tagUpdate struct {
	*series.TagOutcome
	changes map[string]string
}

// ApplyTagUpdates is UpdateEachStreamTags with other changes for each stream. An element of updates has its ID, and the changes as Tags.
// If it has a name, the stream with that ID must have it too.
func (c *Client) ApplyTagUpdates(ctx context.Context, updates []series.Stream) ([]series.TagOutcome, error) {
	outcomes := make([]series.TagOutcome, len(updates))
	pending := make([]tagUpdate, len(updates))
	for index, update := range updates {
		if len(update.Tags) == 0 {
			return nil, series.Errorf(series.CodeInvalid, "no tag of stream %s is set or removed", update.ID)
		}
		outcomes[index].Stream, pending[index] = series.Stream{ID: update.ID, Name: update.Name}, tagUpdate{&outcomes[index], update.Tags}
	}
	if err := c.checkTagUpdates(ctx, pending); err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(pending, hasFailed); index >= 0 {
		return nil, pending[index].Failure
	}
	writer := c.NewWriterWithContext(ctx, WriterOptions{RetryTimeout: updateTagsTimeout})
	defer writer.Close()
	if len(pending) > 1 {
		if err := writer.checkTagPermissions(ctx, pending); err != nil {
			return nil, err
		}
	}
	for round := 1; len(pending) > 0; round++ {
		writer.sendTagUpdates(ctx, pending)
		// The refusal is also that of the updates which the owner has discarded with it, so the streams say whom it concerns.
		pending = slices.DeleteFunc(pending, func(outcome tagUpdate) bool {
			failure := outcome.Failure
			return failure == nil || failure.MayBeStored || failure.Code != series.CodeNotFound && failure.Code != series.CodeInvalid
		})
		err := c.checkTagUpdates(ctx, pending)
		if err == nil {
			pending = slices.DeleteFunc(pending, hasFailed)
		}
		if err != nil || round == maxTagUpdateRounds {
			for _, outcome := range pending {
				outcome.Failure = cmp.Or(series.AsError(err), series.Errorf(series.CodeUnavailable, "concurrent calls have kept changing the selected streams"))
			}
			break
		}
	}
	return outcomes, nil
}

func hasFailed(outcome tagUpdate) bool { return outcome.Failure != nil }

// checkTagUpdates gives each of outcomes the name of its stream, and the failure that its update would have now.
func (c *Client) checkTagUpdates(ctx context.Context, outcomes []tagUpdate) error {
	ids := make([]series.StreamID, len(outcomes))
	for index, outcome := range outcomes {
		ids[index] = outcome.Stream.ID
	}
	stored, err := c.Describe(ctx, ids)
	for index, stream := range stored {
		if outcome := outcomes[index]; stream == nil {
			outcome.Failure = series.Errorf(series.CodeNotFound, "stream %s does not exist", cmp.Or(outcome.Stream.Name, ids[index].String()))
		} else if misnamed := ownids.CheckName(outcome.Stream, stream.BaseName()); misnamed != nil {
			outcome.Failure = series.AsError(misnamed)
		} else {
			_, failure := planTagUpdate(*stream, outcome.changes)
			outcome.Stream.Name, outcome.Failure = stream.Name, series.AsError(failure)
		}
	}
	return err
}

func (w *Writer) getTagLayout(update tagUpdate) *producer.Layout {
	return w.layouts.getLayout(shortenName(series.Stream{ID: update.Stream.ID, Name: update.Stream.Name, Tags: update.changes}))
}

// CheckTagPermissions fails with series.CodeForbidden if the token may not make one of updates, which have their stored names. It changes nothing.
// ApplyTagUpdates includes this check, so only a caller that divides its updates among several calls needs it.
func (c *Client) CheckTagPermissions(ctx context.Context, updates []series.Stream) error {
	checked := make([]tagUpdate, len(updates))
	for index, update := range updates {
		checked[index] = tagUpdate{&series.TagOutcome{Stream: update}, update.Tags}
	}
	writer := c.NewWriterWithContext(ctx, WriterOptions{RetryTimeout: updateTagsTimeout})
	defer writer.Close()
	return writer.checkTagPermissions(ctx, checked)
}

func (w *Writer) checkTagPermissions(ctx context.Context, updates []tagUpdate) error {
	err := w.sendAuxiliaryMutations(ctx, len(updates), func(index int) *Ack {
		ack := w.newAck()
		ack.write.AddTagCheck(w.getTagLayout(updates[index]))
		return ack
	})
	if err == nil {
		return nil
	}
	failure := *series.AsError(err)
	failure.MayBeStored = false
	return &failure
}

// CloseTagRequest is for a server of the cluster. Once it has succeeded, no attempt of the HTTP request of ctx updates
// tags any more, although a late one can select streams that the others have not. It does nothing if the request has no number.
func (c *Client) CloseTagRequest(ctx context.Context) error {
	if _, isNumbered := requestid.GetRequest(ctx); !isNumbered {
		return nil
	}
	writer, ids := c.getClosingWriter(), requestid.ListClosingIDs(c.RangeCount())
	return writer.sendAuxiliaryMutations(ctx, len(ids), func(index int) *Ack {
		ack := writer.newRequestAck(ctx)
		ack.write.AddClosing(writer.layouts.getLayout(series.Stream{ID: ids[index], Name: ids[index].String()}))
		return ack
	})
}

// sendAuxiliaryMutations submits count results of makeAck, and waits for them. It ignores
// the refusals of the owners up to release 0.5.0, for which the kinds of those mutations are invalid.
func (w *Writer) sendAuxiliaryMutations(ctx context.Context, count int, makeAck func(index int) *Ack) (err error) {
	acks := make([]*Ack, count)
	for index := 0; index < count && err == nil; index++ {
		acks[index], err = w.submitWrite(ctx, makeAck(index))
	}
	for index := 0; index < count && err == nil; index++ {
		if err = acks[index].Wait(ctx); series.HasCode(err, series.CodeInvalid) {
			err = nil
		}
	}
	return err
}

// sendTagUpdates sets the Failure of each of outcomes.
func (w *Writer) sendTagUpdates(ctx context.Context, outcomes []tagUpdate) {
	acks := make([]*Ack, len(outcomes))
	for index, outcome := range outcomes {
		ack := w.newRequestAck(ctx)
		ack.write.AddTagUpdate(w.getTagLayout(outcome))
		var err error
		acks[index], err = w.submitWrite(ctx, ack)
		outcome.Failure = series.AsError(err)
	}
	for index, outcome := range outcomes {
		if outcome.Failure == nil {
			outcome.Failure = series.AsError(acks[index].Wait(ctx))
		}
	}
}

// CreateStreams creates those of streams that do not exist, without points. The others keep their names and tags.
func (w *Writer) CreateStreams(ctx context.Context, streams ...series.Stream) (*Ack, error) {
	for _, stream := range streams {
		if err := stream.Validate(); err != nil {
			return nil, err
		}
	}
	streams, err := w.client.resolveWrittenStreams(ctx, streams, false)
	if err != nil {
		return nil, err
	}
	ack := w.newRequestAck(ctx)
	for _, stream := range streams {
		ack.write.AddDescription(w.layouts.getLayout(stream))
	}
	return w.submitWrite(ctx, ack)
}

func planTagUpdate(stored series.Stream, changes map[string]string) (series.Stream, error) {
	if _, err := stored.UpdateTags(changes); err != nil {
		return series.Stream{}, err
	}
	update := series.Stream{ID: stored.ID, Name: stored.Name, Tags: changes}
	return update, update.Validate()
}
