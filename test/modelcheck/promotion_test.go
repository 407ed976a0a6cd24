package modelcheck

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
)

// Both models have six members. The first three survive, and the others keep running, cut off from the operator but not always from the survivors.
const (
	promotionMemberCount = 6
	survivorCount        = 3
	promotionQuorum      = 4
	maxPromotionEntries  = 2
)

const (
	promoteAnySurvivor  defect = "any survivor is promoted instead of the newest"
	promoteOnlyKnown    defect = "the promoted log ends at its own commit index"
	promoteTwoSurvivors defect = "two survivors suffice"
	promoteWithoutFence defect = "a survivor keeps voting while its log is read"
	volatileFence       defect = "a restart drops the fence"
	singleReading       defect = "the reply to the fence is the only reading"
	trustRestartedDisk  defect = "a restarted disk counts without an attestation"

	commitAmongIncluded defect = "an open journal counts only the included voters"
	sealAmongIncluded   defect = "a seal intersects only the majorities of the included voters"
)

const (
	committedEntryLost = "a committed entry is not in the promoted log"
	recordLost         = "an acknowledged record is beyond the end"
)

// coordinatorModel is a config store with one leader in the other site, whose log is therefore a count of entries.
type coordinatorModel struct {
	logLengths, knownCommits [promotionMemberCount]int8
	commit                   int8
	isFenced, hasRestarted   [survivorCount]bool
	isDiskReverted           bool
	// The command has fenced the survivors before fencedCount, and read those before readCount. A reading is -1 if it does not count.
	fencedCount, readCount int8
	readings               [survivorCount]int8
	// promotedLength is -1 until the promotion.
	promotedLength int8
}

func (m coordinatorModel) isVoting(member int, seeded defect) bool {
	return member >= survivorCount || !m.isFenced[member] || seeded == promoteWithoutFence
}

func (m coordinatorModel) check() string {
	if m.promotedLength >= 0 && m.commit > m.promotedLength {
		return committedEntryLost
	}
	return ""
}

func (m coordinatorModel) expandFormerQuorum(seeded defect, visit Visitor[coordinatorModel]) {
	holderCount, votingCount := 0, 0
	for member, length := range m.logLengths {
		if length > m.commit {
			holderCount++
		}
		if !m.isVoting(member, seeded) {
			continue
		}
		votingCount++
		if next := m; length < maxPromotionEntries {
			if next.logLengths[member]++; seeded == promoteOnlyKnown {
				next.knownCommits[member] = min(m.commit, length+1)
			}
			visit(fmt.Sprint("append on ", member), next, "")
		}
	}
	if next := m; holderCount >= promotionQuorum {
		next.commit++
		visit("commit", next, next.check())
	}
	for member := range survivorCount {
		if next := m; m.isFenced[member] && votingCount >= promotionQuorum {
			next.isFenced[member], next.hasRestarted[member], next.logLengths[member] = false, false, m.commit
			visit(fmt.Sprint(member, " joins the former quorum"), next, "")
		}
		next := m
		next.hasRestarted[member], next.isFenced[member] = true, m.isFenced[member] && seeded != volatileFence
		visit(fmt.Sprint(member, " restarts"), next, "")
		if !m.isDiskReverted && m.promotedLength < 0 && int8(member) >= m.readCount {
			next.isDiskReverted, next.logLengths[member], next.knownCommits[member] = true, 0, 0
			visit(fmt.Sprint(member, " restarts with an old disk"), next, "")
		}
	}
}

func (m coordinatorModel) readLog(member int8, seeded defect) int8 {
	if !m.isFenced[member] || (m.hasRestarted[member] && seeded != trustRestartedDisk) {
		return -1
	}
	return m.logLengths[member]
}

func (m coordinatorModel) expandCommand(seeded defect, visit Visitor[coordinatorModel]) {
	next, usedCount := m, int8(survivorCount)
	if seeded == promoteTwoSurvivors {
		usedCount--
	}
	switch {
	case m.fencedCount < usedCount:
		next.isFenced[m.fencedCount] = true
		if next.fencedCount++; seeded == singleReading {
			next.readings[m.fencedCount], next.readCount = next.readLog(m.fencedCount, seeded), next.fencedCount
		}
		visit(fmt.Sprint("fence ", m.fencedCount), next, "")
	case m.readCount < usedCount:
		next.readings[m.readCount] = m.readLog(m.readCount, seeded)
		next.readCount++
		visit(fmt.Sprint("read ", m.readCount), next, "")
	case m.promotedLength < 0:
		newest := 0
		for member, length := range m.readings[:usedCount] {
			if length < 0 {
				return
			}
			if length > m.readings[newest] && seeded != promoteAnySurvivor {
				newest = member
			}
		}
		if next.promotedLength = m.readings[newest]; seeded == promoteOnlyKnown {
			next.promotedLength = m.knownCommits[newest]
		}
		visit(fmt.Sprint("promote ", newest), next, next.check())
	}
}

