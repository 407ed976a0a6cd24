package failure

import (
	"cmp"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// path is something for which the writes of a node can wait.
type path int

const (
	// replicaPath is the round trip that a majority of the journal group measures. It alone reveals a silent node.
	replicaPath path = iota
	// commitPath is the node's own wait for a majority, which also covers their disks.
	commitPath
	// peerPath is the round trip through other nodes, which forward and aggregate the writes of clients.
	peerPath
	// configStorePath is the time for which ranges wait for the node to apply a transfer, or to commit a handoff.
	configStorePath
	pathCount
)

var pathDescriptions = [pathCount]string{
	replicaPath:     "its round trip to its journal group is",
	commitPath:      "its commits wait for",
	peerPath:        "its round trip to other nodes is",
	configStorePath: "it waits for the config store for",
}

// node holds the measurements of the writer of one open journal.
type node struct {
	journal *cluster.Journal
	// host belongs to domain.
	host               *host
	domain, rack, site cluster.Location
	distances          *siteDistances
	// quorum is the number of replicas of which every commit needs one.
	quorum     int
	rangeCount int
	// remainingBacklogTime is backlogTime, less the time since the node last received a range.
	remainingBacklogTime time.Duration
	// openedAt is the first observation of the journal.
	openedAt time.Time
	// aliveTime is the time for which a majority of the replicas has received from the node without interruption.
	aliveTime time.Duration
	// wasSilent means that overdue exceeded maxSilence by pauseAllowance at the last observation.
	wasSilent bool
	// hasExited means that the replicas reported its failure before their timeout.
	hasExited bool
	// isSuspected means that the node has been late ever since it became a suspect. It was one for suspicionTime of that.
	isSuspected   bool
	suspicionTime time.Duration

	// reported collects the entries of the replicas' reports during one observation.
	reported []reportedLag
	// health is nil if the node or its replicas are of a release without it.
	health *pb.NodeHealth

	lags [pathCount]time.Duration
	// replicaPeak is the recent maximum of the lag of replicaPath, and overdue the part of that lag without any message.
	replicaPeak, overdue time.Duration
	peaks                [pathCount]peakWindow[time.Duration]
	bytesPerSecond       peakWindow[int64]
	// longestOverdue is the maximum of overdue in the present silence.
	longestOverdue time.Duration
	// sharedPeerLag is the part of the present wait of the loops in which they had all failed, like those of their forwarders.
	sharedPeerLag time.Duration

	verdict
}

// applyReports sets the lags of all paths but peerPath.
func (n *node) applyReports(elapsed time.Duration) {
	n.lags[replicaPath] = time.Duration(n.getAttested(func(lag reportedLag) int64 { return max(lag.Current-lag.normalRoundTrip, 0) }))
	n.replicaPeak = time.Duration(n.getAttested(func(lag reportedLag) int64 { return max(lag.Peak-lag.normalRoundTrip, 0) }))
	n.overdue = time.Duration(n.getAttested(reportedLag.GetOverdue))
	n.bytesPerSecond.add(elapsed, n.getAttested(reportedLag.GetBytesPerSecond))
	timing := n.distances.timing
	transferLag := n.getAttested(reportedLag.GetTransferLag) - int64(timing.GetConfigStoreTime())
	for _, lag := range n.reported {
		if lag.Health.GetSequence() > n.health.GetSequence() {
			n.health = subtractNormalLags(lag.Health, timing)
		}
	}
	n.reported = n.reported[:0]

	n.lags[configStorePath] = time.Duration(max(transferLag, n.health.GetHandoffLag()))
	n.lags[commitPath] = time.Duration(n.health.GetCommitLag())
}

// getAttested returns the highest value that a quorum of the group reports. A missing report is no evidence.
func (n *node) getAttested(getValue func(reportedLag) int64) int64 {
	if len(n.reported) < n.quorum {
		return 0
	}
	values := make([]int64, 0, 8)
	for _, lag := range n.reported {
		values = append(values, getValue(lag))
	}
	slices.Sort(values)
	return values[len(values)-n.quorum]
}

// attributePeerLag returns the lag of most of the loops of n. A loop has two ends, so it counts only if n has more
// late loops than its forwarder. The smaller side of a partition is therefore the one that is blamed.
func (d *Detector) attributePeerLag(n *node) time.Duration {
	var lags []time.Duration
	loopCount := int(n.health.GetPeerCount())
	for _, reported := range n.health.GetPeerLags() {
		lag := time.Duration(reported.Lag)
		// The forwarder probes at other times, so its lags can be that much lower for the same fault.
		minLag := lag / 3
		forwarder := d.nodesByID[cluster.JournalID(reported.Journal)]
		if forwarder.isEstablished() && forwarder.replicaPeak < minLag && forwarder.getFailedPeerFraction(minLag) < n.getFailedPeerFraction(minLag) {
			lags = append(lags, lag)
		} else {
			loopCount--
		}
	}
	majority := cluster.Majority(loopCount)
	if len(lags) < majority {
		return 0
	}
	slices.Sort(lags)
	return lags[len(lags)-majority]
}

// applyPeerLag sets the lag of peerPath. It omits an outage between all nodes, and the recovery from that.
func (n *node) applyPeerLag(attributed time.Duration) {
	switch {
	case attributed == 0 && n.getFailedPeerFraction(takeoverCost) == 1:
		shortest := slices.MinFunc(n.health.PeerLags, func(a, b *pb.PeerLag) int { return cmp.Compare(a.Lag, b.Lag) })
		n.sharedPeerLag = max(n.sharedPeerLag, time.Duration(shortest.Lag))
	case n.getFailedPeerFraction(n.sharedPeerLag/toleranceFactor) == 0:
		n.sharedPeerLag = 0
	}
	n.lags[peerPath] = max(attributed-n.sharedPeerLag-computeRecoveryAllowance(n.sharedPeerLag), 0)
}

// isOverdue reports whether n is about to count as silent.
func (n *node) isOverdue() bool { return n.overdue >= maxSilence/2 }

// isEstablished reports whether n has had the time to measure its own loops. n may be nil.
func (n *node) isEstablished() bool { return n != nil && n.aliveTime >= 2*recoveryTime }

func (n *node) getFailedPeerFraction(minLag time.Duration) float64 {
	failedCount := 0
	for _, reported := range n.health.GetPeerLags() {
		if time.Duration(reported.Lag) >= minLag {
			failedCount++
		}
	}
	return float64(failedCount) / float64(max(n.health.GetPeerCount(), 1))
}

// A peakWindow covers a few intervals, so that it includes the periodic work of a node, such as its garbage collections.
const (
	peakInterval      = 500 * time.Millisecond
	peakIntervalCount = 4
)

// peakWindow has the maximum of the recent values.
type peakWindow[Value ~int64] struct {
	// peaks has the running interval first, which has lasted for age.
	peaks [peakIntervalCount]Value
	age   time.Duration
}

func (w *peakWindow[Value]) add(elapsed time.Duration, value Value) {
	w.age += elapsed
	if w.age >= peakInterval {
		copy(w.peaks[1:], w.peaks[:])
		w.peaks[0], w.age = 0, 0
	}
	w.peaks[0] = max(w.peaks[0], value)
}

func (w *peakWindow[Value]) getPeak() Value { return slices.Max(w.peaks[:]) }

// getSustained returns the value that every completed interval has reached, which one burst does not raise.
func (w *peakWindow[Value]) getSustained() Value { return slices.Min(w.peaks[1:]) }
