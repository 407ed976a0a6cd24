package failure

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
)

const (
	// After k takeovers on suspicion, the backoff is backoffUnit * (backoffFactor^k - 1), up to maxBackoff.
	backoffUnit   = 100 * time.Millisecond
	backoffFactor = 4
	maxBackoff    = 3 * time.Second
	// It is at most maxBackoffPerLag times the lag that the owners of two hosts have recently reached.
	maxBackoffPerLag = 8
	// It ends once that lag is below minSharedLag.
	minSharedLag = 2 * protocol.MinLag
	// A node that has not returned within maxReturnTime of its seal had a real fault.
	maxReturnTime = 4 * time.Second
	// Suspicions within one sharedTakeoverTime have one cause, such as the loss of a rack.
	sharedTakeoverTime = 100 * time.Millisecond
	// Owners that become silent at minSeparateSilences separate times within silenceWindow are saturated, because faults are rarer.
	minSeparateSilences = 4
	silenceWindow       = time.Second
)

// backoff raises every tolerance while takeovers do not end the lags. On saturated hosts, each one would cause the next.
// Hosts that stay down raise it by at most one step. journal/decisions/detector-backoff.md has the measurements.
type backoff struct {
	takeoverCount int
	// sharedLag is zero or at least minSharedLag.
	sharedLag time.Duration
	// hostLags has the lags of the owners of each host. It outlives their seals, which would otherwise remove the evidence.
	hostLags map[cluster.Location]*peakWindow[time.Duration]
	// silenceTimes has the separate times within silenceWindow at which an owner became silent.
	silenceTimes []time.Time
	// isSaturated means that there were minSeparateSilences of them since recoveredState.
	isSaturated bool
	// recoveredState is the last state in which no two hosts had a long lag, or nil.
	recoveredState *cluster.State
}

func (b *backoff) update(now time.Time, elapsed time.Duration, state *cluster.State, nodes []*node) {
	b.recordLags(elapsed, nodes)
	b.recordSilences(now, nodes)
	if b.getSharedLag(func(cluster.Location) bool { return true }) == 0 {
		b.recoveredState, b.isSaturated = state, false
	}
	// The lag of a host that has not returned from its seal may be a real fault, which must not delay the next takeover.
	// The hosts of a silent rack have one fault too.
	isIncluded, silentRack := map[cluster.Location]bool{}, findSilentRack(nodes)
	for _, n := range nodes {
		isIncluded[n.domain] = silentRack == "" || n.journal.Location.GetRack() != silentRack
	}
	b.sharedLag = b.getSharedLag(func(host cluster.Location) bool { return isIncluded[host] })
	b.takeoverCount = b.countTakeovers(now, state, nodes)
}

// findSilentRack returns a rack if all of its owners are overdue, and other owners exist and are not. Otherwise the result is empty.
func findSilentRack(nodes []*node) cluster.Location {
	isOverdue := func(n *node) bool { return n.overdue >= maxSilence/2 }
	owners := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.rangeCount == 0 })
	index := slices.IndexFunc(owners, isOverdue)
	if index < 0 || !slices.ContainsFunc(owners, func(n *node) bool { return !isOverdue(n) }) {
		return ""
	}
	rack := owners[index].journal.Location.GetRack()
	if slices.ContainsFunc(owners, func(n *node) bool { return isOverdue(n) != (n.journal.Location.GetRack() == rack) }) {
		return ""
	}
	return rack
}

// getDuration returns the backoff after takeoverCount takeovers.
func (b *backoff) getDuration(takeoverCount int) (duration time.Duration) {
	if b.isSaturated {
		return min(maxBackoff, maxBackoffPerLag*b.sharedLag)
	}
	for range takeoverCount {
		duration = min(backoffFactor*duration+(backoffFactor-1)*backoffUnit, maxBackoff, maxBackoffPerLag*b.sharedLag)
	}
	return duration
}

