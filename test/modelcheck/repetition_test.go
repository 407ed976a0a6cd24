package modelcheck

import (
	"fmt"
	"testing"
)

// This model has one HTTP request with two mutations in one range. The client can abandon an attempt at any time, and its gateway
// continues. The owner can flush, evict the request's mark and crash. attempts_test.go has the details of numbers and stamps.

const (
	requestMutationCount = 2

	omitsLookup         defect = "an owner does not look up a repeated attempt"
	fencesAfterLookup   defect = "an owner supersedes earlier attempts only when it appends"
	omitsCommitWait     defect = "a lookup does not wait for the appended mutations"
	omitsSliceMarks     defect = "the next owner ignores the marks of a pending slice"
	hidesEviction       defect = "an eviction is not recorded"
	ignoresIndex        defect = "a mark stands for the whole request"
	continuesAfterError defect = "a gateway sends the later mutations of an attempt that has failed"

	secondEffect = "a mutation takes effect twice"
)

// requestKnowledge is what one table of marks has about the request.
type requestKnowledge struct {
	highestIndex uint8
	isEvicted    bool
}

func (k requestKnowledge) merge(other requestKnowledge) requestKnowledge {
	return requestKnowledge{max(k.highestIndex, other.highestIndex), k.isEvicted || other.isEvicted}
}

type repeatedAttempt struct {
	epoch, acceptedCount  uint8
	isResolved, hasFailed bool
}

type repetitionState struct {
	attempts                       [maxAttempts]repeatedAttempt
	attemptCount, epoch, minNumber uint8
	memory, journal, record        requestKnowledge
	// uncommitted has the indexes of the appended mutations, from 1, in journal order.
	uncommitted string
	isStored    [requestMutationCount]bool
}

type repetitionModel struct{ defect defect }

func (m repetitionModel) expandState(s repetitionState, visit Visitor[repetitionState]) {
	last := s.attempts[s.attemptCount-1]
	isAcknowledged := last.acceptedCount == requestMutationCount && !last.hasFailed && last.epoch == s.epoch && s.uncommitted == ""
	if isAcknowledged && s.isStored != [requestMutationCount]bool{true, true} {
		visit("the request succeeds", s, missingEffect)
	}
	if next := s; s.attemptCount < maxAttempts {
		next.attempts[s.attemptCount].epoch = s.epoch
		next.attemptCount++
		visit("the client repeats the request", next, "")
	}
	for number := range s.attemptCount {
		m.advanceAttempt(s, number, visit)
	}
	m.expandOwner(s, visit)
}

func (m repetitionModel) expandOwner(s repetitionState, visit Visitor[repetitionState]) {
	if next := s; s.uncommitted != "" {
		committed, violation := requestKnowledge{highestIndex: s.uncommitted[0]}, ""
		if s.isStored[committed.highestIndex-1] {
			violation = secondEffect
		}
		next.uncommitted, next.isStored[committed.highestIndex-1] = s.uncommitted[1:], true
		next.memory, next.journal = s.memory.merge(committed), s.journal.merge(committed)
		visit("a mutation commits", next, violation)
	}
	next := s
	next.record, next.journal = s.record.merge(s.journal), requestKnowledge{}
	visit("the range is flushed", next, "")
	for index, name := range []string{"memory", "journal", "record"} {
		next = s
		table := [...]*requestKnowledge{&next.memory, &next.journal, &next.record}[index]
		*table = requestKnowledge{isEvicted: m.defect != hidesEviction}
		visit("the "+name+" evicts marks", next, "")
	}
	if next = s; s.epoch < maxStampRevision {
		next.epoch++
		next.uncommitted, next.minNumber, next.memory = "", 0, s.record
		if m.defect != omitsSliceMarks {
			next.memory = s.record.merge(s.journal)
		}
		visit("the owner crashes", next, "")
	}
}

func (m repetitionModel) advanceAttempt(s repetitionState, number uint8, visit Visitor[repetitionState]) {
	attempt := &s.attempts[number]
	if attempt.acceptedCount == requestMutationCount || attempt.epoch != s.epoch || number < s.minNumber {
		return
	}
	index := attempt.acceptedCount + 1
	action := fmt.Sprint("mutation ", index, " of attempt ", number+1)
	if next := s; m.defect == continuesAfterError {
		next.attempts[number] = repeatedAttempt{epoch: s.epoch, acceptedCount: index, hasFailed: true}
		visit(action+" fails in its gateway", next, "")
	}
	if number == 0 || attempt.isResolved || m.defect == omitsLookup {
		s.minNumber, s.uncommitted = number, s.uncommitted+string(rune(index))
		attempt.acceptedCount, attempt.isResolved = index, false
		visit(action+" is appended", s, "")
		return
	}
	switch {
	case s.minNumber < number && m.defect != fencesAfterLookup:
		s.minNumber = number
	case s.uncommitted != "" && m.defect != omitsCommitWait:
	case s.memory.highestIndex >= index, s.memory.highestIndex > 0 && m.defect == ignoresIndex:
		attempt.acceptedCount = index
	case !s.memory.isEvicted:
		attempt.isResolved = true
	}
	visit("the lookup of "+action+" advances", s, "")
}

func TestRepeatedRequestTakesEffectOnceAndCompletely(t *testing.T) {
	checkModel(t, map[defect]string{
		"":                  "",
		omitsLookup:         secondEffect,
		fencesAfterLookup:   secondEffect,
		omitsCommitWait:     secondEffect,
		omitsSliceMarks:     secondEffect,
		hidesEviction:       secondEffect,
		ignoresIndex:        missingEffect,
		continuesAfterError: missingEffect,
	}, func(seeded defect) Result {
		return Search(repetitionState{attemptCount: 1}, repetitionModel{seeded}.expandState)
	})
}
