package tree

import (
	"context"
	"errors"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// Preference copies the points of a run to another run, in the steps of an Undo. Each step reads the root
// on top of which it is flushed, so it copies no point that a deletion or an ordinary write has removed.
type Preference struct {
	// PointCount is the number of points in the steps so far.
	PointCount  uint64
	store       *Store
	run, copyID series.RunID
	intervals   []series.Interval
	// ids has the unfinished streams. The first continues at the time start of intervals[intervalIndex].
	ids           []series.StreamID
	intervalIndex int
	start         int64
}

// PlanPreference returns the Preference that copies run to copyID in intervals of ids, which share a range.
func (s *Store) PlanPreference(ids []series.StreamID, intervals []series.Interval, run, copyID series.RunID) *Preference {
	return &Preference{store: s, run: run, copyID: copyID, intervals: intervals, ids: ids, start: series.MinTime}
}

// IsFinished reports whether no step remains.
func (p *Preference) IsFinished() bool { return len(p.ids) == 0 }

// PrepareStep is that of Undo.
func (p *Preference) PrepareStep(ctx context.Context, root []byte, maxBytes int) (UndoStep, error) {
	if err := RequireApplied(root); err != nil {
		return UndoStep{}, err
	}
	step, startTime := UndoStep{Deltas: map[series.StreamID][]memtable.Delta{}}, p.store.Scheduler.Now()
	for ; !p.IsFinished(); p.ids, p.intervalIndex = p.ids[1:], 0 {
		var buffer memtable.Buffer
		err := p.copyStream(ctx, root, &buffer, func() bool {
			return buffer.SizeBytes() >= maxBytes || p.store.Scheduler.Since(startTime) >= stepInterval
		})
		if maxBytes -= buffer.SizeBytes(); !buffer.IsEmpty() {
			step.Deltas[p.ids[0]] = append(step.Deltas[p.ids[0]], buffer.Take())
		}
		if errors.Is(err, treeread.ErrStopped) {
			break
		} else if err != nil {
			return UndoStep{}, err
		}
	}
	return step, nil
}

// copyStream continues with p.ids[0]. It returns treeread.ErrStopped, after some progress, once isFull returns true.
func (p *Preference) copyStream(ctx context.Context, root []byte, buffer *memtable.Buffer, isFull func() bool) error {
	reader, err := p.store.OpenStream(ctx, treeread.RangeState{Root: root}, p.ids[0])
	if series.HasCode(err, series.CodeNotFound) {
		reader = p.store.OpenEmptyStream()
	} else if err != nil {
		return err
	}
	var points series.Points
	for p.intervalIndex < len(p.intervals) {
		remaining := p.intervals[p.intervalIndex]
		remaining.Start = max(remaining.Start, p.start)
		err := reader.RawVersions(ctx, remaining, func(versions multirun.Points) error {
			points = points.Slice(0, 0)
			versions.AppendRunTo(&points, p.run)
			buffer.AppendRun(p.copyID, points.Times, points.Values)
			p.PointCount += uint64(len(points.Times))
			if p.start = versions.Times[len(versions.Times)-1] + 1; isFull() {
				return treeread.ErrStopped
			}
			return nil
		})
		if err != nil {
			return err
		}
		if p.intervalIndex, p.start = p.intervalIndex+1, series.MinTime; isFull() && p.intervalIndex < len(p.intervals) {
			return treeread.ErrStopped
		}
	}
	return nil
}
