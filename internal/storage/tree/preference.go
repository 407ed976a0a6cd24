package tree

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

const (
	// A step copies the same times of up to maxPreferredStreams, and at least minPreferredPoints of the densest of them.
	maxPreferredStreams = 1024
	minPreferredPoints  = 256
	preferredPointBytes = 16
)

// Preference copies the points of a run to another run, in the steps of an Undo. Each step reads the root
// on top of which it is flushed, so it copies no point that a deletion or an ordinary write has removed.
// A step covers the same times in all streams, so that each root has whole frames of one run.
type Preference struct {
	// PointCount is the number of points in the steps so far.
	PointCount  uint64
	store       *Store
	run, copyID series.RunID
	intervals   []series.Interval
	// ids has the unfinished streams. The first maxPreferredStreams continue at the time start.
	ids   []series.StreamID
	start int64
}

// PlanPreference returns the Preference that copies run to copyID in intervals of ids, which share a range.
func (s *Store) PlanPreference(ids []series.StreamID, intervals []series.Interval, run, copyID series.RunID) *Preference {
	return &Preference{store: s, run: run, copyID: copyID, intervals: intervalset.Merge(slices.Clone(intervals)), ids: ids, start: series.MinTime}
}

// IsFinished reports whether no step remains.
func (p *Preference) IsFinished() bool { return len(p.ids) == 0 }

// PrepareStep is that of Undo.
func (p *Preference) PrepareStep(ctx context.Context, root []byte, maxBytes int) (UndoStep, error) {
	if err := RequireApplied(root); err != nil {
		return UndoStep{}, err
	}
	ids, deadline := p.ids[:min(len(p.ids), maxPreferredStreams)], p.store.Scheduler.Now().Add(stepInterval)
	copies, ends := make([]series.Points, len(ids)), make([]int64, len(ids))
	err := p.store.Scheduler.ForEach(ctx, len(ids), maxFlushReads, func(ctx context.Context, index int) (err error) {
		copies[index], ends[index], err = p.readRun(ctx, root, ids[index], max(maxBytes/preferredPointBytes/len(ids), minPreferredPoints), deadline)
		return err
	})
	if err != nil {
		return UndoStep{}, err
	}
	step, end := UndoStep{Deltas: map[series.StreamID][]memtable.Delta{}}, slices.Min(append(ends, series.EndOfTime))
	for index, points := range copies {
		if count, _ := slices.BinarySearch(points.Times, end); count > 0 {
			var buffer memtable.Buffer
			buffer.AppendRun(p.copyID, points.Times[:count], points.Values[:count])
			step.Deltas[ids[index]], p.PointCount = append(step.Deltas[ids[index]], buffer.Take()), p.PointCount+uint64(count)
		}
	}
	if p.start = end; end == series.EndOfTime {
		p.ids, p.start = p.ids[len(ids):], series.MinTime
	}
	return step, nil
}

// readRun returns the points of p.run from p.start to end. After some progress, it stops at maxCount points or at deadline. Otherwise end is series.EndOfTime.
func (p *Preference) readRun(ctx context.Context, root []byte, id series.StreamID, maxCount int, deadline time.Time) (points series.Points, end int64, _ error) {
	reader, err := p.store.OpenStream(ctx, treeread.RangeState{Root: root}, id)
	if series.HasCode(err, series.CodeNotFound) {
		return points, series.EndOfTime, nil
	} else if err != nil {
		return points, end, err
	}
	remaining := intervalset.Clip(slices.Clone(p.intervals), series.Interval{Start: p.start, End: series.EndOfTime})
	for index, interval := range remaining {
		if index > 0 && p.store.Scheduler.Now().After(deadline) {
			return points, interval.Start, nil
		}
		err := reader.RawVersions(ctx, interval, func(versions multirun.Points) error {
			versions.AppendRunTo(&points, p.run)
			if end = versions.Times[len(versions.Times)-1] + 1; len(points.Times) > maxCount {
				end = points.Times[maxCount]
				points = series.Points{Times: slices.Clone(points.Times[:maxCount]), Values: slices.Clone(points.Values[:maxCount])}
				return treeread.ErrStopped
			} else if p.store.Scheduler.Now().After(deadline) {
				return treeread.ErrStopped
			}
			return nil
		})
		if errors.Is(err, treeread.ErrStopped) {
			return points, end, nil
		} else if err != nil {
			return points, end, err
		}
	}
	return points, series.EndOfTime, nil
}