// recordSilences notices a saturation before its first sealed nodes have returned, by which time most others would be sealed too.
func (b *backoff) recordSilences(now time.Time, nodes []*node) {
	b.silenceTimes = slices.DeleteFunc(b.silenceTimes, func(start time.Time) bool { return now.Sub(start).Abs() > silenceWindow })
	for _, n := range nodes {
		isNew := n.overdue >= maxSilence && !n.wasSilent && n.rangeCount > 0
		if isNew && (len(b.silenceTimes) == 0 || now.Sub(b.silenceTimes[len(b.silenceTimes)-1]) >= maxSilence) {
			b.silenceTimes = append(b.silenceTimes, now)
		}
		n.wasSilent = n.overdue >= maxSilence
	}
	b.isSaturated = b.isSaturated || len(b.silenceTimes) >= minSeparateSilences
}

func (b *backoff) recordLags(elapsed time.Duration, nodes []*node) {
	if b.hostLags == nil {
		b.hostLags = map[cluster.Location]*peakWindow[time.Duration]{}
	}
	for _, n := range nodes {
		for measured := range pathCount {
			if lag := n.getRecentLag(measured); n.rangeCount > 0 && lag >= minSharedLag {
				if b.hostLags[n.domain] == nil {
					b.hostLags[n.domain] = &peakWindow[time.Duration]{}
				}
				b.hostLags[n.domain].add(0, lag)
			}
		}
	}
	for host, window := range b.hostLags {
		if window.add(elapsed, 0); window.getPeak() == 0 {
			delete(b.hostLags, host)
		}
	}
}

// getSharedLag returns the second highest of the recent lags of the included hosts.
func (b *backoff) getSharedLag(isIncluded func(cluster.Location) bool) time.Duration {
	var highest, second time.Duration
	for host, window := range b.hostLags {
		if isIncluded(host) {
			lag := window.getPeak()
			highest, second = max(highest, lag), max(second, min(highest, lag))
		}
	}
	return second
}

// countTakeovers counts those on suspicion since the cluster last recovered, once their nodes have returned.
// Those whose nodes may still return can be real faults, so they raise the count to at most 1.
// One of the last recoveryTime always counts, because the first stall of a saturation precedes any shared lag.
func (b *backoff) countTakeovers(now time.Time, state *cluster.State, nodes []*node) (takeoverCount int) {
	var starts []time.Time
	minCount := 0
	for _, quarantine := range state.Quarantines {
		if !quarantine.IsSuspicion || (b.precedesRecovery(quarantine) && now.Sub(quarantine.Start).Abs() >= recoveryTime) {
			continue
		}
		deadline := quarantine.Start.Add(maxReturnTime)
		hasReturned := func(n *node) bool { return n.journal.Node == quarantine.Node && n.openedAt.Before(deadline) }
		if slices.ContainsFunc(nodes, hasReturned) {
			starts = append(starts, quarantine.Start)
		} else if now.Before(deadline) {
			minCount = 1
		}
	}
	slices.SortFunc(starts, time.Time.Compare)
	var takeoverStart time.Time
	for _, start := range starts {
		if start.Sub(takeoverStart) >= sharedTakeoverTime {
			takeoverCount, takeoverStart = takeoverCount+1, start
		}
	}
	return max(takeoverCount, minCount)
}

// precedesRecovery compares no times of different coordinators.
func (b *backoff) precedesRecovery(quarantine *cluster.Quarantine) bool {
	if b.recoveredState == nil {
		return false
	}
	earlier := b.recoveredState.Quarantines[quarantine.Node]
	return earlier != nil && earlier.Start.Equal(quarantine.Start)
}

// postponesTimeout reports whether n is silent, but has not exceeded the replicas' timeout by the backoff.
func (b *backoff) postponesTimeout(n *node) bool {
	return !n.hasExited && n.overdue < minSharedSilence+b.getDuration(b.takeoverCount)
}
