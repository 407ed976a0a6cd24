package client

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/platform/requestid"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/series"
)

// Ack is the outcome of one write or delete.
type Ack struct {
	done chan struct{}

	// The Writer's mutex guards these fields from the submission until done is closed.
	write       producer.Write
	completedAt time.Time
}

// newAck returns the Ack of an empty write.
func (w *Writer) newAck() *Ack {
	ack := &Ack{done: make(chan struct{})}
	ack.write = producer.MakeWrite(w.routing.Load(), ack)
	return ack
}

// newRequestAck is newAck for a write that belongs to the HTTP request of ctx, if that has one.
func (w *Writer) newRequestAck(ctx context.Context) *Ack {
	ack := w.newAck()
	if request, isSet := requestid.GetRequest(ctx); isSet {
		ack.write.SetRequest(request, w.client.routes.getClusterID())
	}
	return ack
}

// Done returns a channel that is closed when the write is durable or has failed.
func (a *Ack) Done() <-chan struct{} { return a.done }

// Wait returns nil once the write is durable. If ctx ends first, the write
// stays queued, and the error says that it may be stored.
func (a *Ack) Wait(ctx context.Context) error {
	select {
	case <-a.done:
	case <-ctx.Done():
	}
	if !a.isDone() {
		failure := series.Errorf(series.CodeUnavailable, "the write is not acknowledged yet: %w", ctx.Err())
		failure.MayBeStored = true
		return failure
	}
	return a.Err()
}

func (a *Ack) isDone() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

// Err returns nil if the write is durable, and an error if it has failed or is
// still pending.
func (a *Ack) Err() error {
	if !a.isDone() {
		return &series.Error{Code: series.CodeUnavailable, Message: "the write is not acknowledged yet", MayBeStored: true}
	}
	return a.write.Err()
}

// CompletedAt returns the time at which Done was closed. Call it after that.
func (a *Ack) CompletedAt() time.Time { return a.completedAt }
