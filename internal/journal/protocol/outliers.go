package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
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
	// Stalled means that the writer is far behind most of its peers now.
	Stalled
	// LongStalled means that it has passed the highest limits and its whole host is behind, while a majority keeps up.
	LongStalled
)

// Outlier describes a writer that is not punctual.
type Outlier struct {
	Journal  *cluster.Journal
	Lateness Lateness
	// Lag and PeerLag are the values that were compared.
	Lag, PeerLag time.Duration
}

// OutlierDetector compares each writer with the writers of its group on other hosts. While a quarter
// of them are slow, it finds only long stalls. While half are, as under overload or with slow replicas, it finds none.
// The zero value is ready.
type OutlierDetector struct {
	writers       map[cluster.JournalID]*lagHistory
	intervalStart time.Time
}

// MayBeStalled reports whether the coordinators need a measurement without delay.
func MayBeStalled(lag *pb.WriterLag) bool {
	return time.Duration(lag.Current) >= probationLag || time.Duration(lag.Overdue) >= minOverdue
}

type lagHistory struct {
	journal    *cluster.Journal
	currentLag time.Duration
	overdue    time.Duration
	// intervals has the running interval first.
	intervals [historyIntervals]lagInterval
	maxima    lagInterval
}

type lagInterval struct {
	peak           time.Duration
	bytesPerSecond int64
	isSlow         bool
}

func (h *lagHistory) getCurrentLag() time.Duration { return h.currentLag }

func (h *lagHistory) getPeak() time.Duration { return h.maxima.peak }

func (h *lagHistory) getPeakRate() int64 { return h.maxima.bytesPerSecond }

func (h *lagHistory) updateMaxima() {
	h.maxima = lagInterval{}
	for _, interval := range h.intervals {
		h.maxima.peak = max(h.maxima.peak, interval.peak)
		h.maxima.bytesPerSecond = max(h.maxima.bytesPerSecond, interval.bytesPerSecond)
	}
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
		if history.getPeak() < minSlowLag {
			continue
		}
		if isReplaying == nil {
			isReplaying = findReplayingHosts(state)
		}
		comparison := newComparison(histories, history)
		comparison.isReplaying = isReplaying[history.journal.GetHost()]
		comparison.isOnProbation = state.Quarantines[history.journal.Node].IsOnProbation(now)
		outlier := comparison.classify()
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
		history.overdue = time.Duration(selectRank(measured, majority-1, (*pb.WriterLag).GetOverdue))
		running := &history.intervals[0]
		running.peak = max(running.peak, time.Duration(selectRank(measured, majority-1, (*pb.WriterLag).GetPeak)))
		running.bytesPerSecond = max(running.bytesPerSecond, selectRank(measured, len(measured)-1, (*pb.WriterLag).GetBytesPerSecond))
		history.updateMaxima()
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
