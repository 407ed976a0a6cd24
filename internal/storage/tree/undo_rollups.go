package tree

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// restoreRollups advances a task with restoresRollups until it is finished or isFull. It copies the rollups
// that the omitted deletions have removed, unless another deletion or a present rollup overlaps them.
func (s *streamStep) restoreRollups(ctx context.Context, task *undoTask, isFull func(addedBytes int) bool) (sizeBytes int, _ error) {
	recordIndex, err := s.findRecord(task)
	if err != nil {
		return 0, err
	}
	record, start := s.log[recordIndex], task.start
	if task.start = series.EndOfTime; recordIndex < s.lastStreamDeletion {
		return 0, nil
	}
	deltas, err := treeload.LoadParsed(s.store.NewLoader(ctx), &record.Deltas, treeformat.ParseDeltas)
	if err != nil {
		if len(intervalset.Clip(intervalset.Invert(record.Erased), record.ComputeSpan())) == 0 { // A repair has given up the record.
			err = nil
		}
		return 0, err
	}
	source := s.openRollups(recordIndex, deltas)
	if source.Changes.DeletesStream {
		return 0, nil
	}
	current, exists, err := s.openCurrent(ctx, task.stream)
	if err != nil {
		return 0, err
	}
	current = current.WithRollups(current.Expiry)
	output := &rollupWriter{shape: &s.store.Shape}
	present := series.Interval{Start: series.MinTime, End: series.MinTime} // The next rollup of current.
	copyRollup := func(next *rollup.Rollup) (err error) {
		if next.First < start { // Two deletions can overlap one rollup.
			return nil
		}
		if start = next.Last + 1; present.End <= next.First {
			var found *rollup.Rollup
			present = series.Interval{Start: series.EndOfTime, End: series.EndOfTime}
			if found, err = current.FindRollup(ctx, series.Interval{Start: next.First, End: series.EndOfTime}); found != nil {
				present = found.GetSpan()
			}
		}
		if err == nil && present.Start > next.Last {
			output.addRollup(next)
		}
		if err == nil && isFull(output.sizeBytes) {
			task.start, err = start, treeread.ErrStopped
		}
		return err
	}
	for _, interval := range intervalset.Clip(s.listOmittedIntervals(record), series.Interval{Start: start, End: series.EndOfTime}) {
		if err := source.VisitRollups(ctx, interval, copyRollup); errors.Is(err, treeread.ErrStopped) {
			break
		} else if err != nil {
			return 0, err
		}
	}
	expiry := record.Expiry
	s.expiry = &ExpiryChange{pointsBefore: expiry.PointsBefore, statisticsBefore: expiry.StatisticsBefore, leaves: output.takeLeaves(), width: expiry.Width}
	var buffer memtable.Buffer
	if !exists && !s.isDescribed && len(s.expiry.leaves) > 0 {
		buffer.Describe(series.Stream{ID: task.stream})
	}
	s.deltas = append(s.deltas, buffer.Take())
	return output.sizeBytes, nil
}

// openRollups returns a reader of those rollups of a record that no later deletion or expiry overlaps.
func (s *streamStep) openRollups(recordIndex int, deltas []memtable.Delta) *treeread.Reader {
	record := s.log[recordIndex]
	withheld := s.effective.AppendCovered(slices.Clone(record.Erased), series.AllTime, recordIndex+1)
	return s.openRecord(record, deltas, intervalset.Invert(intervalset.Merge(withheld))).WithRollups(record.Expiry)
}

// omitExpiredPoints removes from restored the times at which points have expired since a record. A late point within one of its
// rollups would have stayed. It is kept unless current has a rollup there, which may summarize a write that has replaced it.
func (s *streamStep) omitExpiredPoints(
	ctx context.Context, recordIndex int, deltas []memtable.Delta, restored []series.Interval, current *treeread.Reader,
) ([]series.Interval, error) {
	record := s.log[recordIndex]
	if record.Expiry == nil {
		return restored, nil
	}
	points, rollups := s.openRecord(record, deltas, restored), s.openRollups(recordIndex, deltas)
	current = current.WithRollups(current.Expiry)
	kept := intervalset.Clip(restored, series.Interval{Start: record.ErasedPointsEnd, End: series.EndOfTime})
	remaining := series.Interval{Start: restored[0].Start, End: min(record.ErasedPointsEnd, record.Expiry.GetRollupSpan().End)}
	for remaining.Start < remaining.End && !rollups.Changes.DeletesStream {
		first, isFound, err := points.FindFirstTime(ctx, remaining)
		var stored, present *rollup.Rollup
		if isFound {
			stored, err = rollups.FindRollup(ctx, series.Interval{Start: first, End: remaining.End})
		}
		if stored != nil {
			present, err = current.FindRollup(ctx, stored.GetSpan())
		}
		if err != nil {
			return nil, err
		} else if stored == nil {
			break
		}
		if remaining.Start = stored.Last + 1; present == nil {
			kept = append(kept, intervalset.Clip(restored, stored.GetSpan())...)
		}
	}
	return intervalset.Merge(kept), nil
}

// checkRollupBounds refuses the undo if a deletion that stays in effect has a bound within a rollup that would return.
// That deletion was accepted only because the rollup was absent, and it would remove all of it.
func (u *Undo) checkRollupBounds(ctx context.Context, records []treeformat.UndoRecord) error {
	logs, steps := groupByStream(records), map[series.StreamID]*streamStep{}
	for index := range u.tasks {
		task := &u.tasks[index]
		if !task.restoresRollups {
			continue
		}
		if steps[task.stream] == nil {
			steps[task.stream] = &streamStep{streamUndo: newStreamUndo(logs[task.stream], u.requested), store: u.store}
		}
		if err := steps[task.stream].checkRecordBounds(ctx, steps[task.stream].recordIndexes[task.deltas]); err != nil {
			return err
		}
	}
	return nil
}

func (s *streamStep) checkRecordBounds(ctx context.Context, recordIndex int) error {
	record := s.log[recordIndex]
	// An earlier undo has been checked already.
	needed := s.undoing.AppendCovered(nil, record.ComputeSpan(), recordIndex)
	needed = intervalset.Clip(needed, record.Expiry.GetRollupSpan())
	stored := (&treeread.Reader{Store: &s.store.StreamStore, ID: record.Stream.ID, Changes: treeread.NewOverlay(nil)}).WithRollups(record.Expiry)
	for _, interval := range intervalset.Merge(needed) {
		for _, withheld := range intervalset.Merge(s.effective.AppendCovered(nil, interval, recordIndex)) {
			for _, bound := range []int64{withheld.Start, withheld.End} {
				isErased := len(intervalset.Clip(record.Erased, series.Interval{Start: bound - 1, End: bound + 1})) > 0
				if bound == interval.Start || bound == interval.End || isErased {
					continue
				}
				divided, err := stored.FindRollup(ctx, series.Interval{Start: bound, End: bound + 1})
				if err != nil {
					return err
				}
				if divided != nil && divided.First < bound {
					return series.Errorf(series.CodeInvalid, "another deletion from stream %s has a bound at %s, within a kept window that this undo would restore; undo both",
						record.Stream.ID, time.Unix(0, bound).UTC().Format(time.RFC3339Nano))
				}
			}
		}
	}
	return nil
}
