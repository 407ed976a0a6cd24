package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// The thresholds of an OutlierDetector. journal/degraded-machines.md has the measurements behind them.
const (
	// MinStalledLag is the lowest lag at which a writer is an outlier at once.
	MinStalledLag = 80 * time.Millisecond
	// minSlowLag is the lowest peak that makes an interval slow.
	minSlowLag = 30 * time.Millisecond
	// Both also require outlierFactor times the lag of the writer's peers.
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

// Lateness classifies a writer by comparison with its peers.
type Lateness int

// The classes, from the best to the worst.
const (
	Punctual Lateness = iota
	// RecentlySlow means that the writer had a slow interval in the last second.
	RecentlySlow
	// RepeatedlySlow means that the writer has many slow intervals.
	RepeatedlySlow
	// Stalled means that the writer is far behind now.
	Stalled
)

// Outlier describes a writer that is not punctual.
type Outlier struct {
	Journal  *cluster.Journal
	Lateness Lateness
	// Lag and PeerLag are the values that were compared.
	Lag, PeerLag time.Duration
}

// OutlierDetector compares each writer with the writers of its group on other hosts. It finds
// none while a quarter of them are slow, as they are under overload or with slow replicas. The zero value is ready.
type OutlierDetector struct {
	writers       map[cluster.JournalID]*lagHistory
	intervalStart time.Time
}

type lagHistory struct {
	journal    *cluster.Journal
	currentLag time.Duration
	// intervals has the running interval first.
	intervals [historyIntervals]lagInterval
}

type lagInterval struct {
	peak           time.Duration
	bytesPerSecond int64
	isSlow         bool
}

func (h *lagHistory) getMaxima() (maxima lagInterval) {
	for _, interval := range h.intervals {
		maxima.peak = max(maxima.peak, interval.peak)
		maxima.bytesPerSecond = max(maxima.bytesPerSecond, interval.bytesPerSecond)
	}
	return maxima
}

func (h *lagHistory) countSlowIntervals(intervalCount int) (count int) {
	for _, interval := range h.intervals[:intervalCount] {
		if interval.isSlow {
			count++
		}
	}
	return count
}

// FindOutliers takes the current report of each replica, and returns the outliers in the order of their journals.
func (d *OutlierDetector) FindOutliers(now time.Time, state *cluster.State, reports map[cluster.ReplicaID]*pb.WatchWritersResponse) (outliers []Outlier) {
	histories := d.recordReports(now, state, reports)
	var isReplaying map[cluster.Location]bool
	for _, history := range histories {
		if history.getMaxima().peak < minSlowLag {
			continue
		}
		if isReplaying == nil {
			isReplaying = findReplayingHosts(state)
		}
		outlier := history.classify(selectPeers(histories, history), isReplaying[history.journal.GetHost()])
		if outlier.Lateness != Punctual {
			outliers = append(outliers, outlier)
		}
	}
	return outliers
}

func findReplayingHosts(state *cluster.State) map[cluster.Location]bool {
	isReplaying := map[cluster.Location]bool{}
	for _, r := range state.Ranges {
		if len(r.Pending) > 0 && state.IsOpen(r.Owner) {
			isReplaying[state.Journals[r.Owner].GetHost()] = true
		}
	}
	return isReplaying
}

// recordReports returns the histories of the writers that a majority of their group measures.
func (d *OutlierDetector) recordReports(now time.Time, state *cluster.State, reports map[cluster.ReplicaID]*pb.WatchWritersResponse) (histories []*lagHistory) {
	startsInterval := now.Sub(d.intervalStart).Abs() >= outlierInterval
	if startsInterval {
		d.intervalStart = now
	}
	lags := map[cluster.JournalID][]*pb.WriterLag{}
	for _, report := range reports {
		for _, lag := range report.GetLags() {
			lags[cluster.JournalID(lag.Journal)] = append(lags[cluster.JournalID(lag.Journal)], lag)
		}
	}
	writers := make(map[cluster.JournalID]*lagHistory, len(d.writers))
	for _, journal := range state.ListOpenJournals() {
		measured, majority := lags[journal.ID], cluster.Majority(len(state.ListMembers(journal.Group)))
		if len(measured) < majority {
			continue
		}
		history := d.writers[journal.ID]
		if history == nil {
			history = new(lagHistory)
		}
		if startsInterval {
			copy(history.intervals[1:], history.intervals[:])
			history.intervals[0] = lagInterval{}
		}
		history.journal = journal
		history.currentLag = time.Duration(selectRank(measured, majority-1, (*pb.WriterLag).GetCurrent))
		running := &history.intervals[0]
		running.peak = max(running.peak, time.Duration(selectRank(measured, majority-1, (*pb.WriterLag).GetPeak)))
		running.bytesPerSecond = max(running.bytesPerSecond, selectRank(measured, len(measured)-1, (*pb.WriterLag).GetBytesPerSecond))
		writers[journal.ID] = history
		histories = append(histories, history)
	}
	d.writers = writers
	return histories
}

// selectRank returns the value of items that has rank lower ones.
func selectRank[Item any, Value cmp.Ordered](items []Item, rank int, getValue func(Item) Value) Value {
	values := make([]Value, len(items))
	for index, item := range items {
		values[index] = getValue(item)
	}
	slices.Sort(values)
	return values[rank]
}

// selectPeers returns the writers of the same group on other hosts, or else those on the same host.
func selectPeers(histories []*lagHistory, subject *lagHistory) []*lagHistory {
	var sameHost, otherHosts []*lagHistory
	for _, other := range histories {
		switch {
		case other == subject || other.journal.Group != subject.journal.Group:
		case other.journal.GetHost() == subject.journal.GetHost():
			sameHost = append(sameHost, other)
		default:
			otherHosts = append(otherHosts, other)
		}
	}
	if len(otherHosts) == 0 {
		return sameHost
	}
	return otherHosts
}

// classify also marks the running interval if that is slow.
func (h *lagHistory) classify(peers []*lagHistory, isReplaying bool) Outlier {
	outlier := Outlier{Journal: h.journal}
	if len(peers) == 0 {
		return outlier
	}
	median, upperQuartile := len(peers)/2, len(peers)-1-len(peers)/4
	own := h.getMaxima()
	peerRate := selectRank(peers, median, func(peer *lagHistory) int64 { return peer.getMaxima().bytesPerSecond })
	if own.bytesPerSecond >= max(minHotBytesPerSecond, outlierFactor*peerRate) {
		return outlier
	}
	outlier.Lag = own.peak
	outlier.PeerLag = selectRank(peers, upperQuartile, func(peer *lagHistory) time.Duration { return peer.getMaxima().peak })
	if outlier.PeerLag >= maxPeerLag {
		return outlier
	}
	tolerance := time.Duration(1)
	if isReplaying {
		tolerance = replayFactor
	}
	h.intervals[0].isSlow = h.intervals[0].peak >= tolerance*max(minSlowLag, outlierFactor*outlier.PeerLag)
	switch {
	case h.currentLag >= tolerance*max(MinStalledLag, outlierFactor*outlier.PeerLag):
		outlier.Lateness = Stalled
	case h.intervals[0].isSlow && h.countSlowIntervals(historyIntervals) >= minSlowIntervals:
		outlier.Lateness = RepeatedlySlow
	case h.countSlowIntervals(int(time.Second/outlierInterval)) > 0:
		outlier.Lateness = RecentlySlow
	}
	return outlier
}
