package eventclient

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const reconnectDelay = 10 * time.Millisecond

// Source is a *Subscription or a *client.Subscription.
type Source interface {
	Next(context.Context) (series.ChangeBatch, error)
	Close()
}

// OpenFunc starts a subscription, or resumes it if cursor is not empty.
type OpenFunc func(ctx context.Context, cursor string) (Source, error)

// Follower receives a subscription, and resumes it after each retryable failure.
type Follower struct {
	cancel               context.CancelFunc
	isStarted, isStopped chan struct{}
	// cursor and failure belong to the receiving goroutine until isStopped is closed.
	cursor  string
	failure error
}

// Follow passes each batch to handle, until Stop is called.
func Follow(open OpenFunc, handle func(series.ChangeBatch)) *Follower {
	ctx, cancel := context.WithCancel(context.Background())
	f := &Follower{cancel: cancel, isStarted: make(chan struct{}), isStopped: make(chan struct{})}
	go func() {
		defer close(f.isStopped)
		for f.failure == nil && task.System.Sleep(ctx, reconnectDelay) {
			if err := f.receiveBatches(ctx, open, handle); !series.AsError(err).Retryable() {
				f.failure = err
			}
		}
	}()
	return f
}

func (f *Follower) receiveBatches(ctx context.Context, open OpenFunc, handle func(series.ChangeBatch)) error {
	source, err := open(ctx, f.cursor)
	if err != nil {
		return err
	}
	defer source.Close()
	for {
		batch, err := source.Next(ctx)
		if err != nil {
			return err
		}
		handle(batch)
		if f.cursor == "" {
			close(f.isStarted)
		}
		f.cursor = batch.Cursor
	}
}

// WaitUntilStarted returns nil once the subscription has its first cursor.
func (f *Follower) WaitUntilStarted(ctx context.Context) error {
	select {
	case <-f.isStarted:
		return nil
	case <-f.isStopped:
		return f.failure
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Stop returns after the last call of handle, with the error that had ended the subscription earlier, if any.
func (f *Follower) Stop() error {
	f.cancel()
	<-f.isStopped
	return f.failure
}
