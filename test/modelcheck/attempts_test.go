package modelcheck

import (
	"fmt"
	"testing"
)

// This model has one HTTP request that writes to two ranges. Each attempt goes to a gateway that can pause for any time, also after
// the client has abandoned it, and that sends each part to whichever node then owns its range. A new owner knows no earlier attempt.
// Another request shares the entry of the owners' attempt table.

const (
	maxAttempts        = 3
	maxStampRevision   = 2
	attemptRangeCount  = 2
	allAttemptRanges   = 1<<attemptRangeCount - 1
	otherRequestNumber = 2

	omitsNumberCheck   defect = "an owner does not check the attempt number"
	omitsStampCheck    defect = "an owner does not check the stamp"
	renewsStamp        defect = "a gateway renews the stamp"
	omitsRetryFlag     defect = "the attempt that follows an abandoned one is not marked as a retry"
	repliesBeforeParts defect = "a gateway reports the remaining ranges before all parts have an outcome"

	lateEffect    = "an attempt takes effect after the request has succeeded"
	missingEffect = "the request succeeds without an effect on a range"
)

// gatewayAttempt is an attempt in its gateway. The sets of ranges are bit masks.
type gatewayAttempt struct {
	number, stamp                uint8
	isRetry                      bool
	pendingRanges, refusedRanges uint8
	minNumber, nextStamp         uint8 // From the refusals.
}

type attemptOwner struct{ acquiredRevision, minNumber uint8 }

type attemptState struct {
	attempts     [maxAttempts]gatewayAttempt
	attemptCount uint8 // The client awaits only the last attempt.
	owners       [attemptRangeCount]attemptOwner
	revision     uint8

	remainingRanges, writtenRanges uint8
	hasSucceeded                   bool
}

type attemptModel struct{ defect defect }

func (m attemptModel) expandState(s attemptState, visit Visitor[attemptState]) {
	if !s.hasSucceeded {
		m.expandClient(s, visit)
	}
	for rangeIndex := range s.owners {
		for index := range s.attemptCount {
			m.deliverPart(s, index, rangeIndex, visit)
		}
		if next := s; s.revision < maxStampRevision {
			next.revision++
			next.owners[rangeIndex] = attemptOwner{acquiredRevision: next.revision}
			visit(fmt.Sprint("range ", rangeIndex, " moves"), next, "")
		}
		next := s
		next.owners[rangeIndex].minNumber = max(s.owners[rangeIndex].minNumber, otherRequestNumber)
		visit(fmt.Sprint("another request is retried in range ", rangeIndex), next, "")
	}
}

func (m attemptModel) expandClient(s attemptState, visit Visitor[attemptState]) {
	last := s.attempts[s.attemptCount-1]
	hasReply := last.pendingRanges == 0 || (last.refusedRanges != 0 && m.defect == repliesBeforeParts)
	if next := s; hasReply && last.refusedRanges == 0 {
		next.hasSucceeded = true
		violation := ""
		if s.writtenRanges != allAttemptRanges {
			violation = missingEffect
		}
		visit("the request succeeds", next, violation)
	}
	if s.attemptCount == maxAttempts {
		return
	}
	added := &s.attempts[s.attemptCount]
	s.attemptCount++
	*added = gatewayAttempt{number: last.number + 1, stamp: last.stamp, isRetry: m.defect != omitsRetryFlag, pendingRanges: s.remainingRanges}
	visit("the client abandons its attempt", s, "")
	if hasReply && last.refusedRanges != 0 {
		s.remainingRanges = last.refusedRanges
		*added = gatewayAttempt{
			number: max(last.number+1, last.minNumber), stamp: last.nextStamp,
			isRetry: last.isRetry, pendingRanges: last.refusedRanges,
		}
		visit("the client continues after a refusal", s, "")
	}
}

func (m attemptModel) deliverPart(s attemptState, index uint8, rangeIndex int, visit Visitor[attemptState]) {
	attempt, owner, mask := &s.attempts[index], &s.owners[rangeIndex], uint8(1)<<rangeIndex
	if attempt.pendingRanges&mask == 0 {
		return
	}
	action := fmt.Sprint("attempt ", index+1, " in range ", rangeIndex)
	if m.defect == renewsStamp {
		attempt.stamp = s.revision
	}
	isStale := attempt.stamp < owner.acquiredRevision && m.defect != omitsStampCheck
	isSuperseded := attempt.number < owner.minNumber && m.defect != omitsNumberCheck
	if isStale || isSuperseded {
		attempt.pendingRanges &^= mask
		attempt.refusedRanges |= mask
		attempt.minNumber, attempt.nextStamp = max(attempt.minNumber, owner.minNumber), s.revision
		visit(action+" is refused", s, "")
		return
	}
	if attempt.isRetry {
		owner.minNumber = attempt.number
	}
	s.writtenRanges |= mask
	violation := ""
	if s.hasSucceeded {
		violation = lateEffect
	}
	visit(action+" is stored, and its acknowledgement is lost", s, violation)
	attempt.pendingRanges &^= mask
	visit(action+" is acknowledged", s, violation)
}

func TestNoAttemptOfARequestTakesEffectAfterItsSuccess(t *testing.T) {
	initial := attemptState{attemptCount: 1, remainingRanges: allAttemptRanges}
	initial.attempts[0].pendingRanges = allAttemptRanges
	checkModel(t, map[defect]string{
		"":                 "",
		omitsNumberCheck:   lateEffect,
		omitsStampCheck:    lateEffect,
		renewsStamp:        lateEffect,
		omitsRetryFlag:     lateEffect,
		repliesBeforeParts: missingEffect,
	}, func(seeded defect) Result { return Search(initial, attemptModel{seeded}.expandState) })
}
