package modelcheck

import (
	"cmp"
	"math/bits"
	"slices"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
)

// This model checks the recovery of coordinators (package etcdmember) against Raft's elections. Of six members, one campaigns
// and commits an entry. A rival with an empty log campaigns at any time, after up to one failed attempt. Two others lose
// their whole disks at any time, also concurrently, while the candidates still count their votes and acknowledgements.
// Each of the two rounds of a recovery is one step.

const (
	recoveryMemberCount = 6
	maxRecoveries       = 2
	modelTermJump       = 4

	usesTwoDonors    defect = "two donors suffice"
	omitsFence       defect = "the donors keep their terms"
	copiesLastDonor  defect = "the copy is of any donor"
	incrementsTerm   defect = "the new term is the next one"
	trustsResumed    defect = "a member that has resumed from an old disk is a donor"
	resumesFromDisks defect = "a member resumes from its old disk"

	electsWithoutEntry = "a leader of the same or a later term lacks a committed entry"
)

const (
	proposerIndex = iota
	rivalIndex
	candidateCount
)

type raftMember struct {
	term               int8
	hasVoted, hasEntry bool
	isRecovering       bool
	// recoveryTerm is zero until the first round of the recovery has ended.
	recoveryTerm int8
	// The candidates remember these, whatever the disk has.
	hasVotedFor     [candidateCount]bool
	hasAcknowledged bool
}

func (m raftMember) getSortKey() (key int) {
	for _, flag := range [...]bool{m.hasVoted, m.hasEntry, m.isRecovering, m.hasVotedFor[0], m.hasVotedFor[1], m.hasAcknowledged} {
		if key *= 2; flag {
			key++
		}
	}
	return key<<16 | int(m.term)<<8 | int(m.recoveryTerm)
}

type electionState struct {
	members       [recoveryMemberCount]raftMember
	campaignTerms [candidateCount]int8
	isElected     [candidateCount]bool
	isCommitted   bool
	recoveryCount int8
}

// countReplies applies the votes and acknowledgements that form a majority, and discards those that no longer matter.
func (s *electionState) countReplies() {
	countFlags := func(isReached *bool, candidate int, getFlag func(*raftMember) *bool) {
		count := 0
		for index := range s.members {
			if *getFlag(&s.members[index]) {
				count++
			}
		}
		*isReached = *isReached || count >= cluster.Majority(recoveryMemberCount)
		for index := range s.members {
			if *isReached || s.members[candidate].term > s.campaignTerms[candidate] {
				*getFlag(&s.members[index]) = false
			}
		}
	}
	for candidate := range candidateCount {
		countFlags(&s.isElected[candidate], candidate, func(m *raftMember) *bool { return &m.hasVotedFor[candidate] })
	}
	countFlags(&s.isCommitted, proposerIndex, func(m *raftMember) *bool { return &m.hasAcknowledged })
}

func (m *raftMember) raiseTerm(term int8) {
	if term > m.term {
		m.term, m.hasVoted = term, false
	}
}

type electionModel struct {
	defect defect
	visit  func(action string, next electionState)
}

func (m electionModel) getDonorCount() int {
	if m.defect == usesTwoDonors {
		return 2
	}
	return cluster.IntersectingQuorum(recoveryMemberCount)
}

func (m electionModel) expandCandidate(s electionState, candidate int) {
	term := s.campaignTerms[candidate]
	for index, member := range s.members {
		next := s
		receiver := &next.members[index]
		switch {
		case member.isRecovering:
		case term == 0: // The candidate may first learn the term of any member.
			term := max(member.term, s.members[candidate].term) + 1 + int8(candidate)
			own := &next.members[candidate]
			own.term, own.hasVoted, own.hasVotedFor[candidate], next.campaignTerms[candidate] = term, true, true, term
			if !own.hasEntry {
				m.visit("a member campaigns", next)
			}
		case member.term > term || s.members[candidate].term > term:
		case !s.isElected[candidate]:
			if receiver.raiseTerm(term); !receiver.hasVoted && !receiver.hasEntry {
				receiver.hasVoted, receiver.hasVotedFor[candidate] = true, true
				m.visit("a member votes", next)
			}
		case candidate == proposerIndex:
			receiver.raiseTerm(term)
			receiver.hasEntry, receiver.hasAcknowledged = true, true
			m.visit("a member acknowledges the entry", next)
		}
	}
}

// askDonors performs the next round of the recovery of the member own, with the members in donorMask.
func (m electionModel) askDonors(s electionState, own int, donorMask uint) {
	recovering, copied := &s.members[own], raftMember{}
	for index := range s.members {
		if donor := &s.members[index]; donorMask>>index&1 == 1 {
			if index == own || (donor.isRecovering && m.defect != trustsResumed) {
				return
			}
			if m.defect != omitsFence {
				donor.raiseTerm(recovering.recoveryTerm)
			}
			copied.term = max(copied.term, donor.term)
			copied.hasEntry = donor.hasEntry || (copied.hasEntry && m.defect != copiesLastDonor)
		}
	}
	if recovering.recoveryTerm != 0 {
		recovering.isRecovering, recovering.recoveryTerm, recovering.term, recovering.hasEntry = false, 0, copied.term, copied.hasEntry
		m.visit("a member fences its donors and copies one", s)
		return
	}
	if recovering.recoveryTerm = (copied.term/modelTermJump + 1) * modelTermJump; m.defect == incrementsTerm {
		recovering.recoveryTerm = copied.term + 1
	}
	m.visit("a member reads the terms of its donors", s)
}

func (m electionModel) expand(s electionState, visit Visitor[electionState]) {
	m.visit = func(action string, next electionState) {
		next.countReplies()
		slices.SortFunc(next.members[candidateCount:], func(a, b raftMember) int { return cmp.Compare(a.getSortKey(), b.getSortKey()) })
		violation := ""
		if next.isCommitted && next.isElected[rivalIndex] && next.campaignTerms[rivalIndex] >= next.campaignTerms[proposerIndex] {
			violation = electsWithoutEntry
		}
		visit(action, next, violation)
	}
	for index, member := range s.members {
		switch next := s; {
		case index < candidateCount:
			m.expandCandidate(s, index)
		case member.isRecovering:
			for donorMask := range uint(1 << recoveryMemberCount) {
				if bits.OnesCount(donorMask) == m.getDonorCount() {
					m.askDonors(s, index, donorMask)
				}
			}
		case s.recoveryCount < maxRecoveries:
			next.recoveryCount++
			own := &next.members[index]
			own.term, own.hasVoted, own.hasEntry, own.isRecovering = 0, false, false, m.defect != resumesFromDisks
			m.visit("a member loses its disk", next)
		}
	}
}

func TestCoordinatorRecovery(t *testing.T) {
	t.Parallel()
	checkModel(t, map[defect]string{
		"":               "",
		resumesFromDisks: electsWithoutEntry,
		usesTwoDonors:    electsWithoutEntry,
		omitsFence:       electsWithoutEntry,
		copiesLastDonor:  electsWithoutEntry,
		incrementsTerm:   electsWithoutEntry,
		trustsResumed:    electsWithoutEntry,
	}, func(seeded defect) Result { return Search(electionState{}, electionModel{defect: seeded}.expand) })
}
