package modelcheck

import (
	"fmt"
	"testing"
)

// This model has one range, and an HTTP client with two consecutive requests of two mutations each. The client can repeat or
// give up a request at any time, and the gateway of an abandoned attempt continues at any later time, with any later owner.
// The requests have one producer, or each has its own. Any table of marks can evict any mark, as other producers would cause.

const (
	requestCount       = 2
	mutationCount      = 2 // Of each request.
	attemptCount       = 2 // Of the first request. The second has one.
	maxTakeoverCount   = 1
	maxEvictionCount   = 1
	maxUncommittedSize = 2

	omitsFirstLookup    defect = "an owner does not look up the first attempt"
	omitsUncommitted    defect = "a lookup ignores the uncommitted mutations"
	omitsCommitWait     defect = "a duplicate is acknowledged before its original commits"
	omitsSliceMarks     defect = "the next owner ignores the marks of a pending slice"
	omitsRootMarks      defect = "the next owner never reads the marks of the root"
	hidesEviction       defect = "an eviction does not raise the minimum number"
	trustsInheritedMark defect = "an inherited mark counts as the newest of its producer"
	ignoresIndex        defect = "a mark stands for the whole request"
	acceptsEarlier      defect = "a request is accepted after a later one of its producer"
	renewsNumber        defect = "a repetition has a new number"
	continuesAfterError defect = "a gateway sends the later mutations of an attempt that has failed"
	omitsRootRead       defect = "an owner refuses a mutation instead of reading the marks of the root"

	secondEffect    = "a mutation takes effect twice"
	lateEffect      = "a mutation takes effect after the success of its request, or after a later request of its producer"
	missingEffect   = "a request succeeds without the effect of a mutation"
	needlessRefusal = "the outcome of the awaited request is unknown, although no mark was evicted"
)

// requestMark is also the identity of a mutation. Numbers and indexes start at 1, so the zero value is no mark.
type requestMark struct{ number, index uint8 }

func (m requestMark) isBefore(other requestMark) bool {
	return m.number < other.number || (m.number == other.number && m.index < other.index)
}

type markTable struct {
	marks     [requestCount]requestMark // By producer.
	minNumber uint8                     // It is above the numbers of the evicted marks.
}

func (t markTable) merge(other markTable) markTable {
	for producer, mark := range other.marks {
		if t.marks[producer].isBefore(mark) {
			t.marks[producer] = mark
		}
	}
	t.minNumber = max(t.minNumber, other.minNumber)
	return t
}

type dedupAttempt struct {
	isSent, hasFailed bool
	// acceptedCount mutations were appended or skipped. The first acknowledgedCount are acknowledged.
	acceptedCount, acknowledgedCount uint8
}

type uncommittedMutation struct {
	request uint8
	mark    requestMark
}

type dedupState struct {
	attempts       [requestCount][attemptCount]dedupAttempt
	awaitedRequest uint8
	hasSucceeded   [requestCount]bool
	isStored       [requestCount][mutationCount]bool

	uncommitted      [maxUncommittedSize]uncommittedMutation
	uncommittedCount uint8
	// own and inherited are in the owner's memory. journal has the unflushed marks of all owners.
	own, inherited, journal, root markTable
	takeoverCount                 uint8
	evictionCount                 uint8
}

type dedupModel struct {
	defect         defect
	reusesProducer bool
}

func (m dedupModel) getProducer(request uint8) uint8 {
	if m.reusesProducer {
		return 0
	}
	return request
}

func (m dedupModel) expandState(s dedupState, visit Visitor[dedupState]) {
	m.expandClient(s, visit)
	for request := range uint8(requestCount) {
		for attempt := range uint8(attemptCount) {
			m.advanceAttempt(s, request, attempt, visit)
		}
	}
	m.expandOwner(s, visit)
}

