package modelcheck

import (
	"fmt"
	"slices"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
)

// This model checks which replies may decide a seal, with protocol.DecideSeal itself. The journal has one record.
// Any replica may restart at any time. Fewer than a majority revert their disks, or are replaced by an empty
// disk while the former one still acknowledges. Members are interchangeable, so states keep them sorted.

const (
	restartedReplicaVotes defect = "a restarted replica votes"
	replacementVotes      defect = "a replacement votes before the writer has connected"
	keepsAcknowledgement  defect = "the writer keeps the acknowledgement of an earlier connection"
	needsOneVoteLess      defect = "one vote less suffices"
	ignoresAbsentMember   defect = "the replies of all members but one suffice"
)

// quorumMember is a set of these flags.
type quorumMember uint16

const (
	// storesRecord is also set if the replica only knows that the record is committed.
	storesRecord quorumMember = 1 << iota
	abstainsFromSeal
	refusesAppends
	isDisconnected
	// formerDiskServes means that the writer is still connected to a replaced disk, which never learns of the seal.
	formerDiskServes
	hasAcknowledged
	hasReplied
	replyAbstains
	replyHasRecord
)

func (m quorumMember) has(flags quorumMember) bool { return m&flags != 0 }

type quorumState struct {
	members                          [6]quorumMember
	badDiskCount                     int8
	isMarked, isCommitted, isDropped bool
}

type quorumModel struct {
	groupSize int
	defect    defect
	visit     func(action string, next quorumState)
}

func (m quorumModel) expandMember(s quorumState, index int) {
	member := s.members[index]
	change := func(action string, next quorumState, set, cleared quorumMember) {
		next.members[index] = member&^cleared | set
		m.visit(action, next)
	}
	if member.has(formerDiskServes) {
		change("a replaced disk acknowledges", s, hasAcknowledged, 0)
	} else if !member.has(isDisconnected | refusesAppends) {
		change("a replica acknowledges", s, storesRecord|hasAcknowledged, 0)
	}
	if member.has(isDisconnected) && !member.has(refusesAppends) {
		cleared := isDisconnected | formerDiskServes | abstainsFromSeal | selectIf(m.defect != keepsAcknowledgement, hasAcknowledged)
		change("the writer connects", s, selectIf(s.isCommitted, storesRecord), cleared)
	}
	if s.isMarked && !member.has(hasReplied) {
		reply := selectIf(member.has(abstainsFromSeal), replyAbstains) | selectIf(member.has(storesRecord), replyHasRecord)
		change("a replica seals", s, refusesAppends|hasReplied|reply, 0)
	}
	if member.has(hasReplied) {
		return
	}
	started := isDisconnected | selectIf(s.isMarked, refusesAppends)
	restarted := started | selectIf(m.defect != restartedReplicaVotes, abstainsFromSeal)
	change("a replica restarts", s, restarted, 0)
	if s.badDiskCount++; int(s.badDiskCount) < cluster.Majority(m.groupSize) {
		change("a replica restarts with an old disk", s, restarted, storesRecord)
		replaced := started | formerDiskServes | selectIf(m.defect != replacementVotes, abstainsFromSeal)
		if !s.isMarked { // A later replacement is a restart, because the sealer addresses the former disk.
			change("a replica is replaced", s, replaced, storesRecord|abstainsFromSeal)
		}
	}
}

func selectIf(condition bool, flags quorumMember) quorumMember {
	if condition {
		return flags
	}
	return 0
}

// dropsRecord reports whether the replies so far decide an end before the record.
func (m quorumModel) dropsRecord(s quorumState) bool {
	replies := make([]*pb.SealResponse, m.groupSize)
	for index, member := range s.members[:m.groupSize] {
		if member.has(hasReplied) {
			replies[index] = &pb.SealResponse{Abstains: member.has(replyAbstains)}
			if member.has(replyHasRecord) {
				replies[index].Commit = 1
			}
		}
	}
	if index := slices.Index(replies, nil); index >= 0 && (m.defect == needsOneVoteLess || m.defect == ignoresAbsentMember) {
		replies[index] = &pb.SealResponse{Abstains: m.defect == ignoresAbsentMember}
	}
	seal, err := protocol.DecideSeal(0, replies)
	return err == nil && seal.End == 0
}

func (m quorumModel) expand(s quorumState, visit Visitor[quorumState]) {
	m.visit = func(action string, next quorumState) {
		for index, member := range next.members { // Flags without any further effect would multiply the states.
			next.members[index] &^= selectIf(member.has(hasReplied), storesRecord|abstainsFromSeal) |
				selectIf(member.has(refusesAppends), isDisconnected) | selectIf(next.isCommitted, hasAcknowledged|formerDiskServes)
		}
		slices.Sort(next.members[:m.groupSize])
		violation := ""
		if next.isCommitted && next.isDropped {
			violation = recordIsPastEnd
		}
		visit(action, next, violation)
	}
	acknowledgementCount := 0
	for index, member := range s.members[:m.groupSize] {
		if index == 0 || member != s.members[index-1] {
			m.expandMember(s, index)
		}
		if member.has(hasAcknowledged) {
			acknowledgementCount++
		}
	}
	marked, committed, dropped := s, s, s
	marked.isMarked, committed.isCommitted, dropped.isDropped = true, true, true
	m.visit("the journal is marked", marked)
	if acknowledgementCount >= cluster.Majority(m.groupSize) {
		m.visit("the record commits", committed)
	}
	if !s.isDropped && m.dropsRecord(s) {
		m.visit("the end omits the record", dropped)
	}
}

func TestSealQuorum(t *testing.T) {
	for _, groupSize := range []int{3, 5, 6} {
		t.Run(fmt.Sprintf("%d members", groupSize), func(t *testing.T) {
			t.Parallel()
			checkModel(t, map[defect]string{
				"":                    "",
				restartedReplicaVotes: recordIsPastEnd,
				replacementVotes:      recordIsPastEnd,
				keepsAcknowledgement:  recordIsPastEnd,
				needsOneVoteLess:      recordIsPastEnd,
				ignoresAbsentMember:   recordIsPastEnd,
			}, func(seeded defect) Result {
				return Search(quorumState{}, quorumModel{groupSize: groupSize, defect: seeded}.expand)
			})
		})
	}
}
