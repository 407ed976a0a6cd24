package ingest

import (
	"time"

	"github.com/phasordb/phasordb/internal/journal/protocol"
)

// journal/flow-control.md describes the design.
const (
	// targetQueueDelay is what a full window may add to the delay of a commit.
	targetQueueDelay = 20 * time.Millisecond
	// windowStepBytes is the additive part of an increase, which evens out the windows of a group's writers.
	windowStepBytes = 4 << 10
	// A window that is mostly unused shrinks by 1/windowDecayDivisor with each sample.
	windowDecayDivisor = 64
	// A sample of an almost empty journal raises the base delay by 1/baseRiseDivisor of its excess.
	baseRiseDivisor = 32

	// The allowance keeps jitter and busy processors from throttling writes. It shrinks only above maxQueueDelay.
	maxQueueDelay      = 500 * time.Millisecond
	minAllowanceBytes  = 8 << 10
	maxAllowanceBytes  = 64 << 10
	allowanceStepBytes = 1 << 10
	// The windows of a group's writers add up to at least groupAllowanceCount allowances.
	groupAllowanceCount = 64
)

// delayController sizes a journal's window by the delay of its commits. The writers of a group wait
// in the same queues of its replicas, so together they bound those without any message between them.
type delayController struct {
	windowBytes int64
	// allowanceBytes is what each session may have in flight, however many share the window.
	allowanceBytes int64
	// baseDelay is the part of the delay that a smaller window would not remove. Zero means unknown.
	baseDelay time.Duration
}

// delaySample describes the time from the admission of one portion to its commit.
type delaySample struct {
	delay time.Duration
	// earlierBytes is what was in flight before the portion.
	earlierBytes int64
	// demandBytes is the most that was in flight, or asked to be, during that time.
	demandBytes int64
	// writerCount is the number of open journals in the group.
	writerCount int64
}

func newDelayController() delayController { return delayController{allowanceBytes: maxAllowanceBytes} }

func (c *delayController) addSample(sample delaySample) {
	getMinWindowBytes := func(allowanceBytes int64) int64 {
		return groupAllowanceCount * allowanceBytes / max(sample.writerCount, 1)
	}
	isAlmostEmpty := sample.earlierBytes < getMinWindowBytes(minAllowanceBytes) &&
		c.windowBytes <= getMinWindowBytes(c.allowanceBytes)
	if c.baseDelay == 0 || sample.delay < c.baseDelay {
		c.baseDelay = max(sample.delay, time.Nanosecond)
	} else if isAlmostEmpty {
		c.baseDelay += (sample.delay - c.baseDelay) / baseRiseDivisor
	}

	if sample.delay > c.baseDelay+maxQueueDelay {
		c.allowanceBytes = max(c.allowanceBytes*3/4, minAllowanceBytes)
	} else {
		c.allowanceBytes = min(c.allowanceBytes+allowanceStepBytes, maxAllowanceBytes)
	}
	c.windowBytes = min(max(c.getNextWindowBytes(sample), getMinWindowBytes(c.allowanceBytes)), protocol.MaxWindowBytes)
}

// getNextWindowBytes corrects at most half of the error, given that the delay is about proportional to the window.
func (c *delayController) getNextWindowBytes(sample delaySample) int64 {
	delayRatio := float64(max(sample.delay, 0)) / float64(c.baseDelay+targetQueueDelay)
	switch {
	case delayRatio > 1:
		return int64(float64(c.windowBytes) * (1 + 1/delayRatio) / 2)
	case sample.demandBytes >= c.windowBytes/2:
		return c.windowBytes + int64(float64(c.windowBytes)*(1-delayRatio)/2) + windowStepBytes
	default:
		return c.windowBytes - c.windowBytes/windowDecayDivisor
	}
}
