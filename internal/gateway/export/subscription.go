package export

import (
	"context"
	"net/url"
	"strings"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/gateway/events"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

// EventOutput receives the events of a subscription.
type EventOutput interface {
	WriteEvent(events.Event) error
	// Flush is called whenever no further event is ready.
	Flush() error
}

// Subscribe passes the events of the subscription that parameters describe to output, until
// an error or the end of ctx. The first event has only the cursor at which the subscription starts.
func Subscribe(ctx context.Context, connection *client.Client, parameters url.Values, output EventOutput) error {
	options, listed, err := parseSubscription(ctx, connection, parameters)
	if err != nil {
		return err
	}
	if listed != nil {
		options.IDs = series.ListIDs(listed)
	}
	subscription, err := connection.Subscribe(ctx, options)
	if err != nil {
		return err
	}
	defer subscription.Close()
	batch := series.ChangeBatch{Cursor: subscription.StartCursor()}
	writer := &eventWriter{output: output}
	writer.encoder = events.NewEncoder(batch.Cursor, listed, writer.writeEvent)
	for ; err == nil; batch, err = subscription.Next(ctx) {
		if err := writer.writeBatch(ctx, batch); err != nil {
			return err
		}
	}
	return err
}

// eventWriter holds a slot of the admission controller while it encodes, but not while output can block.
type eventWriter struct {
	encoder *events.Encoder
	output  EventOutput
	// taskContext is that of the task which encodes the present batch.
	taskContext context.Context
}

func (w *eventWriter) writeBatch(ctx context.Context, batch series.ChangeBatch) error {
	err := admission.RunInClass(ctx, admission.Subscription, func(ctx context.Context) error {
		w.taskContext = ctx
		return w.encoder.EncodeBatch(batch)
	})
	if err != nil {
		return err
	}
	return w.output.Flush()
}

func (w *eventWriter) writeEvent(event events.Event) error {
	admission.Release(w.taskContext)
	if err := w.output.WriteEvent(event); err != nil {
		return err
	}
	return admission.Yield(w.taskContext)
}

func parseSubscription(ctx context.Context, c *client.Client, parameters url.Values,
) (options client.SubscribeOptions, listed []series.Stream, err error) {
	if err := CheckParameters(parameters, strings.Fields(manyStreams+" cursor")); err != nil {
		return options, nil, err
	}
	options.Cursor = parameters.Get("cursor")
	selection, err := parseSelection(parameters)
	switch {
	case err != nil:
	case selection.Filter != nil:
		options.Filter = *selection.Filter
	case selection.IsEmpty():
		err = query.ErrNoSelection
	default:
		listed, err = c.NewExecutor().ResolveCheckedStreams(ctx, selection)
	}
	return options, listed, err
}
