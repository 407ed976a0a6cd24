package modelcheck

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// This model checks the start of a coordinator (package etcdmember) together with a promotion or a restore. Of six running members,
// an operator promotes three, or restores on two, while the others keep running. Any member restarts at any time, two of them
// with a bad disk, and a starting member receives the answers of any subset of the others. The other models cover the logs.

const (
	historyMemberCount = 6
	maxBadDisks        = 2

	needsNoWitness     defect = "three donors suffice without a witness"
	trustsCopiedFiles  defect = "a copy of the files is a witness"
	ignoresStoredIndex defect = "a disk that lacks entries which it had stored is a witness"
	ignoresSites       defect = "one witness suffices against a whole site"
	countsMembers      defect = "the etcd cluster with the most members is current"

	formerHistoryCommits = "the former history has a quorum beside a later one"
)

type historyKind int8

const (
	noHistory historyKind = iota
	formerHistory
	promotedHistory
	restoredHistory
)

var modelHistories = [...]lineage.Member{
	formerHistory:   {EtcdClusterID: 1, History: lineage.History{ClusterID: 1}},
	promotedHistory: {EtcdClusterID: 1, History: lineage.History{ClusterID: 1, Promotions: lineage.Promotions{7}}},
	restoredHistory: {EtcdClusterID: 2, History: lineage.History{ClusterID: 1, Generation: 1}},
}

// diskKind describes a disk that does not run. Each kind of old disk has the former history.
type diskKind int8

const (
	intactDisk diskKind = iota
	emptyDisk
	copiedFiles
	earlierSnapshot // A snapshot of the volume, which lacks an entry that the donors know its member to have stored.
	recentSnapshot  // A snapshot of the volume from after the member's last contact with the donors.
)

type historyMember struct {
	history   historyKind
	disk      diskKind
	isRunning bool
}

type historyState struct {
	members [historyMemberCount]historyMember
	// later is the history that the operator has begun, and laterMask has its first members.
	later                       historyKind
	laterMask                   uint
	badDiskCount, snapshotCount int8
}

func (s historyState) countMembers(mask uint, matches func(historyMember) bool) (count int) {
	for index, member := range s.members {
		if mask>>index&1 == 1 && matches(member) {
			count++
		}
	}
	return count
}

func (s historyState) countRunning(mask uint, history historyKind) int {
	return s.countMembers(mask, func(member historyMember) bool { return member.isRunning && member.history == history })
}

type historyModel struct {
	defect    defect
	siteCount int
	// later and laterMask are the operation and its members. The sites have consecutive members.
	later     historyKind
	laterMask uint
	// lastDiskKind is the last kind of bad disk that occurs.
	lastDiskKind diskKind
	selections   map[historyCounts]historyKind
}

// historyCounts has the number of answers of each historyKind.
type historyCounts [len(modelHistories)]int

const allMembers = 1<<historyMemberCount - 1

// selectHistory returns the history that a member with the answers of mask continues.
func (m historyModel) selectHistory(s historyState, mask uint) historyKind {
	var counts historyCounts
	for index, member := range s.members {
		counts[member.history] += int(mask >> index & 1)
	}
	selected, isCached := m.selections[counts]
	if isCached {
		return selected
	}
	var answers []lineage.Member
	for history, answer := range modelHistories {
		if m.defect == countsMembers {
			answer.History = lineage.History{}
		}
		answers = append(answers, slices.Repeat([]lineage.Member{answer}, counts[history])...)
	}
	currentID := lineage.FindCurrentEtcdCluster(answers)
	for history, answer := range modelHistories {
		if counts[history] > 0 && answer.EtcdClusterID == currentID {
			selected = historyKind(history)
		}
	}
	m.selections[counts] = selected
	return selected
}

func (m historyModel) hasWitnesses(s historyState, own int, mask uint) bool {
	getSite := func(index int) int { return index * m.siteCount / historyMemberCount }
	var donorSites uint
	for index, member := range s.members {
		if mask>>index&1 == 1 && member.isRunning && member.history == formerHistory {
			donorSites |= 1 << getSite(index)
		}
	}
	neededCount := 1
	if bits.OnesCount(donorSites) == 1 && donorSites != 1<<getSite(own) && m.defect != ignoresSites {
		neededCount = 2
	}
	return m.defect == needsNoWitness || neededCount <= s.countMembers(mask, func(member historyMember) bool {
		isAccepted := member.disk == intactDisk || member.disk == recentSnapshot ||
			(member.disk == copiedFiles && m.defect == trustsCopiedFiles) || (member.disk == earlierSnapshot && m.defect == ignoresStoredIndex)
		return !member.isRunning && member.history == formerHistory && isAccepted
	})
}

// chooseStart returns how the member own starts with the answers of mask, or the empty string if it waits.
func (m historyModel) chooseStart(s historyState, own int, mask uint) (action string, _ historyKind) {
	selected := m.selectHistory(s, mask)
	runningCount := s.countRunning(mask, selected)
	switch {
	case selected == noHistory:
		return "", noHistory
	case selected != formerHistory:
		return "joins the later history", selected
	case runningCount >= cluster.Majority(historyMemberCount):
		return "joins", selected
	case runningCount >= cluster.IntersectingQuorum(historyMemberCount) && m.hasWitnesses(s, own, mask):
		return "recovers", selected
	case mask == allMembers && s.members[own].history == selected:
		return "resumes", selected
	default:
		return "", noHistory
	}
}

