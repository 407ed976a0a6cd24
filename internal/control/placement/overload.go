package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// journal/decisions/overloaded-groups.md has the measurements.
const (
	// A group is overloaded once its commits have waited for minSlowCommitLag throughout overloadTime, if the writes of one
	// of its nodes are behind by minBacklogAge, and catch up by less than minCatchUpRate seconds in each second.
	overloadTime     = 2 * time.Second
	minSlowCommitLag = 50 * time.Millisecond
	minBacklogAge    = 500 * time.Millisecond
	minCatchUpRate   = 0.25
	// The commits of a group that receives its load wait for less than 1/targetLagDivisor of its own.
	targetLagDivisor = 3
	// MaxMoveUtilization is the part of a journal's quota above which a move must not add a replay in a hurry. A range
	// that replays cannot flush, so it holds all segments of its new owner, and the replay competes with the flushes that free space.
	MaxMoveUtilization = 0.7
	// From about minFullUtilization on, nodes refuse writes, which explains a backlog.
	minFullUtilization = 0.85
	// Each observation has a weight of 1/lagSmoothingDivisor in the commit lag.
	lagSmoothingDivisor = 3
	// A handoff needs a commit, so it is useless in a group that has made none for maxWriteStall, and for half of its commit lag.
	maxWriteStall = time.Second
	// A slow group sheds the fraction of its load that it does not accept, and backlogShedFraction more, so that its backlog drains.
	backlogShedFraction = 0.2
	maxShedFraction     = 0.6
	// It sheds at most maxFractionPerTarget for each group with room, which might otherwise be the next to fall behind.
	maxFractionPerTarget = 0.3
	// An overloaded group receives no ranges for minOverloadRestriction, which doubles with each repetition.
	minOverloadRestriction = time.Minute
	maxOverloadRestriction = time.Hour
)

// Overload is a journal group that must shed a fraction of its load.
type Overload struct {
	Group    string
	Fraction float64
	// Targets are the groups that have room for it.
	Targets map[string]bool
}

// OverloadTracker finds the journal groups that do not accept their load, while others have room. A group is as slow as the
// slowest replica of its fastest majority, and the failure detector compares nodes only within a group. The zero value is ready.
//
// A full quota is no overload: it is full because flushes or replays are slow, and each move would add a replay.
//
// Invariant: at most half of the groups are restricted, so a load that is too high for any group stops moving.
type OverloadTracker struct {
	groups map[string]*groupHistory
}

type groupHistory struct {
	restriction restriction
	// commitLag is a moving average.
	commitLag time.Duration
	// slowSamples has the observations since the commits became slow. Only the first is older than overloadTime.
	slowSamples []backlogSample
}

// backlogSample has the mean and the maximum of the times by which the writes of a group's nodes are behind.
type backlogSample struct {
	time            time.Time
	meanAge, maxAge time.Duration
}

// groupLoad combines the statuses of the nodes of a group.
type groupLoad struct {
	commitLag   time.Duration
	utilization float64
	// backlogSum and maxBacklog are of the waits in the producers of its owners.
	backlogSum, maxBacklog time.Duration

	ownerCount, stalledCount int
}

// makeSample adds the wait for a commit to that in the producers. At a low rate, flow control admits the whole backlog.
func (l *groupLoad) makeSample(now time.Time) backlogSample {
	return backlogSample{now, l.commitLag + l.backlogSum/time.Duration(max(l.ownerCount, 1)), l.commitLag + l.maxBacklog}
}

func (l *groupLoad) isStalled() bool { return 2*l.stalledCount > l.ownerCount }

func getBacklog(status *pb.NodeStatus) time.Duration {
	return time.Duration(status.BacklogMs) * time.Millisecond
}

func sumGroupLoads(state *cluster.State, statuses map[cluster.JournalID]*pb.NodeStatus, commitLags map[string]time.Duration) map[string]*groupLoad {
	loads := map[string]*groupLoad{}
	for _, journal := range state.ListOpenJournals() {
		status := statuses[journal.ID]
		if status == nil {
			continue
		}
		load := cmp.Or(loads[journal.Group], &groupLoad{commitLag: commitLags[journal.Group]})
		loads[journal.Group], load.utilization = load, max(load.utilization, status.JournalUtilization)
		if len(status.Ranges) == 0 {
			continue
		}
		load.ownerCount++
		load.backlogSum, load.maxBacklog = load.backlogSum+getBacklog(status), max(load.maxBacklog, getBacklog(status))
		if status.WriteStallMs >= max(maxWriteStall, load.commitLag/2).Milliseconds() {
			load.stalledCount++
		}
	}
	return loads
}

