package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

// ErrCreating means that the roots of a snapshot are not yet known, so that no object can be proven unreachable.
var ErrCreating = errors.New("a whole snapshot is being created")

// RetainedRoots holds the roots of the snapshots that share objects with the live trees.
type RetainedRoots struct {
	records []*cluster.Snapshot
	roots   map[series.SnapshotID]Roots
}

// Update replaces the roots by those of the snapshots in state. A snapshot that is
// begun after state was read holds only successors of the committed roots of state.
func (r *RetainedRoots) Update(ctx context.Context, objects objectstore.Store, state *cluster.State) (err error) {
	updated := RetainedRoots{roots: map[series.SnapshotID]Roots{}}
	for _, record := range state.ListSnapshots() {
		if !record.IsPartial && state.IsOpen(record.Creator) {
			return ErrCreating
		}
		if record.IsPartial || !record.IsComplete() {
			continue
		}
		roots := r.roots[record.ID]
		if roots == nil {
			if roots, err = ReadManifest(ctx, objects, record.ID); err != nil {
				return fmt.Errorf("read the roots of snapshot %q; if they are lost, delete it: %w", record.Name, err)
			}
		}
		updated.records = append(updated.records, record)
		updated.roots[record.ID] = roots
	}
	*r = updated
	return nil
}

// List returns the distinct roots of a range that accept selects.
func (r *RetainedRoots) List(rangeIndex uint32, accept func(record *cluster.Snapshot, root []byte) bool) (roots [][]byte) {
	for _, record := range r.records {
		if byRange := r.roots[record.ID]; int(rangeIndex) < len(byRange) && accept(record, byRange[rangeIndex]) {
			roots = append(roots, byRange[rangeIndex])
		}
	}
	return slices.CompactFunc(roots, bytes.Equal)
}
