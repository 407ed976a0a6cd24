package ingest

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/phasordb/phasordb/internal/cluster"
)

// The rate of a range is the lowest of its last loadWindowCount windows, so that placement follows sustained
// load and ignores a backfill. A range that is new or was idle has a provisional rate after a few ticks.
// The windows end at the last tick, so the rates of all nodes cover the same time to within one tick.
const (
	loadTickInterval = time.Second
	loadWindowTicks  = 10
	loadWindowCount  = 6
	// The first ticks with writes are partial, or have the backlog of a takeover.
	skippedLoadTicks    = 2
	minProvisionalTicks = 2
)

// loadMeter measures the write rate of a range.
type loadMeter struct {
	pointCount int
	// ageTicks counts from the start of the epoch, and activeTicks from the first write after an idle window.
	ageTicks, activeTicks int
	// tickRates has the rates of the measured ticks since that write, the newest first.
	tickRates []float32
}

// getRate returns points a second, or -1 if the range is too new.
func (m *loadMeter) getRate() float32 {
	switch {
	case len(m.tickRates) >= minProvisionalTicks:
		rate := m.getWindowRate(0)
		for index := 1; index < len(m.tickRates)/loadWindowTicks; index++ {
			rate = min(rate, m.getWindowRate(index))
		}
		return rate
	case m.activeTicks > 0 || m.ageTicks < skippedLoadTicks+minProvisionalTicks:
		return -1
	default:
		return 0
	}
}

// getWindowRate returns the mean rate of a window. The newest has index 0, and may be incomplete.
func (m *loadMeter) getWindowRate(index int) (rate float32) {
	window := m.tickRates[index*loadWindowTicks : min((index+1)*loadWindowTicks, len(m.tickRates))]
	for _, tickRate := range window {
		rate += tickRate
	}
	return rate / float32(len(window))
}

func (m *loadMeter) advance() {
	m.ageTicks++
	if m.activeTicks == 0 && m.pointCount == 0 {
		return
	}
	m.activeTicks++
	if m.activeTicks > skippedLoadTicks {
		retained := m.tickRates[:min(len(m.tickRates), loadWindowCount*loadWindowTicks-1)]
		m.tickRates = slices.Insert(retained, 0, float32(float64(m.pointCount)/loadTickInterval.Seconds()))
	}
	m.pointCount = 0
	if len(m.tickRates) >= loadWindowTicks && m.getWindowRate(0) == 0 {
		*m = loadMeter{ageTicks: m.ageTicks}
	}
}

// RateWindow is the period of the rate that the status shows.
const RateWindow = 3 * time.Second

// rateMeter measures the recent write rate of a node from samples of its point count.
type rateMeter struct {
	samples []rateSample // Only the first is older than RateWindow at the time of the last.
}

type rateSample struct {
	time       time.Time
	pointCount int64
}

func (m *rateMeter) addSample(now time.Time, pointCount int64) {
	m.samples = append(m.samples, rateSample{now, pointCount})
	for len(m.samples) > 1 && now.Sub(m.samples[1].time) >= RateWindow {
		m.samples = m.samples[1:]
	}
}

// getRate returns the points a second since the oldest sample.
func (m *rateMeter) getRate(now time.Time, pointCount int64) float64 {
	oldest := m.samples[0]
	return float64(pointCount-oldest.pointCount) / max(now.Sub(oldest.time), loadTickInterval).Seconds()
}

// backlogMeter measures the mean excess age of the live points of one tick.
type backlogMeter struct {
	pointCount, pointMilliseconds atomic.Int64
	// meanAge is that of the last tick. The Sequencer's mutex guards it.
	meanAge time.Duration
}

func (m *backlogMeter) addPoints(pointCount int, excessAge time.Duration) {
	m.pointCount.Add(int64(pointCount))
	m.pointMilliseconds.Add(int64(pointCount) * excessAge.Milliseconds())
}

func (m *backlogMeter) advance() {
	m.meanAge = time.Duration(m.pointMilliseconds.Swap(0)/max(m.pointCount.Swap(0), 1)) * time.Millisecond
}

