package modelcheck

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
)

// This model checks the recovery of coordinators during a change of the voters. As in etcd, a member uses a membership
// once it has applied it. The leader is no donor. Its log has the change, one more entry, and then the confirmation.
// Two members lose their disks in turn. A recovery is one step, because a fenced donor's log no longer changes.

const (
	changeIndex, confirmationIndex = 1, 3

	ignoresPendingChange defect = "a change that is not applied is ignored"
	omitsConfirmation    defect = "a change needs no confirmation"

	quorumLacksEntry = "a quorum can elect a leader that lacks a committed entry"
)

type changeFollower struct {
	logLength, acknowledgedLength int8
	isFenced                      bool
}

type changeState struct {
	// followers[0] is the member that the change adds or removes.
	followers                  [6]changeFollower
	commitIndex, recoveryCount int8
	hasLeaderApplied           bool
}

type changeModel struct {
	defect defect
	// otherCount is the number of followers that are voters in both memberships.
	otherCount int
	isAddition bool
	visit      func(action string, next changeState)
}

// countVoters returns the followers in a membership that match, and its size with the leader.
func (m changeModel) countVoters(isChanged bool, matches func(index int) bool) (count, size int) {
	for index := range m.otherCount + 1 {
		if index > 0 || isChanged == m.isAddition {
			if size++; matches(index) {
				count++
			}
		}
	}
	return count, size + 1
}

// canLoseEntry reports whether a follower that lacks a committed entry has the votes of a quorum.
func (m changeModel) canLoseEntry(s changeState) bool {
	for _, candidate := range s.followers[:m.otherCount+1] {
		// The confirmation arrives with a commit index that covers the change.
		for isChanged, isPossible := range map[bool]bool{false: candidate.logLength < confirmationIndex, true: candidate.logLength >= changeIndex} {
			count, size := m.countVoters(isChanged, func(index int) bool { return s.followers[index].logLength <= candidate.logLength })
			if isPossible && candidate.logLength < s.commitIndex && count >= cluster.Majority(size) {
				return true
			}
		}
	}
	return false
}

// recoverFrom lets the follower own recover from the followers in donorMask, which have all applied the change or not.
func (m changeModel) recoverFrom(s changeState, own, donorMask int, isChanged bool) {
	isDonor := func(index int) bool { return donorMask>>index&1 == 1 }
	intersects := func(isChanged bool) bool {
		count, size := m.countVoters(isChanged, isDonor)
		return size%2 == 0 && count >= cluster.IntersectingQuorum(size) || count >= cluster.Majority(size)
	}
	var minApplied, newest int8
	if isChanged {
		if minApplied = confirmationIndex; m.defect == omitsConfirmation {
			minApplied = changeIndex
		}
	}
	for index := range m.otherCount + 1 {
		if donor := &s.followers[index]; isDonor(index) {
			if min(donor.logLength, s.commitIndex) < minApplied {
				return
			}
			donor.isFenced, newest = true, max(newest, donor.logLength)
		}
	}
	isVoter := own > 0 || isChanged == m.isAddition
	hasPendingChange := !isChanged && newest >= changeIndex && m.defect != ignoresPendingChange
	if isVoter && intersects(isChanged) && (!hasPendingChange || intersects(true)) {
		s.followers[own].logLength, s.followers[own].isFenced = newest, true
		s.recoveryCount++
		m.visit("a member recovers", s)
	}
}

func (m changeModel) expandLeader(s changeState) {
	next := s
	next.commitIndex++
	count, size := m.countVoters(s.hasLeaderApplied, func(index int) bool { return s.followers[index].acknowledgedLength >= next.commitIndex })
	if count+1 >= cluster.Majority(size) {
		m.visit("the leader commits", next)
	}
	if s.commitIndex >= changeIndex {
		s.hasLeaderApplied = true
		m.visit("the leader applies the change", s)
	}
}

func (m changeModel) expand(s changeState, visit Visitor[changeState]) {
	m.visit = func(action string, next changeState) {
		slices.SortFunc(next.followers[1:m.otherCount+1], func(a, b changeFollower) int {
			return cmp.Or(cmp.Compare(a.logLength, b.logLength), cmp.Compare(a.acknowledgedLength, b.acknowledgedLength))
		})
		violation := ""
		if m.canLoseEntry(next) {
			violation = quorumLacksEntry
		}
		visit(action, next, violation)
	}
	m.expandLeader(s)
	for index, follower := range s.followers[:m.otherCount+1] {
		if length := follower.logLength + 1; !follower.isFenced && (length < confirmationIndex || length == confirmationIndex && s.hasLeaderApplied) {
			next := s
			next.followers[index] = changeFollower{logLength: length, acknowledgedLength: length}
			m.visit("a follower acknowledges", next)
		}
		for donorMask := range 1 << (m.otherCount + 1) {
			if s.recoveryCount < maxRecoveries && donorMask>>index&1 == 0 {
				m.recoverFrom(s, index, donorMask, false)
				m.recoverFrom(s, index, donorMask, true)
			}
		}
	}
}

func TestCoordinatorRecoveryDuringChange(t *testing.T) {
	for _, test := range []struct {
		before, after int
		detected      defect
	}{{5, 6, omitsConfirmation}, {7, 6, omitsConfirmation}, {3, 4, omitsConfirmation}, {6, 5, ignoresPendingChange}, {6, 7, ignoresPendingChange}} {
		t.Run(fmt.Sprintf("%d to %d voters", test.before, test.after), func(t *testing.T) {
			t.Parallel()
			checkModel(t, map[defect]string{"": "", test.detected: quorumLacksEntry}, func(seeded defect) Result {
				model := changeModel{defect: seeded, otherCount: min(test.before, test.after) - 1, isAddition: test.after > test.before}
				return Search(changeState{}, model.expand)
			})
		})
	}
}
