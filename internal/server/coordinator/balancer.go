package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/placement"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// The leader's actions of one round share this timeout.
	actionTimeout = 3 * time.Second
	// A range takes no writes until its handoff commits, so handoffs must not queue in etcd.
	maxConcurrentHandoffs = 4
	// A handoff pins its source's segments until the replay, so rebalancing waits for
	// journal space. It waits only this long, because added nodes may be what ends the shortage.
	maxShortageDelay = time.Minute
	// Up to 1/stragglerDivisor of the ranges may stay unready, because their replay may lack what only rebalancing frees on their host.
	stragglerDivisor = 64
	// Each round of drains waits this long, so that nodes which stop together do not receive each other's ranges.
	drainDelay = 50 * time.Millisecond
	// leaderDrainTimeout is the duration of the leader's lease. An election in etcd renews the
	// lease of a leader that has stopped, so a stopping node cannot wait for its successor.
	leaderDrainTimeout = 3 * time.Second
)

// balancer does the leader's work: it requests handoffs and group changes.
type balancer struct {
	scheduler           task.Scheduler
	network             peer.Network
	store               configStore
	getPlanner          func() placement.Planner
	countHealthyMembers func(state *cluster.State, group string) int

	rebalancer *rebalancer
	releases   cluster.ReleaseTracker

	// shortageStart is zero unless a journal group is nearly full.
	shortageStart time.Time
	// unreadyCount is the result of countUnreadyRanges since unreadySince.
	unreadyCount int
	unreadySince time.Time
}

func countUnreadyRanges(state *cluster.State) int { return state.CountUnreadyRanges(len(state.Ranges)) }

// observeReplays reports whether every takeover has ended, apart from a few ranges that have not for maxReplayWait.
func (b *balancer) observeReplays(state *cluster.State) (isSettled bool) {
	if count := countUnreadyRanges(state); count != b.unreadyCount {
		b.unreadyCount, b.unreadySince = count, b.scheduler.Now()
	}
	return b.unreadyCount == 0 || (b.unreadyCount <= len(state.Ranges)/stragglerDivisor && b.scheduler.Since(b.unreadySince) >= maxReplayWait)
}

// observeShortage reports whether rebalancing must wait for journal space.
func (b *balancer) observeShortage(statuses nodeStatuses) (mustWait bool) {
	isShort := false
	for _, status := range statuses {
		isShort = isShort || status.IsJournalNearlyFull
	}
	if !isShort {
		b.shortageStart = time.Time{}
		return false
	}
	if b.shortageStart.IsZero() {
		b.shortageStart = b.scheduler.Now()
	}
	return b.scheduler.Since(b.shortageStart) < maxShortageDelay
}

func (b *balancer) reconcilePlacement(
	lifetime context.Context, diagnosis placement.Diagnosis, statuses nodeStatuses, mayRebalance bool,
) {
	ctx, cancel := b.scheduler.WithTimeout(lifetime, actionTimeout)
	defer cancel()
	state, err := b.store.Update(ctx, cluster.DeleteReleasedJournals(b.releases.Advance(b.store.Snapshot())))
	if err != nil {
		return
	}
	planner := b.getPlanner()
	handoffs := map[cluster.JournalID][]cluster.Move{}
	for source, ranges := range diagnosis.SlowReplays {
		handoffs[source] = planner.Evacuate(state, source, ranges)
	}
	awaitsJournalSpace, isSettled := b.observeShortage(statuses), b.observeReplays(state)
	// A takeover has priority, and changes the weights.
	if len(handoffs) == 0 && len(planner.PlanDrains(state)) == 0 && mayRebalance && isSettled && !b.rebalancer.isRunning.Load() {
		var elective map[cluster.JournalID][]cluster.Move
		if !awaitsJournalSpace {
			elective = planner.Rebalance(state)
		}
		if len(elective) > 0 {
			b.rebalancer.start(lifetime, elective, statuses)
		} else if state.IsReady() {
			b.changeGroup(ctx, state, statuses, planner.OverloadedGroups)
		}
	}
	if probeNode := state.Journals[diagnosis.ProbeNode]; probeNode != nil {
		finished := make(chan struct{})
		b.scheduler.Go(func() {
			defer close(finished)
			_, _ = b.network.Node(probeNode.Address).Flush(ctx, &pb.FlushRequest{}) // Its next status has the outcome.
		})
		defer b.scheduler.Select(task.Channels{finished})
	}
	b.requestHandoffs(ctx, state, handoffs, maxConcurrentHandoffs)
}

