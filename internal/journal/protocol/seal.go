package protocol

import (
	"errors"
	"fmt"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// The reasons for which replies do not decide a seal.
var (
	ErrNoSealQuorum = errors.New("no seal quorum")
	ErrPossibleLoss = errors.New("a majority of the group lost its disks, so acknowledged writes may be lost")
)

// Seal is a proposal for the end of a journal.
type Seal struct {
	End uint64
	// Tail has the records that must be copied to a majority before End is proposed to the config store.
	Tail []*pb.Record
	// Uncommitted has the records up to End that no replica knows to be committed. It includes Tail.
	Uncommitted []*pb.Record
	// LacksVotes is set if the end follows only from the replies of all members. Those can come from replicas that have not
	// yet compared their records with the config store. A majority must then accept Tail, even if that is empty.
	LacksVotes bool
}

// DecideSeal computes the end of a journal from the replies of its sealed
// replicas, indexed by member, with nil for no reply. The end includes every
// acknowledged record, because the replies include a replica that acknowledged
// it and has not forgotten it: the voters intersect every majority, or every member has replied.
//
// After a promotion, the journal has excludedCount further voters, which replies omits.
// They still count in the majorities that the replies must intersect, but not in the one that stores the result.
func DecideSeal(excludedCount int, replies []*pb.SealResponse) (Seal, error) {
	var replyCount, voterCount, lostCount int
	var seal Seal
	records, copyCounts := map[uint64]*pb.Record{}, map[uint64]int{}
	for _, reply := range replies {
		if reply == nil {
			continue
		}
		replyCount++
		if !reply.Abstains {
			voterCount++
		} else if reply.LostDisk {
			lostCount++
		}
		seal.End = max(seal.End, reply.Commit)
		for _, record := range reply.Tail {
			records[record.Sequence] = record
			copyCounts[record.Sequence]++
		}
	}
	memberCount, majority := len(replies)+excludedCount, cluster.Majority(len(replies))
	if lostCount >= cluster.Majority(memberCount) {
		return Seal{}, ErrPossibleLoss
	}
	seal.LacksVotes = voterCount < cluster.IntersectingQuorum(memberCount)
	if replyCount < majority || (seal.LacksVotes && replyCount < memberCount) {
		return Seal{}, fmt.Errorf("%w: %d of %d replicas replied, and %d of them abstain after a restart",
			ErrNoSealQuorum, replyCount, memberCount, replyCount-voterCount)
	}
	for ; records[seal.End+1] != nil; seal.End++ {
		seal.Uncommitted = append(seal.Uncommitted, records[seal.End+1])
		if copyCounts[seal.End+1] < majority {
			seal.Tail = append(seal.Tail, records[seal.End+1])
		}
	}
	return seal, nil
}

// CheckTailStored returns nil if a majority has stored the tail of a Seal.
func CheckTailStored(replies []*pb.StoreTailResponse) error {
	storedCount := 0
	for _, reply := range replies {
		if reply != nil {
			storedCount++
		}
	}
	if storedCount < cluster.Majority(len(replies)) {
		return fmt.Errorf("%w: %d of %d replicas stored the tail", ErrNoSealQuorum, storedCount, len(replies))
	}
	return nil
}
