package admission

import (
	"time"
)

// journal/decisions/flow-control.md and journal/decisions/standing-queues.md describe the design.
const (
	// targetQueueDelay is what a full window may add to the delay of a commit.
	targetQueueDelay = 20 * time.Millisecond
	// A queue is standing once every commit has exceeded that target for minStandingTime. A pause, and the burst that follows it, end sooner.
	minStandingTime = 50 * time.Millisecond
	// windowStepBytes is the additive part of an increase, which evens out the windows of a group's writers.
	windowStepBytes = 4 << 10
	// A full window doubles in each round once it has met no queue of maxEmptyQueueDelay for minEmptyRoundCount rounds.
	maxEmptyQueueDelay = targetQueueDelay / 4
	minEmptyRoundCount = 3
	// A window that is mostly unused shrinks by 1/windowDecayDivisor in each round.
	windowDecayDivisor = 64
	// A round that the window has not limited, or of an almost empty journal, raises the idle delay by 1/baseRiseDivisor of its excess.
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
	// baseDelay is the part of the delay that a smaller window would not remove: idleDelay, or the path's delay if that is longer.
	baseDelay time.Duration
	// idleDelay is that of a commit without a queue. Zero means unknown.
	idleDelay time.Duration
	// queued has the latest rounds with a queue above the target, and empty those with one below maxEmptyQueueDelay.
	queued, empty roundStreak
}

// round describes the time from the admission of one portion to its commit.
type round struct {
	duration time.Duration
	// minDelay is the shortest time from admission to commit among the portions that committed during the round.
	minDelay time.Duration
	// pathDelay is the result of WindowConfig.GetPathDelay.
	pathDelay time.Duration
	// earlierBytes is what was in flight before the portion.
	earlierBytes int64
	// demandBytes is the most that was in flight, or asked to be, during the round.
	demandBytes int64
	// writerCount is the number of open journals in the group.
	writerCount int64
	// hasWaitingFlow means that the window has delayed a portion during the round.
	hasWaitingFlow bool
}

// roundStreak counts the consecutive rounds that meet a condition.
type roundStreak struct {
	count int
	// duration omits the first round, so that a single pause of any length adds nothing.
	duration time.Duration
}

func (s *roundStreak) addRound(duration time.Duration, meetsCondition bool) {
	if !meetsCondition {
		*s = roundStreak{}
	} else if s.count++; s.count > 1 {
		s.duration += duration
	}
}

func (s *windowSizer) addRound(last round) {
	s.updateBaseDelay(last)
	queueDelay := max(last.minDelay-s.baseDelay, 0)
	s.queued.addRound(last.duration, queueDelay > s.getTargetDelay())
	s.empty.addRound(last.duration, queueDelay < maxEmptyQueueDelay)
	var standingDelay time.Duration
	if s.queued.duration >= minStandingTime {
		standingDelay = queueDelay
	}

	if standingDelay > maxQueueDelay {
		s.allowanceBytes = max(s.allowanceBytes*3/4, minAllowanceBytes)
	} else {
		s.allowanceBytes = min(s.allowanceBytes+allowanceStepBytes, maxAllowanceBytes)
	}
	s.windowBytes = min(max(s.getNextWindowBytes(last, standingDelay), last.getMinWindowBytes(s.allowanceBytes)), s.maxWindowBytes)
}

func (r round) getMinWindowBytes(allowanceBytes int64) int64 {
	return groupAllowanceCount * allowanceBytes / max(r.writerCount, 1)
}

func (s *windowSizer) updateBaseDelay(last round) {
	isAlmostEmpty := last.earlierBytes < last.getMinWindowBytes(minAllowanceBytes) && s.windowBytes <= last.getMinWindowBytes(s.allowanceBytes)
	if s.idleDelay == 0 || last.minDelay < s.idleDelay {
		s.idleDelay = max(last.minDelay, time.Nanosecond)
	} else if isAlmostEmpty || !last.hasWaitingFlow {
		s.idleDelay += (last.minDelay - s.idleDelay) / baseRiseDivisor
	}
	s.baseDelay = max(s.idleDelay, last.pathDelay)
}

// getTargetDelay is lower for a larger window, which therefore shrinks while the smaller ones of its group still grow.
func (s *windowSizer) getTargetDelay() time.Duration {
	return targetQueueDelay - targetQueueDelay*time.Duration(s.windowBytes)/time.Duration(2*s.maxWindowBytes)
}

// mayDouble is false in a near group, whose short rounds make the normal increase fast enough.
// It checks the portion that ended the round, because the others were admitted before the last increase.
func (s *windowSizer) mayDouble(last round) bool {
	return s.baseDelay >= targetQueueDelay/2 && s.empty.count >= minEmptyRoundCount && last.duration < s.baseDelay*5/4
}

// getNextWindowBytes corrects at most half of the error, given that the delay is about proportional to the window.
func (s *windowSizer) getNextWindowBytes(last round, standingDelay time.Duration) int64 {
	delay := last.duration
	if s.empty.count > 0 {
		delay = last.minDelay // The queue has drained during the round, so a longer delay is jitter.
	}
	delayRatio := float64(max(delay, 0)) / float64(s.baseDelay+s.getTargetDelay())
	switch {
	case standingDelay > 0:
		return int64(float64(s.windowBytes) * (1 + 1/delayRatio) / 2)
	case last.demandBytes < s.windowBytes/2:
		return s.windowBytes - s.windowBytes/windowDecayDivisor
	case delayRatio > 1:
		return s.windowBytes
	case last.hasWaitingFlow && s.mayDouble(last):
		return 2 * max(s.windowBytes, last.earlierBytes) // Allowances can exceed the window.
	default:
		return s.windowBytes + int64(float64(s.windowBytes)*(1-delayRatio)/2) + windowStepBytes
	}
}
