package failure

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
)

// A pause is a silence from which a node has recovered. Until it ends, it looks like a loss, so only
// the earlier pauses of the same host can tell them apart. journal/decisions/stolen-cpu-time.md has the measurements.
const (
	pauseLifetime = 20 * time.Second
	// Pauses of a host that end within pauseMergeTime count as one, because they affect all of its nodes.
	pauseMergeTime = 100 * time.Millisecond
	// The longest pause of a host counts for up to pauseFactor times its second longest.
	pauseFactor = 2
	// A usual pause below minUsualPause is the jitter of any host.
	minUsualPause = 60 * time.Millisecond
	// Pauses have a long tail, so the next one of a host can be maxPauseFactor times as long as its earlier ones.
	maxPauseFactor = 6
	// Only the pauses below the limit are seen to end, so a short shared pause needs the widest margin: toleranceFactor times its
	// length, up to sharedPauseMargin. A long one gets half of its length.
	sharedPauseMargin = 250 * time.Millisecond
	// Pauses are shared if 1/sharedPauseDivisor of the hosts, and minReferenceHosts, have them. A takeover then avoids none.
	sharedPauseDivisor = 4
)

// host holds the pauses of one failure domain. It outlives the seals of its nodes.
type host struct {
	hasOpenJournal bool
	// wasSuspected means that one of its nodes has returned from a seal on suspicion, which hid the end of a pause.
	wasSuspected bool
	// falseSuspicionStart is when the last suspicion began from which one of its nodes has recovered, or returned after a seal.
	falseSuspicionStart time.Time
	pauses              []pause
	longestPause        time.Duration
	// usualPause is longestPause, but at most pauseFactor times the second longest, so that a single one does not count.
	usualPause time.Duration
}

type pause struct {
	end      time.Time
	duration time.Duration
}

func (h *host) recordPause(now time.Time, duration time.Duration) {
	if last := len(h.pauses) - 1; last >= 0 && now.Sub(h.pauses[last].end).Abs() < pauseMergeTime {
		h.pauses[last].duration = max(h.pauses[last].duration, duration)
	} else {
		h.pauses = append(h.pauses, pause{now, duration})
	}
}

func (h *host) updateUsualPause(now time.Time) {
	for len(h.pauses) > 0 && now.Sub(h.pauses[0].end).Abs() > pauseLifetime {
		h.pauses = h.pauses[1:]
	}
	var longest, second time.Duration
	for _, p := range h.pauses {
		longest, second = max(longest, p.duration), max(second, min(longest, p.duration))
	}
	h.longestPause, h.usualPause = longest, min(longest, pauseFactor*second)
}

// assignHosts sets the host of each node.
func (d *Detector) assignHosts() {
	if d.hosts == nil {
		d.hosts = map[cluster.Location]*host{}
	}
	for _, h := range d.hosts {
		h.hasOpenJournal, h.wasSuspected = false, false
	}
	for _, n := range d.nodes {
		n.host = cmp.Or(d.hosts[n.domain], &host{})
		n.host.hasOpenJournal, d.hosts[n.domain] = true, n.host
		if quarantine := d.state.Quarantines[n.journal.Node]; quarantine != nil && quarantine.IsSuspicion {
			n.host.wasSuspected = true
			n.host.recordFalseSuspicion(d.time, quarantine.Start)
		}
	}
	maps.DeleteFunc(d.hosts, func(_ cluster.Location, h *host) bool { return !h.hasOpenJournal && len(h.pauses) == 0 })
}

// recordPauses omits a silence that all nodes have shared, and one that ends only because the reports do.
func (d *Detector) recordPauses() {
	for _, n := range d.nodes {
		if 2*n.overdue < n.longestOverdue {
			if n.aliveTime > 0 && d.reconnectGrace == 0 {
				n.host.recordPause(d.time, n.longestOverdue+protocol.MaxEchoGap)
			}
			n.longestOverdue = 0
		}
		n.longestOverdue = max(n.longestOverdue, n.overdue)
	}
	var usualPauses []time.Duration
	for _, h := range d.hosts {
		if h.updateUsualPause(d.time); h.hasOpenJournal {
			usualPauses = append(usualPauses, h.usualPause)
		}
	}
	d.sharedPause = 0
	if hostCount := len(usualPauses); hostCount > 1 {
		slices.Sort(usualPauses)
		d.sharedPause = usualPauses[hostCount-min(max(hostCount/sharedPauseDivisor, minReferenceHosts), hostCount)]
	}
}

// lacksPauses reports whether the coordinator has recently started beside replicas that ran long before. Any one coordinator
// suffices for a seal, so it leaves the short silences to those that know the pauses of the hosts.
func (d *Detector) lacksPauses(g *group) bool {
	return d.observedTime < pauseLifetime && slices.ContainsFunc(g.members, func(m member) bool {
		return time.Duration(m.report.GetUptime()) >= d.observedTime+pauseLifetime
	})
}

// computePauseAllowance returns what the pauses of h add to its tolerances. Those that other hosts
// do not share get at most addedCost, by which a takeover exceeds the cheapest one. So do unknown ones, if lacksPauses.
func (h *host) computePauseAllowance(sharedPause, addedCost time.Duration, lacksPauses bool) time.Duration {
	const baseLimit = maxSilence + protocol.MaxEchoGap
	var ownLimit, sharedLimit time.Duration
	if lacksPauses {
		ownLimit = baseLimit + addedCost
	} else if h.usualPause >= minUsualPause {
		ownLimit = min(maxPauseFactor*h.usualPause, baseLimit+addedCost)
	}
	if sharedPause >= minUsualPause {
		sharedLimit = sharedPause + max(min(toleranceFactor*sharedPause, sharedPauseMargin), sharedPause/2)
	}
	if !h.wasSuspected {
		sharedLimit = min(sharedLimit, maxPauseFactor*h.longestPause)
	}
	return min(max(ownLimit, sharedLimit, baseLimit)-baseLimit, maxBackoff)
}
