//go:build e2e

package modelcheck

import (
	"strings"
	"testing"
)

// The model of several object stores has one range and two stores. A flush writes one object, and its root keeps or drops all older ones.
// A store can leave at any time, as after a partition or a wrong suspicion, and etcd can return to any earlier revision.
// An append to the chain of one store is one step, which checkpoint_test.go justifies.
const (
	storeCount = 2
	// firstObjectMask is the object of the first root.
	firstObjectMask uint8 = 1 << 2

	commitsAfterJoin        defect = "a flush commits although a store has begun to join since its uploads"
	excludesLastStore       defect = "the last synchronized store can leave"
	leavesBeforeCheckpoint  defect = "a store can leave before the other has had a checkpoint since its join"
	omitsCopy               defect = "a store is synchronized without a copy of the older objects"
	completesAfterLeaving   defect = "a join completes although the store has left meanwhile"
	admitsAnyHistory        defect = "a join completes in another history than that of its copy"
	overwritesDivergedHead  defect = "a store joins although its head has diverged"
	deletesByPresentList    defect = "the collector deletes from the stores that are synchronized when it deletes"
	skipsExcludedStore      defect = "a checkpoint omits a store that has left after its state was read"
	appendsInAnyOrder       defect = "writers visit the stores in any order"
	freesByDivergedStates   defect = "a replica frees by a state that does not descend from its own checkpoint"
	synchronizedLacksObject        = "a synchronized store lacks an object of the committed root"
	noSynchronizedStore            = "no store is synchronized"
	storeLacksHeadObject           = "a store lacks an object of its own head"
	headLacksFreedFlush            = "a state has permitted a free, and the head of one of its synchronized stores lacks its flushes"
	lastHeadLacksFlush             = "the head of the only synchronized store lacks a freed flush"
	headsHaveDiverged              = "the heads of two stores have diverged, although each lists both as synchronized"
	freedFlushesDiverge            = "two diverged flushes are freed, so no single head has both"
)

// storeHistory has one byte for each revision: a flush that keeps ('a', 'b') or drops ('x', 'y') the older objects, a marker ('1' to '3'),
// or a store that leaves ('L', 'M'), begins to join ('J', 'K') becomes synchronized ('S', 'T'), or has its first checkpoint ('C').
type storeHistory string

type storeView struct {
	rootMask, synchronizedMask, writableMask, awaitingMask, joinCount uint8
	// flushes is the history up to its last flush.
	flushes storeHistory
}

func (h storeHistory) getView() storeView {
	view := storeView{rootMask: firstObjectMask, synchronizedMask: 3, writableMask: 3}
	for index, transaction := range []byte(h) {
		switch transaction {
		case 'a', 'b':
			view.rootMask, view.flushes = view.rootMask|1<<(transaction-'a'), h[:index+1]
		case 'x', 'y':
			view.rootMask, view.flushes = 1<<(transaction-'x'), h[:index+1]
		case 'L', 'M':
			view.synchronizedMask &^= 1 << (transaction - 'L')
			view.writableMask &^= 1 << (transaction - 'L')
		case 'J', 'K':
			view.writableMask, view.joinCount = view.writableMask|1<<(transaction-'J'), view.joinCount+1
		case 'S', 'T':
			view.synchronizedMask |= 1 << (transaction - 'S')
			view.writableMask |= 1 << (transaction - 'S')
			view.awaitingMask = 1 << (transaction - 'S')
		case 'C':
			view.awaitingMask = 0
		}
	}
	return view
}

func (h storeHistory) includes(earlier storeHistory) bool {
	return strings.HasPrefix(string(h), string(earlier))
}

func (h storeHistory) add(transaction uint8) storeHistory { return h + storeHistory(rune(transaction)) }

// storeFlush has uploaded its object to the stores that were not absent in begun.
type storeFlush struct {
	isRunning bool
	begun     storeHistory
}

// storeRun saves state, and then frees and collects by it.
type storeRun struct {
	isRunning                    bool
	remainingMask, candidateMask uint8
	state                        storeHistory
}

type joinPhase uint8

const (
	joinIsIdle joinPhase = iota
	joinCopies
	joinAppends
	joinCompletes
	joinSavesCheckpoint
)

type storeJoin struct {
	phase joinPhase
	store uint8
	// begun is the history at its first transaction, and state the last one that it has read.
	begun, state storeHistory
}

type storesBounds struct{ flushCount, runCount, leaveCount, joinCount, rollbackCount uint8 }

type storesState struct {
	etcd        storeHistory
	heads       [storeCount]storeHistory
	objectMasks [storeCount]uint8
	flush       storeFlush
	runs        [2]storeRun
	join        storeJoin
	// freedBy is the checkpoint of the replica.
	freedBy storeHistory
	used    storesBounds
}

type storesModel struct {
	defect defect
	bounds storesBounds
	visit  Visitor[storesState]
}

func (m storesModel) emit(action string, next storesState) {
	m.visit(action, next, next.findViolation())
}

