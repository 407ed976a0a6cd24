package ingest

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	// deletionCheckTimeout bounds the time for which the check of deletions delays the later mutations of their producer.
	deletionCheckTimeout = 5 * time.Second
	// For failedCheckLifetime after such a delay, the session's checks get only shortCheckTimeout, so that a series of deletions is no series of delays.
	failedCheckLifetime = 30 * time.Second
	shortCheckTimeout   = 100 * time.Millisecond
)

var deletionCheckBackoff = retry.Backoff{Initial: 10 * time.Millisecond, Max: time.Second}

// Deletion is that of an interval of one stream.
type Deletion struct {
	ID       series.StreamID
	Interval series.Interval
}

// CheckDeletionsFunc returns for each of deletions nil, or why it must be refused. latestTime is that of SequencerConfig.GetLatestTime.
type CheckDeletionsFunc func(ctx context.Context, deletions []Deletion, latestTime int64) []error

// checkDeletions sets the refusal of each pending deletion of an interval that would remove more than that, or that cannot be checked.
func (s *session) checkDeletions(ctx context.Context, mayBlock bool) error {
	var deletions []Deletion
	var owners []*pendingMutation
	for index := range s.pending {
		pending := &s.pending[index]
		if pending.mutation.Kind != pb.Mutation_KIND_DELETE_INTERVAL || pending.isOmitted() || s.sequencer.config.CheckDeletions == nil {
			continue
		}
		for _, id := range pending.layout.ids {
			deletions, owners = append(deletions, Deletion{id, pending.mutation.Interval.ToSeries()}), append(owners, pending)
		}
	}
	if len(deletions) == 0 {
		return nil
	} else if !mayBlock {
		return transport.ErrWouldBlock
	}
	if err := s.waitForClock(ctx, mayBlock); err != nil {
		return err
	}
	results, err := s.runDeletionChecks(ctx, deletions)
	for index, result := range results {
		if series.HasCode(result, series.CodeInvalid) {
			owners[index].refusal = result
		} else if result != nil && owners[index].refusal == nil {
			owners[index].refusal = series.Errorf(series.CodeUnavailable, "cannot compare the deletion with the kept statistics: %v", result)
		}
	}
	s.receivedAt = s.scheduler.Now() // The wait says nothing about the load of this node.
	return err
}

// runDeletionChecks repeats the checks that fail until a timeout, and returns the last result of each. It fails if the node has lost a range.
func (s *session) runDeletionChecks(ctx context.Context, deletions []Deletion) ([]error, error) {
	timeout := deletionCheckTimeout
	if s.scheduler.Since(s.deletionCheckFailedAt) < failedCheckLifetime {
		timeout = shortCheckTimeout
	}
	ctx, cancel := s.scheduler.WithTimeout(ctx, timeout)
	defer cancel()
	for failureCount := 1; ; failureCount++ {
		results, hasFailure := s.sequencer.config.CheckDeletions(ctx, deletions, s.sequencer.getLatestTime()), false
		for _, err := range results {
			if series.HasCode(err, series.CodeNotOwner) {
				return nil, series.AsError(err)
			}
			hasFailure = hasFailure || err != nil && !series.HasCode(err, series.CodeInvalid)
		}
		if !hasFailure {
			return results, nil
		}
		if !deletionCheckBackoff.Wait(ctx, s.scheduler, failureCount) {
			if timeout == deletionCheckTimeout {
				s.deletionCheckFailedAt = s.scheduler.Now()
			}
			return results, nil
		}
	}
}

// getLatestTime returns a Unix time in nanoseconds that is not in the past while the clock of the node or those of its journal group are right.
func (s *Sequencer) getLatestTime() int64 {
	if s.config.GetLatestTime == nil {
		return s.config.Scheduler.Now().UnixNano()
	}
	return s.config.GetLatestTime()
}
