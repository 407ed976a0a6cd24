package tree

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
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
func (s *Store) ListDeletions(ctx context.Context, state treeread.RangeState) (deletions []series.Deletion, _ error) {
	state, err := s.ResolveDeferredIdentities(ctx, state)
	if err != nil {
		return nil, err
	}
	root, records, err := s.loadUndoLog(ctx, state.Root)
	if err != nil {
		return nil, err
	}
	unflushed, err := draftUndoRecords(s.NewLoader(ctx), &root, state.Deltas)
	if err == nil {
		err = s.addStoredExpiries(ctx, &root, unflushed)
	}
	isListed, names := DeletionSet{}, map[series.StreamID]string{}
	for _, record := range slices.Concat(records, unflushed) {
		id := record.Stream.ID
		names[id] = cmp.Or(record.Stream.Name, names[id])
		for _, deletion := range record.Deletions {
			key := DeletionKey{id, deletion.ID}
			if !isListed[key] && !deletion.IsUndone {
				isListed[key] = true
				deletions = append(deletions, series.Deletion{ID: deletion.ID, Time: deletion.Time,
					Stream: series.Stream{ID: id, Name: names[id]}, Interval: deletion.Interval, DeletesStream: deletion.DeletesStream,
					ExpiredBefore: treeformat.NewExpiry(record.Expiry).PointsBefore})
			}
		}
	}
	return deletions, err
}

// addStoredExpiries sets the Expiry of each result of draftUndoRecords that deletes its stream. A damaged catalog can hide any.
func (s *Store) addStoredExpiries(ctx context.Context, root *treeformat.RangeRoot, records []treeformat.UndoRecord) error {
	for index := range records {
		if !records[index].DeletesStream() {
			continue
		}
		streams, err := s.NewLoader(ctx).LoadCatalog(root)
		if series.HasCode(err, series.CodeDataLoss) {
			records[index].Expiry = &treeformat.Expiry{PointsBefore: series.EndOfTime}
		} else if err != nil {
			return err
		} else if stored := streams.FindStream(records[index].Stream.ID); stored != nil {
			records[index].Expiry = stored.Expiry
		}
	}
	return nil
}

// NameDeletions completes the result of ListDeletions for state. A record has no name if its stream had none
// yet, or if the metadata list was damaged. It then gets that of the stream's next deletion, or the present one.
func (s *Store) NameDeletions(ctx context.Context, state treeread.RangeState, deletions []series.Deletion) error {
	laterNames, unnamed := map[series.StreamID]string{}, map[series.StreamID][]*series.Stream{}
	for index, deletion := range slices.Backward(deletions) {
		id, stream := deletion.Stream.ID, &deletions[index].Stream
		if deletion.DeletesStream || stream.Name != "" {
			laterNames[id] = stream.Name
		} else if name, isKnown := laterNames[id]; isKnown {
			stream.Name = name
		} else {
			unnamed[id] = append(unnamed[id], stream)
		}
	}
	// An unflushed deletion of a stream also lacks its name if the metadata list is damaged, which ListStreams reports.
	if !slices.ContainsFunc(deletions, func(deletion series.Deletion) bool { return deletion.Stream.Name == "" }) {
		return nil
	}
	streams, err := s.ListStreams(ctx, state, func(stream series.Stream) bool { return unnamed[stream.ID] != nil })
	for _, present := range streams {
		for _, stream := range unnamed[present.ID] {
			stream.Name = present.Name
		}
	}
	return err
}

// loadUndoLog fails with series.CodeDataLoss if any page is damaged. The undo of a deletion in an intact
// page can need an earlier record: that of its first attempt, or of an undone deletion whose points it covers.
func (s *Store) loadUndoLog(ctx context.Context, encodedRoot []byte) (treeformat.RangeRoot, []treeformat.UndoRecord, error) {
	root, err := treeformat.ParseRoot(encodedRoot)
	if err != nil {
		return root, nil, err
	}
	records, isDamaged, err := s.NewLoader(ctx).LoadUndoRecords(&root)
	if err == nil && isDamaged {
		return root, nil, series.Errorf(series.CodeDataLoss, "the undo log of range %d is damaged (see 'phasordb verify --range %[1]d')", root.RangeIndex)
	}
	return root, records, err
}

// Undo gives a range the content that it would have without some deletions. It copies their points
// back in steps, but only to times that no later deletion covers, and that no later ordinary write has.
type Undo struct {
	store     *Store
	requested DeletionSet
	// tasks is the remaining work. Later records come first, because their points are newer.
	tasks []undoTask
}

