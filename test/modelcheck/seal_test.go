package modelcheck

import (
	"math/bits"
	"testing"
)

// This model checks a seal that is not preceded by a mark in the config store. Replicas seal only in memory,
// so a restart forgets the seal. The journal has one record. Disks are intact, and time is not modeled.

const (
	replicaCount = 3
	majority     = 2
	maxRestarts  = 2

	omitsReplicaGuards    defect = "the transaction does not compare the replicas' keys"
	omitsAnnouncement     defect = "a starting replica does not write its key"
	readsBeforeAnnouncing defect = "a starting replica uses a state from before that write"
	readsGuardsLate       defect = "the sealer reads the replicas' revisions after their replies"

	recordIsPastEnd = "an acknowledged record is past the end"
)

type replicaPhase uint8

const (
	serving replicaPhase = iota
	stopped
	loaded
)

type sealReplica struct {
	phase               replicaPhase
	isSealed, hasRecord bool
}

type sealAttempt struct {
	hasBegun, hasProposed, includesRecord bool
	guards                                [replicaCount]uint8
	replyMask                             uint8
}

type sealState struct {
	replicas            [replicaCount]sealReplica
	attempts            [2]sealAttempt
	acknowledgementMask uint8
	restartCount        uint8
	// The config store:
	replicaRevisions          [replicaCount]uint8
	hasEnd, endIncludesRecord bool
}

type sealModel struct {
	defect defect
	visit  func(action string, next sealState)
}

func (m sealModel) expandReplica(s sealState, index int) {
	next := s
	replica := &next.replicas[index]
	switch replica.phase {
	case stopped:
		replica.phase, replica.isSealed = loaded, s.hasEnd
		m.visit("a replica loads the state", next)
	case loaded:
		replica.phase = serving
		if m.defect != omitsAnnouncement {
			next.replicaRevisions[index]++
		}
		if m.defect != readsBeforeAnnouncing {
			replica.isSealed = s.hasEnd
		}
		m.visit("a replica announces its start", next)
	case serving:
		if !replica.isSealed {
			replica.hasRecord = true
			next.acknowledgementMask |= 1 << index
			m.visit("a replica acknowledges the record", next)
		}
		if s.restartCount < maxRestarts {
			next = s
			next.restartCount++
			replica.phase, replica.isSealed = stopped, false
			m.visit("a replica crashes", next)
		}
	}
}

func (m sealModel) expandAttempt(s sealState, index int) {
	next := s
	attempt := &next.attempts[index]
	switch {
	case !attempt.hasBegun:
		attempt.hasBegun, attempt.guards = true, s.replicaRevisions
		m.visit("a sealer begins", next)
	case attempt.hasProposed:
		if !s.hasEnd && (attempt.guards == s.replicaRevisions || m.defect == omitsReplicaGuards) {
			next.hasEnd, next.endIncludesRecord = true, attempt.includesRecord
			m.visit("the end commits", next)
		}
	case bits.OnesCount8(attempt.replyMask) >= majority:
		attempt.hasProposed = true
		if m.defect == readsGuardsLate {
			attempt.guards = s.replicaRevisions
		}
		m.visit("a sealer proposes an end", next)
	default:
		for member, replica := range s.replicas {
			if replica.phase == serving {
				next = s
				next.replicas[member].isSealed = true
				attempt.replyMask |= 1 << member
				attempt.includesRecord = attempt.includesRecord || replica.hasRecord
				m.visit("a replica seals", next)
			}
		}
	}
}

func searchSeal(seeded defect) Result {
	return Search(sealState{}, func(s sealState, visit Visitor[sealState]) {
		model := sealModel{seeded, func(action string, next sealState) {
			violation := ""
			if next.hasEnd && !next.endIncludesRecord && bits.OnesCount8(next.acknowledgementMask) >= majority {
				violation = recordIsPastEnd
			}
			visit(action, next, violation)
		}}
		for index := range s.replicas {
			model.expandReplica(s, index)
		}
		for index := range s.attempts {
			model.expandAttempt(s, index)
		}
	})
}

func TestSealWithoutMarkKeepsAcknowledgedRecords(t *testing.T) {
	checkModel(t, map[defect]string{
		"":                    "",
		omitsReplicaGuards:    recordIsPastEnd,
		omitsAnnouncement:     recordIsPastEnd,
		readsBeforeAnnouncing: recordIsPastEnd,
		readsGuardsLate:       recordIsPastEnd,
	}, searchSeal)
}
