package storesync

import (
	"context"
	"errors"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
)

// These bound the duration of one call, and what it adds to the queue of the garbage collector.
const (
	maxMergedLists   = 64
	maxHintedObjects = 1024
)

// hintMissedDeletions makes the garbage collector examine the objects that it deleted while a store was not synchronized.
// The collector proves again that each is unreachable, so a list from another history cannot cause a loss.
func (s *Service) hintMissedDeletions(ctx context.Context, journal cluster.JournalID) error {
	if len(s.Stores.SelectStores(cluster.StoreJoining, cluster.StoreAbsent)) > 0 {
		return nil
	}
	ctx, cancel := s.Scheduler.WithTimeout(ctx, exclusionTimeout)
	defer cancel()
	infos, err := objectstore.ListAll(ctx, s.Stores, storeset.MissedPrefix)
	if err != nil || len(infos) == 0 {
		return err
	}
	merged, readCount, err := s.readMissedDeletions(ctx, infos)
	if err != nil {
		return err
	}
	objectPrefix, settle := s.Pins.BeginFlush(journal)
	err = s.Stores.Put(ctx, treewalk.HintPrefix+objectPrefix, treewalk.EncodeHints(merged))
	if settle(); err != nil {
		return err
	}
	var mergedNames []string
	for _, info := range infos[:readCount] {
		mergedNames = append(mergedNames, info.Name)
	}
	return s.Stores.Delete(ctx, mergedNames)
}

// readMissedDeletions merges the first readCount lists of infos, and at least one.
func (s *Service) readMissedDeletions(ctx context.Context, infos []objectstore.ObjectInfo) (merged *treewalk.GarbageHints, readCount int, _ error) {
	merged = new(treewalk.GarbageHints)
	for objectCount := 0; readCount < len(infos) && readCount < maxMergedLists && objectCount < maxHintedObjects; readCount++ {
		data, err := objectstore.ReadListed(ctx, s.Stores, infos[readCount])
		if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return nil, 0, err
		}
		if hints, err := treewalk.ParseHints(data); err == nil { // The collector's sweep finds the objects of a damaged list.
			names := hints.ListObjects()
			merged.AddObjects(names...)
			objectCount += len(names)
		}
	}
	return merged, readCount, nil
}
