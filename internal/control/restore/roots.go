package restore

import (
	"context"
	"fmt"
	"maps"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/series"
)

const maxConcurrentRanges = 32

// verifyRoots returns a copy of base in which each range that lacks an object has its record in
// stored, the object store's own checkpoint. That happens if the store is a snapshot from before base.
// A range that is incomplete in stored too stays as it is, so that its queries fail until it is repaired.
func (r *restorer) verifyRoots(ctx context.Context, base, stored *cluster.State) (_ *cluster.State, risks []string, _ error) {
	verified := base.Clone()
	presence := r.newPresenceCheck()
	var revertedCount, damagedCount atomic.Int64
	err := r.scheduler.ForEach(ctx, len(base.Ranges), maxConcurrentRanges, func(ctx context.Context, index int) error {
		fallback := stored.Ranges[index]
		err := presence.CheckChanges(ctx, base.Ranges[index].Root, fallback.Root)
		if !series.HasCode(err, series.CodeDataLoss) {
			return err
		}
		err = presence.CheckRoot(ctx, fallback.Root)
		if series.HasCode(err, series.CodeDataLoss) {
			damagedCount.Add(1)
			return nil
		}
		revertedCount.Add(1)
		verified.Ranges[index] = fallback
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	if count := revertedCount.Load(); count > 0 && !r.canReplayFlushes(base, stored) {
		risks = append(risks, fmt.Sprintf("the object store lacks the last flushes of %d ranges, which return to its checkpoint of generation %d revision %d",
			count, stored.Generation, stored.Revision))
	}
	if count := damagedCount.Load(); count > 0 {
		risks = append(risks, fmt.Sprintf("the object store lacks the roots of %d ranges, which stay unreadable until 'phasordb verify' repairs them", count))
	}
	return verified, risks, nil
}

// canReplayFlushes reports whether the journals still hold each flush of base that stored lacks, and no snapshot needs its objects.
func (r *restorer) canReplayFlushes(base, stored *cluster.State) bool {
	hasSameSnapshots := maps.EqualFunc(base.Snapshots, stored.Snapshots, func(a, b *cluster.Snapshot) bool { return a.ID == b.ID && a.Creator == b.Creator })
	return hasSameSnapshots && stored.PermitsDeletionsOf(base) && permitsAllDeletions(stored, r.candidates)
}
