package query

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxPendingAnalyses leaves room in maxPendingCalls for the calls that the analyses make.
	maxPendingAnalyses = maxPendingCalls / 4
	// A read of points by an analysis needs about 4 MiB.
	maxAnalysisJoins = 32
	// sharedSnapshotLifetime is below the interval at which a query polls for late status words.
	sharedSnapshotLifetime = 4 * time.Millisecond
)

// Cluster is what a node knows of the others.
type Cluster interface {
	GetScheduler() task.Scheduler
	GetFormerNames() formernames.Record
	// NewRouter returns a router that passes the calls for the node's own ranges to local.
	NewRouter(local source.Owner) source.Router
	// FindSnapshot takes the ID of a snapshot whose roots the node has loaded.
	FindSnapshot(series.SnapshotID) series.Snapshot
}

// analyze answers a query that needs status words, which any node can own. The executor calls this node without the network.
func (s *service) analyze(ctx context.Context, request *pb.QueryRequest) (*pb.QueryResponse, error) {
	ids, err := validateQuery(request)
	if err != nil {
		return nil, err
	}
	if !s.pendingAnalyses.TryAcquire(1) {
		return nil, series.Errorf(series.CodeOverloaded, "the node has reached its limit of %d pending queries with status words", maxPendingAnalyses)
	}
	defer s.pendingAnalyses.Release(1)
	response := new(pb.QueryResponse)
	responseBytes, releaseMemory, err := reserveResponse(ctx, s.largeAnalyses, len(ids), response)
	if err != nil {
		return nil, err
	}
	defer releaseMemory()
	local := &localOwner{service: s, live: s.source}
	executor := query.Executor{Reader: source.NewReader(s.cluster.GetScheduler(), s.cluster.NewRouter(local)), Hints: &s.hints, JoinLimit: &s.analysisJoins}
	if id := series.SnapshotID(request.Snapshot); id != 0 {
		if _, err := s.snapshots.LoadRoots(ctx, id); err != nil {
			return nil, err
		}
		executor.Reader.Snapshot = s.cluster.FindSnapshot(id)
		if executor.Reader.Snapshot.HasUnlistedNames, err = s.snapshots.HasUnlistedNames(ctx, id); err != nil {
			return nil, err
		}
	} else {
		release, err := local.shareSnapshot(ctx, ids, executor.Reader.RangeCount())
		if err != nil {
			return nil, err
		}
		defer release()
	}
	if response.Pages, err = executor.AnswerPages(ctx, request, ids, request.LimitPageBytes(responseBytes)); err != nil {
		return nil, err
	}
	return response, nil
}

// localOwner is the source.Owner of the node's own ranges, for one analysis.
type localOwner struct {
	service *service
	live    Source
}

func (o *localOwner) Query(ctx context.Context, request *pb.QueryRequest) (*pb.QueryResponse, error) {
	return o.service.readPages(ctx, o.live, request)
}

func (o *localOwner) ListStreams(ctx context.Context, request *pb.ListStreamsRequest) (*pb.ListStreamsResponse, error) {
	return o.service.ListStreams(ctx, request)
}

// shareSnapshot fails unless the node owns ids. It lets the next reads of those, and of their probable status streams, share one read barrier.
func (o *localOwner) shareSnapshot(ctx context.Context, ids []series.StreamID, rangeCount int) (release func(), _ error) {
	isOwned := map[uint32]bool{}
	for _, id := range ids {
		isOwned[series.RangeOf(id, rangeCount)] = true
	}
	ids = slices.DeleteFunc(o.service.hints.ListRelatedIDs(ids), func(id series.StreamID) bool { return !isOwned[series.RangeOf(id, rangeCount)] })
	states, release, err := o.live.SnapshotStreams(ctx, ids)
	if err != nil {
		return nil, err
	}
	scheduler := o.service.cluster.GetScheduler()
	shared := sharedSnapshot{o.live, scheduler, scheduler.Now(), make(map[series.StreamID]tree.RangeState, len(ids))}
	for index, state := range states {
		if state.Pending == nil { // A replay can supersede any other.
			shared.states[ids[index]] = state
		}
	}
	o.live = shared
	return release, nil
}

// sharedSnapshot reuses states that were taken after the start of the analysis, so they are as valid for it as new ones.
type sharedSnapshot struct {
	Source
	scheduler task.Scheduler
	takenAt   time.Time
	states    map[series.StreamID]tree.RangeState
}

func (s sharedSnapshot) SnapshotStreams(ctx context.Context, ids []series.StreamID) ([]tree.RangeState, func(), error) {
	if s.scheduler.Since(s.takenAt) >= sharedSnapshotLifetime {
		return s.Source.SnapshotStreams(ctx, ids)
	}
	states := make([]tree.RangeState, len(ids))
	for index, id := range ids {
		var isShared bool
		if states[index], isShared = s.states[id]; !isShared {
			return s.Source.SnapshotStreams(ctx, ids)
		}
	}
	return states, func() {}, nil
}
