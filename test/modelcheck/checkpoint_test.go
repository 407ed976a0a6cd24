//go:build e2e

package modelcheck

import (
	"strings"
	"testing"
)

// The model of the checkpoint chain has one range, whose mutations 1 and 2 are acknowledged. A flush writes one object with all
// mutations up to its position. etcd can return to any earlier revision, which no server notices, and each step can be delayed.
// Replicas free, and older links are pruned, as early as the protocol permits.
const chainFlushCount = 2

// chainBounds limits one search.
type chainBounds struct{ flushCount, runCount, rollbackCount uint8 }

const (
	freesByConfigStore    defect = "replicas free by the config store, as in format version 4"
	overwritesLinks       defect = "the object store ignores the condition of a put"
	omitsDescentCheck     defect = "a checkpoint need not descend from the head"
	omitsFinalListing     defect = "a checkpoint counts without a listing"
	recordsInAnyHistory   defect = "the checkpointed revision is recorded without its marker"
	collectsWithoutMarker defect = "the garbage collector writes no marker"
	ignoresFence          defect = "a writer ignores the fence of a restore"

	mutationIsLost    = "an acknowledged mutation is neither in the journal nor in any object"
	freedAboveHead    = "a freed mutation is above the root of the head"
	headObjectDeleted = "the object of the head's root is deleted"
)

// etcdHistory has one byte for each revision: the object of a flush ('a', 'b'), the marker of a run ('1' to '3'),
// or a checkpointed revision ('A' plus that revision). A state descends from each of its prefixes.
type etcdHistory string

// getRoot returns the bit of the root's object, or zero, and the flushed position.
func (h etcdHistory) getRoot() (objectMask uint8, flushed uint8) {
	for _, transaction := range []byte(h) {
		if transaction >= 'a' {
			objectMask, flushed = 1<<(transaction-'a'), flushed+1
		}
	}
	return objectMask, flushed
}

// getCheckpointed returns the state at the checkpointed revision.
func (h etcdHistory) getCheckpointed() (checkpointed etcdHistory) {
	for _, transaction := range []byte(h) {
		if transaction >= 'A' && transaction < 'a' {
			checkpointed = h[:min(int(transaction-'A'), len(h))]
		}
	}
	return checkpointed
}

func (h etcdHistory) includes(earlier etcdHistory) bool {
	return strings.HasPrefix(string(h), string(earlier))
}

type runPhase uint8

const (
	runIsIdle runPhase = iota
	runWritesMarker
	runReadsState
	runReadsHead
	runCreatesLink
	runUsesCheckpoint
)

// checkpointRun is a node that saves a checkpoint, and then records it or collects garbage.
type checkpointRun struct {
	phase          runPhase
	isCollector    bool
	marker         byte
	markerRevision uint8
	candidateMask  uint8
	linkNumber     uint8
	state          etcdHistory
}

type chainState struct {
	etcd       etcdHistory
	runs       [2]checkpointRun
	head       etcdHistory
	headNumber uint8
	// objectPositions has the flushed position of each object that exists.
	objectPositions                     [chainFlushCount]uint8
	freed                               uint8
	flushCount, rollbackCount, runCount uint8
	// restored is the head that a restore has read after its fence.
	restored etcdHistory
	isFenced bool
}

func (s chainState) getObjectMask() (mask uint8) {
	for index, position := range s.objectPositions {
		mask |= min(position, 1) << index
	}
	return mask
}

type chainModel struct {
	defect defect
	bounds chainBounds
	visit  func(action string, next chainState)
}

func (m chainModel) expandEnvironment(s chainState) {
	if _, flushed := s.etcd.getRoot(); s.flushCount < m.bounds.flushCount {
		next := s
		next.objectPositions[s.flushCount] = flushed + 1
		next.etcd += etcdHistory(rune('a' + s.flushCount))
		next.flushCount++
		m.visit("a flush commits", next)
	}
	for revision := 0; revision < len(s.etcd) && s.rollbackCount < m.bounds.rollbackCount; revision++ {
		next := s
		next.etcd, next.rollbackCount = s.etcd[:revision], s.rollbackCount+1
		m.visit("etcd is rolled back", next)
	}
	if !s.isFenced {
		next := s
		next.restored, next.isFenced = s.head, true
		m.visit("a restore writes its fence, and reads the head", next)
	}
}

// freeReleased does nothing after a fence, because a restore first stops the replicas.
func (m chainModel) freeReleased(s *chainState) {
	released := s.etcd.getCheckpointed()
	if m.defect == freesByConfigStore {
		released = s.etcd
	}
	if _, flushed := released.getRoot(); !s.isFenced {
		s.freed = max(s.freed, flushed)
	}
}

