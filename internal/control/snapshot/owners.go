package snapshot

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxOwnerAttempts covers a takeover of a minute.
	maxOwnerAttempts = 800
	maxOwnerCalls    = 256
	// The nodes of a host work in up to hostRoundCount turns, because they share its processors and its link with the writes.
	hostRoundCount = 4
)

var ownerBackoff = retry.Backoff{Initial: 25 * time.Millisecond, Max: 100 * time.Millisecond}

// OwnerCall is work on ranges of one owner, whose indexes ascend. A failed call is repeated.
type OwnerCall func(ctx context.Context, owner peer.Node, indexes []uint32) error

// CallOwners returns nil once call has succeeded for each of the ascending indexes. It retries through takeovers,
// and passes through another node if the path to an owner fails.
func (d *Dependencies) CallOwners(ctx context.Context, indexes []uint32, call OwnerCall) error {
	nodeCounts := map[cluster.Location]int{}
	for _, journal := range d.ConfigStore.Snapshot().ListOpenJournals() {
		nodeCounts[journal.GetHost()]++
	}
	calls := ownerCalls{Dependencies: d, call: call, hostLimits: map[cluster.Location]task.Semaphore{}}
	for host, nodeCount := range nodeCounts {
		calls.hostLimits[host] = d.Scheduler.NewSemaphore((nodeCount + hostRoundCount - 1) / hostRoundCount)
	}
	return calls.completeRanges(ctx, indexes)
}

// ownerCalls is the state of one CallOwners.
type ownerCalls struct {
	*Dependencies
	call OwnerCall
	// hostLimits lacks a host that joins later.
	hostLimits map[cluster.Location]task.Semaphore
}

func (c *ownerCalls) completeRanges(ctx context.Context, indexes []uint32) (err error) {
	var path ownerPath
	for attemptIndex := range maxOwnerAttempts {
		state := c.ConfigStore.Snapshot()
		byOwner := map[cluster.JournalID][]uint32{}
		for _, index := range indexes {
			owner := state.Ranges[index].Owner
			byOwner[owner] = append(byOwner[owner], index)
		}
		owners := slices.Sorted(maps.Keys(byOwner))
		if len(owners) != 1 {
			return c.Scheduler.ForEach(ctx, len(owners), maxOwnerCalls, func(ctx context.Context, position int) error {
				return c.completeRanges(ctx, byOwner[owners[position]])
			})
		}
		err = c.callOwner(ctx, state, owners[0], indexes, &path)
		if err == nil || !series.AsError(err).Retryable() || !ownerBackoff.Wait(ctx, c.Scheduler, attemptIndex+1) {
			break
		}
	}
	return err
}

// callOwner abandons the call once the owner is fenced, because that may be paused, or once another path replaces its own.
// It updates path, which is that of the previous attempt.
func (c *ownerCalls) callOwner(ctx context.Context, state *cluster.State, owner cluster.JournalID, indexes []uint32, path *ownerPath) error {
	if !state.IsOpen(owner) {
		return series.Errorf(series.CodeUnavailable, "range %d has no owner", indexes[0])
	}
	if limit, isLimited := c.hostLimits[state.Journals[owner].GetHost()]; isLimited {
		limit.Acquire()
		defer limit.Release()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.Scheduler.Go(func() {
		_, _ = c.ConfigStore.WaitUntil(ctx, func(state *cluster.State) bool { return !state.IsOpen(owner) })
		cancel()
	})
	if address := state.Journals[owner].Address; path.owner != address {
		*path = ownerPath{owner: address}
	} else {
		*path = c.selectPath(ctx, *path)
	}
	current := *path
	monitor := task.StartCalls(c.Scheduler, 1, func(int) ownerPath {
		defer cancel()
		return c.waitForPathChange(ctx, current)
	})
	err := c.call(ctx, c.getOwner(current), indexes)
	cancel()
	_, *path = monitor.Next()
	return transport.FromRPCError(err)
}