func (s storesState) findViolation() string {
	view, freed := s.etcd.getView(), s.freedBy.getView()
	if view.synchronizedMask == 0 {
		return noSynchronizedStore
	}
	for store, head := range s.heads {
		switch {
		// After a rollback, the objects of the root can be garbage of the lost history. A restore then uses a head.
		case s.used.rollbackCount == 0 && view.synchronizedMask&(1<<store) != 0 && view.rootMask&^s.objectMasks[store] != 0:
			return synchronizedLacksObject
		case head.getView().rootMask&^s.objectMasks[store] != 0:
			return storeLacksHeadObject
		case freed.synchronizedMask&(1<<store) != 0 && !head.includes(freed.flushes):
			return headLacksFreedFlush
		case s.used.rollbackCount == 0 && view.synchronizedMask == 1<<store && !head.includes(freed.flushes):
			return lastHeadLacksFlush
		}
	}
	first, second := s.heads[0], s.heads[1]
	neverLeft := !strings.ContainsAny(string(first+second), "LM")
	if neverLeft && !first.includes(second) && !second.includes(first) {
		return headsHaveDiverged
	}
	return ""
}

func (m storesModel) expandEnvironment(s storesState) {
	view := s.etcd.getView()
	for store := range uint8(storeCount) {
		if m.defect == leavesBeforeCheckpoint {
			view.awaitingMask = 0
		}
		mayLeave := view.synchronizedMask&^view.awaitingMask&^(1<<store) != 0 || m.defect == excludesLastStore
		if mayLeave && view.writableMask&(1<<store) != 0 && s.used.leaveCount < m.bounds.leaveCount {
			next := s
			next.etcd, next.used.leaveCount = s.etcd.add('L'+store), s.used.leaveCount+1
			m.emit("a store leaves", next)
		}
	}
	for revision := 0; revision < len(s.etcd) && s.used.rollbackCount < m.bounds.rollbackCount; revision++ {
		next := s
		next.etcd, next.used.rollbackCount = s.etcd[:revision], s.used.rollbackCount+1
		m.emit("etcd is rolled back", next)
	}
}

func (m storesModel) expandFlush(s storesState) {
	view, next := s.etcd.getView(), s
	if !s.flush.isRunning {
		if s.used.flushCount == m.bounds.flushCount {
			return
		}
		for store := range storeCount {
			next.objectMasks[store] |= (view.writableMask >> store & 1) << s.used.flushCount
		}
		next.flush, next.used.flushCount = storeFlush{true, s.etcd}, s.used.flushCount+1
		m.emit("a flush uploads its object", next)
		return
	}
	next.flush = storeFlush{}
	// The transaction compares the revisions of the list and of the root on which it was decided.
	decided := s.flush.begun.getView()
	hasSameRecords := s.etcd.includes(storeHistory(strings.TrimRight(string(s.flush.begun), "123")))
	if !hasSameRecords || (view.joinCount != decided.joinCount && m.defect != commitsAfterJoin) {
		m.emit("a flush fails", next)
		return
	}
	for _, kind := range []uint8{'a', 'x'} {
		next.etcd = s.etcd.add(kind + s.used.flushCount - 1)
		m.emit("a flush commits", next)
	}
}

// appendToChain returns false if the head of store has diverged from state.
func (s *storesState) appendToChain(store uint8, state storeHistory) bool {
	if state.includes(s.heads[store]) {
		s.heads[store] = state
	}
	return s.heads[store].includes(state)
}

func (m storesModel) expandRun(s storesState, index int) {
	run := s.runs[index]
	switch {
	case run.isRunning && run.remainingMask == 0:
		m.useCheckpoint(s, index)
	case run.isRunning:
		for store := range uint8(storeCount) {
			isNext := run.remainingMask&(1<<store-1) == 0 || m.defect == appendsInAnyOrder
			if run.remainingMask&(1<<store) == 0 || !isNext {
				continue
			}
			next := s
			next.runs[index].remainingMask &^= 1 << store
			if m.defect == skipsExcludedStore && s.etcd.getView().writableMask&(1<<store) == 0 {
				m.emit("a run omits a store", next)
			}
			if !next.appendToChain(store, run.state) {
				next.runs[index] = storeRun{}
			}
			m.emit("a run appends to the chain of a store", next)
		}
	case s.used.runCount < m.bounds.runCount && (index == 0 || s.runs[0].isRunning):
		next := s
		next.used.runCount++
		next.etcd = s.etcd.add('0' + next.used.runCount)
		candidateMask := s.objectMasks[0] | s.objectMasks[1]
		if s.flush.isRunning { // It is not settled.
			candidateMask &^= 1 << (s.used.flushCount - 1)
		}
		next.runs[index] = storeRun{true, next.etcd.getView().synchronizedMask, candidateMask, next.etcd}
		m.emit("a run lists the objects, writes its marker and reads the state", next)
	}
}

