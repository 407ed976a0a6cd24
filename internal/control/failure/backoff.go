package failure

import (
	"os"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

var variant = os.Getenv("PHASORDB_DETECTOR")

const (
	// After k takeovers on suspicion, every tolerance rises by backoffUnit * (backoffFactor^k - 1), up to maxBackoff.
	backoffUnit   = 100 * time.Millisecond
	backoffFactor = 4
	maxBackoff    = 10 * time.Second
	// Suspicions within one sharedTakeoverTime have one cause, such as the loss of a rack.
	sharedTakeoverTime = 100 * time.Millisecond
	// The backoff ends once the owners of at most one host have had a lag within recoveredTime.
	recoveredTime = 2 * time.Second
)

// backoff raises the tolerances while takeovers do not end the lags. On saturated hosts, each one would cause the next.
type backoff struct {
	duration time.Duration
	// recoveredState is the last state in which the cluster had recovered, or nil.
	recoveredState *cluster.State
	// laggedAt has the last time at which an owner of each host exceeded a base tolerance.
	laggedAt map[cluster.Location]time.Time
}

// updateBackoff returns what earlier suspicions add to each tolerance.
func (d *Detector) updateBackoff() time.Duration {
	b := &d.backoff
	if b.laggedAt == nil {
		b.laggedAt = map[cluster.Location]time.Time{}
	}
	for _, n := range d.nodes {
		if n.rangeCount > 0 && n.hasLag() {
			b.laggedAt[n.domain] = d.time
		}
	}
	for domain, laggedAt := range b.laggedAt {
		if d.time.Sub(laggedAt).Abs() >= recoveredTime {
			delete(b.laggedAt, domain)
		}
	}
	if variant == "plain" {
		hosts := map[cluster.Location]bool{}
		for _, quarantine := range d.state.Quarantines {
			if quarantine.IsSuspicion && d.time.Sub(quarantine.Start) < 2*time.Minute {
				hosts[quarantine.Host] = true
			}
		}
		return computeBackoff(len(hosts))
	}
	if len(b.laggedAt) <= 1 {
		b.recoveredState = d.state
	}
	return computeBackoff(b.countTakeovers(d.state))
}

func computeBackoff(takeoverCount int) (duration time.Duration) {
	for range takeoverCount {
		duration = min(backoffFactor*duration+(backoffFactor-1)*backoffUnit, maxBackoff)
	}
	return duration
}

// countTakeovers counts those on suspicion since the cluster last recovered.
func (b *backoff) countTakeovers(state *cluster.State) (takeoverCount int) {
	var starts []time.Time
	for name, quarantine := range state.Quarantines {
		if !quarantine.IsSuspicion {
			continue
		}
		if b.recoveredState == nil || b.recoveredState.Quarantines[name] == nil || !b.recoveredState.Quarantines[name].Start.Equal(quarantine.Start) {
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

func (n *node) hasLag() bool {
	for measured := range pathCount {
		if n.getRecentLag(measured) > baseTolerances[measured] {
			return true
		}
	}
	return false
}

// isWithinBackoff reports whether n has been silent for less than the backoff beyond the replicas' timeout.
func (d *Detector) isWithinBackoff(n *node) bool {
	return d.backoff.duration > 0 && !n.hasExited && n.overdue < minSharedSilence+d.backoff.duration
}
