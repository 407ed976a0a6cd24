package tree

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

const (
	// One flush tries to apply about maxAppliedDeferredBytes of the oldest deferred mutations of a range.
	maxAppliedDeferredBytes = 8 << 20
	// maxDeferredBlobs bounds the list that each flush of a damaged range rewrites. A flush leaves out a range with a longer one.
	maxDeferredBlobs = 1 << 19
)

// RequireApplied fails with series.CodeDataLoss if damage keeps mutations of a root out of its trees.
// Snapshots, backups and undos need a root that passes.
func RequireApplied(encodedRoot []byte) error {
	root, _ := treeformat.ParseRoot(encodedRoot) // Each reader of a damaged root reports that.
	if !root.Deferred.IsStored() {
		return nil
	}
	return series.Errorf(series.CodeDataLoss,
		"range %d is damaged (see 'phasordb verify --range %[1]d'), so some of its writes are stored beside its trees", root.RangeIndex)
}

// RequireAppliedDeletions is RequireApplied for only the deletions that can be undone. No expiry reaches a deferred one.
func (s *Store) RequireAppliedDeletions(ctx context.Context, encodedRoot []byte) error {
	withoutUndoLog, err := RemoveUndoLog(encodedRoot)
	if err != nil {
		return err
	}
	if deferred, err := s.ListDeletions(ctx, RangeState{Root: withoutUndoLog}); err != nil || len(deferred) == 0 {
		return err
	}
	return RequireApplied(encodedRoot)
}

// damagedStreamsError names all streams whose trees a flush cannot update because of damage.
type damagedStreamsError struct {
	error
	ids []series.StreamID
}

func (e *damagedStreamsError) Unwrap() error { return e.error }

// deferral is the flush of a range that applies what damage permits, and defers the other mutations.
type deferral struct {
	flush  *flush
	update RangeUpdate
	// stored has the deferred blobs before the flush. The first attemptedCount are applied if possible.
	stored         []treeformat.DeferredBlob
	attemptedCount int
	// applied has the mutations to apply, for the streams that are not known to be damaged.
	applied map[series.StreamID][]memtable.Delta
	// undoDeltas is RangeUpdate.undoDeltas.
	undoDeltas map[series.StreamID][]memtable.Delta
}

// flushRangeDeferring is flushRange for an update with DefersOnDamage.
func (f *flush) flushRangeDeferring(ctx context.Context, update RangeUpdate) ([]byte, error) {
	d := &deferral{flush: f, update: update, applied: update.Deltas}
	if err := d.loadOldestBlobs(ctx); err != nil {
		return nil, err
	}
	update.undoDeltas = d.undoDeltas
	for {
		update.Deltas = d.applied
		root, err := f.flushRange(ctx, update)
		if err == nil {
			return d.storeRemainder(root)
		}
		if !series.HasCode(err, series.CodeDataLoss) || len(d.applied) == 0 || len(d.stored) >= maxDeferredBlobs {
			return nil, err
		}
		if admission.WaitForIO(ctx, f.checkStore); f.ctx.Err() != nil { // All data looks damaged in an unmounted store.
			return nil, err
		}
		d.omitDamagedStreams(err)
	}
}

// loadOldestBlobs adds the oldest deferred mutations to d.applied, and removes the new ones of each stream that has further blobs.
func (d *deferral) loadOldestBlobs(ctx context.Context) error {
	root, err := treeformat.ParseRoot(d.update.Root)
	if err != nil || !root.Deferred.IsStored() {
		return err
	}
	loader := d.flush.store.NewLoader(ctx)
	if d.stored, err = loader.LoadDeferredList(&root); err != nil {
		return err
	}
	for sizeBytes := 0; d.attemptedCount < len(d.stored) && sizeBytes < maxAppliedDeferredBytes; d.attemptedCount++ {
		sizeBytes += int(d.stored[d.attemptedCount].Length)
	}
	d.applied, err = loadAppliedDeltas(loader, d.stored[:d.attemptedCount], d.stored[d.attemptedCount:])
	if series.HasCode(err, series.CodeDataLoss) {
		d.applied, d.attemptedCount = map[series.StreamID][]memtable.Delta{}, 0
	} else if err != nil {
		return err
	}
	if d.undoDeltas, err = loadUndoDeltas(loader, d.stored[:d.attemptedCount]); err != nil {
		return err
	}
	hasLaterBlob := indexDeferredStreams(d.stored[d.attemptedCount:])
	for id, deltas := range d.update.Deltas {
		if !hasLaterBlob[id] {
			d.applied[id] = append(d.applied[id], deltas...)
			if d.undoDeltas[id] != nil {
				d.undoDeltas[id] = append(d.undoDeltas[id], deltas...)
			}
		}
	}
	return nil
}

// loadUndoDeltas returns the content of blobs for the streams that have lost one, with a permanent deletion of the span of each
// lost blob at its position. An undo then omits the points that the lost blob may have replaced, and restores the later ones.
func loadUndoDeltas(loader *treeload.Loader, blobs []treeformat.DeferredBlob) (map[series.StreamID][]memtable.Delta, error) {
	hasLoss := map[series.StreamID]bool{}
	for _, blob := range blobs {
		if len(blob.DroppedBefore)+len(blob.DroppedAfter) > 0 {
			hasLoss[blob.Stream] = true
		}
	}
	blobs = slices.DeleteFunc(slices.Clone(blobs), func(blob treeformat.DeferredBlob) bool { return !hasLoss[blob.Stream] })
	contents, err := loader.LoadDeferredContents(blobs)
	if err != nil {
		return nil, err
	}
	deltas := map[series.StreamID][]memtable.Delta{}
	for _, blob := range blobs {
		preceding := appendDeletions(deltas[blob.Stream], blob.DroppedBefore)
		deltas[blob.Stream] = appendDeletions(append(preceding, contents[blob.Pointer]...), blob.DroppedAfter)
	}
	return deltas, nil
}