// shedLoad waits for no flush, no congestion and no replay, because the writes of its sources already wait.
// Their handoffs wait for the slow group and not for etcd, so they all run at once.
func (b *balancer) shedLoad(ctx context.Context, overload placement.Overload, statuses nodeStatuses) {
	ctx, cancel := b.scheduler.WithTimeout(ctx, actionTimeout)
	defer cancel()
	state := b.store.Snapshot()
	handoffs := b.getPlanner().ShedLoad(state, overload, statuses)
	slog.Warn("moving ranges away from a journal group whose writes fall behind", "group", overload.Group, "nodes", len(handoffs))
	b.requestHandoffs(ctx, state, handoffs, len(handoffs))
}

// runDrains empties the draining nodes until ctx ends.
// A stopping node waits for it, so it does not share the rounds of the monitor, which a dead node delays.
func (b *balancer) runDrains(ctx context.Context, isLeader func() bool) {
	for ctx.Err() == nil {
		if _, err := b.store.WaitUntil(ctx, hasDrainingOwner); err != nil {
			return
		}
		b.completeDrains(ctx, isLeader)
	}
}

// completeDrains returns once no draining node owns a range. A follower acts only after leaderDrainTimeout without progress.
func (b *balancer) completeDrains(ctx context.Context, isLeader func() bool) {
	previousCount, progressAt := 0, b.scheduler.Now()
	for b.scheduler.Sleep(ctx, drainDelay) {
		state := b.store.Snapshot()
		ownerCount := countDrainingOwners(state)
		if ownerCount == 0 {
			return
		}
		if isLeader() || b.scheduler.Since(progressAt) >= leaderDrainTimeout {
			roundContext, cancel := b.scheduler.WithTimeout(ctx, actionTimeout)
			b.requestHandoffs(roundContext, state, b.getPlanner().PlanDrains(state), maxConcurrentHandoffs)
			cancel()
		} else if ownerCount < previousCount {
			progressAt = b.scheduler.Now()
		}
		previousCount = ownerCount
	}
}

func hasDrainingOwner(state *cluster.State) bool { return countDrainingOwners(state) > 0 }

func countDrainingOwners(state *cluster.State) (count int) {
	for id, journal := range state.Journals {
		if journal.Draining && state.IsOpen(id) && state.OwnsRanges(id) {
			count++
		}
	}
	return count
}

func (b *balancer) requestHandoffs(ctx context.Context, state *cluster.State, handoffs map[cluster.JournalID][]cluster.Move, concurrency int) {
	hasNoMoves := func(journal *cluster.Journal) bool { return len(handoffs[journal.ID]) == 0 }
	sources := slices.DeleteFunc(state.ListOpenJournals(), hasNoMoves)
	// In a fixed order, the same slow sources could use up the timeout of every round.
	b.scheduler.Random().Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	_ = b.scheduler.ForEach(ctx, len(sources), concurrency, func(ctx context.Context, index int) error {
		requestHandoff(ctx, b.scheduler, b.network, sources[index], handoffs[sources[index].ID])
		return ctx.Err()
	})
}

// requestHandoff does not retry. A node that does not respond is sealed as unreachable.
func requestHandoff(ctx context.Context, scheduler task.Scheduler, network peer.Network, source *cluster.Journal, moves []cluster.Move) {
	request := &pb.HandOffRequest{Source: uint64(source.ID)}
	for _, move := range moves {
		encoded := &pb.HandOffRequest_Move{Range: move.Range, Epoch: move.Epoch, Target: uint64(move.Target)}
		request.Moves = append(request.Moves, encoded)
	}
	start := scheduler.Now()
	_, err := network.Node(source.Address).HandOff(ctx, request)
	slog.Info("requested a handoff", "node", source.Node, "ranges", len(moves), "duration", scheduler.Since(start), "error", err)
}

// changeGroup moves one node to another journal group, if that is due. The next
// follows only after this one has rejoined and received its ranges.
func (b *balancer) changeGroup(ctx context.Context, state *cluster.State, statuses nodeStatuses, isOverloaded map[string]bool) {
	isMovable := func(id cluster.JournalID) bool { return statuses[id] != nil && !statuses[id].IsGroupFixed }
	isHealthy := func(group string) bool {
		return !isOverloaded[group] && b.countHealthyMembers(state, group) == len(state.ListIncludedMembers(group))
	}
	source, target := placement.PlanGroupChange(state, isMovable, isHealthy)
	if source == nil {
		source, target = placement.PlanVoterChange(state)
	}
	if source == nil {
		return
	}
	request := &pb.ChangeGroupRequest{Source: uint64(source.ID), Group: target}
	_, err := b.network.Node(source.Address).ChangeGroup(ctx, request)
	slog.Info("requested a change of journal group", "node", source.Node, "from", source.Group, "to", target, "error", err)
}