func (m dedupModel) expandClient(s dedupState, visit Visitor[dedupState]) {
	request := s.awaitedRequest
	if request == requestCount {
		return
	}
	for index, attempt := range s.attempts[request][:attemptCount-request] {
		next := s
		if !attempt.isSent {
			next.attempts[request][index].isSent = true
			visit(fmt.Sprint("the client sends attempt ", index+1, " of request ", request+1), next, "")
			break
		}
		if attempt.acknowledgedCount == mutationCount && !attempt.hasFailed {
			next.hasSucceeded[request], next.awaitedRequest = true, request+1
			violation := ""
			if s.isStored[request] != [mutationCount]bool{true, true} {
				violation = missingEffect
			}
			visit(fmt.Sprint("request ", request+1, " succeeds"), next, violation)
		}
	}
	s.awaitedRequest++
	visit(fmt.Sprint("the client gives up request ", request+1), s, "")
}

func (m dedupModel) expandOwner(s dedupState, visit Visitor[dedupState]) {
	if s.uncommittedCount > 0 {
		m.commitMutation(s, visit)
	}
	next := s
	next.root, next.journal = s.root.merge(s.journal), markTable{}
	visit("the range is flushed", next, "")
	for tableIndex, name := range []string{"own", "inherited", "journal", "root"} {
		for producer := range requestCount {
			next = s
			table := [...]*markTable{&next.own, &next.inherited, &next.journal, &next.root}[tableIndex]
			if evicted := table.marks[producer]; evicted.number != 0 && s.evictionCount < maxEvictionCount {
				table.marks[producer], next.evictionCount = requestMark{}, s.evictionCount+1
				if m.defect != hidesEviction {
					table.minNumber = max(table.minNumber, evicted.number+1)
				}
				visit(fmt.Sprint("the table ", name, " evicts producer ", producer+1), next, "")
			}
		}
	}
	if s.takeoverCount < maxTakeoverCount {
		visit("the owner crashes", m.takeOver(s), "")
	}
}

func (m dedupModel) takeOver(s dedupState) dedupState {
	s.takeoverCount++
	s.uncommitted, s.uncommittedCount, s.own, s.inherited = [maxUncommittedSize]uncommittedMutation{}, 0, markTable{}, s.root
	switch m.defect {
	case omitsRootMarks:
		s.inherited = markTable{}
	case omitsRootRead:
		s.inherited = markTable{minNumber: max(s.root.minNumber, s.root.marks[0].number+1, s.root.marks[1].number+1)}
	}
	if m.defect != omitsSliceMarks {
		s.inherited = s.inherited.merge(s.journal)
	}
	for request := range s.attempts {
		for index := range s.attempts[request] { // Its gateway sends the unacknowledged mutations again.
			s.attempts[request][index].acceptedCount = s.attempts[request][index].acknowledgedCount
		}
	}
	return s
}

func (m dedupModel) commitMutation(s dedupState, visit Visitor[dedupState]) {
	committed, violation := s.uncommitted[0], ""
	switch request := committed.request; {
	case s.isStored[request][committed.mark.index-1]:
		violation = secondEffect
	case s.hasSucceeded[request], m.reusesProducer && request == 0 && s.isStored[1] != [mutationCount]bool{}:
		violation = lateEffect
	}
	s.isStored[committed.request][committed.mark.index-1] = true
	s.uncommitted, s.uncommittedCount = [maxUncommittedSize]uncommittedMutation{s.uncommitted[1]}, s.uncommittedCount-1
	var added markTable
	added.marks[m.getProducer(committed.request)] = committed.mark
	s.own, s.journal = s.own.merge(added), s.journal.merge(added)
	visit("a mutation commits", s, violation)
}

type lookupOutcome int

const (
	isNew lookupOutcome = iota
	isDuplicate
	isUnknown
)

