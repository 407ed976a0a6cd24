package protocol

import (
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// exclusion is the writer's state of a pb.MemberExclusion, which lets a seal do without the member.
//
// Invariant: while any replica can report a valid exclusion, the member's acknowledgements commit nothing.
type exclusion struct {
	// revision is zero if the member is not excluded.
	revision int64
	// withdrawalRound is the first round whose heartbeats all omit the exclusion, or zero while they carry it.
	withdrawalRound uint64
}

// UpdateExclusions excludes each member that has not responded on its current connection, if a majority has.
// members must come from a state in which the journal is open: a seal that commits later then sees their revisions.
// It appends the completions that are due to completions.
func (a *Appender) UpdateExclusions(members []*cluster.Replica, completions []func()) []func() {
	hasMajority, hasNewExclusion := a.Usage() != nil, false
	for index, record := range members {
		current := &a.exclusions[index]
		if record.Revision > current.revision {
			*current = exclusion{}
		}
		if next := (exclusion{revision: record.Revision}); hasMajority && a.members[index].usage == nil && *current != next {
			*current, hasNewExclusion = next, true
		}
	}
	if hasNewExclusion {
		a.SendHeartbeat()
	}
	return a.completeCommitted(completions)
}

// IsWithdrawing reports whether member responds again, and its exclusion awaits the confirmation of another member.
func (a *Appender) IsWithdrawing(member int) bool { return a.exclusions[member].withdrawalRound != 0 }

// withdrawExclusions follows a response of responder.
func (a *Appender) withdrawExclusions(responder int) {
	if own := &a.exclusions[responder]; own.revision != 0 && own.withdrawalRound == 0 {
		own.withdrawalRound = a.round + 1 // Before the heartbeat of RequestRound.
		a.RequestRound()
	}
	for index, current := range a.exclusions {
		isUnconfirmed := func(m member) bool { return m.round < current.withdrawalRound }
		if current.withdrawalRound != 0 &&
			!slices.ContainsFunc(a.members[:index], isUnconfirmed) && !slices.ContainsFunc(a.members[index+1:], isUnconfirmed) {
			a.exclusions[index] = exclusion{}
		}
	}
}

func (a *Appender) listExclusions() (messages []*pb.MemberExclusion) {
	for index, current := range a.exclusions {
		if current.revision != 0 && current.withdrawalRound == 0 {
			messages = append(messages, &pb.MemberExclusion{Member: uint32(index), Revision: current.revision})
		}
	}
	return messages
}

// countExcluded counts the members that do not vote, and for which a reply has a valid exclusion.
func countExcluded(replies []*pb.SealResponse, members []*cluster.Replica) (excludedCount int) {
	for index, record := range members {
		isValid := func(message *pb.MemberExclusion) bool {
			return int(message.Member) == index && message.Revision == record.Revision
		}
		hasExclusion := func(reply *pb.SealResponse) bool { return slices.ContainsFunc(reply.GetExclusions(), isValid) }
		if (replies[index] == nil || replies[index].Abstains) && slices.ContainsFunc(replies, hasExclusion) {
			excludedCount++
		}
	}
	return excludedCount
}
