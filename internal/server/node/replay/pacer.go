package replay

import (
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

// journal/reads-during-replay.md has the measurements behind these values.
const (
	// The replay takes one step of pacer.stepBytes in each stepInterval.
	stepInterval = 100 * time.Millisecond
	// minStepBytes is the share that the replay keeps under any load.
	minStepBytes   = 2 << 20
	firstStepBytes = 8 << 20
	// stepIncreaseBytes applies to each stepInterval, so the long steps of a slow object store grow as fast.
	stepIncreaseBytes = 2 << 20
	// maxWriteDelay is what the replay may add to the commit of a live write. It exceeds
	// the queue delay at which flow control holds a backfill, which would otherwise starve the replay.
	maxWriteDelay = 35 * time.Millisecond
	// A range with mutations costs a request to a replica, and a few to the object store.
	minRangeCostBytes   = 512 << 10
	emptyRangeCostBytes = 16 << 10
)

// The backlog of the clients grows with the size of a takeover. See journal/large-takeovers.md.
const (
	minStartDelay      = 40 * time.Millisecond
	maxStartDelay      = 400 * time.Millisecond
	startDelayPerRange = 400 * time.Microsecond
)

// getStartDelay counts the ranges of all nodes that are pending, or are about to be.
func getStartDelay(state *cluster.State) time.Duration {
	delay := minStartDelay
	for _, r := range state.Ranges {
		if len(r.Pending) > 0 || !state.IsOpen(r.Owner) {
			delay += startDelayPerRange
		}
	}
	return min(delay, maxStartDelay)
}

// pacer is the congestion control of a replay. The size of a step determines both its rate and the burst
// that its flush sends to processors, disks and links. All survivors of a group see the delay of the same
// replicas, so additive increases and multiplicative decreases give them equal shares.
type pacer struct{ stepBytes int64 }

func newPacer() pacer { return pacer{firstStepBytes} }

// adjustStep takes the duration of the last step, and the highest delay of a live write in it.
func (p *pacer) adjustStep(duration, writeDelay time.Duration) {
	if writeDelay <= maxWriteDelay {
		increaseBytes := int64(stepIncreaseBytes * max(duration, 0).Seconds() / stepInterval.Seconds())
		p.stepBytes = min(p.stepBytes+increaseBytes, 2*p.stepBytes, defaultStepBytes)
		return
	}
	factor := max(float64(maxWriteDelay)/float64(writeDelay), 0.5)
	p.stepBytes = max(int64(factor*float64(p.stepBytes)), minStepBytes)
}

// getStepDuration returns the least time between the start of a step that has read sizeBytes and the next.
func (p *pacer) getStepDuration(sizeBytes int64) time.Duration {
	return stepInterval * time.Duration(sizeBytes) / time.Duration(p.stepBytes)
}