func (m historyModel) expandOperator(s historyState, visit func(string, historyState)) {
	isCurrent := func(member historyMember) bool { return member.disk == intactDisk }
	// A promotion needs original disks. A restore stops no member, and only the first three are cut off instead of down.
	if (m.later == promotedHistory && s.countMembers(m.laterMask, isCurrent) < bits.OnesCount(m.laterMask)) ||
		s.countRunning(0b111000&^m.laterMask, formerHistory) > 0 {
		return
	}
	s.later, s.laterMask = m.later, m.laterMask
	for index := range s.members {
		if m.laterMask>>index&1 == 1 {
			s.members[index] = historyMember{history: m.later, isRunning: true}
		}
	}
	visit(fmt.Sprintf("the operator begins a later history on %06b", m.laterMask), s)
}

func (m historyModel) expandDisks(s historyState, index int, visit func(string, historyState)) {
	laterCount := s.countMembers(allMembers&^(1<<index), func(member historyMember) bool { return member.history == s.later })
	if s.badDiskCount == maxBadDisks || (s.later != noHistory && laterCount == 0) {
		return // Nothing could remember the later history.
	}
	for kind := emptyDisk; kind <= m.lastDiskKind; kind++ {
		next := s
		next.badDiskCount++
		if next.members[index] = (historyMember{history: formerHistory, disk: kind}); kind == emptyDisk {
			next.members[index].history = noHistory
		}
		if kind == recentSnapshot {
			next.snapshotCount++
		}
		if next.snapshotCount <= 1 {
			visit(fmt.Sprintf("%d gets a bad disk of kind %d", index, kind), next)
		}
	}
}

func (m historyModel) expand(s historyState, visitor Visitor[historyState]) {
	visit := func(action string, next historyState) {
		violation := ""
		if next.later != noHistory && next.countRunning(allMembers, formerHistory) >= cluster.Majority(historyMemberCount) {
			violation = formerHistoryCommits
		}
		visitor(action, next, violation)
	}
	if s.later == noHistory {
		m.expandOperator(s, visit)
	}
	for index, member := range s.members {
		if next := s; member.isRunning {
			next.members[index].isRunning = false
			visit(fmt.Sprint(index, " restarts"), next)
			continue
		}
		m.expandDisks(s, index, visit)
		var isVisited [len(modelHistories)]bool
		for mask := uint(1) << index; mask <= allMembers; mask = (mask + 1) | 1<<index {
			if action, history := m.chooseStart(s, index, mask); action != "" && !isVisited[history] {
				next := s
				next.members[index], isVisited[history] = historyMember{history: history, isRunning: true}, true
				visit(fmt.Sprintf("%d %s with the answers of %06b", index, action, mask), next)
			}
		}
	}
}

func (m historyModel) search(seeded defect) Result {
	var initial historyState
	for index := range initial.members {
		initial.members[index] = historyMember{history: formerHistory, isRunning: true}
	}
	m.defect, m.selections = seeded, map[historyCounts]historyKind{}
	return Search(initial, m.expand)
}

func TestFormerHistoryRegainsNoQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		model    historyModel
		detected []defect
	}{
		"promotion of one of two sites": {historyModel{siteCount: 2, later: promotedHistory, laterMask: 0b111000, lastDiskKind: recentSnapshot},
			[]defect{needsNoWitness, ignoresSites}},
		"promotion in three sites": {historyModel{siteCount: 3, later: promotedHistory, laterMask: 0b111000, lastDiskKind: earlierSnapshot},
			[]defect{needsNoWitness, trustsCopiedFiles, ignoresStoredIndex}},
		"restore in one of two sites": {historyModel{siteCount: 2, later: restoredHistory, laterMask: 0b011000, lastDiskKind: earlierSnapshot},
			[]defect{needsNoWitness, ignoresSites, countsMembers}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expected := map[defect]string{"": ""}
			for _, seeded := range test.detected {
				expected[seeded] = formerHistoryCommits
			}
			checkModel(t, expected, test.model.search)
		})
	}
}

// In both cases, the starting member has the same disk and the same answers as in an ordinary restart while a site is lost.
func TestKnownIssueFormerHistoryRegainsAQuorumInThreeSites(t *testing.T) {
	for name, model := range map[string]historyModel{
		"recent snapshot": {siteCount: 3, later: promotedHistory, laterMask: 0b111000, lastDiskKind: recentSnapshot},
		"restore":         {siteCount: 3, later: restoredHistory, laterMask: 0b110000},
	} {
		t.Run(name, func(t *testing.T) {
			var err error
			if result := model.search(""); result.Violation != "" {
				err = fmt.Errorf("%s after %q", result.Violation, result.Trace)
			}
			expectedfailure.RequireFailure(t, err, formerHistoryCommits)
		})
	}
}
