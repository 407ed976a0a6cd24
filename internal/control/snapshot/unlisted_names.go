package snapshot

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// maxListedRoots is the number of lists of streams that HasUnlistedNames reads at once.
const maxListedRoots = 32

// HasUnlistedNames returns series.Snapshot.HasUnlistedNames. For a snapshot that can be from before format version 5,
// a node's first call reads all names. It ignores damage, which the queries report.
func (s *Service) HasUnlistedNames(ctx context.Context, id series.SnapshotID) (bool, error) {
	s.mutex.Lock()
	result, isCached := s.hasUnlistedNames[id]
	s.mutex.Unlock()
	if isCached {
		return result, nil
	}
	roots, err := s.LoadRoots(ctx, id)
	if err != nil || slices.ContainsFunc(roots, tree.NeedsFormatVersion5) {
		return false, ignoreDamage(err)
	}
	state := s.ConfigStore.Snapshot()
	record := state.GetFormerNames()
	var hasUnlisted, hasKeyedID, hasDamage atomic.Bool
	inspectStream := func(stream series.Stream) bool {
		if formernames.FindFeatures(stream)&^record.GetFeatures() != 0 || formernames.IsFormer(stream) && !record.ContainsName(stream.Name) {
			hasUnlisted.Store(true)
		}
		if stream.ID.Version() == series.KeyedIDVersion && !stream.HasOwnID() {
			hasKeyedID.Store(true)
		}
		return false
	}
	err = s.Scheduler.ForEach(ctx, len(roots), maxListedRoots, func(ctx context.Context, index int) error {
		_, err := s.ListStreams(ctx, tree.RangeState{Root: roots[index]}, inspectStream)
		if err != nil {
			hasDamage.Store(true)
		}
		return ignoreDamage(err)
	})
	if result = hasUnlisted.Load() && !hasKeyedID.Load(); !hasDamage.Load() && err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if len(s.hasUnlistedNames) > 2*len(state.Snapshots) {
			clear(s.hasUnlistedNames)
		}
		s.hasUnlistedNames[id] = result
	}
	return result, err
}

func ignoreDamage(err error) error {
	if series.HasCode(err, series.CodeDataLoss) {
		return nil
	}
	return err
}
