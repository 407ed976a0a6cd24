package replica

import (
	"context"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
)

// registerWithCheckpoint is commitRegistration for a disk whose valid checkpoint is saved, or nil.
//
// A replay reads a freed span as empty, and only the checkpoint shows that the config store still has the flush that
// released it. A disk without that checkpoint therefore counts as lost, and learns its freed spans again from its peers.
func (r *Replica) registerWithCheckpoint(ctx context.Context, registration cluster.Registration, saved *cluster.State) (*cluster.State, error) {
	freed, err := store.ReadFreedSpans(r.directory)
	if err != nil {
		return nil, err
	}
	loaded := r.configStore.Snapshot()
	isUnverified := hasUnverifiedSpans(freed.FreedBy, saved, loaded)
	registration.IsUnverified = registration.StoredDiskID != 0 && (saved == nil || isUnverified || r.isOutdatedCopy(saved, loaded))
	registration.IsReverted = !isUnverified && loaded.Replicas[r.config.ID].HasSavedStartAfter(saved)
	state, err := r.commitRegistration(ctx, registration)
	if err != nil || !isUnverified {
		return state, err
	}
	r.recovery = nil // It has the spans.
	return state, store.ForgetFreedSpans(r.directory)
}

// hasUnverifiedSpans reports whether the disk has freed spans by a later state than its checkpoint saved, which may be nil.
func hasUnverifiedSpans(freedBy *pb.StateVersion, saved, loaded *cluster.State) bool {
	freeingState := &cluster.State{Generation: freedBy.GetGeneration(), Revision: freedBy.GetRevision()}
	// A restore has already compared the spans of earlier generations with its state.
	isOfThisGeneration := freedBy.GetClusterId() == loaded.ClusterID && freeingState.Generation >= loaded.Generation
	return isOfThisGeneration && (saved == nil || cluster.CompareVersions(freeingState, saved) > 0)
}

// isOutdatedCopy reports whether the member has started with another copy of this disk since its checkpoint saved.
func (r *Replica) isOutdatedCopy(saved, loaded *cluster.State) bool {
	before, current := saved.Replicas[r.config.ID], loaded.Replicas[r.config.ID]
	hasStartedElsewhere := before != nil && current != nil && current.Address != r.config.Address && current.StartToken > before.StartToken
	return hasStartedElsewhere || current.HasSavedStartAfter(saved)
}
