package subscription

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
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
	Limits    Limits
	// MigratedEpochSum is that of cluster.Upgrade.
	MigratedEpochSum uint64
	// GetClosedSequence returns the end of a segment whose mutations have all been passed to Log.Append, or 0.
	GetClosedSequence func() uint64
	// GetOwnIDs returns the latest set of the cluster.
	GetOwnIDs func() ownids.Set
	// SaveRoot returns once no restore of the config store can give a range an earlier root than its present one.
	SaveRoot func(ctx context.Context, rangeIndex uint32) error
}

// session is one call of Serve. Its sender task forwards the Log. Its joining task makes the ranges live.
type session struct {
	*Server
	selection *selection
	// The joining task sets offered, notifies isOffered, and waits for isTaken.
	offered            offer
	isOffered, isTaken task.Signal
	// offeredPageCount belongs to the joining task. It counts the pages of its present batch.
	offeredPageCount int
	// expectedPoints also belongs to that task. It is the size of the largest stream that its last page has read.
	expectedPoints int
	// So do these. expectedStart is the time at which the changes of that page's streams began, and pageScale multiplies the Limits of a read.
	expectedStart int64
	pageScale     int
}

// offer is what the joining task passes to the sender: changes to send, and the progress that they complete.
type offer struct {
	changes  []streamChange
	catchUps []*pb.CatchUp
	groups   []*rangeGroup
}

// streamChange is a mutation of one stream, without a layout.
type streamChange struct {
	stream   *pb.Stream
	mutation *pb.Mutation
}

// Serve passes responses to send until that fails, ctx ends or the subscriber must start again. It returns the cause.
func (s *Server) Serve(ctx context.Context, request *pb.SubscribeRequest, send func(*pb.SubscribeResponse) error) error {
	selection, err := parseSelection(request)
	if err != nil {
		return err
	}
	caller, err := security.RequireCaller(ctx)
	if err != nil {
		return err
	}
	selection.prefixes, selection.getOwnIDs = caller.Prefixes, s.GetOwnIDs
	if err := s.Log.addSession(); err != nil {
		return err
	}
	defer s.Log.removeSession()
	starts, err := s.parseStarts(request)
	if err != nil {
		return err
	}
	if selection.dependsOnTags() && slices.ContainsFunc(starts, s.precedesMigration) {
		return series.Errorf(series.CodeNotFound, "the cursor has expired: it precedes the migration of the cluster, before which changes of tags were not recorded")
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	current := &session{Server: s, selection: selection, isOffered: task.NewSignal(), isTaken: task.NewSignal(), pageScale: 1, expectedStart: series.EndOfTime}
	s.Scheduler.Go(func() {
		defer current.resetPageScale()
		if err := current.joinRanges(ctx, starts); err != nil {
			cancel(err)
		}
	})
	err = newSender(current, send).run(ctx)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (s *Server) precedesMigration(start rangeStart) bool {
	return s.MigratedEpochSum > 0 && start.after.EpochSum <= s.MigratedEpochSum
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