func (m storesModel) useCheckpoint(s storesState, index int) {
	run := s.runs[index]
	view := run.state.getView()
	s.runs[index] = storeRun{}
	if s.etcd.includes(run.state) && !s.freedBy.includes(run.state) {
		next := s
		next.freedBy = run.state
		if run.state.includes(s.freedBy) {
			m.emit("the replica frees", next)
		} else if m.defect == freesByDivergedStates && view.flushes != "" && !run.state.includes(s.freedBy.getView().flushes) {
			m.visit("the replica frees", next, freedFlushesDiverge)
		}
	}
	targetMask := view.synchronizedMask
	if m.defect == deletesByPresentList {
		targetMask = s.etcd.getView().synchronizedMask
	}
	for store := range storeCount {
		if targetMask&(1<<store) != 0 {
			s.objectMasks[store] &^= run.candidateMask &^ view.rootMask
		}
	}
	m.emit("the collector deletes the unreachable objects", s)
}

func (m storesModel) expandJoin(s storesState) {
	view, next, store := s.etcd.getView(), s, s.join.store
	hasLeft := !s.etcd.includes(s.join.begun) || strings.ContainsRune(string(s.etcd[len(s.join.begun):]), rune('L'+store))
	if s.join.phase != joinIsIdle && hasLeft && m.defect != completesAfterLeaving {
		next.join = storeJoin{}
		m.emit("a join ends", next)
		return
	}
	switch s.join.phase {
	case joinIsIdle:
		for store := range uint8(storeCount) {
			isAncestor := s.etcd.includes(s.heads[store]) || m.defect == overwritesDivergedHead
			if isAncestor && view.writableMask&(1<<store) == 0 && s.used.joinCount < m.bounds.joinCount {
				next.etcd, next.used.joinCount = s.etcd.add('J'+store), s.used.joinCount+1
				next.join = storeJoin{phase: joinCopies, store: store, begun: next.etcd}
				m.emit("a store begins to join", next)
			}
		}
	case joinCopies:
		if m.defect != omitsCopy {
			next.objectMasks[store] |= view.rootMask &^ s.heads[store].getView().rootMask & s.objectMasks[1-store]
		}
		next.join.phase, next.join.state = joinAppends, s.etcd
		m.emit("the difference from the head of the store is copied", next)
	case joinAppends:
		next.etcd = s.etcd.add('0')
		if m.defect == overwritesDivergedHead {
			next.heads[store] = ""
		}
		next.join.phase, next.join.state = joinCompletes, ""
		isSameHistory := s.etcd.includes(s.join.state) || m.defect == admitsAnyHistory
		if !isSameHistory || !next.appendToChain(1-store, next.etcd) || !next.appendToChain(store, next.etcd) {
			next.join, next.heads[store] = storeJoin{}, s.heads[store]
		}
		m.emit("a marked state is appended to the other store, and then to the joining one", next)
	case joinCompletes:
		next.etcd, next.join.phase = s.etcd.add('S'+store), joinSavesCheckpoint
		m.emit("a store becomes synchronized", next)
	case joinSavesCheckpoint:
		next.join = storeJoin{}
		if view.synchronizedMask == 3 && next.appendToChain(0, s.etcd) && next.appendToChain(1, s.etcd) {
			next.etcd = s.etcd.add('C')
		}
		m.emit("the first checkpoint after the join is saved and recorded", next)
		if next = s; view.synchronizedMask == 3 && next.appendToChain(store, s.etcd) {
			next.join, next.etcd = storeJoin{}, s.etcd.add('C')
			m.emit("the first checkpoint after the join omits the other store, which fails", next)
		}
	}
}

func searchStores(seeded defect, bounds storesBounds) Result {
	initial := storesState{objectMasks: [storeCount]uint8{firstObjectMask, firstObjectMask}}
	return Search(initial, func(s storesState, visit Visitor[storesState]) {
		model := storesModel{seeded, bounds, visit}
		model.expandEnvironment(s)
		model.expandFlush(s)
		model.expandJoin(s)
		for index := range s.runs {
			model.expandRun(s, index)
		}
	})
}

func TestSynchronizedStoresAreComplete(t *testing.T) {
	checkModel(t, map[defect]string{
		"":                     "",
		commitsAfterJoin:       storeLacksHeadObject,
		excludesLastStore:      noSynchronizedStore,
		leavesBeforeCheckpoint: lastHeadLacksFlush,
		omitsCopy:              storeLacksHeadObject,
		completesAfterLeaving:  storeLacksHeadObject,
		admitsAnyHistory:       storeLacksHeadObject,
		overwritesDivergedHead: headLacksFreedFlush,
		deletesByPresentList:   storeLacksHeadObject,
		skipsExcludedStore:     headLacksFreedFlush,
		appendsInAnyOrder:      headsHaveDiverged,
		freesByDivergedStates:  freedFlushesDiverge,
	}, func(seeded defect) (result Result) {
		for _, bounds := range []storesBounds{
			{flushCount: 2, runCount: 1, leaveCount: 2, joinCount: 1},
			{flushCount: 2, runCount: 2, leaveCount: 2, rollbackCount: 1},
			{flushCount: 2, runCount: 1, leaveCount: 2, joinCount: 1, rollbackCount: 1},
			{flushCount: 2, runCount: 2, leaveCount: 2, joinCount: 1},
		} {
			earlierCount := result.StateCount
			result = searchStores(seeded, bounds)
			if result.StateCount += earlierCount; result.Violation != "" {
				break
			}
		}
		return result
	})
}
