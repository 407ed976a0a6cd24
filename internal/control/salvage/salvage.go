// Package salvage saves the intact leaves below damaged catalogs and tree nodes, before a repair gives them up.
//
// Only the damaged blobs said which leaves are current, so a tree that was rebuilt from the others could have overwritten or
// deleted points. The leaves are therefore stored as Parquet files, which an operator inspects and imports.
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

const maxConcurrentStreams = 4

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

// SaveLeaves stores the points of all leaves that can be below the damage of verified, which is that of one range.
// A repeated call for the same damage replaces the files.
func SaveLeaves(ctx context.Context, storage Storage, rangeIndex uint32, verified *tree.Verification) (Result, error) {
	lost := listLostStreams(verified)
	if len(lost.byID) == 0 && !lost.includesAll {
		return Result{}, nil
	}
	if err := lost.findExtents(ctx, storage, rangeIndex); err != nil {
		return Result{}, fmt.Errorf("find the leaves of range %d: %w", rangeIndex, err)
	}
	prefix := fmt.Sprintf("salvage/range-%d-%016x/", rangeIndex, verified.ComputeDigest())
	ids := slices.SortedFunc(maps.Keys(lost.byID), func(a, b series.StreamID) int { return bytes.Compare(a[:], b[:]) })
	var pointCount atomic.Uint64
	err := storage.Scheduler.ForEach(ctx, len(ids), maxConcurrentStreams, func(ctx context.Context, index int) error {
		saver := &streamSaver{Storage: storage, prefix: prefix, stream: lost.byID[ids[index]], files: map[string]*series.Points{}}
		err := saver.saveExtents(ctx)
		pointCount.Add(saver.savedCount)
		return err
	})
	if err != nil || pointCount.Load() == 0 {
		return Result{}, err
	}
	return Result{Prefix: prefix, PointCount: pointCount.Load()}, nil
}
