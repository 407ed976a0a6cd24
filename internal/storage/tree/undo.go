package tree

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// DeletionKey identifies a deletion and its retries.
type DeletionKey struct {
	Stream series.StreamID
	ID     series.DeletionID
}

// DeletionSet is a set of deletions.
type DeletionSet map[DeletionKey]bool

// ListDeletions returns the deletions of state that can be undone, oldest first. state must have no pending mutations.
func (s *Store) ListDeletions(ctx context.Context, state RangeState) (deletions []series.Deletion, _ error) {
	root, records, err := s.loadUndoLog(ctx, state.Root)
	if err != nil {
		return nil, err
	}
	unflushed, err := s.newLoader(ctx).draftUndoRecords(&root, state.Deltas)
	isListed, names := DeletionSet{}, map[series.StreamID]string{}
	for _, record := range slices.Concat(records, unflushed) {
		id := record.stream.ID
		names[id] = cmp.Or(record.stream.Name, names[id])
		for _, deletion := range record.deletions {
			key := DeletionKey{id, deletion.ID}
			if !isListed[key] && !deletion.isUndone {
				isListed[key] = true
				deletions = append(deletions, series.Deletion{ID: deletion.ID, Time: deletion.Time,
					Stream: series.Stream{ID: id, Name: names[id]}, Interval: deletion.Interval, DeletesStream: deletion.DeletesStream})
			}
		}
	}
	return deletions, err
}

func (s *Store) loadUndoLog(ctx context.Context, encodedRoot []byte) (rangeRoot, []undoRecord, error) {
	root, err := parseRoot(encodedRoot)
	if err != nil {
		return root, nil, err
	}
	records, err := s.newLoader(ctx).loadUndoRecords(&root)
	return root, records, err
}

// Undo gives a range the content that it would have without some deletions. It copies their points
// back in steps, but only to times that have no point now, and that no later deletion covers.
type Undo struct {
	store     *Store
	requested DeletionSet
	// tasks is the remaining work. Later deletions come first, because their points are newer.
	tasks []undoTask
}

// undoTask restores the points that one deletion removed from the interval remaining.
type undoTask struct {
	record        *undoRecord
	deletionIndex int
	remaining     series.Interval
}

// PlanUndo returns the undo of the requested deletions, whose steps need root to stay readable.
// It fails with series.CodeNotFound unless root has all of them, undone or not.
func (s *Store) PlanUndo(ctx context.Context, root []byte, requested DeletionSet) (*Undo, error) {
	_, records, err := s.loadUndoLog(ctx, root)
	if err != nil {
		return nil, err
	}
	undo, isFound := &Undo{store: s, requested: requested}, DeletionSet{}
	laterIntervals := map[series.StreamID][]series.Interval{}
	for recordIndex, record := range slices.Backward(records) {
		for index, deletion := range slices.Backward(record.deletions) {
			key := DeletionKey{record.stream.ID, deletion.ID}
			if requested[key] {
				isFound[key] = true
			}
			if requested[key] && !deletion.isUndone {
				laterIntervals[key.Stream] = append(laterIntervals[key.Stream], deletion.Interval)
				undo.tasks = append(undo.tasks, undoTask{&records[recordIndex], index, deletion.Interval})
			} else if deletion.isUndone {
				// Its undo has left out what the requested deletions cover.
				undo.addOverlaps(undoTask{&records[recordIndex], index, deletion.Interval}, laterIntervals[key.Stream])
			}
		}
	}
	if missingCount := len(requested) - len(isFound); missingCount > 0 {
		return nil, series.Errorf(series.CodeNotFound, "%d deletions are unknown, or their undo period has ended", missingCount)
	}
	return undo, nil
}

func (u *Undo) addOverlaps(task undoTask, intervals []series.Interval) {
	for _, interval := range intervals {
		overlap := series.Interval{Start: max(interval.Start, task.remaining.Start), End: min(interval.End, task.remaining.End)}
		if overlap.Start < overlap.End {
			u.tasks = append(u.tasks, undoTask{task.record, task.deletionIndex, overlap})
		}
	}
}

// IsFinished reports whether no step remains.
func (u *Undo) IsFinished() bool { return len(u.tasks) == 0 }

// UndoStep holds the values of RangeUpdate.Deltas and RangeUpdate.Undone for one step.
type UndoStep struct {
	Deltas map[series.StreamID][]memtable.Delta
	Undone DeletionSet
}

// PrepareStep returns a step of about maxBytes, or what it finds in stepInterval. The caller must flush it
// on top of root, the range's current one, before it calls the Undo again.
func (u *Undo) PrepareStep(ctx context.Context, root []byte, maxBytes int) (UndoStep, error) {
	step := UndoStep{Deltas: map[series.StreamID][]memtable.Delta{}}
	_, records, err := u.store.loadUndoLog(ctx, root)
	startTime := u.store.scheduler.Now()
	isFull := func(addedBytes int) bool {
		return addedBytes >= maxBytes || u.store.scheduler.Since(startTime) >= stepInterval
	}
	for hasRoom := true; err == nil && !u.IsFinished() && hasRoom; hasRoom = !isFull(0) {
		task := &u.tasks[0]
		copier := &pointCopier{isFull: isFull}
		err = u.advanceTask(ctx, task, RangeState{Root: root, Deltas: step.Deltas}, records, copier)
		maxBytes -= copier.buffer.SizeBytes()
		step.Deltas[task.record.stream.ID] = append(step.Deltas[task.record.stream.ID], copier.buffer.Take())
		if task.remaining.Start >= task.remaining.End {
			u.tasks = u.tasks[1:]
		}
	}
	if u.IsFinished() {
		step.Undone = u.requested
	}
	return step, err
}

