package modelcheck

import "testing"

// This model checks a seal by one voter, one replica that restarts with an old disk, and the exclusion of the third.
// The journal has one record. The old disk has not lost the seal, because a start voids it or reads it.

const (
	voter, restarted, excluded = 0, 1, 2
	maxExcludedRevision        = 2
	maxExclusionCount          = 2

	countsWithoutConfirmation defect = "the writer counts a returned member before the voter has confirmed that"
	voidsAfterSeal            defect = "the writer uses a new revision of a state in which the journal is not open"
	ignoresExclusionRevision  defect = "the sealer does not compare the revision of an exclusion"
)

type exclusionState struct {
	// The replicas:
	hasRecord      [replicaCount]bool
	isSealed       [replicaCount]bool
	heldRevision   uint8 // That of the voter's exclusion, or zero.
	voterHasCommit bool
	// The writer:
	isAcknowledged              [replicaCount]bool
	isCommitted, isWithdrawing  bool
	ownRevision, exclusionCount uint8
	// The config store and the sealer:
	revision, sealerRevision uint8
	isMarked, hasProposed    bool
	includesRecord, hasEnd   bool
}

type exclusionModel struct {
	defect defect
	state  exclusionState
	visit  Visitor[exclusionState]
}

// step visits the result of change, if isEnabled.
func (m exclusionModel) step(action string, isEnabled bool, change func(*exclusionState)) {
	if !isEnabled {
		return
	}
	next, violation := m.state, ""
	change(&next)
	if next.hasEnd && next.isCommitted && !next.includesRecord {
		violation = recordIsPastEnd
	}
	m.visit(action, next, violation)
}

func (m exclusionModel) expandWriter() {
	s, countedCount := m.state, 0
	for member := range replicaCount {
		m.step("a replica acknowledges the record", !s.isSealed[member], func(next *exclusionState) {
			next.hasRecord[member], next.isAcknowledged[member] = true, true
		})
		if s.isAcknowledged[member] && (member != excluded || s.ownRevision == 0) {
			countedCount++
		}
	}
	m.step("the writer commits", countedCount >= majority, func(next *exclusionState) { next.isCommitted = true })
	isOpen := !s.isMarked && !s.hasEnd
	m.step("the writer excludes", isOpen && s.exclusionCount < maxExclusionCount, func(next *exclusionState) {
		next.ownRevision, next.isWithdrawing, next.exclusionCount = s.revision, false, s.exclusionCount+1
	})
	m.step("the writer withdraws", s.ownRevision != 0, func(next *exclusionState) {
		if next.isWithdrawing = true; m.defect == countsWithoutConfirmation {
			next.ownRevision = 0
		}
	})
	m.step("the voter answers a heartbeat", !s.isSealed[voter], func(next *exclusionState) {
		if s.isWithdrawing {
			next.ownRevision = 0
		}
		next.heldRevision, next.voterHasCommit = next.ownRevision, s.isCommitted
	})
	m.step("the writer sees a new revision", s.revision > s.ownRevision && (isOpen || m.defect == voidsAfterSeal),
		func(next *exclusionState) { next.ownRevision = 0 })
}

func (m exclusionModel) expandSealer() {
	s := m.state
	m.step("the excluded member's key changes", s.revision < maxExcludedRevision, func(next *exclusionState) { next.revision++ })
	m.step("a replica restarts with an old disk", true, func(next *exclusionState) { next.hasRecord[restarted] = false })
	m.step("a direct seal begins", s.sealerRevision == 0, func(next *exclusionState) { next.sealerRevision = s.revision })
	m.step("a marked seal begins", s.sealerRevision == 0, func(next *exclusionState) { next.sealerRevision, next.isMarked = s.revision, true })
	for _, member := range []int{voter, restarted} {
		m.step("a replica seals", s.sealerRevision != 0, func(next *exclusionState) { next.isSealed[member] = true })
	}
	isValid := s.heldRevision != 0 && (s.heldRevision == s.sealerRevision || m.defect == ignoresExclusionRevision)
	m.step("the sealer proposes an end", s.isSealed[voter] && s.isSealed[restarted] && isValid && !s.hasProposed, func(next *exclusionState) {
		next.hasProposed, next.includesRecord = true, s.hasRecord[voter] || s.hasRecord[restarted] || s.voterHasCommit
	})
	m.step("the end commits", s.hasProposed && (s.isMarked || s.revision == s.sealerRevision || m.defect == omitsReplicaGuards),
		func(next *exclusionState) { next.hasEnd = true })
}

func searchExclusion(seeded defect) Result {
	return Search(exclusionState{revision: 1}, func(s exclusionState, visit Visitor[exclusionState]) {
		model := exclusionModel{seeded, s, visit}
		model.expandWriter()
		model.expandSealer()
	})
}

func TestSealWithAnExclusionKeepsAcknowledgedRecords(t *testing.T) {
	checkModel(t, map[defect]string{
		"":                        "",
		countsWithoutConfirmation: recordIsPastEnd,
		voidsAfterSeal:            recordIsPastEnd,
		ignoresExclusionRevision:  recordIsPastEnd,
		omitsReplicaGuards:        recordIsPastEnd,
	}, searchExclusion)
}