// undoTask restores the points of one record.
type undoTask struct {
	stream series.StreamID
	deltas treeformat.Pointer // It identifies the record.
	// start is the time up to which the task has copied. It is series.EndOfTime once the task is finished.
	start int64
	// restoresRollups selects the record's rollups instead of its points.
	restoresRollups bool
}

// PlanUndo returns the undo of the requested deletions.
// It fails with series.CodeNotFound unless root has all of them, undone or not, and with series.CodeInvalid if it would divide a rollup.
func (s *Store) PlanUndo(ctx context.Context, root []byte, requested DeletionSet) (*Undo, error) {
	_, records, err := s.loadUndoLog(ctx, root)
	if err != nil {
		return nil, err
	}
	undo := &Undo{store: s, requested: requested}
	isFound, isAffected := DeletionSet{}, map[series.StreamID]bool{}
	for _, record := range slices.Backward(records) {
		id, hasOmittedDeletion := record.Stream.ID, false
		for _, deletion := range record.Deletions {
			key := DeletionKey{id, deletion.ID}
			if requested[key] {
				isFound[key] = true
				isAffected[id] = isAffected[id] || !deletion.IsUndone
			}
			hasOmittedDeletion = hasOmittedDeletion || requested[key] || deletion.IsUndone
		}
		if isAffected[id] && hasOmittedDeletion {
			undo.tasks = append(undo.tasks, undoTask{id, record.Deltas, series.MinTime, false})
			if record.Expiry != nil {
				undo.tasks = append(undo.tasks, undoTask{id, record.Deltas, series.MinTime, true})
			}
		}
	}
	if missingCount := len(requested) - len(isFound); missingCount > 0 {
		return nil, series.Errorf(series.CodeNotFound, "%d deletions are unknown, or their undo period has ended", missingCount)
	}
	if err := undo.checkRollupBounds(ctx, records); err != nil {
		return nil, err
	}
	return undo, nil
}

// IsFinished reports whether no step remains.
func (u *Undo) IsFinished() bool { return len(u.tasks) == 0 }

// UndoStep holds the values of the same fields of RangeUpdate for one step.
type UndoStep struct {
	// A delta that describes its stream has no other mutation.
	Deltas           map[series.StreamID][]memtable.Delta
	Undone           DeletionSet
	RestoredExpiries ExpiryChanges
}

// PrepareStep returns a step of about maxBytes, or what it finds in stepInterval. The caller must flush it
// on top of root, the range's current one, before it calls the Undo again.
func (u *Undo) PrepareStep(ctx context.Context, root []byte, maxBytes int) (UndoStep, error) {
	if err := RequireApplied(root); err != nil {
		return UndoStep{}, err
	}
	_, records, err := u.store.loadUndoLog(ctx, root)
	if err != nil {
		return UndoStep{}, err
	}
	startTime := u.store.Scheduler.Now()
	isFull := func(addedBytes int) bool {
		return addedBytes >= maxBytes || u.store.Scheduler.Since(startTime) >= stepInterval
	}
	logs, streams := groupByStream(records), map[series.StreamID]*streamStep{}
	for hasRoom := true; !u.IsFinished() && hasRoom; hasRoom = !isFull(0) {
		task := &u.tasks[0]
		if streams[task.stream] == nil {
			streams[task.stream] = &streamStep{streamUndo: newStreamUndo(logs[task.stream], u.requested), store: u.store, root: root}
		}
		restore := streams[task.stream].restorePoints
		if streams[task.stream].expiry != nil {
			break // The task must compare its record with the rollups that this step adds.
		} else if task.restoresRollups {
			restore = streams[task.stream].restoreRollups
		}
		sizeBytes, err := restore(ctx, task, isFull)
		if err != nil {
			return UndoStep{}, err
		}
		maxBytes -= sizeBytes
		if task.start == series.EndOfTime {
			u.tasks = u.tasks[1:]
		}
	}
	step := UndoStep{Deltas: map[series.StreamID][]memtable.Delta{}, RestoredExpiries: ExpiryChanges{}}
	for id, stream := range streams {
		slices.Reverse(stream.deltas) // The points of a later record replace those of an earlier one.
		step.Deltas[id], step.RestoredExpiries[id] = stream.deltas, stream.expiry
	}
	if u.IsFinished() {
		step.Undone = u.requested
	}
	return step, nil
}

// streamStep is the part of a step that concerns one stream.
type streamStep struct {
	*streamUndo
	store *Store
	root  []byte
	// deltas has an element for each task, in their order, and at most one for the description.
	deltas      []memtable.Delta
	isDescribed bool
	// expiry is set by restoreRollups.
	expiry *ExpiryChange
}