// TestPromotionOfCoordinators also shows that the former side commits nothing afterward, because that would be missing too.
func TestPromotionOfCoordinators(t *testing.T) {
	expected := map[defect]string{"": ""}
	for _, seeded := range []defect{
		promoteAnySurvivor, promoteOnlyKnown, promoteTwoSurvivors, promoteWithoutFence, volatileFence, singleReading, trustRestartedDisk,
	} {
		expected[seeded] = committedEntryLost
	}
	checkModel(t, expected, func(seeded defect) Result {
		initial := coordinatorModel{promotedLength: -1}
		for member := survivorCount; member < promotionMemberCount; member++ {
			initial.logLengths[member] = maxPromotionEntries // The worst case: one survivor's copy then commits an entry.
		}
		return Search(initial, func(m coordinatorModel, visit Visitor[coordinatorModel]) {
			m.expandFormerQuorum(seeded, visit)
			m.expandCommand(seeded, visit)
		})
	})
}

// exclusionModel is one record of one journal, while any members are excluded and included again at any time.
// The fields of type uint8 are sets of members.
type exclusionModel struct {
	voters, excluded uint8
	// stored has the record on its disk, and the writer has counted acknowledged.
	stored, acknowledged uint8
	sealed, abstaining   uint8
	isDiskReverted       bool
	isCommitted          bool
	// end is -1 until a seal has decided it.
	end int8
}

func (m exclusionModel) check() string {
	if m.isCommitted && m.end == 0 {
		return recordLost
	}
	return ""
}

func (m exclusionModel) expand(seeded defect, visit Visitor[exclusionModel]) {
	// Members 0, 1 and 2 are interchangeable, and so are the others. Each site is excluded as a prefix of its members.
	for _, excluded := range []uint8{0, 0b001000, 0b011000, 0b111000, 0b111001, 0b000011, 0b000111} {
		next := m
		next.excluded = excluded
		visit(fmt.Sprintf("exclude %06b", excluded), next, "")
	}
	for member := range promotionMemberCount {
		bit := uint8(1) << member
		if next := m; m.voters&bit != 0 && (m.sealed|m.abstaining)&bit == 0 {
			next.stored, next.acknowledged = m.stored|bit, m.acknowledged|bit
			visit(fmt.Sprint(member, " acknowledges"), next, "")
		}
		if next := m; m.stored&bit != 0 && !m.isDiskReverted {
			next.stored, next.abstaining, next.isDiskReverted = m.stored&^bit, bit, true
			visit(fmt.Sprint(member, " restarts with an old disk"), next, "")
		}
	}
	counted := m.voters
	if seeded == commitAmongIncluded {
		counted &^= m.excluded
	}
	if next := m; bits.OnesCount8(m.acknowledged&counted) >= cluster.Majority(bits.OnesCount8(counted)) {
		next.isCommitted = true
		visit("commit", next, next.check())
	}
	included := m.voters &^ m.excluded
	for replying := included; replying != 0 && m.end < 0; replying = (replying - 1) & included {
		m.expandSeal(seeded, included, replying, visit)
	}
}

// expandSeal runs the seal rule of the servers on the replies of the members in replying.
func (m exclusionModel) expandSeal(seeded defect, included, replying uint8, visit Visitor[exclusionModel]) {
	var replies []*pb.SealResponse
	for member := range promotionMemberCount {
		switch bit := uint8(1) << member; {
		case replying&bit != 0:
			reply := &pb.SealResponse{Abstains: m.abstaining&bit != 0 && seeded != trustRestartedDisk}
			if m.stored&bit != 0 {
				reply.Tail = []*pb.Record{{Sequence: 1}}
			}
			replies = append(replies, reply)
		case included&bit != 0:
			replies = append(replies, nil)
		}
	}
	excludedCount := bits.OnesCount8(m.voters &^ included)
	if seeded == sealAmongIncluded {
		excludedCount = 0
	}
	if seal, err := protocol.DecideSeal(excludedCount, replies); err == nil {
		m.sealed, m.end = replying, int8(seal.End)
		visit(fmt.Sprintf("seal %06b", replying), m, m.check())
	}
}

func TestExclusionOfReplicas(t *testing.T) {
	expected := map[defect]string{"": "", commitAmongIncluded: recordLost, sealAmongIncluded: recordLost, trustRestartedDisk: recordLost}
	for _, voters := range []uint8{0b111111, 0b011111, 0b001111, 0b000111} {
		t.Run(fmt.Sprint(bits.OnesCount8(voters), " voters"), func(t *testing.T) {
			checkModel(t, expected, func(seeded defect) Result {
				return Search(exclusionModel{voters: voters, end: -1}, func(m exclusionModel, visit Visitor[exclusionModel]) { m.expand(seeded, visit) })
			})
		})
	}
}
