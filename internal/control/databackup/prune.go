package databackup

import (
	"context"
	"log/slog"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// recordReplacedObjects adds the objects in which r.previous needs more than r.next to the inventory of r.previous.
func (r *run) recordReplacedObjects(ctx context.Context) error {
	replaced := []snapshot.Roots{r.previous.ListRoots()}
	var names []string
	for _, record := range r.previous.ListSnapshots() {
		if r.next.FindSnapshot(record.ID) != nil {
			continue
		}
		roots, err := snapshot.ReadManifest(ctx, r.destination, record.ID)
		if err == nil {
			replaced = append(replaced, roots)
		} else if !series.HasCode(err, series.CodeDataLoss) {
			return err
		}
		names = append(names, snapshot.FormatManifestName(record.ID))
	}
	for _, roots := range replaced {
		unshared, err := r.NewTreeStore(r.destination).ListUnsharedObjects(ctx, roots, r.next.ListRoots(), r.destination)
		if series.HasCode(err, series.CodeDataLoss) {
			slog.Warn("the previous backup is damaged, so some of its unneeded objects may remain", "error", err)
			err = r.replaceSharedObjects(ctx, roots)
		}
		if err != nil {
			return series.AsError(err).WithPrefix("read the previous backup")
		}
		names = append(names, unshared.ListAll()...)
	}
	return r.writeInventory(ctx, r.destination, formatRunName(r.previous), names)
}

// deleteUnneeded deletes those objects in the inventories of earlier runs that r.next does not
// reach. A later backup cannot need them, because it reaches only what r.next does and newer objects.
func (r *run) deleteUnneeded(ctx context.Context) (deletedCount int, _ error) {
	if r.omitsSnapshot {
		return 0, nil
	}
	inventories, candidates, err := r.readEarlierInventories(ctx)
	if err != nil || len(inventories) == 0 {
		return 0, err
	}
	var unneeded, flushed []string
	for _, name := range candidates {
		if id := snapshot.ParseObjectName(name); id == 0 {
			flushed = append(flushed, name)
		} else if r.next.FindSnapshot(id) == nil {
			unneeded = append(unneeded, name)
		}
	}
	unreachable, err := r.selectUnreachable(ctx, r.destination, r.next, r.destination, flushed)
	if err != nil {
		return 0, err
	}
	unindexed, err := r.selectUnreachableWithoutIndex(ctx, slices.DeleteFunc(flushed, func(name string) bool {
		_, isUnreachable := slices.BinarySearch(unreachable, name)
		return isUnreachable
	}))
	if err != nil {
		return 0, err
	}
	unneeded = slices.Concat(unneeded, unreachable, unindexed)
	if err := r.destination.Delete(ctx, unneeded); err != nil {
		return 0, err
	}
	return len(unneeded), r.destination.Delete(ctx, inventories)
}

func (r *run) readEarlierInventories(ctx context.Context) (inventories, names []string, _ error) {
	for info, err := range r.destination.List(ctx, inventoryPrefix) {
		if err != nil {
			return nil, nil, err
		}
		if info.Name >= formatRunName(r.next) {
			continue
		}
		inventories = append(inventories, info.Name)
		if info.Size == 0 { // An interrupted upload.
			continue
		}
		data, err := r.destination.ReadAt(ctx, info.Name, 0, int(info.Size))
		if err != nil {
			return nil, nil, err
		}
		for name := range strings.FieldsSeq(strings.ReplaceAll(string(data), "\x00", "\n")) {
			// Any other word is damage, which must not block the deletion of its inventory.
			if snapshot.IsTreeObjectName(name) || name == snapshot.FormatManifestName(snapshot.ParseObjectName(name)) {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return inventories, slices.Compact(names), nil
}

// selectUnreachable returns the names that backup, a state of destination, provably does not reach. It reads their indexes from indexObjects.
func (s *Service) selectUnreachable(
	ctx context.Context, destination objectstore.Store, backup *cluster.State, indexObjects objectstore.Store, names []string,
) (unreachable []string, _ error) {
	getRoots, err := loadAllRoots(ctx, destination, backup)
	if err != nil {
		return nil, err
	}
	trees := s.NewTreeStore(destination)
	err = s.NewTreeStore(indexObjects).VisitObjectIndexes(ctx, names, func(indexes []*tree.ObjectIndex) error {
		usages, err := trees.MeasureUsage(ctx, indexes, getRoots, func(usage tree.Usage) bool { return usage.Reachable > 0 })
		for position, usage := range usages {
			if usage.IsUnreachable() {
				unreachable = append(unreachable, indexes[position].Name)
			}
		}
		return err
	})
	return unreachable, err
}

// loadAllRoots returns a function that lists the roots of a range in backup and in its snapshots.
func loadAllRoots(ctx context.Context, destination objectstore.Store, backup *cluster.State) (func(rangeIndex uint32) [][]byte, error) {
	var retained snapshot.RetainedRoots
	acceptAll := func(*cluster.Snapshot, []byte) bool { return true }
	getRoots := func(index uint32) [][]byte { return append(retained.List(index, acceptAll), backup.Ranges[index].Root) }
	return getRoots, retained.Update(ctx, destination, backup)
}

// selectUnreachableWithoutIndex returns those of names whose index is damaged in the destination, and that r.next provably does not reach.
func (r *run) selectUnreachableWithoutIndex(ctx context.Context, names []string) (unindexed []string, _ error) {
	trees := r.NewTreeStore(r.destination)
	err := trees.VisitObjectIndexes(ctx, names, func(indexes []*tree.ObjectIndex) error {
		for _, index := range indexes {
			if index.Damage != nil {
				unindexed = append(unindexed, index.Name)
			}
		}
		return nil
	})
	if err != nil || len(unindexed) == 0 {
		return nil, err
	}
	getRoots, err := loadAllRoots(ctx, r.destination, r.next)
	for start := 0; start < len(r.next.Ranges) && len(unindexed) > 0 && err == nil; start += maxWalkedRanges {
		var roots [][]byte
		for index := start; index < min(start+maxWalkedRanges, len(r.next.Ranges)); index++ {
			roots = append(roots, getRoots(uint32(index))...)
		}
		unindexed, err = omitReachedObjects(ctx, trees, r.destination, roots, unindexed)
	}
	return unindexed, err
}

// omitReachedObjects needs no index of the named objects, and reads all inner nodes of roots instead. It returns nothing if damage can hide an object.
func omitReachedObjects(ctx context.Context, trees TreeStore, objects objectstore.Store, roots [][]byte, names []string) ([]string, error) {
	bases := make([][]byte, len(roots))
	reached, err := trees.ListUnsharedObjects(ctx, roots, bases, objects)
	if series.HasCode(err, series.CodeDataLoss) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if damaged, err := trees.FindDamagedUndoBlobs(ctx, roots, bases); err != nil || len(damaged) > 0 {
		return nil, err
	}
	reachedNames := reached.ListAll()
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(reachedNames, name) }), nil
}
