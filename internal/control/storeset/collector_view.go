package storeset

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
)

// MissedPrefix starts the name of each object with the garbage hints for deletions that a store has missed.
const MissedPrefix = "missed-deletions/"

type collectorView struct{ *Set }

// GetCollectorView returns the store for the deletion of garbage. Each deletion must follow the SaveCheckpoint of the state that permits it.
func (s *Set) GetCollectorView() objectstore.Store { return collectorView{s} }

// ReadAt repairs nothing, because the object may be garbage that only one store has.
func (v collectorView) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	return v.readObject(ctx, &read{name: name, offset: offset, length: length, isForCollector: true})
}

// Delete deletes only from the stores whose chain includes the last saved state, so every store keeps the objects of its own head.
func (v collectorView) Delete(ctx context.Context, names []string) error {
	saved := v.saved.Load()
	if saved == nil {
		return errors.New("delete garbage: no checkpoint permits that")
	}
	stores, names := saved.list.Select(cluster.StoreSynchronized), slices.Clone(names)
	isRecorded := len(stores) < len(saved.list.Stores)
	if isRecorded {
		if err := v.recordMissedDeletions(ctx, names); err != nil {
			return err
		}
	}
	if err := v.CallEach(ctx, stores, func(ctx context.Context, member *Member) error { return member.Delete(ctx, names) }); err != nil {
		return err
	}
	if !isRecorded && slices.ContainsFunc(stores, v.GetList(v.configStore.Snapshot()).HasLeft) {
		return v.recordMissedDeletions(ctx, names)
	}
	return nil
}

// recordMissedDeletions omits hints and the objects of snapshots, which the collector lists in all stores.
func (v collectorView) recordMissedDeletions(ctx context.Context, names []string) error {
	var hints treewalk.GarbageHints
	for _, name := range names {
		if flushObjectPattern.MatchString(name) {
			hints.AddObjects(name)
		}
	}
	if hints.IsEmpty() {
		return nil
	}
	return v.Put(ctx, fmt.Sprintf("%s%016x", MissedPrefix, v.scheduler.Random().Uint64()), treewalk.EncodeHints(&hints))
}