func (m chainModel) expandRun(s chainState, index int) {
	next := s
	run := &next.runs[index]
	switch run.phase {
	case runIsIdle:
		if s.runCount == m.bounds.runCount || (index > 0 && s.runs[0].phase == runIsIdle) {
			return
		}
		next.runCount++
		*run = checkpointRun{phase: runWritesMarker, marker: '0' + next.runCount}
		m.visit("a node begins a checkpoint", next)
		run.isCollector, run.candidateMask = true, s.getObjectMask()
		m.visit("the collector lists the objects", next)
	case runWritesMarker:
		if !run.isCollector || (m.defect != collectsWithoutMarker && m.defect != freesByConfigStore) {
			next.etcd += etcdHistory(rune(run.marker))
		}
		run.phase, run.markerRevision = runReadsState, uint8(len(next.etcd))
		m.visit("a run writes its marker", next)
	case runReadsState:
		run.phase, run.state = runReadsHead, s.etcd
		hasMarker := strings.IndexByte(string(s.etcd), run.marker) >= 0
		if !hasMarker && m.defect != collectsWithoutMarker && m.defect != freesByConfigStore {
			*run = checkpointRun{}
		}
		m.visit("a run reads the state", next)
	case runReadsHead:
		switch {
		case s.isFenced && m.defect != ignoresFence:
			*run = checkpointRun{}
		case s.head.includes(run.state):
			run.phase = runUsesCheckpoint
		case (run.state.includes(s.head) || m.defect == omitsDescentCheck) && s.headNumber < m.bounds.runCount:
			run.phase, run.linkNumber = runCreatesLink, s.headNumber+1
		default:
			*run = checkpointRun{}
		}
		m.visit("a run lists the chain, and reads its head", next)
	case runCreatesLink:
		run.phase = runReadsHead
		// A link below the head is pruned, so its put succeeds again.
		isStored := run.linkNumber != s.headNumber || m.defect == overwritesLinks
		if isStored && run.linkNumber >= s.headNumber {
			next.head, next.headNumber = run.state, run.linkNumber
		}
		if isStored && m.defect == omitsFinalListing {
			run.phase = runUsesCheckpoint
		}
		run.linkNumber = 0
		m.visit("a run creates the next link", next)
	case runUsesCheckpoint:
		m.useCheckpoint(next, index)
	}
}

func (m chainModel) useCheckpoint(next chainState, index int) {
	run := next.runs[index]
	next.runs[index] = checkpointRun{}
	if !run.isCollector {
		if strings.IndexByte(string(next.etcd), run.marker) >= 0 || m.defect == recordsInAnyHistory {
			next.etcd += etcdHistory(rune('A' + run.markerRevision))
		}
		m.visit("a node records the checkpointed revision", next)
		return
	}
	rootMask, _ := run.state.getRoot()
	for object := range next.objectPositions {
		if run.candidateMask&^rootMask&(1<<object) != 0 {
			next.objectPositions[object] = 0
		}
	}
	m.visit("the collector deletes the unreachable objects", next)
}

// findViolation holds the released design only to the weakest invariant, because that design has no chain.
func (m chainModel) findViolation(s chainState) string {
	if m.defect == freesByConfigStore {
		if s.freed > max(s.objectPositions[0], s.objectPositions[1]) {
			return mutationIsLost
		}
		return ""
	}
	head := s.head
	if s.isFenced {
		head = s.restored
	}
	switch rootMask, flushed := head.getRoot(); {
	case s.freed > flushed:
		return freedAboveHead
	case rootMask&^s.getObjectMask() != 0:
		return headObjectDeleted
	default:
		return ""
	}
}

func searchChain(seeded defect, bounds chainBounds) Result {
	return Search(chainState{}, func(s chainState, visit Visitor[chainState]) {
		model := chainModel{defect: seeded, bounds: bounds}
		model.visit = func(action string, next chainState) {
			model.freeReleased(&next)
			visit(action, next, model.findViolation(next))
		}
		model.expandEnvironment(s)
		for index := range s.runs {
			model.expandRun(s, index)
		}
	})
}

func TestOnlyACheckpointPermitsADeletion(t *testing.T) {
	checkModel(t, map[defect]string{
		"":                    "",
		freesByConfigStore:    mutationIsLost,
		overwritesLinks:       freedAboveHead,
		omitsDescentCheck:     headObjectDeleted,
		omitsFinalListing:     headObjectDeleted,
		recordsInAnyHistory:   freedAboveHead,
		collectsWithoutMarker: headObjectDeleted,
		ignoresFence:          headObjectDeleted,
	}, func(seeded defect) Result {
		result := searchChain(seeded, chainBounds{flushCount: 2, runCount: 2, rollbackCount: 2})
		if result.Violation == "" {
			earlierCount := result.StateCount
			result = searchChain(seeded, chainBounds{flushCount: 1, runCount: 3, rollbackCount: 1})
			result.StateCount += earlierCount
		}
		return result
	})
}