// advanceTask copies until task is finished or copier is full. records is the undo log of current.
func (u *Undo) advanceTask(ctx context.Context, task *undoTask, current RangeState, records []undoRecord, copier *pointCopier) error {
	later, err := u.listLaterDeletions(task, records)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(later, func(deletion loggedDeletion) bool { return deletion.DeletesStream }) {
		task.remaining.Start = task.remaining.End
		return nil
	}
	if copier.source, err = u.store.openDeletedVersion(ctx, task); err != nil {
		return err
	}
	stream, _ := copier.source.changes.applyToMetadata(task.record.stream.ID, &task.record.stream)
	if task.record.deletions[task.deletionIndex].DeletesStream && stream.Name != "" {
		copier.buffer.Describe(stream)
	}
	copier.current, err = u.store.OpenStream(ctx, current, task.record.stream.ID)
	if series.HasCode(err, series.CodeNotFound) {
		copier.current = u.store.OpenEmptyStream()
	} else if err != nil {
		return err
	}
	excluded := []series.Interval{{Start: task.remaining.End, End: series.EndOfTime}}
	for _, deletion := range later {
		excluded = append(excluded, deletion.Interval)
	}
	slices.SortFunc(excluded, func(a, b series.Interval) int { return cmp.Compare(a.Start, b.Start) })
	for _, next := range excluded {
		if task.remaining.Start < next.Start {
			task.remaining.Start, err = copier.copyMissing(ctx, series.Interval{Start: task.remaining.Start, End: next.Start})
			if err != nil || task.remaining.Start < next.Start {
				return err
			}
		}
		task.remaining.Start = max(task.remaining.Start, next.End)
	}
	return nil
}

// listLaterDeletions returns the deletions that follow that of task, and stay in effect.
func (u *Undo) listLaterDeletions(task *undoTask, records []undoRecord) (later []loggedDeletion, _ error) {
	id, mark, isLater := task.record.stream.ID, task.record.deletions[task.deletionIndex].Mark, false
	for index := range records {
		if records[index].stream.ID != id {
			continue
		}
		for _, deletion := range records[index].deletions {
			isLater = isLater || deletion.Mark == mark
			if isLater && !deletion.isUndone && !u.requested[DeletionKey{id, deletion.ID}] {
				later = append(later, deletion)
			}
		}
	}
	if !isLater {
		return nil, series.Errorf(series.CodeNotFound, "the undo period of deletion %v has ended", mark.ID)
	}
	return later, nil
}

// openDeletedVersion returns a reader of the stream just before the deletion of task. It is valid only in that interval.
func (s *Store) openDeletedVersion(ctx context.Context, task *undoTask) (*Reader, error) {
	deltas, err := loadParsed(s.newLoader(ctx), &task.record.deltas, func(data []byte) ([]memtable.Delta, int, error) {
		decoder := wire.NewDecoder(data, formatVersion)
		return memtable.ReadDeltas(decoder), 2 * len(data), decoder.Finish()
	})
	changes := newOverlay(memtable.SelectBefore(deltas, task.deletionIndex))
	reader := &Reader{store: s, id: task.record.stream.ID, changes: changes}
	if !changes.deletesStream {
		reader.tops = task.record.tops
	}
	return reader, err
}

// pointCopier collects the points of source at whose times current has none.
type pointCopier struct {
	source, current *Reader
	buffer          memtable.Buffer
	isFull          func(bufferBytes int) bool
}

// copyMissing returns the time up to which it has copied, which is interval.End unless the buffer is full.
func (c *pointCopier) copyMissing(ctx context.Context, interval series.Interval) (end int64, _ error) {
	scan := c.source.newScanCursor(ctx, interval)
	scan.acceptsBlocks = true
	freeEnd := interval.Start // current has no point from the last piece up to freeEnd.
	err := scan.visitPieces(interval.End, func(next *piece) (err error) {
		first, last := next.getSpan()
		if freeEnd <= first {
			if freeEnd, err = c.findPresentTime(ctx, series.Interval{Start: first, End: interval.End}); err != nil {
				return err
			}
		}
		if next.entry != nil && last < freeEnd {
			c.buffer.AppendChunk(memtable.Chunk{Summary: next.Summary, Block: slices.Clone(next.block)})
		} else if err := c.copyPoints(ctx, next); err != nil {
			return err
		}
		if end = last + 1; c.isFull(c.buffer.SizeBytes()) {
			return errStopped
		}
		return nil
	})
	if errors.Is(err, errStopped) {
		return end, nil
	}
	return interval.End, err
}

// findPresentTime returns the first time of current in interval, or else its end.
func (c *pointCopier) findPresentTime(ctx context.Context, interval series.Interval) (int64, error) {
	time, isFound, err := c.current.findFirstTime(ctx, interval)
	if !isFound {
		return interval.End, err
	}
	return time, nil
}

func (c *pointCopier) copyPoints(ctx context.Context, next *piece) (err error) {
	points := next.points
	if next.entry != nil {
		if points, err = next.decode(series.Points{}); err != nil {
			return err
		}
	}
	first, last := next.getSpan()
	err = c.current.Raw(ctx, series.Interval{Start: first, End: last + 1}, func(present series.Points) error {
		for _, time := range present.Times {
			count, isReplaced := slices.BinarySearch(points.Times, time)
			c.buffer.Append(points.Times[:count], points.Values[:count])
			if isReplaced {
				count++
			}
			points = points.Slice(count, len(points.Times))
		}
		return nil
	})
	c.buffer.Append(points.Times, points.Values)
	return err
}
