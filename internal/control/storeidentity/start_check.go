package storeidentity

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// CheckStoreAtStart is CheckStoreContents, but reads no range of a large cluster if the version vectors show that the store has
// the last checkpoint of this history. All nodes can start at once. The later flushes are then checked only by the confirmation.
// readVersion is configstore.Store.ReadVersion.
func CheckStoreAtStart(
	ctx context.Context, dependencies Dependencies, objects objectstore.Store, readVersion func(context.Context) (*cluster.State, error),
) error {
	state := dependencies.ConfigStore.Snapshot()
	isForeign := func(entry checkpoint.Entry) bool { return entry.Version.ClusterID != state.ClusterID }
	for range checkpoint.ListAttempts { // A checkpoint can replace the head meanwhile.
		entries, err := checkpoint.List(ctx, objects)
		if err != nil {
			return err
		}
		head, _ := checkpoint.FindNewest(entries)
		if !head.IsLarge() || slices.ContainsFunc(entries, isForeign) {
			break
		}
		saved, err := checkpoint.ReadWithoutRanges(ctx, objects, head)
		if err != nil {
			continue
		}
		version, err := readVersion(ctx)
		if err != nil {
			return err
		}
		if hasSameHistory(state, saved) && lineage.ProvesDescent(version.Writers, saved.Writers) &&
			version.Checkpointed.Revision <= saved.Revision && saved.Revision <= version.Revision {
			return nil
		}
	}
	return CheckStoreContents(ctx, dependencies, objects)
}

func hasSameHistory(state, saved *cluster.State) bool {
	return state.ClusterID == saved.ClusterID && state.Generation == saved.Generation && state.GenerationID == saved.GenerationID &&
		slices.Equal(state.Promotions, saved.Promotions)
}
