// Package salvage saves all intact points that the object store has for the damaged streams and intervals of a range,
// before a repair gives any of them up. They are in leaves, in deferred blobs and in the deltas of undo records. It saves the statistics of expired points too.
//
// Only the damaged blobs said which points are current, so a tree that was rebuilt from the others could have overwritten or
// deleted points. They are therefore stored as Parquet files, which an operator inspects and imports.
// Nothing in the cluster reads or deletes those. See journal/decisions/repair-saves-leaves.md.
package salvage

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const (
	maxConcurrentStreams = 4
	// rootPrefix starts the name of every saved file.
	rootPrefix = "salvage/"
)

// Storage is the access to the object store.
type Storage struct {
	Scheduler task.Scheduler
	Objects   objectstore.Store
	// VisitObjectIndexes has the contract of (*tree.Store).VisitObjectIndexes.
	VisitObjectIndexes func(ctx context.Context, names []string, visit func([]*tree.ObjectIndex) error) error
	// EncodeParquet is table.EncodeParquet, which the simulation cannot run.
	EncodeParquet func(context.Context, series.Stream, series.Points) ([]byte, error)
}

// Result describes the saved files.
type Result struct {
	// Prefix starts their names. It is "" if there is none.
	Prefix     string
	PointCount uint64
}

// SavePoints stores the points of all streams and intervals that verified reports, which is the damage of one range.
// A repeated call for the same damage replaces the files.
func SavePoints(ctx context.Context, storage Storage, rangeIndex uint32, verified *tree.Verification) (Result, error) {
	lost := listLostStreams(verified)
	if len(lost.byID) == 0 && !lost.includesAll {
		return Result{}, nil
	}
	prefix := fmt.Sprintf("%srange-%d-%016x/", rootPrefix, rangeIndex, verified.ComputeDigest())
	err := lost.findExtents(ctx, storage, rangeIndex)
	if err == nil {
		err = lost.addUnindexedObjects(ctx, storage, rangeIndex, prefix)
	}
	if err != nil {
		return Result{}, fmt.Errorf("find the leaves of range %d: %w", rangeIndex, err)
	}
	if err := lost.addDeltaBlobs(ctx, storage); err != nil {
		return Result{}, fmt.Errorf("find the deferred and the deleted writes of range %d: %w", rangeIndex, err)
	}
	ids := slices.SortedFunc(maps.Keys(lost.byID), func(a, b series.StreamID) int { return bytes.Compare(a[:], b[:]) })
	var pointCount atomic.Uint64
	err = storage.Scheduler.ForEach(ctx, len(ids), maxConcurrentStreams, func(ctx context.Context, index int) error {
		stream := lost.byID[ids[index]]
		saver := &streamSaver{Storage: storage, prefix: prefix + stream.directory, stream: stream, files: map[string]*series.Points{}}
		err := saver.saveExtents(ctx)
		pointCount.Add(saver.savedCount)
		return err
	})
	if err != nil || pointCount.Load() == 0 {
		return Result{}, err
	}
	return Result{Prefix: prefix, PointCount: pointCount.Load()}, nil
}
