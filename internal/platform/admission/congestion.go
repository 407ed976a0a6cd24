package admission

import (
	"context"
	"time"
)

const (
	// minShare is the part of its slots' time that each class keeps under any congestion.
	minShare = 1.0 / 8
	// A late sample halves the share, and any other adds shareStep. Late samples
	// then cost little if they are under 1 in 16, and leave minShare at 1 in 3.
	shareStep = 1.0 / 32

	// timerResolution is the unit in which the Go runtime sleeps. A timer that is late by twice that has waited for a processor.
	timerResolution = time.Millisecond
	maxWakeUpDelay  = 2 * timerResolution
	// maxCommitDelay exceeds the queue delay at which a Window holds a backfill, which would otherwise slow all other work.
	maxCommitDelay = 2 * targetQueueDelay
	// After maxSampleAge without a sample, the share says nothing about the present.
	maxSampleAge = time.Second
)

// congestion reduces the time that slots may be used, while writes are slow or threads wait for processors.
// The number of slots cannot prevent that, because processes share hosts, disks and links.
type congestion struct {
	share     float64
	sampledAt time.Time
	// After a slow commit, the share does not rise until the next commit can have shown the effect.
	slowCommitAt time.Time
	holdDuration time.Duration
	// Only work causes samples of the wake-up delay, so they cost an idle process nothing.
	unsampledWork time.Duration
	isSampling    bool
	lateWakeUpAt  time.Time
	// minFlushShare replaces a lower share for the class Flush, until maxSampleAge after shortageAt.
	minFlushShare float64
	shortageAt    time.Time
}

// StartSlowly precedes work that many servers start in the same instant, before any of them can see the congestion.
func StartSlowly(ctx context.Context) {
	c := findController(ctx)
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isShareStale() {
		c.setShare(minShare)
	}
}

// ResetShare is StartSlowly for a process whose recent samples say nothing about the work that begins.
func ResetShare(ctx context.Context) {
	if c := findController(ctx); c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.setShare(minShare)
	}
}

// RecordBufferSpace is RecordUtilization for the buffers of a node.
func RecordBufferSpace(ctx context.Context, buffers Space) {
	RecordUtilization(ctx, buffers.GetUtilization())
}

// RecordUtilization shortens the pauses of the class Flush as a resource that flushes free fills, and ends them at
// urgentWatermark. A refusal would stall writes for the rest of the flush, which is worse than any congestion.
func RecordUtilization(ctx context.Context, utilization float64) {
	c := findController(ctx)
	if c == nil || utilization <= relaxedWatermark {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if share := min((utilization-relaxedWatermark)/(urgentWatermark-relaxedWatermark), 1); share >= c.getMinFlushShare() {
		c.congestion.minFlushShare, c.congestion.shortageAt = share, c.scheduler.Now()
	}
}

// recordCommitDelay receives the time by which a commit was slower than that of an idle journal.
func (c *Controller) recordCommitDelay(delay time.Duration) {
	if delay <= maxCommitDelay {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setShare(c.getShare() / 2)
	c.congestion.slowCommitAt = c.scheduler.Now()
	c.congestion.holdDuration = min(2*delay, maxSampleAge)
}

func (c *Controller) recordWakeUpDelay(delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.congestion.isSampling = false
	share := c.getShare()
	if delay > maxWakeUpDelay {
		share /= 2
		c.congestion.lateWakeUpAt = c.scheduler.Now()
	} else if c.scheduler.Since(c.congestion.slowCommitAt).Abs() >= c.congestion.holdDuration {
		share += shareStep
	}
	c.setShare(share)
}

// The remaining methods require the mutex.

// recordWork takes a sample if one is due.
func (c *Controller) recordWork(cost time.Duration) {
	c.congestion.unsampledWork += cost
	if c.congestion.unsampledWork >= maxWakeUpDelay && !c.congestion.isSampling {
		c.congestion.unsampledWork = 0
		c.congestion.isSampling = true
		dueAt := c.scheduler.Now().Add(timerResolution)
		c.scheduler.AfterFunc(timerResolution, func() { c.recordWakeUpDelay(c.scheduler.Since(dueAt)) })
	}
}

// getPause returns the pause that must follow work of class which took cost. Heavy writes keep Write and Maintenance busy in
// all servers of a host, so those classes also lose slots, down to the minimum share of one.
func (c *Controller) getPause(class Class, cost time.Duration) time.Duration {
	share := c.getShare()
	if class == Flush {
		share = max(share, c.getMinFlushShare())
	}
	if class == Write || class == Maintenance {
		share *= max(share, 1/float64(c.backgroundSlotCount))
	}
	return time.Duration(float64(cost) * (1/share - 1))
}

func (c *Controller) getMinFlushShare() float64 {
	if c.scheduler.Since(c.congestion.shortageAt).Abs() >= maxSampleAge {
		return 0
	}
	return c.congestion.minFlushShare
}

func (c *Controller) isShareStale() bool {
	return c.scheduler.Since(c.congestion.sampledAt).Abs() > maxSampleAge
}

func (c *Controller) getShare() float64 {
	if c.isShareStale() {
		return 1
	}
	return c.congestion.share
}

func (c *Controller) setShare(share float64) {
	c.congestion.share = min(max(share, minShare), 1)
	c.congestion.sampledAt = c.scheduler.Now()
}
