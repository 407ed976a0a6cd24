package admission

import (
	"time"
)

// journal/decisions/flow-control.md describes the design.
const (
	// targetQueueDelay is what a full window may add to the delay of a commit.
	targetQueueDelay = 20 * time.Millisecond
	// windowStepBytes is the additive part of an increase, which evens out the windows of a group's writers.
	windowStepBytes = 4 << 10
	// A window that is mostly unused shrinks by 1/windowDecayDivisor with each sample.
	windowDecayDivisor = 64
	// A sample that the window has not limited, or of an almost empty journal, raises the base delay by 1/baseRiseDivisor of its excess.
	baseRiseDivisor = 32

	// The allowance keeps jitter and busy processors from throttling writes. It shrinks only above maxQueueDelay.
	maxQueueDelay      = 500 * time.Millisecond
	minAllowanceBytes  = 8 << 10
	maxAllowanceBytes  = 64 << 10
	allowanceStepBytes = 1 << 10
	// The windows of a group's writers add up to at least groupAllowanceCount allowances.
	groupAllowanceCount = 64
)

// windowSizer sizes a journal's window by the delay of its commits. The writers of a group wait
// in the same queues of its replicas, so together they bound those without any message between them.
type windowSizer struct {
	windowBytes, maxWindowBytes int64
	// allowanceBytes is what each flow may have in flight, however many share the window.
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
	// hasWaitingFlow means that the window has delayed a portion during that time.
	hasWaitingFlow bool
}

func (s *windowSizer) addSample(sample delaySample) {
	getMinWindowBytes := func(allowanceBytes int64) int64 {
		return groupAllowanceCount * allowanceBytes / max(sample.writerCount, 1)
	}
	isAlmostEmpty := sample.earlierBytes < getMinWindowBytes(minAllowanceBytes) &&
		s.windowBytes <= getMinWindowBytes(s.allowanceBytes)
	if s.baseDelay == 0 || sample.delay < s.baseDelay {
		s.baseDelay = max(sample.delay, time.Nanosecond)
	} else if isAlmostEmpty || !sample.hasWaitingFlow {
		s.baseDelay += (sample.delay - s.baseDelay) / baseRiseDivisor
	}

	if sample.delay > s.baseDelay+maxQueueDelay {
		s.allowanceBytes = max(s.allowanceBytes*3/4, minAllowanceBytes)
	} else {
		s.allowanceBytes = min(s.allowanceBytes+allowanceStepBytes, maxAllowanceBytes)
	}
	s.windowBytes = min(max(s.getNextWindowBytes(sample), getMinWindowBytes(s.allowanceBytes)), s.maxWindowBytes)
}

// getNextWindowBytes corrects at most half of the error, given that the delay is about proportional to the window.
func (s *windowSizer) getNextWindowBytes(sample delaySample) int64 {
	delayRatio := float64(max(sample.delay, 0)) / float64(s.baseDelay+targetQueueDelay)
	switch {
	case delayRatio > 1:
		return int64(float64(s.windowBytes) * (1 + 1/delayRatio) / 2)
	case sample.demandBytes >= s.windowBytes/2:
		return s.windowBytes + int64(float64(s.windowBytes)*(1-delayRatio)/2) + windowStepBytes
	default:
		return s.windowBytes - s.windowBytes/windowDecayDivisor
	}
}
