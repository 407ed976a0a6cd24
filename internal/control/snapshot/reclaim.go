package snapshot

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

// Even without a deletion, every intervalsPerListing-th interval lists the objects. A paused node can
// upload one after its snapshot was reclaimed, and the mirror can skip the whole life of a record.
const intervalsPerListing = 6

// Reclaimer frees the space of deleted and abandoned snapshots.
type Reclaimer struct {
	Dependencies
	// ReadSavedState is gc.Collector.ReadSavedState.
	ReadSavedState func(context.Context) (*cluster.State, error)
	// HintDifferences is tree.Store.HintDifferences with a new object prefix.
	HintDifferences func(ctx context.Context, roots, bases [][]byte) error
}

// Run reclaims within interval of each deletion of a record, until ctx ends.
func (r *Reclaimer) Run(ctx context.Context, interval time.Duration) {
	var known map[string]*cluster.Snapshot
	idleCount := intervalsPerListing
	r.Scheduler.Repeat(ctx, interval, func() {
		current := r.ConfigStore.Snapshot().Snapshots
		idleCount++
		if idleCount < intervalsPerListing && maps.Equal(known, current) {
			return
		}
		known, idleCount = current, 0
		if err := r.reclaimObjects(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("cannot reclaim the space of deleted snapshots; retrying", "error", err)
		}
	})
}

// reclaimObjects lists before it reads the state, because a record precedes the objects of its snapshot.
func (r *Reclaimer) reclaimObjects(ctx context.Context) error {
	names, err := ListObjects(ctx, r.Objects)
	if err != nil {
		return err
	}
	if omitExisting(names, r.ConfigStore.Snapshot()); len(names) == 0 {
		return nil
	}
	state, err := r.ReadSavedState(ctx)
	if err != nil {
		return err
	}
	omitExisting(names, state)
	for _, id := range slices.Sorted(maps.Keys(names)) {
		if err := r.hintSharedObjects(ctx, state, id, names[id]); err != nil {
			return err
		}
		if err := r.Objects.Delete(ctx, names[id]); err != nil {
			return err
		}
	}
	return nil
}

func omitExisting(names map[series.SnapshotID][]string, state *cluster.State) {
	for _, record := range state.Snapshots {
		delete(names, record.ID)
	}
}

// hintSharedObjects makes the garbage collector examine the objects that it kept for a deleted snapshot.
func (r *Reclaimer) hintSharedObjects(ctx context.Context, state *cluster.State, id series.SnapshotID, names []string) error {
	isCopy := func(name string) bool { return !strings.HasPrefix(name, FormatManifestName(id)) }
	if slices.ContainsFunc(names, isCopy) {
		return nil
	}
	roots, err := ReadManifest(ctx, r.Objects, id)
	if series.HasCode(err, series.CodeDataLoss) || (err == nil && len(roots) != len(state.Ranges)) {
		return nil // The collector's sweep finds those objects.
	}
	if err != nil {
		return err
	}
	return r.HintDifferences(ctx, roots, state.ListRoots())
}

// ListObjects returns the names of the objects of each snapshot.
func ListObjects(ctx context.Context, objects objectstore.Store) (map[series.SnapshotID][]string, error) {
	names := map[series.SnapshotID][]string{}
	for info, err := range objects.List(ctx, Prefix) {
		if err != nil {
			return nil, err
		}
		if id := ParseObjectName(info.Name); id != 0 {
			names[id] = append(names[id], info.Name)
		}
	}
	return names, nil
}
