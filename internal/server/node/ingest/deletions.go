package ingest

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

// deletionCheckTimeout bounds the time for which the check of deletions delays the later mutations of their producer.
const deletionCheckTimeout = 5 * time.Second

// Deletion is that of an interval of one stream.
type Deletion struct {
	ID       series.StreamID
	Interval series.Interval
}

// CheckDeletionsFunc returns for each of deletions nil, or why it must be refused.
type CheckDeletionsFunc func(ctx context.Context, deletions []Deletion) []error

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
	ctx, cancel := s.scheduler.WithTimeout(ctx, deletionCheckTimeout)
	defer cancel()
	for index, err := range s.sequencer.config.CheckDeletions(ctx, deletions) {
		switch {
		case err == nil:
		case series.HasCode(err, series.CodeInvalid):
			owners[index].refusal = err
		case ctx.Err() != nil:
			owners[index].refusal = series.Errorf(series.CodeUnavailable, "cannot compare the deletion with the kept statistics: %v", err)
		default:
			return series.AsError(err)
		}
	}
	s.receivedAt = s.scheduler.Now() // The wait says nothing about the load of this node.
	return nil
}
