package restore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/series"
)

const maxConcurrentRanges = 32

// verifyRoots returns a copy of base in which each range that lacks an object has its record in
// stored, the object store's own checkpoint. That happens if the store is a snapshot from before base.
// A range that is incomplete in stored too stays as it is, so that its queries fail until it is repaired.
func (r *restorer) verifyRoots(ctx context.Context, base, stored *cluster.State) (_ *cluster.State, risks []string, _ error) {
	isMoved, err := r.isStoreMoved(ctx, stored)
	if err != nil {
		return nil, nil, err
	}
	verified := base.Clone()
	presence := r.newPresenceCheck()
	var revertedCount, damagedCount, incompleteCount atomic.Int64
	err = r.scheduler.ForEach(ctx, len(base.Ranges), maxConcurrentRanges, func(ctx context.Context, index int) error {
		fallback := stored.Ranges[index]
		if isMoved {
			if err := presence.CheckCopy(ctx, fallback.Root, nil); series.HasCode(err, series.CodeDataLoss) {
				incompleteCount.Add(1)
			} else if err != nil {
				return err
			}
		}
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
	if risks, err = r.verifySnapshots(ctx, presence, verified, stored, isMoved); err != nil {
		return nil, nil, err
	}
	if count := revertedCount.Load(); count > 0 && !r.canReplayFlushes(base, stored) {
		risk := fmt.Sprintf("the object store lacks the last flushes of %d ranges, which return to its checkpoint of generation %d revision %d",
			count, stored.Generation, stored.Revision)
		if base.Stores.RetainsFlushes && !hasEndedRetention(base, r.candidates) {
			risk += "; the journals have kept the writes and deletions since the last store left, but not the undos, preferences and snapshots"
		}
		risks = append(risks, risk)
	}
	if count := damagedCount.Load(); count > 0 {
		risks = append(risks, fmt.Sprintf("the object store lacks the roots of %d ranges, which stay unreadable until 'phasordb verify' repairs them", count))
	}
	if count := incompleteCount.Load(); count > 0 {
		risks = append(risks, fmt.Sprintf("no node has used this --object-store, and it lacks objects of %d ranges, as an incomplete copy does", count))
	}
	return verified, risks, nil
}

// verifySnapshots returns a risk for each snapshot of state that lacks an object. It checks those that stored does not vouch for.
// In a moved store, that is all of them: the first node omits its own check at a location that a restore has recorded.
func (r *restorer) verifySnapshots(ctx context.Context, presence storeidentity.PresenceCheck, state, stored *cluster.State, isMoved bool) (risks []string, _ error) {
	for _, record := range state.ListSnapshots() {
		saved := stored.FindSnapshot(record.ID)
		if !isMoved && (series.IsScanSnapshotName(record.Name) || (saved != nil && saved.IsComplete())) {
			continue
		}
		err := storeidentity.CheckSnapshot(ctx, r.objects, record, func(roots [][]byte) error {
			return r.scheduler.ForEach(ctx, len(roots), maxConcurrentRanges, func(ctx context.Context, index int) error {
				return presence.CheckCopy(ctx, roots[index], state.Ranges[index].Root)
			})
		})
		switch {
		case err == nil:
		case !series.HasCode(err, series.CodeDataLoss):
			return nil, err
		case isMoved:
			risks = append(risks, fmt.Sprintf("no node has used this --object-store, and it lacks objects of a snapshot, as an incomplete copy does: %v", err))
		default:
			risks = append(risks, fmt.Sprintf("the object store lacks objects of snapshot %q, which stays unreadable and fails each data backup until you delete it", record.Name))
		}
	}
	return risks, nil
}

// isStoreMoved is false for a data backup, which has no replicas, and at format version 4, whose nodes may have recorded no location in the store.
func (r *restorer) isStoreMoved(ctx context.Context, stored *cluster.State) (bool, error) {
	if r.config.StoreLocationDigest == "" || len(stored.Replicas) == 0 || !stored.Permits(cluster.FormatVersion5) {
		return false, nil
	}
	isUsed, err := storeidentity.IsUsedLocation(ctx, r.objects, r.config.StoreLocationDigest)
	return !isUsed, err
}

// hasEndedRetention reports whether a replica has ended the retention of flushes in base, which it does without the config store if it needs the space.
func hasEndedRetention(base *cluster.State, candidates []candidate) bool {
	return base.Stores.RetainsFlushes && slices.ContainsFunc(candidates, func(other candidate) bool {
		return !other.state.Stores.RetainsFlushes && other.state.Generation == base.Generation && other.state.Stores.RetentionCount == base.Stores.RetentionCount
	})
}

// canReplayFlushes reports whether the journals still hold each flush of base that stored lacks, and no snapshot needs its objects.
// An undo or a preference is in no journal. It is acknowledged once the synchronized stores have its checkpoint, so stored can lack one if a store has left since.
func (r *restorer) canReplayFlushes(base, stored *cluster.State) bool {
	hasSameSnapshots := maps.EqualFunc(base.Snapshots, stored.Snapshots, func(a, b *cluster.Snapshot) bool { return a.ID == b.ID && a.Creator == b.Creator })
	hasLeft := slices.ContainsFunc(stored.Stores.Select(cluster.StoreSynchronized), base.Stores.HasLeft)
	return hasSameSnapshots && !hasLeft && lineage.PermitsDeletionsOf(stored, base) && permitsAllDeletions(stored, r.candidates)
}
