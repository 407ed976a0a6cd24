package tree

import (
	"context"
	"errors"
	"slices"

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
	var omitted []series.Interval
	for index, logged := range record.Deletions {
		if s.isOmitted(record, index) {
			omitted = append(omitted, logged.Interval)
		}
	}
	withheld := s.effective.AppendCovered(slices.Clone(record.Erased), series.AllTime, recordIndex+1)
	source := s.openRecord(record, deltas, intervalset.Invert(intervalset.Merge(withheld)))
	if source.Changes.DeletesStream {
		return 0, nil
	}
	current, err := s.store.OpenStream(ctx, treeread.RangeState{Root: s.root}, task.stream)
	exists := err == nil
	if series.HasCode(err, series.CodeNotFound) {
		current = s.store.OpenEmptyStream()
	} else if err != nil {
		return 0, err
	}
	source, current = source.WithRollups(record.Expiry), current.WithRollups(current.Expiry)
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
	for _, interval := range intervalset.Clip(intervalset.Merge(omitted), series.Interval{Start: start, End: series.EndOfTime}) {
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