func (m dedupModel) findOutcome(s dedupState, producer uint8, mutation requestMark) lookupOutcome {
	mark := s.own.marks[producer]
	for _, appended := range s.uncommitted[:s.uncommittedCount] {
		if m.getProducer(appended.request) == producer && m.defect != omitsUncommitted {
			mark = appended.mark
		}
	}
	isNewest := mark.number != 0
	if !isNewest {
		mark = s.inherited.marks[producer]
		isNewest = mark.number != 0 && m.defect == trustsInheritedMark
	}
	switch {
	case mark.number == mutation.number && (mark.index >= mutation.index || m.defect == ignoresIndex):
		return isDuplicate
	case mark.number > mutation.number && m.defect == acceptsEarlier:
		return isNew
	case mark.number > mutation.number, !isNewest && mutation.number < max(s.own.minNumber, s.inherited.minNumber):
		return isUnknown
	default:
		return isNew
	}
}

func (m dedupModel) advanceAttempt(s dedupState, request, attemptIndex uint8, visit Visitor[dedupState]) {
	attempt := s.attempts[request][attemptIndex]
	if next := s; attempt.acknowledgedCount < attempt.acceptedCount && (s.uncommittedCount == 0 || m.defect == omitsCommitWait) {
		next.attempts[request][attemptIndex].acknowledgedCount = attempt.acceptedCount
		visit(fmt.Sprint("attempt ", attemptIndex+1, " of request ", request+1, " is acknowledged"), next, "")
	}
	if !attempt.isSent || attempt.acceptedCount == mutationCount {
		return
	}
	mutation := requestMark{number: 2*request + 1, index: attempt.acceptedCount + 1}
	if m.defect == renewsNumber {
		mutation.number += attemptIndex
	}
	action := fmt.Sprint("mutation ", mutation.index, " of attempt ", attemptIndex+1, " of request ", request+1)
	if next := s; m.defect == continuesAfterError && attempt.acknowledgedCount == attempt.acceptedCount {
		next.attempts[request][attemptIndex] = dedupAttempt{true, true, mutation.index, mutation.index}
		visit(action+" fails in its gateway", next, "")
	}
	outcome := m.findOutcome(s, m.getProducer(request), mutation)
	if m.defect == omitsFirstLookup && attemptIndex == 0 && outcome == isDuplicate {
		outcome = isNew
	}
	switch {
	case outcome == isUnknown:
		if request == s.awaitedRequest && s.evictionCount == 0 && m.defect != renewsNumber {
			visit(action+" is refused", s, needlessRefusal)
		}
		return
	case outcome == isNew && s.uncommittedCount == maxUncommittedSize:
		return
	case outcome == isNew:
		s.uncommitted[s.uncommittedCount] = uncommittedMutation{request, mutation}
		s.uncommittedCount++
	}
	s.attempts[request][attemptIndex].acceptedCount++
	visit(action+" is accepted", s, "")
}

func TestRequestTakesEffectOnce(t *testing.T) {
	expected := map[defect]string{
		"":                  "",
		omitsFirstLookup:    secondEffect,
		omitsUncommitted:    secondEffect,
		omitsCommitWait:     missingEffect,
		omitsSliceMarks:     secondEffect,
		omitsRootMarks:      secondEffect,
		hidesEviction:       secondEffect,
		trustsInheritedMark: secondEffect,
		ignoresIndex:        missingEffect,
		renewsNumber:        secondEffect,
		continuesAfterError: missingEffect,
		omitsRootRead:       needlessRefusal,
	}
	for name, reusesProducer := range map[string]bool{"OneProducer": true, "ShortLivedProducers": false} {
		t.Run(name, func(t *testing.T) {
			checkModel(t, expected, func(seeded defect) Result {
				return Search(dedupState{}, dedupModel{seeded, reusesProducer}.expandState)
			})
		})
	}
	checkModel(t, map[defect]string{acceptsEarlier: lateEffect}, func(seeded defect) Result {
		return Search(dedupState{}, dedupModel{seeded, true}.expandState)
	})
}