func (s *streamStep) findRecord(task *undoTask) (recordIndex int, _ error) {
	recordIndex, isFound := s.recordIndexes[task.deltas]
	if !isFound {
		return 0, series.Errorf(series.CodeNotFound, "the undo period of a deletion from stream %s has ended", task.stream)
	}
	return recordIndex, nil
}

// restorePoints advances task until it is finished or isFull.
func (s *streamStep) restorePoints(ctx context.Context, task *undoTask, isFull func(addedBytes int) bool) (sizeBytes int, _ error) {
	copier := &pointCopier{isFull: isFull}
	err := s.advanceTask(ctx, task, copier)
	sizeBytes = copier.buffer.SizeBytes()
	s.deltas = append(s.deltas, copier.buffer.Take())
	return sizeBytes, err
}

// advanceTask copies until task is finished or copier is full.
func (s *streamStep) advanceTask(ctx context.Context, task *undoTask, copier *pointCopier) (err error) {
	recordIndex, err := s.findRecord(task)
	if err != nil {
		return err
	}
	record := s.log[recordIndex]
	restored := intervalset.Clip(s.listRestoredIntervals(recordIndex), series.Interval{Start: task.start, End: series.EndOfTime})
	needsMetadata := record.DeletesStream() && !s.isDescribed && recordIndex >= s.lastStreamDeletion
	var deltas []memtable.Delta
	if needsMetadata || len(restored) > 0 {
		if deltas, err = treeload.LoadParsed(s.store.NewLoader(ctx), &record.Deltas, treeformat.ParseDeltas); err != nil {
			return err
		}
	}
	if needsMetadata {
		if stream := s.findDeletedMetadata(record, deltas); stream.Name != "" {
			s.restoreMetadata(ctx, stream)
		}
	}
	if len(restored) > 0 {
		if copier.current, _, err = s.openCurrent(ctx, task.stream); err == nil {
			restored, err = s.omitExpiredPoints(ctx, recordIndex, deltas, restored, copier.current)
		}
	}
	if err != nil {
		return err
	} else if len(restored) == 0 {
		task.start = series.EndOfTime
		return nil
	}
	copier.source, copier.restored = s.openRecord(record, deltas, restored), restored
	task.start, err = copier.copyMissing(ctx, series.Interval{Start: restored[0].Start, End: restored[len(restored)-1].End})
	return err
}

// openCurrent returns an empty reader for a stream that the root lacks.
func (s *streamStep) openCurrent(ctx context.Context, id series.StreamID) (_ *treeread.Reader, exists bool, _ error) {
	current, err := s.store.OpenStream(ctx, treeread.RangeState{Root: s.root}, id)
	if series.HasCode(err, series.CodeNotFound) {
		return s.store.OpenEmptyStream(), false, nil
	}
	return current, true, err
}

// restoreMetadata adds the description of stream, unless it would have no effect because the root has one.
func (s *streamStep) restoreMetadata(ctx context.Context, stream series.Stream) {
	s.isDescribed = true
	root, _ := treeformat.ParseRoot(s.root)                 // PrepareStep has parsed it.
	stored, _ := s.store.NewLoader(ctx).LoadMetadata(&root) // The flush of the description reads it again.
	if present := treeread.FindMetadata(stored, stream.ID); present == nil || present.Name == "" {
		var description memtable.Buffer
		description.Describe(stream)
		s.deltas = append(s.deltas, description.Take())
	}
}

// findDeletedMetadata returns the name and tags that the stream last had before its omitted deletions in record, whose flush had
// deltas. A stream that was created again does not inherit from its predecessor. The name is empty if there are none.
func (s *streamStep) findDeletedMetadata(record *treeformat.UndoRecord, deltas []memtable.Delta) series.Stream {
	original := memtable.OmitMarked(deltas, func(int) bool { return false })
	remaining := memtable.OmitMarked(deltas, func(markedIndex int) bool { return s.isOmitted(record, markedIndex) })
	var newest series.Stream
	start := 0
	for index := range original {
		if !original[index].DeletesStream() {
			continue
		}
		change, _ := treeread.ResolveIdentity(original[start:index])
		if stream, _ := change.ApplyToMetadata(record.Stream.ID, &record.Stream); remaining[index].DeletesStream() {
			newest = series.Stream{}
		} else if stream.Name != "" {
			newest = stream
		}
		start = index
	}
	return newest
}

// openRecord returns a reader of the points in intervals that the flush of record would have left without the omitted deletions.
func (s *streamStep) openRecord(record *treeformat.UndoRecord, deltas []memtable.Delta, intervals []series.Interval) *treeread.Reader {
	deltas = memtable.OmitMarked(deltas, func(markedIndex int) bool { return s.isOmitted(record, markedIndex) })
	deltas = appendDeletions(deltas, intervalset.Invert(intervals))
	reader := &treeread.Reader{Store: &s.store.StreamStore, ID: record.Stream.ID, Changes: treeread.NewOverlay(deltas)}
	if !reader.Changes.DeletesStream {
		reader.Tops = record.Tops
	}
	return reader
}

