package storeset

import (
	"sync"
	"time"
)

const (
	initialHedgeDelay = 100 * time.Millisecond
	minHedgeDelay     = 25 * time.Millisecond
	maxHedgeDelay     = 500 * time.Millisecond
	// hedgeBytesPerSecond is the slowest transfer that is not hedged.
	hedgeBytesPerSecond = 16 << 20
	// maxSampledBytes keeps the duration of transfers out of the estimate.
	maxSampledBytes = 256 << 10
	// A store is read last for avoidanceDuration after maxLossCount successive reads that failed, or that another store answered first.
	maxLossCount      = 3
	avoidanceDuration = 5 * time.Second
)

// latencyEstimate follows the reads of one store, as TCP follows its round trips. It is safe for concurrent use.
type latencyEstimate struct {
	mutex           sync.Mutex
	mean, deviation time.Duration
	lossCount       int
	lossTime        time.Time
}

func (e *latencyEstimate) recordAnswer(latency time.Duration, length int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.lossCount = 0
	switch {
	case length > maxSampledBytes || latency <= 0:
	case e.mean == 0:
		e.mean, e.deviation = latency, latency/2
	default:
		e.deviation += ((latency - e.mean).Abs() - e.deviation) / 4
		e.mean += (latency - e.mean) / 8
	}
}

func (e *latencyEstimate) recordLoss(now time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.lossCount, e.lossTime = e.lossCount+1, now
}

// getRank returns a mean of 0 for a store that has not answered yet, so that it is tried.
func (e *latencyEstimate) getRank(now time.Time) (isAvoided bool, mean time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.lossCount >= maxLossCount && now.Sub(e.lossTime).Abs() < avoidanceDuration, e.mean
}

// computeHedgeDelay returns the time after which a read of length bytes also goes to the next store.
func (e *latencyEstimate) computeHedgeDelay(length int) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delay := initialHedgeDelay
	if e.mean > 0 {
		delay = min(max(2*e.mean, e.mean+4*e.deviation, minHedgeDelay), maxHedgeDelay)
	}
	return delay + time.Duration(length)*time.Second/hedgeBytesPerSecond
}
