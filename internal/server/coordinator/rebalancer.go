package coordinator

import (
	"cmp"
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
	// A busy source first flushes for seconds, which shortens its replay, so the plan of a busy cluster has busyBatchCount.
	batchCount     = 8
	busyBatchCount = 3
	// The next batch waits for the replays, for up to maxReplayWait, once the sources have had minAwaitedBytes in their journals.
	// A batch whose replays congest the cluster halves the next one, and any other doubles it.
	minAwaitedBytes = 8 << 20
	maxReplayWait   = 10 * time.Second
	// From about minBusyRate points a second, a journal has segments whose rewrite the replicas postpone.
	minBusyRate = 600_000
	// A source is behind if minBehindFraction of its points come from a backlog. Its writes would wait for any flush
	// or earlier batch, so all such sources are in the first one, and do not flush.
	minBehindFraction = 0.25
	// groupCheckTimeout bounds the call with which a target proves that it can replay from another journal group.
	groupCheckTimeout = time.Second
)

// rebalancer carries out elective handoffs in batches, so that they leave the cluster the capacity for writes and for a takeover.
type rebalancer struct {
	scheduler  task.Scheduler
	network    peer.Network
	store      configStore
	detector   *detector
	getPlanner func() placement.Planner
	isRunning  atomic.Bool
}

// start requires that no plan is running, and that plan is not empty.
func (r *rebalancer) start(ctx context.Context, plan map[cluster.JournalID][]cluster.Move, statuses nodeStatuses) {
	r.isRunning.Store(true)
	r.scheduler.Go(func() {
		defer r.isRunning.Store(false)
		r.runPlan(ctx, plan, statuses)
	})
}

// runPlan abandons plan if a replay is slow. The next plan waits for its end.
func (r *rebalancer) runPlan(ctx context.Context, plan map[cluster.JournalID][]cluster.Move, statuses nodeStatuses) {
	sources := sortSources(plan, statuses)
	maxBatchSize := computeMaxBatchSize(sources, statuses)
	batchSize, stragglerCount := maxBatchSize, countUnreadyRanges(r.store.Snapshot())
	var unreplayedBytes int64
	for len(sources) > 0 {
		wasCongested := r.waitWhileCongested(ctx)
		batch := sources[:min(max(batchSize, countSources(sources, statuses, isBehind)), len(sources))]
		sources = sources[len(batch):]
		concurrency := max(maxConcurrentHandoffs, countSources(batch, statuses, isBusy))
		_ = r.scheduler.ForEach(ctx, len(batch), concurrency, func(ctx context.Context, index int) error {
			r.flushIfBusy(ctx, batch[index], statuses[batch[index]])
			r.handOff(ctx, batch[index], plan[batch[index]])
			return ctx.Err()
		})
		for _, source := range batch {
			unreplayedBytes += statuses[source].GetUnflushedJournalBytes()
		}
		if unreplayedBytes < minAwaitedBytes || len(sources) == 0 {
			continue
		}
		isFinished, hasCongested := r.waitForReplays(ctx, stragglerCount)
		if !isFinished {
			return
		}
		unreplayedBytes = 0
		if hasCongested && !wasCongested {
			batchSize = (batchSize + 1) / 2
		} else {
			batchSize = min(2*batchSize, maxBatchSize)
		}
	}
}

// sortSources puts first those with the largest fraction of backlog, and then those with the highest rate.
func sortSources(plan map[cluster.JournalID][]cluster.Move, statuses nodeStatuses) []cluster.JournalID {
	return slices.SortedFunc(maps.Keys(plan), func(a, b cluster.JournalID) int {
		return cmp.Or(cmp.Compare(getBacklogFraction(statuses[b]), getBacklogFraction(statuses[a])),
			cmp.Compare(statuses[b].GetRecentPointsPerSecond(), statuses[a].GetRecentPointsPerSecond()), cmp.Compare(a, b))
	})
}

func computeMaxBatchSize(sources []cluster.JournalID, statuses nodeStatuses) int {
	return max((len(sources)+batchCount-1)/batchCount, (countSources(sources, statuses, isBusy)+busyBatchCount-1)/busyBatchCount)
}

func isBusy(status *pb.NodeStatus) bool {
	return status.GetRecentPointsPerSecond() >= minBusyRate && status.GetUnflushedJournalBytes() >= minAwaitedBytes
}

func getBacklogFraction(status *pb.NodeStatus) float64 {
	return status.GetBacklogPointsPerSecond() / max(status.GetRecentPointsPerSecond(), 1)
}

// isBehind is false if a lack of journal space may be the cause, which the replays of a large batch would prolong.
func isBehind(status *pb.NodeStatus) bool {
	return getBacklogFraction(status) >= minBehindFraction && status.GetJournalUtilization() < placement.MaxMoveUtilization
}

func countSources(sources []cluster.JournalID, statuses nodeStatuses, isCounted func(*pb.NodeStatus) bool) (count int) {
	for _, source := range sources {
		if isCounted(statuses[source]) {
			count++
		}
	}
	return count
}

// waitWhileCongested reports whether the congestion has outlasted maxCongestionWait.
func (r *rebalancer) waitWhileCongested(ctx context.Context) (isCongested bool) {
	ctx, cancel := r.scheduler.WithTimeout(ctx, maxCongestionWait)
	defer cancel()
	// The first sleep lets the nodes report the effect of the previous handoff.
	for r.scheduler.Sleep(ctx, protocol.MinLag) {
		if !r.isCongested() {
			return false
		}
	}
	return true
}

// waitForReplays also waits for a takeover. hasCongested means that the cluster was congested for most of that time.
func (r *rebalancer) waitForReplays(ctx context.Context, stragglerCount int) (isFinished, hasCongested bool) {
	ctx, cancel := r.scheduler.WithTimeout(ctx, maxReplayWait)
	defer cancel()
	var sampleCount, congestedCount int
	for r.scheduler.Sleep(ctx, protocol.MinLag) {
		if sampleCount++; r.isCongested() {
			congestedCount++
		}
		if countUnreadyRanges(r.store.Snapshot()) <= stragglerCount {
			return true, 2*congestedCount > sampleCount
		}
	}
	return false, false
}

func (r *rebalancer) isCongested() (isCongested bool) {
	r.detector.inspect(func(detector *failure.Detector) { isCongested = detector.IsCongested() })
	return isCongested
}

// flushIfBusy shortens the replay from a node whose segments the replicas have not rewritten. They postpone
// that for a high rate, and would have to rewrite all ranges of the node to serve the few that move.
func (r *rebalancer) flushIfBusy(ctx context.Context, source cluster.JournalID, status *pb.NodeStatus) {
	journal := r.store.Snapshot().Journals[source]
	if journal == nil || !isBusy(status) || isBehind(status) {
		return
	}
	ctx, cancel := r.scheduler.WithTimeout(ctx, maxReplayWait)
	defer cancel()
	_, _ = r.network.Node(journal.Address).Flush(ctx, &pb.FlushRequest{}) // After a failure, the replay is longer.
}

// handOff omits the moves from or to a node that has failed, or whose group has become overloaded, since the plan was made.
func (r *rebalancer) handOff(ctx context.Context, source cluster.JournalID, moves []cluster.Move) {
	state, planner := r.store.Snapshot(), r.getPlanner()
	isEligible := func(id cluster.JournalID) bool {
		return state.IsOpen(id) && !planner.Excluded[id] && !planner.OverloadedGroups[state.Journals[id].Group]
	}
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
