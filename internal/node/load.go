package node

import (
	"slices"
	"time"
)

// The rate of a range is the lowest of its last loadWindowCount windows, so
// that placement follows sustained load and ignores a backfill.
const (
	loadTickInterval = time.Second
	loadWindowTicks  = 10
	loadWindowCount  = 6
)

// loadMeter measures the write rate of a range.
type loadMeter struct {
	pointCount  int
	windows     [loadWindowCount]float32
	windowCount int
}

// getRate returns points a second, or -1 if the range is too new.
func (m *loadMeter) getRate() float32 {
	// The first window is partial.
	if m.windowCount <= loadWindowCount {
		return -1
	}
	return slices.Min(m.windows[:])
}

// rateWindow is the period of the rate that the status shows.
const rateWindow = 3 * time.Second

// rateMeter measures the recent write rate of a node from samples of its point count.
type rateMeter struct {
	samples []rateSample // Only the first is older than rateWindow at the time of the last.
}

type rateSample struct {
	time       time.Time
	pointCount int64
}

func (m *rateMeter) addSample(now time.Time, pointCount int64) {
	m.samples = append(m.samples, rateSample{now, pointCount})
	for len(m.samples) > 1 && now.Sub(m.samples[1].time) >= rateWindow {
		m.samples = m.samples[1:]
	}
}

// getRate returns the points a second since the oldest sample.
func (m *rateMeter) getRate(now time.Time, pointCount int64) float64 {
	oldest := m.samples[0]
	return float64(pointCount-oldest.pointCount) / max(now.Sub(oldest.time), loadTickInterval).Seconds()
}

func (inc *incarnation) getRecentRate() float64 {
	inc.mutex.Lock()
	defer inc.mutex.Unlock()
	return inc.recentRate.getRate(time.Now(), inc.pointCount)
}

// countPoints visits the layout's ranges only once for each tick. It requires the incarnation's mutex.
func (inc *incarnation) countPoints(layout *boundLayout, pointCount int) {
	inc.pointCount += int64(pointCount)
	if layout.frameCount += pointCount / len(layout.ranges); layout.loadTick != inc.loadTick {
		for _, owned := range layout.ranges {
			owned.load.pointCount += layout.frameCount
		}
		layout.frameCount, layout.loadTick = 0, inc.loadTick
	}
}

func (inc *incarnation) advanceLoad() {
	inc.mutex.Lock()
	defer inc.mutex.Unlock()
	inc.recentRate.addSample(time.Now(), inc.pointCount)
	if inc.loadTick++; inc.loadTick%loadWindowTicks != 0 {
		return
	}
	for _, owned := range inc.ranges {
		meter := &owned.load
		meter.windows[meter.windowCount%loadWindowCount] = float32(meter.pointCount) / float32((loadWindowTicks * loadTickInterval).Seconds())
		meter.windowCount++
		meter.pointCount = 0
	}
}