// Load is the owned ranges at one revision, and the rates of their writes.
type Load struct {
	Revision              int64
	AcceptedPointCount    int64
	RecentPointsPerSecond float64
	// BacklogPointsPerSecond is the part of that from live producers that are behind.
	BacklogPointsPerSecond float64
	// BacklogAge is the mean time by which the live points of the last tick were older than is normal for their sessions.
	BacklogAge   time.Duration
	MaxQueueTime time.Duration // Of any write since the journal was opened.
	Ranges       []RangeLoad   // In the order of their indexes.
}

// RangeLoad is the sustained rate of a range, or -1 if the range is too new.
type RangeLoad struct {
	cluster.RangeEpoch
	PointsPerSecond float32
}

// GetLoad returns the current load.
func (s *Sequencer) GetLoad() Load {
	s.mutex.Lock()
	load := Load{Revision: s.revision, AcceptedPointCount: s.pointCount, Ranges: make([]RangeLoad, 0, len(s.ranges))}
	load.RecentPointsPerSecond = s.recentRate.getRate(s.config.Scheduler.Now(), s.pointCount)
	load.BacklogPointsPerSecond = s.backlogRate.getRate(s.config.Scheduler.Now(), s.backlogPointCount.Load())
	load.BacklogAge = s.backlogAge.meanAge
	for _, owned := range s.ranges {
		load.Ranges = append(load.Ranges, RangeLoad{owned.RangeEpoch, owned.load.getRate()})
	}
	s.mutex.Unlock()
	load.MaxQueueTime = time.Duration(s.maxQueueTime.Load())
	slices.SortFunc(load.Ranges, func(a, b RangeLoad) int { return cmp.Compare(a.Range, b.Range) })
	return load
}

// FindWidestRange returns the owned range that has write buffers for the most streams.
func (s *Sequencer) FindWidestRange() (rangeIndex, streamCount uint32) {
	s.mutex.Lock()
	ranges := slices.Collect(maps.Values(s.ranges))
	s.mutex.Unlock()
	for _, owned := range ranges {
		if count := uint32(owned.buffer.CountStreams()); count > streamCount || (count == streamCount && owned.Range < rangeIndex) {
			rangeIndex, streamCount = owned.Range, count
		}
	}
	return rangeIndex, streamCount
}

var queueSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
	Name:    "phasordb_node_write_queue_seconds",
	Help:    "Time from the reading of a write request to its acknowledgement.",
	Buckets: []float64{0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1, 3, 10},
})

// recordQueueTime runs in the journal's completions, which are not concurrent.
func (s *Sequencer) recordQueueTime(queueTime time.Duration) {
	queueSeconds.Observe(queueTime.Seconds())
	if int64(queueTime) > s.maxQueueTime.Load() {
		s.maxQueueTime.Store(int64(queueTime))
	}
}

// MeasureLoad samples the rates until ctx ends.
func (s *Sequencer) MeasureLoad(ctx context.Context) {
	s.config.Scheduler.Repeat(ctx, loadTickInterval, s.advanceLoad)
}

// countPoints visits the layout's ranges only once for each tick. It requires the mutex.
func (s *Sequencer) countPoints(layout *boundLayout, pointCount int) {
	s.pointCount += int64(pointCount)
	layout.frameCount += pointCount / len(layout.ranges)
	if layout.loadTick == s.loadTick {
		return
	}
	for _, owned := range layout.ranges {
		owned.load.pointCount += layout.frameCount
	}
	layout.frameCount = 0
	layout.loadTick = s.loadTick
}

// sampleRates requires the mutex.
func (s *Sequencer) sampleRates() {
	now := s.config.Scheduler.Now()
	s.recentRate.addSample(now, s.pointCount)
	s.backlogRate.addSample(now, s.backlogPointCount.Load())
}

func (s *Sequencer) advanceLoad() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sampleRates()
	s.backlogAge.advance()
	s.volumes.decayVolumes()
	s.loadTick++
	for _, owned := range s.ranges {
		owned.load.advance()
	}
}
