package tree

import (
	"slices"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// planRepair gives update the root and the deltas whose flush lacks the damage of update.DropsDamage. A damaged
// root or catalog loses all points of the range, and damaged metadata loses all names.
func (f *flush) planRepair(update *RangeUpdate) (losesNames bool, _ error) {
	update.isDamaged, update.Deltas = map[treeformat.Pointer]bool{}, map[series.StreamID][]memtable.Delta{}
	var subtrees []treewalk.Damage
	for _, damage := range update.DropsDamage.Damages {
		update.isDamaged[damage.Blob] = damage.Blob.IsStored()
		if damage.Kind == treewalk.DamagedTree {
			subtrees = append(subtrees, damage)
		}
	}
	root, err := treeformat.ParseRoot(update.Root)
	if err != nil || len(update.Root) > 0 && root.RangeIndex != update.Range {
		update.Root, update.losesHistory = nil, true
		return false, nil //nolint:nilerr // The repair discards a damaged root.
	}
	if err := f.dropDamagedDeferredBlobs(update, &root); err != nil {
		return false, err
	}
	if update.isDamaged[root.Catalog] {
		return false, f.dropCatalog(update, &root)
	}
	update.Root, losesNames = root.Encode(), update.isDamaged[root.Metadata]
	update.losesHistory = update.losesHistory || losesNames // A filter no longer selects the streams whose events its subscriber needs.
	return losesNames, f.dropSubtrees(update, &root, subtrees)
}

// needsSecondCopy reports whether the update must rewrite a catalog or a metadata list from its only intact copy.
func (u *RangeUpdate) needsSecondCopy(blob, second *treeformat.Pointer) bool {
	if second.IsStored() {
		return u.isDamaged[*second]
	}
	return u.AddsSecondCopies && blob.IsStored()
}

func (f *flush) dropDamagedDeferredBlobs(update *RangeUpdate, root *treeformat.RangeRoot) error {
	if update.isDamaged[root.Deferred] {
		update.losesHistory = true
		return f.replaceListByPlaceholders(root)
	}
	stored, err := f.store.NewLoader(f.ctx).LoadDeferredList(root)
	if err != nil {
		return err
	}
	rollupEnds, err := f.findRollupEnds(root)
	if err != nil {
		return err
	}
	var kept, lost []treeformat.DeferredBlob
	marked := slices.Clone(stored)
	lostPoints := markDroppedSpans(marked, update.isDamaged)
	for _, blob := range marked {
		if !update.isDamaged[blob.Pointer] {
			kept = append(kept, blob)
			continue
		}
		lost = append(lost, blob)
		// The older points in its span may have been replaced or deleted, so a permanent deletion takes its position.
		spans := mergeSpans(blob.DroppedBefore, listChangedSpans(&blob))
		if end, hasRollups := rollupEnds[blob.Stream]; hasRollups {
			// That would remove rollups too, which no import restores. The deltas of a repair remove only the late points of the tree.
			expired := intervalset.Clip(spans, series.Interval{Start: series.MinTime, End: end})
			if len(expired) > 0 {
				update.Deltas[blob.Stream] = appendDeletions(update.Deltas[blob.Stream], expired)
			}
			spans = mergeSpans(intervalset.Clip(spans, series.Interval{Start: end, End: series.EndOfTime}), blob.Deleted, intersectWithBlobs(expired, blob.Stream, kept))
		}
		if len(spans) > 0 && blob.Stream != (series.StreamID{}) {
			kept = append(kept, f.writeDeferredBlob(update, blob.Stream, appendDeletions(nil, spans)))
		}
	}
	if len(lost) == 0 {
		return nil
	}
	update.lostPoints = lostPoints
	f.replaceDeferredList(root, stored, kept)
	return f.describeLostBlobs(update, root, lost)
}

// intersectWithBlobs returns the parts of spans in which those of blobs that belong to the stream id can have points.
func intersectWithBlobs(spans []series.Interval, id series.StreamID, blobs []treeformat.DeferredBlob) (parts []series.Interval) {
	for index := range blobs {
		if blobs[index].Stream == id {
			parts = append(parts, intervalset.Clip(spans, blobs[index].Span)...)
		}
	}
	return parts
}

// findRollupEnds returns a time after all rollups of each stream that has any. A damaged catalog has none.
func (f *flush) findRollupEnds(root *treeformat.RangeRoot) (map[series.StreamID]int64, error) {
	streams, err := f.store.NewLoader(f.ctx).LoadCatalog(root)
	if err != nil && !series.HasCode(err, series.CodeDataLoss) {
		return nil, err
	}
	ends := map[series.StreamID]int64{}
	for index := range streams {
		if expiry := streams[index].Expiry; expiry != nil && len(expiry.Rollups) > 0 {
			ends[streams[index].ID] = expiry.PointsBefore
		}
	}
	return ends, nil
}

// replaceListByPlaceholders gives each stream that has points or deleted points a damaged deferred blob for all time. Flushes can then
// defer further mutations behind it, and a later repair drops it as any other. The zero ID stands for the streams that only the list had.
func (f *flush) replaceListByPlaceholders(root *treeformat.RangeRoot) error {
	loader := f.store.NewLoader(f.ctx)
	streams, err := loader.LoadCatalog(root)
	if err != nil && !series.HasCode(err, series.CodeDataLoss) {
		return err
	}
	records, _, err := loader.LoadUndoRecords(root)
	if err != nil {
		return err
	}
	ids := []series.StreamID{{}}
	for index := range streams {
		ids = append(ids, streams[index].ID)
	}
	for index := range records {
		ids = append(ids, records[index].Stream.ID)
	}
	slices.SortFunc(ids, treeformat.CompareIDs)
	var placeholders []treeformat.DeferredBlob
	for _, id := range slices.Compact(ids) {
		placeholders = append(placeholders, treeformat.DeferredBlob{Pointer: treewalk.MakePlaceholder(root.Deferred), Stream: id, Span: series.AllTime})
	}
	f.replaceDeferredList(root, nil, placeholders)
	return nil
}

func mergeSpans(spans ...[]series.Interval) []series.Interval {
	return intervalset.Merge(intervalset.Clip(slices.Concat(spans...), series.AllTime))
}

// markDroppedSpans records the spans of the damaged elements of blobs in the earlier intact ones, whose
// deletions have no undo record yet. It returns those spans for each stream that has a damaged element.
func markDroppedSpans(blobs []treeformat.DeferredBlob, isDamaged map[treeformat.Pointer]bool) map[series.StreamID][]series.Interval {
	later := map[series.StreamID][]series.Interval{}
	for index, blob := range slices.Backward(blobs) {
		if isDamaged[blob.Pointer] {
			later[blob.Stream] = append(later[blob.Stream], listChangedSpans(&blob)...)
		} else if !blob.HasOnlyPoints {
			blobs[index].DroppedAfter = mergeSpans(blob.DroppedAfter, later[blob.Stream])
		}
	}
	return later
}

// describeLostBlobs tells recordChanges the streams of which a subscriber may have mutations that no longer exist.
func (f *flush) describeLostBlobs(update *RangeUpdate, root *treeformat.RangeRoot, lost []treeformat.DeferredBlob) error {
	metadata, err := f.store.NewLoader(f.ctx).LoadMetadata(root)
	if err != nil && !series.HasCode(err, series.CodeDataLoss) {
		return err
	}
	update.lostIdentities = map[series.StreamID]string{}
	for _, blob := range lost {
		if stream := treeread.FindMetadata(metadata, blob.Stream); stream == nil {
			update.losesHistory = true // No event could name the stream.
		} else if !blob.HasOnlyPoints {
			update.lostIdentities[blob.Stream] = stream.Name
		}
	}
	return nil
}

// dropCatalog keeps only the names, the tags and the deferred mutations of root.
func (f *flush) dropCatalog(update *RangeUpdate, root *treeformat.RangeRoot) error {
	streams, err := f.store.NewLoader(f.ctx).LoadMetadata(root)
	if err != nil && !update.isDamaged[root.Metadata] {
		return err
	}
	if err != nil || root.VersionStamp == (stamp.Stamp{}) {
		update.losesHistory = true
	} else {
		update.lostCatalog = &treeformat.VersionMark{Version: root.Version, Stamp: root.VersionStamp}
	}
	var buffer memtable.Buffer
	for _, stream := range streams {
		buffer.Describe(stream)
		buffer.DeleteInterval(series.AllTime)
		update.Deltas[stream.ID] = []memtable.Delta{buffer.Take()}
	}
	remainder := treeformat.RangeRoot{RangeIndex: update.Range, Deferred: root.Deferred}
	update.Root = remainder.Encode()
	return nil
}

// dropSubtrees deletes the intervals of those damaged subtrees that root still has. A flush after
// the verification can have replaced one by intact points.
func (f *flush) dropSubtrees(update *RangeUpdate, root *treeformat.RangeRoot, subtrees []treewalk.Damage) error {
	loader := f.store.NewLoader(f.ctx)
	streams, err := loader.LoadCatalog(root)
	if err != nil {
		return err
	}
	isReached := make([]bool, len(subtrees))
	err = f.store.Executor.ForEach(len(subtrees), maxFlushReads, func(index int) (err error) {
		treeIndex := treeformat.PointTree
		if subtrees[index].HasRollups {
			treeIndex = treeformat.RollupTree
		}
		isReached[index], err = reachesDamage(loader, streams.GetTrees(subtrees[index].Stream.ID)[treeIndex], &subtrees[index])
		return err
	})
	var buffer memtable.Buffer
	update.lostRollups = map[series.StreamID][]series.Interval{}
	for index, damage := range subtrees {
		if isReached[index] {
			if damage.HasRollups {
				update.lostRollups[damage.Stream.ID] = append(update.lostRollups[damage.Stream.ID], damage.Interval)
			}
			buffer.DeleteInterval(damage.Interval)
			update.Deltas[damage.Stream.ID] = append(update.Deltas[damage.Stream.ID], buffer.Take())
		}
	}
	return err
}

// reachesDamage reads only the nodes above the damaged blob.
func reachesDamage(loader *treeload.Loader, entries []treeformat.Entry, damage *treewalk.Damage) (bool, error) {
	entries = treewalk.SelectOverlapping(entries, damage.Interval.Start, damage.Interval.Start)
	if len(entries) == 0 {
		return false, nil
	}
	if isReached := entries[0].Pointer == damage.Blob; isReached || entries[0].Height == 0 {
		return isReached, nil
	}
	children, err := loader.LoadChildren(&entries[0])
	if err != nil {
		return false, err
	}
	return reachesDamage(loader, children, damage)
}
