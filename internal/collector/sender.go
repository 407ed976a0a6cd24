package collector

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	retryDelay = time.Second
	// unreadableRetryDelay separates the attempts to read spool files whose reading has failed.
	unreadableRetryDelay = 2 * time.Second
)

// Destination stores frames. Cluster is the implementation for PhasorDB.
type Destination interface {
	// OpenStreams returns the function that writes to streams.
	OpenStreams(ctx context.Context, streams []series.Stream) (WriteFunc, error)
	Catalog
	History
}

// Catalog looks up streams.
type Catalog interface {
	// DescribeStreams has the contract of (*client.Client).Describe.
	DescribeStreams(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error)
}

// WriteFunc has the contract of (*client.StreamSet).Write.
type WriteFunc func(ctx context.Context, times []int64, values []float64) (Ack, error)

// Ack has the contract of *client.Ack.
type Ack interface {
	Done() <-chan struct{}
	Err() error
}

// sender passes the entries of a queue to a destination, without waiting for
// acknowledgements, so that a stalled range does not delay the others.
type sender struct {
	queue *queue
	// submit starts the writes of the batches of an entry.
	submit   func(ctx context.Context, batches []batch, addedAt time.Time) (*submission, error)
	logger   *slog.Logger
	failures throttledLog
	// unreadable holds the detached entries, the first of which is retried at retryAt.
	unreadable []*entry
	retryAt    time.Time
}

func (s *sender) sendEntries(ctx context.Context) {
	for ctx.Err() == nil {
		s.retryUnreadable(ctx)
		next := s.queue.peekUnsent()
		if next == nil {
			waitCtx, cancel := context.WithTimeout(ctx, unreadableRetryDelay)
			task.System.Wait(waitCtx, s.queue.hasUnsent)
			cancel()
			continue
		}
		writes, err := s.submitEntry(ctx, next)
		switch {
		case err == nil:
			s.queue.markSubmitted(next, writes)
		case errors.Is(err, errCorruptSpool):
			s.logger.Error("the frames of a spool file are lost", "file", next.fileName, "error", err)
			s.queue.markSubmitted(next, &submission{})
		case errors.Is(err, errUnreadableSpool):
			s.logger.Error("cannot read a spool file: later frames are sent first", "file", next.fileName, "error", err)
			if s.queue.detachUnsent(next) {
				s.unreadable = append(s.unreadable, next)
			}
		case ctx.Err() == nil:
			s.failures.logError(s.logger, "cannot send frames: they stay buffered", err)
			task.System.Sleep(ctx, retryDelay)
		}
	}
}

// retryUnreadable sends the detached entries in rotation, until one fails.
func (s *sender) retryUnreadable(ctx context.Context) {
	for len(s.unreadable) > 0 && !time.Now().Before(s.retryAt) {
		next := s.unreadable[0]
		s.unreadable = s.unreadable[1:]
		writes, err := s.submitEntry(ctx, next)
		if err == nil {
			err = waitForAcks(ctx, writes.acks...)
		}
		if err == nil {
			err = s.queue.removeDetached(next, writes.pointCount)
		}
		if err != nil {
			s.failures.logError(s.logger, "cannot send a spool file: it is kept and retried", err)
			s.unreadable, s.retryAt = append(s.unreadable, next), time.Now().Add(unreadableRetryDelay)
		}
	}
}

func waitForAcks(ctx context.Context, acks ...Ack) error {
	for _, ack := range acks {
		if !task.System.Wait(ctx, ack.Done()) {
			return ctx.Err()
		}
		if err := ack.Err(); err != nil {
			return err
		}
	}
	return nil
}

func (s *sender) submitEntry(ctx context.Context, e *entry) (*submission, error) {
	batches, err := s.queue.loadBatches(e)
	if err != nil {
		return nil, err
	}
	return s.submit(ctx, batches, e.addedAt)
}

// throttledLog logs a recurring error at most once in reportInterval.
type throttledLog struct{ loggedAt time.Time }

func (l *throttledLog) logError(logger *slog.Logger, message string, err error) {
	if time.Since(l.loggedAt) >= reportInterval {
		l.loggedAt = time.Now()
		logger.Error(message, "error", err)
	}
}