func appendDeletions(deltas []memtable.Delta, intervals []series.Interval) []memtable.Delta {
	if len(intervals) == 0 {
		return deltas
	}
	var buffer memtable.Buffer
	for _, interval := range intervals {
		buffer.DeleteInterval(interval)
	}
	return append(deltas, buffer.Take())
}

func indexDeferredStreams(blobs []treeformat.DeferredBlob) map[series.StreamID]bool {
	hasBlob := map[series.StreamID]bool{}
	for _, blob := range blobs {
		hasBlob[blob.Stream] = true
	}
	return hasBlob
}

// omitDamagedStreams removes at least one stream from d.applied. A damaged catalog or metadata list concerns all of them.
func (d *deferral) omitDamagedStreams(damage error) {
	remaining := maps.Clone(d.applied)
	if damaged, isFound := errors.AsType[*damagedStreamsError](damage); isFound {
		for _, id := range damaged.ids {
			delete(remaining, id)
		}
	}
	if len(remaining) == len(d.applied) {
		remaining = nil
	}
	d.applied = remaining
}

// storeRemainder returns encodedRoot, which holds d.applied, with all other mutations as its deferred blobs.
func (d *deferral) storeRemainder(encodedRoot []byte) ([]byte, error) {
	if len(d.stored) == 0 && len(d.applied) == len(d.update.Deltas) {
		return encodedRoot, nil
	}
	isApplied := func(blob treeformat.DeferredBlob) bool { return d.applied[blob.Stream] != nil }
	blobs := append(slices.DeleteFunc(slices.Clone(d.stored[:d.attemptedCount]), isApplied), d.stored[d.attemptedCount:]...)
	hasBlob := indexDeferredStreams(blobs)
	for _, id := range slices.SortedFunc(maps.Keys(d.update.Deltas), treeformat.CompareIDs) {
		if deltas := d.update.Deltas[id]; len(deltas) > 0 && (hasBlob[id] || d.applied[id] == nil) {
			blobs = append(blobs, d.flush.writeDeferredBlob(&d.update, id, deltas))
		}
	}
	if slices.EqualFunc(blobs, d.stored, func(a, b treeformat.DeferredBlob) bool { return a.Pointer == b.Pointer }) {
		return encodedRoot, nil
	}
	root, err := treeformat.ParseRoot(encodedRoot)
	if err != nil {
		return nil, err
	}
	d.flush.replaceDeferredList(&root, d.stored, blobs)
	return root.Encode(), nil
}

func (f *flush) writeDeferredBlob(update *RangeUpdate, id series.StreamID, deltas []memtable.Delta) treeformat.DeferredBlob {
	blob := treeformat.DeferredBlob{
		Pointer: f.writeRetainedBlob(update.Range, treeformat.EncodeDeferredDeltas(deltas)),
		Stream:  id, HasOnlyPoints: hasOnlyPoints(deltas), Span: memtable.ComputePointSpan(deltas), ListsDeleted: update.ListsDeletions,
	}
	if blob.ListsDeleted {
		blob.Deleted = treeformat.ListDeletedIntervals(deltas)
		if slices.ContainsFunc(deltas, memtable.Delta.DeletesStream) {
			blob.Deleted = []series.Interval{series.AllTime}
		}
	} else if blob.HasOnlyPoints { // It can still have deletions without marks, which only its span can cover.
		spans := mergeSpans(treeformat.ListDeletedIntervals(deltas), []series.Interval{blob.Span})
		blob.Span = series.Interval{Start: spans[0].Start, End: spans[len(spans)-1].End}
	}
	return blob
}

// listChangedSpans covers the times at which blob may have replaced or deleted a point.
func listChangedSpans(blob *treeformat.DeferredBlob) []series.Interval {
	if !blob.ListsDeleted && !blob.HasOnlyPoints {
		return []series.Interval{series.AllTime}
	}
	return mergeSpans(blob.Deleted, []series.Interval{blob.Span})
}

func hasOnlyPoints(deltas []memtable.Delta) bool {
	return slices.ContainsFunc(deltas, memtable.Delta.HasPoints) && !slices.ContainsFunc(deltas, func(delta memtable.Delta) bool {
		return delta.DeletesStream() || delta.Stream() != nil || delta.TagChanges() != nil || delta.HasMarks()
	})
}

// replaceDeferredList makes root, whose deferred blobs are stored, refer to updated instead.
func (f *flush) replaceDeferredList(root *treeformat.RangeRoot, stored, updated []treeformat.DeferredBlob) {
	isKept := map[treeformat.Pointer]bool{}
	for _, blob := range updated {
		isKept[blob.Pointer] = true
	}
	for _, blob := range stored {
		if !isKept[blob.Pointer] {
			f.garbage.AddObjects(blob.Object)
		}
	}
	if root.Deferred.IsStored() {
		f.garbage.AddObjects(root.Deferred.Object)
	}
	if root.Deferred = (treeformat.Pointer{}); len(updated) > 0 {
		root.Deferred = f.writeRetainedBlob(root.RangeIndex, treeformat.EncodeDeferredList(updated))
	}
}
