package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// Each node updates its rates once a second, at its own phase. While the load changes, they therefore
// differ without an imbalance. They count once their sum has stayed within maxRateChange for rateSettleTime.
const (
	maxRateChange  = 0.1
	rateSettleTime = 2 * time.Second
)

// The load is known once the sum of the rates has been within maxLoadFactor of the nodes' recent rates for loadKnownTime.
// The first batches of starting producers raise only the latter.
const (
	maxLoadFactor = 2
	loadKnownTime = time.Second
)

// A node that is behind accepts less than its load, and its rates show that for rateMemoryTime.
// They do not fall meanwhile, because it would otherwise look light, and receive the ranges of the next takeover.
const (
	minLimitingBacklog = time.Second
	rateMemoryTime     = time.Minute
)

// RateTracker combines the rates that the nodes report. The zero value is ready.
type RateTracker struct {
	rates []float32
	// settledSum is the sum of the rates at changedAt.
	settledSum float64
	changedAt  time.Time
	// consistentSince is zero unless the sum of the rates agrees with the recent rates.
	consistentSince time.Time
	// behindAt has the nodes that were behind within rateMemoryTime.
	behindAt map[cluster.JournalID]time.Time
}

// Observe returns a Planner with the rates of statuses. It keeps the previous rate of a range whose owner reports none.
func (t *RateTracker) Observe(now time.Time, rangeCount int, statuses map[cluster.JournalID]*pb.NodeStatus) Planner {
	planner := Planner{PointsPerSecond: make([]float32, rangeCount)}
	copy(planner.PointsPerSecond, t.rates)
	t.rates = planner.PointsPerSecond
	t.recordBacklogs(now, statuses)
	// The order matters, because two nodes can report a range that is moving.
	for _, id := range slices.Sorted(maps.Keys(statuses)) {
		planner.RecentPointsPerSecond += statuses[id].GetRecentPointsPerSecond()
		_, wasBehind := t.behindAt[id]
		for position, rate := range statuses[id].PointsPerSecond {
			if rangeIndex := statuses[id].Ranges[position]; rate >= 0 && wasBehind {
				t.rates[rangeIndex] = max(rate, t.rates[rangeIndex])
			} else if rate >= 0 {
				t.rates[rangeIndex] = rate
			} else if t.rates[rangeIndex] > 0 {
				planner.HasStaleRates = true
			}
		}
	}
	sum := planner.sumRates()
	isConsistent := max(sum, planner.RecentPointsPerSecond) < maxLoadFactor*min(sum, planner.RecentPointsPerSecond)
	planner.HasUnknownLoad = updateSince(&t.consistentSince, isConsistent, now) < loadKnownTime
	if min(sum, t.settledSum) < (1-maxRateChange)*max(sum, t.settledSum) {
		t.settledSum, t.changedAt = sum, now
	}
	planner.HasStaleRates = planner.HasStaleRates || now.Sub(t.changedAt).Abs() < rateSettleTime
	return planner
}

func (t *RateTracker) recordBacklogs(now time.Time, statuses map[cluster.JournalID]*pb.NodeStatus) {
	if t.behindAt == nil {
		t.behindAt = map[cluster.JournalID]time.Time{}
	}
	for id, status := range statuses {
		if getBacklog(status) >= minLimitingBacklog || status.WriteRefusal != "" {
			t.behindAt[id] = now
		}
	}
	maps.DeleteFunc(t.behindAt, func(_ cluster.JournalID, behindAt time.Time) bool { return now.Sub(behindAt).Abs() > rateMemoryTime })
}