// Observe returns the groups that must shed load now. commitLags has the time for which the commits of each group wait.
func (t *OverloadTracker) Observe(
	now time.Time, state *cluster.State, statuses map[cluster.JournalID]*pb.NodeStatus, commitLags map[string]time.Duration,
) (overloads []Overload) {
	loads := sumGroupLoads(state, statuses, commitLags)
	if t.groups == nil {
		t.groups = map[string]*groupHistory{}
	}
	for group, load := range loads {
		t.groups[group] = cmp.Or(t.groups[group], &groupHistory{})
		t.groups[group].commitLag += (load.commitLag - t.groups[group].commitLag) / lagSmoothingDivisor
	}
	for _, group := range slices.Sorted(maps.Keys(t.groups)) {
		history, load := t.groups[group], cmp.Or(loads[group], &groupLoad{})
		overload := Overload{Fraction: history.computeShedFraction(now, load)}
		if overload.Fraction > 0 && (history.restriction.isActive || 2*(len(t.GetRestricted())+1) <= len(loads)) {
			overload.Group, overload.Targets = group, t.findTargets(loads, history)
			overload.Fraction = min(overload.Fraction, maxFractionPerTarget*float64(len(overload.Targets)))
		}
		history.restriction.update(now, len(overload.Targets) > 0, minOverloadRestriction, maxOverloadRestriction)
		if len(overload.Targets) > 0 {
			history.slowSamples = nil
			overloads = append(overloads, overload)
		}
	}
	return overloads
}

// computeShedFraction returns zero if the group accepts its load.
func (h *groupHistory) computeShedFraction(now time.Time, load *groupLoad) float64 {
	if h.commitLag < minSlowCommitLag || load.isStalled() || load.utilization >= minFullUtilization {
		h.slowSamples = nil
		return 0
	}
	last := load.makeSample(now)
	h.slowSamples = append(h.slowSamples, last)
	for len(h.slowSamples) > 1 && now.Sub(h.slowSamples[1].time).Abs() >= overloadTime {
		h.slowSamples = h.slowSamples[1:]
	}
	first := h.slowSamples[0]
	slowTime := now.Sub(first.time)
	if slowTime < overloadTime || last.maxAge < minBacklogAge || float64(first.maxAge-last.maxAge) >= minCatchUpRate*float64(slowTime) {
		return 0
	}
	// The age of a backlog grows by the fraction of the load that is not accepted.
	return min(float64(max(last.meanAge-first.meanAge, 0))/float64(slowTime)+backlogShedFraction, maxShedFraction)
}

func (t *OverloadTracker) findTargets(loads map[string]*groupLoad, source *groupHistory) map[string]bool {
	targets, maxLag := map[string]bool{}, source.commitLag/targetLagDivisor
	for group, load := range loads {
		target := t.groups[group]
		if target != source && target.commitLag < maxLag && load.utilization < MaxMoveUtilization && !target.restriction.isActive {
			targets[group] = true
		}
	}
	return targets
}

// GetRestricted returns the value of Planner.OverloadedGroups.
func (t *OverloadTracker) GetRestricted() map[string]bool {
	restricted := map[string]bool{}
	for group, history := range t.groups {
		if history.restriction.isActive {
			restricted[group] = true
		}
	}
	return restricted
}

// ShedLoad returns the handoffs that end overload, by source node. They empty whole nodes, because the replicas
// rewrite all ranges of a journal to serve the replay of any. Those that are behind come first, and then those with the shortest replays.
// A range that is still replaying stays, because its next owner would also have to replay all writes since its last move.
func (p Planner) ShedLoad(state *cluster.State, overload Overload, statuses map[cluster.JournalID]*pb.NodeStatus) map[cluster.JournalID][]cluster.Move {
	plan := p.newPlan(state)
	plan.candidates = slices.DeleteFunc(plan.candidates, func(c *candidate) bool { return !overload.Targets[c.group] })
	byID := map[cluster.JournalID]*candidate{}
	var sources []*candidate
	for _, journal := range state.ListOpenJournals() {
		if journal.Group == overload.Group && statuses[journal.ID] != nil {
			byID[journal.ID] = &candidate{id: journal.ID}
			sources = append(sources, byID[journal.ID])
		}
	}
	var remainingWeight float64
	for _, r := range state.Ranges {
		if source := byID[r.Owner]; source != nil {
			remainingWeight += overload.Fraction * plan.weights[r.Index]
			if len(r.Pending) == 0 {
				plan.add(source, r)
			}
		}
	}
	getReplayCost := func(c *candidate) float64 { return float64(statuses[c.id].UnflushedJournalBytes) / max(c.weight, 1) }
	slices.SortStableFunc(sources, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(getBacklog(statuses[b.id])/minBacklogAge, getBacklog(statuses[a.id])/minBacklogAge),
			cmp.Compare(getReplayCost(a), getReplayCost(b)))
	})
	var ranges []*cluster.Range
	for _, source := range sources {
		if remainingWeight > 0 {
			ranges, remainingWeight = append(ranges, source.ranges...), remainingWeight-source.weight
		}
	}
	return plan.planHandoffs(state, ranges)
}
