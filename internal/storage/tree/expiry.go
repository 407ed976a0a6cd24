package tree

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// ExpiryChange is what one flush adds to the treeformat.Expiry of a stream.
type ExpiryChange struct {
	// The times of the result are at least these.
	pointsBefore, statisticsBefore int64
	// expired covers the points that the change deletes.
	expired []series.Interval
	// leaves holds the added rollups, none of which overlaps a stored one. No multiple of width divides one.
	leaves []treeread.Part
	width  int64
	// base is what the change was computed from. It is nil for a change that depends on nothing.
	base *expiryBase
}

type expiryBase struct {
	version treeformat.Version
	// isSummarized says that the change depends on the expired points, and on rollups.
	isSummarized bool
	rollups      []treeformat.Entry
}

// NewExpiryChange returns the deletion of all points and rollups before end.
func NewExpiryChange(end int64) *ExpiryChange {
	return &ExpiryChange{pointsBefore: end, statisticsBefore: end, expired: intervalset.Clip([]series.Interval{series.AllTime}, series.Interval{Start: series.MinTime, End: end})}
}

// ExpiryChanges has at most one change for each stream.
type ExpiryChanges map[series.StreamID]*ExpiryChange

// Expiry is a step of the retention. One commit deletes the points of a stream and adds their rollups.
// A flush omits the change of a stream that has been modified since the plan, in a way that would alter it.
type Expiry struct {
	ranges map[uint32]ExpiryChanges
	// SizeBytes is the memory of the rollups.
	SizeBytes int
}

// AffectsRange accepts nil.
func (e *Expiry) AffectsRange(rangeIndex uint32) bool { return e != nil && e.ranges[rangeIndex] != nil }

// CountRanges returns the number of ranges that e affects.
func (e *Expiry) CountRanges() int { return len(e.ranges) }

// AddChanges adds a result of PlanExpiry.
func (e *Expiry) AddChanges(rangeIndex uint32, changes ExpiryChanges) {
	for id, change := range changes {
		if e.ranges == nil {
			e.ranges = map[uint32]ExpiryChanges{}
		}
		if e.ranges[rangeIndex] == nil {
			e.ranges[rangeIndex] = ExpiryChanges{}
		}
		e.ranges[rangeIndex][id] = change
		for _, leaf := range change.leaves {
			e.SizeBytes += len(leaf.Block)
		}
	}
}

// selectValidExpiries sets update.expiries. root is that of update.
func (f *flush) selectValidExpiries(update *RangeUpdate, root *treeformat.RangeRoot) error {
	if !update.Expiry.AffectsRange(update.Range) {
		return nil
	}
	stored, err := f.store.NewLoader(f.ctx).LoadCatalogBlob(root)
	if err != nil {
		return err
	}
	update.expiries = ExpiryChanges{}
	for _, id := range slices.SortedFunc(maps.Keys(update.Expiry.ranges[update.Range]), treeformat.CompareIDs) {
		change := update.Expiry.ranges[update.Range][id]
		isValid := change.base == nil || change.base.version <= root.Version && stored.History.Deletions[id].StreamVersion <= change.base.version
		if isValid && change.base != nil && change.base.isSummarized {
			if isValid, err = f.hasSameInput(update, &stored, id, change); err != nil {
				return err
			}
		}
		if isValid {
			update.expiries[id] = change
		}
	}
	return nil
}

// hasSameInput reports whether the stream still has the points and the rollups from which the leaves of change were computed.
func (f *flush) hasSameInput(update *RangeUpdate, stored *treeformat.CatalogBlob, id series.StreamID, change *ExpiryChange) (bool, error) {
	stream := stored.Streams.FindStream(id)
	if stream == nil || !slices.EqualFunc(stream.Expiry.GetRollups(), change.base.rollups, isSameEntry) {
		return false, nil
	}
	expired := series.Interval{Start: series.MinTime, End: change.pointsBefore}
	later, err := f.store.OpenChanges(f.ctx, update.RangeState, id, change.base.version, expired)
	if err == nil {
		err = later.VisitIntervals(f.ctx, func(series.Interval) error { return treeread.ErrStopped })
	}
	if errors.Is(err, treeread.ErrStopped) || series.HasCode(err, series.CodeDataLoss) {
		return false, nil
	}
	return err == nil, err
}

// makeExpiryDeltas returns the deletion of the expired points of a stream, or nil.
func (u *RangeUpdate) makeExpiryDeltas(id series.StreamID) []memtable.Delta {
	if change := u.expiries[id]; change != nil {
		return appendDeletions(nil, change.expired)
	}
	return nil
}

// updateExpiry applies update to stream.Expiry, and writes the changed part of its tree of rollups.
func (f *flush) updateExpiry(update *RangeUpdate, stream *treeformat.CatalogStream, loader *treeload.Loader) error {
	change := cmp.Or(update.expiries[stream.ID], update.RestoredExpiries[stream.ID])
	if stream.Expiry == nil && (change == nil || !update.WritesIndex) {
		return nil
	}
	next, deltas := treeformat.NewExpiry(stream.Expiry), update.Deltas[stream.ID]
	if update.DropsDamage != nil { // A damaged leaf of late points can span intact rollups.
		deltas = appendDeletions(nil, update.lostRollups[stream.ID])
	}
	edit := &rollupEdit{}
	if change != nil {
		next.PointsBefore, next.StatisticsBefore = max(next.PointsBefore, change.pointsBefore), max(next.StatisticsBefore, change.statisticsBefore)
		next.Width, edit.unread = rollup.JoinWidths(next.Width, change.width), change.leaves
	}
	if update.expiries[stream.ID] != nil && next.Width > 0 {
		if end := rollup.AlignDown(change.statisticsBefore, next.Width); end > series.MinTime {
			deltas = appendDeletions(slices.Clip(deltas), []series.Interval{{Start: series.MinTime, End: end}})
		}
	}
	if change == nil && (len(next.Rollups) == 0 || len(deltas) == 0 && !update.Relocation.AffectsRange(update.Range)) {
		return nil
	}
	var err error
	if len(next.Rollups) > 0 || len(edit.unread) > 0 {
		next.Rollups, err = f.updateRollups(update, stream.ID, next.Rollups, treeread.NewOverlay(deltas).Deletions, edit, loader)
	}
	stream.Expiry = next
	return err
}

// HasRollups reports whether a stream has any in a root.
func (s *Store) HasRollups(ctx context.Context, encodedRoot []byte, id series.StreamID) (bool, error) {
	_, stored, err := s.LoadRoot(ctx, encodedRoot)
	return len(stored.Streams.GetTrees(id)[treeformat.RollupTree]) > 0, err
}

func isSameExpiry(a, b *treeformat.Expiry) bool {
	return a == b || a != nil && b != nil && a.PointsBefore == b.PointsBefore && a.StatisticsBefore == b.StatisticsBefore &&
		a.Width == b.Width && slices.EqualFunc(a.Rollups, b.Rollups, isSameEntry)
}
