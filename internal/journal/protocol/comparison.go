package protocol

import (
	"slices"
	"time"
)

// The thresholds of an OutlierDetector. journal/degraded-machines.md has the measurements behind them.
const (
	// A writer is stalled at stalledLag, or at probationLag if its node has failed recently.
	stalledLag   = 180 * time.Millisecond
	probationLag = 80 * time.Millisecond
	// It is also stalled once its next echo is overdue for maxOverdue. A busy host delays messages much more often than it stops them.
	maxOverdue = 100 * time.Millisecond
	// With minQuietPeers, that limit falls to quietFactor times the lag of the slowest peer, down to minOverdue.
	minOverdue    = 30 * time.Millisecond
	minQuietPeers = 16
	quietFactor   = 5
	// minSlowLag is the lowest peak that makes an interval slow.
	minSlowLag = 30 * time.Millisecond
	// Each limit is at least outlierFactor times the lag of the writer's peers.
	outlierFactor = 4
	// Once the peers reach maxPeerLag, the cluster is overloaded, and no writer is an outlier.
	maxPeerLag = 50 * time.Millisecond
	// A replay takes the processors of its host, so that needs replayFactor times the lag.
	replayFactor = 2
	// A writer with minSlowIntervals among the last historyIntervals is an outlier too.
	outlierInterval  = 250 * time.Millisecond
	historyIntervals = 12
	minSlowIntervals = 5
	// A writer that sends minHotBytesPerSecond, and outlierFactor times as much as its peers, is busy and not degraded.
	minHotBytesPerSecond = 4 << 20
)

// comparison classifies one writer among the other writers of its group.
type comparison struct {
	subject *lagHistory
	// peers are on other hosts, and neighbors on the subject's host. With a single host, all others are peers.
	peers, neighbors           []*lagHistory
	isReplaying, isOnProbation bool
}

func newComparison(histories []*lagHistory, subject *lagHistory) *comparison {
	c := &comparison{subject: subject}
	for _, other := range histories {
		switch {
		case other == subject || other.journal.Group != subject.journal.Group:
		case other.journal.GetHost() == subject.journal.GetHost():
			c.neighbors = append(c.neighbors, other)
		default:
			c.peers = append(c.peers, other)
		}
	}
	if len(c.peers) == 0 {
		c.peers, c.neighbors = c.neighbors, nil
	}
	return c
}

// classify also marks the running interval if that is slow.
func (c *comparison) classify() Outlier {
	h := c.subject
	outlier := Outlier{Journal: h.journal, Lag: h.getPeak()}
	if len(c.peers) == 0 || c.isHostBusy() {
		return outlier
	}
	all := slices.Concat(c.peers, c.neighbors, []*lagHistory{h})
	majorityLag := selectRank(all, len(all)/2, (*lagHistory).getPeak)
	// The takeover of one host raises the peaks, and must not postpone that of the next.
	majorityKeepsUp := selectRank(all, len(all)/2, (*lagHistory).getCurrentLag) < minSlowLag && majorityLag < maxOverdue
	isLongStalled := c.exceedsLimit(h.currentLag, stalledLag, majorityLag) || (majorityKeepsUp && h.overdue >= maxOverdue)
	keepsUp := func(neighbor *lagHistory) bool { return neighbor.currentLag < h.currentLag/2 }
	if isLongStalled && !slices.ContainsFunc(c.neighbors, keepsUp) {
		outlier.Lateness, outlier.PeerLag = LongStalled, majorityLag
		h.intervals[0].isSlow = true
		return outlier
	}
	upperQuartile := len(c.peers) - 1 - len(c.peers)/4
	peerLag := selectRank(c.peers, upperQuartile, (*lagHistory).getPeak)
	outlier.PeerLag = peerLag
	h.intervals[0].isSlow = c.exceedsLimit(h.intervals[0].peak, minSlowLag, peerLag)
	switch {
	case c.exceedsLimit(h.overdue, c.getOverdueLimit(), peerLag),
		c.exceedsLimit(h.currentLag, stalledLag, peerLag),
		c.isOnProbation && c.exceedsLimit(h.currentLag, probationLag, peerLag):
		outlier.Lateness = Stalled
	case h.intervals[0].isSlow && h.countSlowIntervals(historyIntervals) >= minSlowIntervals:
		outlier.Lateness = RepeatedlySlow
	case majorityKeepsUp && h.overdue >= minOverdue,
		peerLag < maxPeerLag && h.countSlowIntervals(int(time.Second/outlierInterval)) > 0:
		outlier.Lateness = RecentlySlow
	}
	return outlier
}

// isHostBusy reports whether the subject or a neighbor sends far more than the peers do.
func (c *comparison) isHostBusy() bool {
	peerRate := selectRank(c.peers, len(c.peers)/2, (*lagHistory).getPeakRate)
	isBusy := func(h *lagHistory) bool { return h.getPeakRate() >= max(minHotBytesPerSecond, outlierFactor*peerRate) }
	return isBusy(c.subject) || slices.ContainsFunc(c.neighbors, isBusy)
}

// exceedsLimit reports whether a measurement of the subject reaches limit, and stands out from peerLag.
func (c *comparison) exceedsLimit(measured, limit, peerLag time.Duration) bool {
	limit = max(limit, outlierFactor*peerLag)
	if c.isReplaying {
		limit *= replayFactor
	}
	return peerLag < maxPeerLag && measured >= limit
}

func (c *comparison) getOverdueLimit() time.Duration {
	if len(c.peers) < minQuietPeers || c.isReplaying {
		return maxOverdue
	}
	slowestLag := selectRank(c.peers, len(c.peers)-1, (*lagHistory).getPeak)
	return min(max(quietFactor*slowestLag, minOverdue), maxOverdue)
}
