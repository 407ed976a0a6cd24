package subscription

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// Source supplies the snapshots of a node, as query.Source does.
type Source interface {
	SnapshotRanges(ctx context.Context, ranges []uint32) (states []tree.RangeState, release func(), err error)
	SnapshotStreams(ctx context.Context, ids []series.StreamID) (states []tree.RangeState, release func(), err error)
	// SkipPending returns the pending mutations of a state after a position. The argument and the result may be nil.
	SkipPending(pending tree.PendingMutations, position cluster.Position) tree.PendingMutations
}

// Server serves the subscriptions of one journal.
type Server struct {
	Scheduler task.Scheduler
	Log       *Log
	Source    Source
	Trees     *tree.Store
	// GetClosedSequence returns the end of a segment whose mutations have all been passed to Log.Append, or 0.
	GetClosedSequence func() uint64
}

// session is one call of Serve. Its sender task forwards the Log. Its admission task makes the ranges live.
type session struct {
	*Server
	selection *selection
	// The admission task sets offered, notifies isOffered, and waits for isTaken.
	offered            offer
	isOffered, isTaken task.Signal
}

// offer is what the admission task passes to the sender: changes to send, and then the groups that are live.
type offer struct {
	changes []streamChange
	groups  []*rangeGroup
}

// streamChange is a mutation of one stream, without a layout.
type streamChange struct {
	stream   *pb.Stream
	mutation *pb.Mutation
}

// rangeStart is what a subscriber has of a range.
type rangeStart struct {
	cluster.RangeEpoch // The present epoch.
	after              stamp.Stamp
	position           cluster.Position // Zero if it is unknown.
}

// Serve passes responses to send until that fails, ctx ends or the subscriber must start again. It returns the cause.
func (s *Server) Serve(ctx context.Context, request *pb.SubscribeRequest, send func(*pb.SubscribeResponse) error) error {
	selection, err := parseSelection(request)
	if err != nil {
		return err
	}
	if err := s.Log.addSession(); err != nil {
		return err
	}
	defer s.Log.removeSession()
	live, behind, err := s.classifyRanges(request.Starts)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	current := &session{Server: s, selection: selection, isOffered: task.NewSignal(), isTaken: task.NewSignal()}
	s.Scheduler.Go(func() {
		if err := current.admitRanges(ctx, live, behind); err != nil {
			cancel(err)
		}
	})
	err = newSender(current, send).run(ctx)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// classifyRanges returns the ranges that are live at once, and the others with the oldest first.
func (s *Server) classifyRanges(starts []*pb.SubscribeRequest_Start) (live, behind []rangeStart, _ error) {
	now, isListed := s.Log.takeStamp(), make([]bool, len(s.Log.ranges))
	for _, start := range starts {
		for offset, index := range start.Ranges {
			if int(index) >= len(isListed) || isListed[index] {
				return nil, nil, series.Errorf(series.CodeInvalid, "range %d is repeated, or not below %d", index, len(isListed))
			}
			isListed[index] = true
			next := rangeStart{after: now}
			if start.After != nil {
				next.after = stamp.FromMessage(start.After)
			}
			if now.Before(next.after) {
				return nil, nil, series.Errorf(series.CodeNotOwner, "the stamp of range %d is from a later owner", index)
			}
			epoch, isLive, err := s.Log.inspectRange(index, next.after)
			if err != nil {
				return nil, nil, err
			}
			next.RangeEpoch = cluster.RangeEpoch{Range: index, Epoch: epoch}
			// A restore that does not know a seal can add records before a position of an earlier generation.
			if offset < len(start.Epochs) && cluster.GetGeneration(start.Epochs[offset]) == cluster.GetGeneration(epoch) {
				next.position = cluster.Position{Epoch: start.Epochs[offset], Sequence: start.Sequence}
			}
			if isLive {
				live = append(live, next)
			} else {
				behind = append(behind, next)
			}
		}
	}
	slices.SortStableFunc(behind, func(a, b rangeStart) int { return stamp.Compare(a.after, b.after) })
	return live, behind, nil
}

// makeOffer returns when the sender has taken next.
func (s *session) makeOffer(ctx context.Context, next offer) error {
	s.offered = next
	s.isOffered.Notify()
	if !s.Scheduler.Wait(ctx, s.isTaken) {
		return ctx.Err()
	}
	return nil
}
