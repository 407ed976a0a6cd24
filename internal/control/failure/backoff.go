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
	// Owners that exceed their usual pauses at minSeparateSilences separate times within silenceWindow are saturated, because faults are rarer.
	minSeparateSilences = 4
	silenceWindow       = time.Second
	// The pauses of the hosts are known learningTime after they have begun. Only until then can the backoff apply to a silence.
	learningTime = 3 * time.Second
)

// backoff raises the tolerances for nodes that still send, while takeovers do not end the lags. On saturated hosts, each one would cause the next.
// It hardly affects the limit on silence, by which a loss is detected. journal/decisions/detector-backoff.md has the measurements.
type backoff struct {
	takeoverCount int
	// sharedLag is zero or at least minSharedLag.
	sharedLag time.Duration
	// hostLags has the lags of the owners of each host. It outlives their seals, which would otherwise remove the evidence.
	hostLags map[cluster.Location]*peakWindow[time.Duration]
	// silenceTimes has the separate times within silenceWindow at which an owner became silent.
	silenceTimes []time.Time
	// saturationTime is what remains of a saturation. That lasts until no owner has exceeded its usual pauses for learningTime.
	saturationTime time.Duration
	// sharedLagTime is the time since recoveredState.
	sharedLagTime time.Duration
	// recoveredState is the last state in which no two hosts had a long lag, or nil.
	recoveredState *cluster.State
}

func (b *backoff) update(now time.Time, elapsed time.Duration, state *cluster.State, nodes []*node, hosts map[cluster.Location]*host) {
	b.recordLags(elapsed, nodes)
	b.recordSilences(now, elapsed, nodes)
	if b.getSharedLag(func(cluster.Location) bool { return true }) == 0 {
		b.recoveredState, b.saturationTime, b.sharedLagTime = state, 0, 0
	} else {
		b.sharedLagTime += elapsed
	}
	// The lag of a host that has not returned from its seal may be a real fault, which must not delay the next takeover.
	b.sharedLag = b.getSharedLag(func(domain cluster.Location) bool { return hosts[domain] != nil && hosts[domain].hasOpenJournal })
	b.takeoverCount = b.countTakeovers(now, state, nodes)
}

// getSilenceAllowance returns what the backoff adds to the limit on silence, while the pauses of the hosts are unknown.
func (b *backoff) getSilenceAllowance() time.Duration {
	if b.sharedLagTime < learningTime {
		return b.getDuration(min(b.takeoverCount, 1))
	}
	return b.getDuration(0)
}

// getDuration returns the backoff after takeoverCount takeovers.
func (b *backoff) getDuration(takeoverCount int) (duration time.Duration) {
	if b.saturationTime > 0 {
		return min(maxBackoff, maxBackoffPerLag*b.sharedLag)
	}
	for range takeoverCount {
		duration = min(backoffFactor*duration+(backoffFactor-1)*backoffUnit, maxBackoff, maxBackoffPerLag*b.sharedLag)
	}
	return duration
}

// recordSilences notices a saturation before its first sealed nodes have returned, by which time most others would be sealed too.
func (b *backoff) recordSilences(now time.Time, elapsed time.Duration, nodes []*node) {
	b.saturationTime = max(b.saturationTime-elapsed, 0)
	b.silenceTimes = slices.DeleteFunc(b.silenceTimes, func(start time.Time) bool { return now.Sub(start).Abs() > silenceWindow })
	for _, n := range nodes {
		isSilent := n.overdue >= maxSilence+n.pauseAllowance
		isNew := isSilent && !n.wasSilent && n.rangeCount > 0
		if isNew && (len(b.silenceTimes) == 0 || now.Sub(b.silenceTimes[len(b.silenceTimes)-1]) >= maxSilence) {
			b.silenceTimes = append(b.silenceTimes, now)
		}
		if isSilent && n.rangeCount > 0 && (b.saturationTime > 0 || len(b.silenceTimes) >= minSeparateSilences) {
			b.saturationTime = learningTime
		}
		n.wasSilent = isSilent
	}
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
	for domain, window := range b.hostLags {
		if window.add(elapsed, 0); window.getPeak() == 0 {
			delete(b.hostLags, domain)
		}
	}
}

// getSharedLag returns the second highest of the recent lags of the included hosts.
func (b *backoff) getSharedLag(isIncluded func(cluster.Location) bool) time.Duration {
	var highest, second time.Duration
	for domain, window := range b.hostLags {
		if isIncluded(domain) {
			lag := window.getPeak()
			highest, second = max(highest, lag), max(second, min(highest, lag))
		}
	}
	return second
}

// countTakeovers counts those on suspicion since the cluster last recovered, once their nodes have returned.
// Those whose nodes may still return can be real faults, so they raise the count to at most 1.
// One of the last recoveryTime always counts, because the first stall of a saturation precedes any shared lag.
func (b *backoff) countTakeovers(now time.Time, state *cluster.State, nodes []*node) int {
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
	return max(countSeparateTakeovers(starts), minCount)
}

// countSeparateTakeovers sorts starts, and counts those within sharedTakeoverTime as one.
func countSeparateTakeovers(starts []time.Time) (takeoverCount int) {
	slices.SortFunc(starts, time.Time.Compare)
	var takeoverStart time.Time
	for _, start := range starts {
		if start.Sub(takeoverStart) >= sharedTakeoverTime {
			takeoverCount, takeoverStart = takeoverCount+1, start
		}
	}
	return takeoverCount
}

// precedesRecovery compares no times of different coordinators.
func (b *backoff) precedesRecovery(quarantine *cluster.Quarantine) bool {
	if b.recoveredState == nil {
		return false
	}
	earlier := b.recoveredState.Quarantines[quarantine.Node]
	return earlier != nil && earlier.Start.Equal(quarantine.Start)
}