// pointCopier collects the versions of source that current lacks, and has not replaced.
type pointCopier struct {
	source, current *treeread.Reader
	buffer          memtable.Buffer
	isFull          func(bufferBytes int) bool
	// restored holds the only intervals in which source has further points, in time order.
	restored []series.Interval
	// uncompared holds points of source that are compared with current in one read.
	uncompared multirun.Points
}

// undoBatchPoints lets a repeated undo pass the points that it has restored without one round trip for each leaf.
const undoBatchPoints = 1 << 18

// copyMissing returns the time up to which it has copied, which is series.EndOfTime unless the buffer is full.
func (c *pointCopier) copyMissing(ctx context.Context, interval series.Interval) (end int64, _ error) {
	scan := c.source.NewScanCursor(ctx, interval)
	scan.AcceptsBlocks, scan.YieldsVersions = true, true
	freeEnd := interval.Start // current has no point from the last piece up to freeEnd.
	err := scan.VisitPieces(interval.End, func(next *treeread.Piece) (err error) {
		first, last := next.GetSpan()
		isComparing := len(c.uncompared.Times) > 0
		if !isComparing && freeEnd <= first {
			if freeEnd, err = c.findPresentTime(ctx, series.Interval{Start: first, End: interval.End}); err != nil {
				return err
			}
		}
		if !isComparing && next.Entry != nil && last < freeEnd {
			c.buffer.AppendChunk(memtable.Chunk{Summary: next.Summary, Block: slices.Clone(next.Block)})
		} else if err := c.addUncompared(next); err != nil {
			return err
		} else if count := len(c.uncompared.Times); last >= freeEnd && count < undoBatchPoints && !c.isFull(c.buffer.SizeBytes()+count) {
			return nil
		} else if err := c.copyPoints(ctx); err != nil {
			return err
		}
		if end = last + 1; c.isFull(c.buffer.SizeBytes()) {
			return treeread.ErrStopped
		}
		return nil
	})
	if errors.Is(err, treeread.ErrStopped) {
		return end, nil
	}
	if err == nil && len(c.uncompared.Times) > 0 {
		err = c.copyPoints(ctx)
	}
	return series.EndOfTime, err
}

// findPresentTime returns the first time of current in interval, or else its end.
func (c *pointCopier) findPresentTime(ctx context.Context, interval series.Interval) (int64, error) {
	time, isFound, err := c.current.FindFirstTime(ctx, interval)
	if !isFound {
		return interval.End, err
	}
	return time, nil
}

func (c *pointCopier) addUncompared(next *treeread.Piece) (err error) {
	points := next.Versions
	if next.Entry != nil {
		if points, err = next.DecodeVersions(multirun.Points{}, true); err != nil {
			return err
		}
	}
	c.uncompared.Append(points)
	return nil
}

// copyPoints empties c.uncompared. It reads nothing between two restored intervals, which can be years apart.
func (c *pointCopier) copyPoints(ctx context.Context) (err error) {
	points := c.uncompared
	c.uncompared = multirun.Points{}
	for ; len(points.Times) > 0 && err == nil; c.restored = c.restored[1:] {
		count := points.CountBefore(c.restored[0].End)
		if count == len(points.Times) {
			return c.copyAbsentVersions(ctx, points)
		}
		if count > 0 {
			err = c.copyAbsentVersions(ctx, points.Slice(0, count))
		}
		points = points.Slice(count, len(points.Times))
	}
	return err
}

// copyAbsentVersions writes the state of each time at which points, as an older write, add a version to c.current.
func (c *pointCopier) copyAbsentVersions(ctx context.Context, points multirun.Points) error {
	var changed, merged multirun.Points
	err := c.current.RawVersions(ctx, series.Interval{Start: points.Times[0], End: points.Times[len(points.Times)-1] + 1}, func(present multirun.Points) error {
		for len(present.Times) > 0 {
			var absent, older, newer multirun.Points
			newer, present = present.Split(present.FindTimeEnd(0))
			absent, points = points.Split(points.CountBefore(newer.Times[0]))
			older, points = points.Split(points.CountBefore(newer.Times[0] + 1))
			changed.Append(absent)
			if merged = multirun.Merge(merged, older, newer); len(merged.Times) > len(newer.Times) {
				changed.Append(merged)
			}
		}
		return nil
	})
	changed.Append(points)
	c.buffer.AppendVersions(changed)
	return err
}
