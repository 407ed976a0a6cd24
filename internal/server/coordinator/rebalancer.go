package coordinator

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/failure"
	"github.com/phasordb/phasordb/internal/control/placement"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// maxCongestionWait bounds the wait before each batch, because added nodes may be what ends the congestion.
	maxCongestionWait = 500 * time.Millisecond
	// The sources of a plan are divided into batchCount batches, so the waits do not grow with the cluster.
	batchCount = 8
	// groupCheckTimeout bounds the call with which a target proves that it can replay from another journal group.
	groupCheckTimeout = time.Second
)

// rebalancer carries out elective handoffs in batches, so that they leave the cluster the capacity for a takeover.
type rebalancer struct {
	scheduler  task.Scheduler
	network    peer.Network
	store      configStore
	detector   *detector
	getPlanner func() placement.Planner
	isRunning  atomic.Bool
}

// start requires that no plan is running, and that plan is not empty.
func (r *rebalancer) start(ctx context.Context, plan map[cluster.JournalID][]cluster.Move) {
	r.isRunning.Store(true)
	r.scheduler.Go(func() {
		defer r.isRunning.Store(false)
		for sources := range slices.Chunk(slices.Sorted(maps.Keys(plan)), (len(plan)+batchCount-1)/batchCount) {
			r.waitWhileCongested(ctx)
			_ = r.scheduler.ForEach(ctx, len(sources), maxConcurrentHandoffs, func(ctx context.Context, index int) error {
				r.handOff(ctx, sources[index], plan[sources[index]])
				return ctx.Err()
			})
		}
	})
}

func (r *rebalancer) waitWhileCongested(ctx context.Context) {
	ctx, cancel := r.scheduler.WithTimeout(ctx, maxCongestionWait)
	defer cancel()
	// The first sleep lets the nodes report the effect of the previous handoff.
	for isCongested := true; isCongested && r.scheduler.Sleep(ctx, protocol.MinLag); {
		r.detector.inspect(func(detector *failure.Detector) { isCongested = detector.IsCongested() })
	}
}

// handOff omits the moves from or to a node that has failed since the plan was made.
func (r *rebalancer) handOff(ctx context.Context, source cluster.JournalID, moves []cluster.Move) {
	state, excluded := r.store.Snapshot(), r.getPlanner().Excluded
	isEligible := func(id cluster.JournalID) bool { return state.IsOpen(id) && !excluded[id] }
	if !isEligible(source) {
		return
	}
	canReceive := map[cluster.JournalID]bool{}
	moves = slices.DeleteFunc(moves, func(move cluster.Move) bool {
		if _, isChecked := canReceive[move.Target]; !isChecked {
			canReceive[move.Target] = isEligible(move.Target) && r.canReplay(ctx, state.Journals[move.Target], state.Journals[source].Group)
		}
		return !canReceive[move.Target]
	})
	if len(moves) == 0 || ctx.Err() != nil {
		return
	}
	ctx, cancel := r.scheduler.WithTimeout(ctx, actionTimeout)
	defer cancel()
	requestHandoff(ctx, r.scheduler, r.network, state.Journals[source], moves)
}

// canReplay reports whether target reaches group. The failure detector covers only its own.
func (r *rebalancer) canReplay(ctx context.Context, target *cluster.Journal, group string) bool {
	if target.Group == group {
		return true
	}
	ctx, cancel := r.scheduler.WithTimeout(ctx, groupCheckTimeout)
	defer cancel()
	_, err := r.network.Node(target.Address).GetNodeStatus(ctx, &pb.GetNodeStatusRequest{RequiredGroup: group})
	if err != nil {
		slog.Warn("omitting a handoff to a node that does not reach the source's journal group", "node", target.Node, "group", group, "error", err)
	}
	return err == nil
}
