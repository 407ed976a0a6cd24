package group

import (
	"context"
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
	if err != nil || (len(seal.Tail) == 0 && !seal.LacksVotes) {
		return seal.End, err
	}
	makeTailRequest := func(replica cluster.ReplicaID) *pb.StoreTailRequest {
		return &pb.StoreTailRequest{Journal: uint64(journal.ID), Revision: journal.CreateRevision, Records: seal.Tail,
			Replica: replica.String(), Target: protocol.MakeTarget(state, replica)}
	}
	checkTail := func(replies []*pb.StoreTailResponse, _ bool) error { return protocol.CheckTailStored(replies) }
	return seal.End, callMembers(ctx, c, members, true, peer.Replica.StoreTail, makeTailRequest, checkTail)
}
