package group

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
)

// SealStepTimeout bounds each call to a member.
const SealStepTimeout = 3 * time.Second

// Seal seals a journal on its replicas, copies its tail to a majority, and
// returns the end to propose. The config store must already show the journal
// as sealing.
func (c Client) Seal(ctx context.Context, state *cluster.State, journal *cluster.Journal) (uint64, error) {
	var seal protocol.Seal
	members := state.ListIncludedVoters(journal)
	excludedCount := len(state.ListVoters(journal)) - len(members)
	makeSealRequest := func(replica cluster.ReplicaID) *pb.SealRequest {
		return &pb.SealRequest{Journal: uint64(journal.ID), Revision: journal.CreateRevision,
			Replica: replica.String(), Target: protocol.MakeTarget(state, replica)}
	}
	err := callMembers(ctx, c, members, true, peer.Replica.Seal, makeSealRequest, func(replies []*pb.SealResponse, isFinal bool) (err error) {
		// An attested disk may have lost records that a slower member still holds.
		if !isFinal && slices.ContainsFunc(replies, (*pb.SealResponse).GetAttested) {
			return protocol.ErrNoSealQuorum
		}
		seal, err = protocol.DecideSeal(excludedCount, replies)
		return err
	})
	// The next owner acknowledges resent mutations by these records. As in a commit, only the disks that a restore would find count.
	hasNewAddress := func(member *cluster.Replica) bool { return member.HasNewAddress }
	if slices.ContainsFunc(members, hasNewAddress) {
		seal.Tail = seal.Uncommitted
	}
	if err != nil || (len(seal.Tail) == 0 && !seal.LacksVotes) {
		return seal.End, err
	}
	makeTailRequest := func(replica cluster.ReplicaID) *pb.StoreTailRequest {
		return &pb.StoreTailRequest{Journal: uint64(journal.ID), Revision: journal.CreateRevision, Records: seal.Tail,
			Replica: replica.String(), Target: protocol.MakeTarget(state, replica)}
	}
	checkTail := func(replies []*pb.StoreTailResponse, _ bool) error {
		recorded := slices.Clone(replies)
		for index, member := range members {
			if member.HasNewAddress && len(seal.Tail) > 0 {
				recorded[index] = nil
			}
		}
		err := protocol.CheckTailStored(recorded)
		if err != nil && protocol.CheckTailStored(replies) == nil {
			return fmt.Errorf("%w; a replica at a new address counts only once the object store has that address", err)
		}
		return err
	}
	return seal.End, callMembers(ctx, c, members, true, peer.Replica.StoreTail, makeTailRequest, checkTail)
}
