// Package group contains the operations that other processes perform on a
// journal group as a whole: sealing a journal, and reading a slice.
package group

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/transport"
)

const sealStepTimeout = 3 * time.Second

// Seal seals a journal on its replicas, copies its tail to a majority, and
// returns the end to propose. The config store must already show the journal
// as sealing.
func Seal(ctx context.Context, dialer *transport.Dialer, state *cluster.State, journal *cluster.Journal) (uint64, error) {
	var seal protocol.Seal
	members := state.ListMembers(journal.Group)
	makeSealRequest := func(replica cluster.ReplicaID) *pb.SealRequest {
		return &pb.SealRequest{Journal: uint64(journal.ID), Revision: journal.CreateRevision,
			Replica: replica.String(), Target: protocol.MakeTarget(state, replica)}
	}
	err := callMembers(ctx, dialer, members, pbconnect.JournalServiceClient.Seal, makeSealRequest, func(replies []*pb.SealResponse, isFinal bool) (err error) {
		// An attested disk may have lost records that a slower member still holds.
		if !isFinal && slices.ContainsFunc(replies, (*pb.SealResponse).GetAttested) {
			return protocol.ErrNoSealQuorum
		}
		seal, err = protocol.DecideSeal(replies)
		return err
	})
	if err != nil || len(seal.Tail) == 0 {
		return seal.End, err
	}
	makeTailRequest := func(replica cluster.ReplicaID) *pb.StoreTailRequest {
		return &pb.StoreTailRequest{Journal: uint64(journal.ID), Revision: journal.CreateRevision, Records: seal.Tail,
			Replica: replica.String(), Target: protocol.MakeTarget(state, replica)}
	}
	checkTail := func(replies []*pb.StoreTailResponse, _ bool) error { return protocol.CheckTailStored(replies) }
	return seal.End, callMembers(ctx, dialer, members, pbconnect.JournalServiceClient.StoreTail, makeTailRequest, checkTail)
}

// callMembers calls all members at once, and returns as soon as check accepts
// the replies so far, which are indexed by member. isFinal means that every call has ended.
func callMembers[Request, Response any](ctx context.Context, dialer *transport.Dialer, members []*cluster.Replica,
	method func(pbconnect.JournalServiceClient, context.Context, *Request) (*Response, error),
	makeRequest func(cluster.ReplicaID) *Request, check func(replies []*Response, isFinal bool) error,
) error {
	type result struct {
		member int
		reply  *Response
		err    error
	}
	results := make(chan result, len(members))
	for index, member := range members {
		// The calls outlive a quorum, so that the remaining members take part too.
		go func() {
			ctx, cancel := context.WithTimeout(ctx, sealStepTimeout)
			defer cancel()
			reply, err := method(transport.NewClient(dialer, member.Address, pbconnect.NewJournalServiceClient), ctx, makeRequest(member.ID))
			results <- result{index, reply, err}
		}()
	}
	replies := make([]*Response, len(members))
	var failures error
	for range members {
		next := <-results
		if next.err != nil {
			failures = errors.Join(failures, fmt.Errorf("replica %v: %w", members[next.member].ID, next.err))
		} else if replies[next.member] = next.reply; check(replies, false) == nil {
			return nil
		}
	}
	if err := check(replies, true); err != nil {
		return errors.Join(err, failures)
	}
	return nil
}
