package failure

import (
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

// The backoff raises every tolerance while takeovers do not end the lags. On saturated hosts, each one would cause the next.
// journal/decisions/detector-backoff.md has the measurements.
const (
	// After k takeovers on suspicion within backoffLifetime, the backoff is backoffUnit * (backoffFactor^k - 1), up to maxBackoff.
	backoffUnit     = 100 * time.Millisecond
	backoffFactor   = 4
	maxBackoff      = 10 * time.Second
	backoffLifetime = 2 * time.Minute
	// Suspicions within one sharedTakeoverTime have one cause, such as the loss of a rack.
	sharedTakeoverTime = 100 * time.Millisecond
)

// computeBackoff is limited by the lags that remain, so it ends with them, and a later real fault does not wait for it.
func (d *Detector) computeBackoff() (backoff time.Duration) {
	for range d.countRecentTakeovers() {
		backoff = min(backoffFactor*backoff+(backoffFactor-1)*backoffUnit, maxBackoff)
	}
	if backoff == 0 {
		return 0
	}
	return min(backoff, backoffFactor*d.findSharedLag())
}

func (d *Detector) countRecentTakeovers() (takeoverCount int) {
	var starts []time.Time
	for _, quarantine := range d.state.Quarantines {
		if quarantine.IsSuspicion && d.time.Sub(quarantine.Start).Abs() < backoffLifetime {
			starts = append(starts, quarantine.Start)
		}
	}
	slices.SortFunc(starts, time.Time.Compare)
	var takeoverStart time.Time
	for _, start := range starts {
		if start.Sub(takeoverStart) >= sharedTakeoverTime {
			takeoverCount, takeoverStart = takeoverCount+1, start
		}
	}
	return takeoverCount
}

// findSharedLag returns the recent lag that the owners of two hosts have reached.
func (d *Detector) findSharedLag() time.Duration {
	hostLags := map[cluster.Location]time.Duration{}
	for _, n := range d.nodes {
		if n.rangeCount > 0 {
			hostLags[n.domain] = max(hostLags[n.domain], n.getPastLag())
		}
	}
	lags := slices.Sorted(maps.Values(hostLags))
	if len(lags) < 2 {
		return 0
	}
	return lags[len(lags)-2]
}

// getPastLag omits the start of a running stall, which would otherwise postpone its own detection.
func (n *node) getPastLag() (lag time.Duration) {
	for measured := range pathCount {
		if n.getRecentLag(measured) > baseTolerances[measured] {
			lag = max(lag, n.peaks[measured].getEarlierPeak())
		} else {
			lag = max(lag, n.peaks[measured].getPeak())
		}
	}
	return lag
}

// isWithinBackoff reports whether the replicas' timeout for a silent node has not yet been exceeded by the backoff.
func (d *Detector) isWithinBackoff(n *node) bool {
	return !n.hasExited && n.overdue < minSharedSilence+d.backoff
}
