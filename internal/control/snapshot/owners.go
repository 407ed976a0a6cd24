package snapshot

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	ownerRetryDelay = 100 * time.Millisecond
	// maxOwnerAttempts covers a takeover of a minute.
	maxOwnerAttempts = 600
	maxOwnerCalls    = 256
)

// OwnerCall is work on ranges of one owner, whose indexes ascend. A failed call is repeated.
type OwnerCall func(ctx context.Context, owner peer.Node, indexes []uint32) error

// CallOwners returns nil once call has succeeded for each of the ascending indexes. It retries through takeovers.
func (d *Dependencies) CallOwners(ctx context.Context, indexes []uint32, call OwnerCall) (err error) {
	for range maxOwnerAttempts {
		state := d.ConfigStore.Snapshot()
		byOwner := map[cluster.JournalID][]uint32{}
		for _, index := range indexes {
			owner := state.Ranges[index].Owner
			byOwner[owner] = append(byOwner[owner], index)
		}
		owners := slices.Sorted(maps.Keys(byOwner))
		if len(owners) != 1 {
			return d.Scheduler.ForEach(ctx, len(owners), maxOwnerCalls, func(ctx context.Context, position int) error {
				return d.CallOwners(ctx, byOwner[owners[position]], call)
			})
		}
		err = d.callOwner(ctx, state, owners[0], indexes, call)
		if err == nil || !series.AsError(err).Retryable() || !d.Scheduler.Sleep(ctx, ownerRetryDelay) {
			break
		}
	}
	return err
}

// callOwner abandons the call once the owner is fenced, because that may be paused.
func (d *Dependencies) callOwner(ctx context.Context, state *cluster.State, owner cluster.JournalID, indexes []uint32, call OwnerCall) error {
	if !state.IsOpen(owner) {
		return series.Errorf(series.CodeUnavailable, "range %d has no owner", indexes[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d.Scheduler.Go(func() {
		_, _ = d.ConfigStore.WaitUntil(ctx, func(state *cluster.State) bool { return !state.IsOpen(owner) })
		cancel()
	})
	return transport.FromRPCError(call(ctx, d.Network.Node(state.Journals[owner].Address), indexes))
}
