package tree

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

const (
	// A change within a stored subtree may read prefetchBytesPerLevel for each level of it.
	prefetchBytesPerLevel = 6 << 10
	// A stream that changes more than maxPrefetchedWidth entries of one level reads them with its own updateLoader.
	maxPrefetchedWidth = 16
)

// batchPrefetch reads the nodes and leaves that the streams of a batch are predicted to replace, with one round of requests for
// each level of all their trees. The streams of a device change at the same times, so those blobs are adjacent and share requests.
// A wrong prediction costs a request, and never changes the result.
type batchPrefetch struct {
	streams []streamPrefetch
	// remainingBytes bounds the blobs that it may still read.
	remainingBytes int64
	// needed has the blobs of the next round.
	needed []*treeformat.Pointer
	// rollupPaths has the entries of the last round in the trees of rollups.
	rollupPaths []rollupPath
}

// rollupPath is an entry on the way to the rollup at time, or to the last one if that is series.EndOfTime.
type rollupPath struct {
	entry *treeformat.Entry
	time  int64
}

// addRollupPaths predicts the edges that change rewrites: the end, to which it adds rollups, and the start, from which they expire. stored can be nil.
func (p *batchPrefetch) addRollupPaths(stored *treeformat.Expiry, change *ExpiryChange) {
	tops := stored.GetRollups()
	if len(tops) == 0 {
		return
	}
	p.remainingBytes += 2 * int64(1+tops[0].Height) * prefetchBytesPerLevel
	if len(change.leaves) > 0 {
		p.descendRollups(tops, series.EndOfTime)
	}
	p.descendRollups(tops, rollup.AlignDown(change.statisticsBefore, stored.Width))
}

// descendRollups adds the one of entries that a path to time needs, if there is any.
func (p *batchPrefetch) descendRollups(entries []treeformat.Entry, time int64) {
	for index := range entries {
		entry := &entries[index]
		isExtended := time == series.EndOfTime && index == len(entries)-1 && (entry.Height > 0 || entry.Length < minRollupLeafBytes)
		if isExtended || entry.First < time && time <= entry.Last {
			p.needed, p.rollupPaths = append(p.needed, &entry.Pointer), append(p.rollupPaths, rollupPath{entry, time})
		}
	}
}

// streamPrefetch is the progress of a batchPrefetch in one tree.
type streamPrefetch struct {
	*streamFlush
	hasDeletions bool
	// firstTime is the earliest time of the new points.
	firstTime int64
	// changed has the nodes of the last round that the deltas change, and the times of the writes that go to each.
	changed candidateList
	// The top at growingIndex receives about addedCount children. If it splits, the update opens the top before it.
	growingIndex, addedCount int
}

// addStream adds the expected size of the reads for stream to remainingBytes.
func (p *batchPrefetch) addStream(stream *streamFlush, relocation treewalk.StreamRelocation) {
	if stream.stored == nil {
		return
	}
	if len(stream.deltas) == 0 {
		for _, tops := range stream.stored.GetTrees() {
			for index := range tops {
				if top := &tops[index]; top.Height <= treeformat.MaxEdgeHeight && relocation.AffectsSubtree(top) {
					p.needed, p.remainingBytes = append(p.needed, &top.Pointer), p.remainingBytes+int64(top.Length)
				}
			}
		}
		return
	}
	tops := stream.stored.Tops
	if len(tops) == 0 {
		return
	}
	// Tails are not decoded yet, so each stream may change a leaf of its last top.
	added, firstChunkTime := streamPrefetch{streamFlush: stream, growingIndex: len(tops) - 1}, series.EndOfTime
	for _, delta := range stream.deltas {
		if delta.DeletesStream() {
			return
		}
		chunks := delta.Chunks()
		for index := range chunks {
			firstChunkTime = min(firstChunkTime, chunks[index].First)
		}
		if added.hasDeletions = added.hasDeletions || len(delta.Deletions()) > 0; delta.HasPoints() {
			added.addedCount += len(chunks) + 1
		}
	}
	changedHeight := 1
	for index := range tops {
		top := &tops[index]
		p.remainingBytes += int64(top.Length)
		if added.hasDeletions || firstChunkTime <= top.Last {
			changedHeight = max(changedHeight, int(top.Height))
		}
	}
	p.streams, p.remainingBytes = append(p.streams, added), p.remainingBytes+int64(changedHeight)*prefetchBytesPerLevel
}

// readBlobs returns the intact ones of the predicted blobs that are not cached. It may be called once.
func (p *batchPrefetch) readBlobs(ctx context.Context, storage *treeload.Storage) (map[treeformat.Pointer][]byte, error) {
	loader := &treeload.Loader{Store: storage, Ctx: ctx, SkipsCache: true, PrefetchedBlobs: map[treeformat.Pointer][]byte{}}
	for index := range p.streams {
		if err := admission.Yield(ctx); err != nil {
			return nil, err
		}
		p.predictTops(&storage.Shape, &p.streams[index])
	}
	for len(p.needed) > 0 {
		if err := p.readRound(loader); err != nil {
			return nil, err
		}
		for index := range p.streams {
			if err := admission.Yield(ctx); err != nil {
				return nil, err
			}
			p.predictNextLevel(loader, &p.streams[index])
		}
		paths := p.rollupPaths
		p.rollupPaths = nil
		for _, path := range paths {
			content, _ := loader.FindCached(path.entry)
			p.descendRollups(content.Children, path.time)
		}
	}
	p.streams = nil
	return loader.PrefetchedBlobs, nil
}

// readRound moves needed into loader.
func (p *batchPrefetch) readRound(loader *treeload.Loader) error {
	var missing []*treeformat.Pointer
	for _, blob := range p.needed {
		if loader.PrefetchedBlobs[*blob] == nil && int64(blob.Length) <= p.remainingBytes && !loader.Store.IsCached(blob) {
			missing, p.remainingBytes = append(missing, blob), p.remainingBytes-int64(blob.Length)
		}
	}
	p.needed = p.needed[:0]
	copies, err := loader.Store.Blobs.ReadCopies(loader.Ctx, missing)
	for index, data := range copies {
		if data != nil {
			loader.PrefetchedBlobs[*missing[index]] = data
		}
	}
	return err
}

func (p *batchPrefetch) predictTops(shape *treeformat.Shape, stream *streamPrefetch) {
	tops := stream.stored.Tops
	stream.firstTime = series.EndOfTime
	for _, delta := range stream.deltas {
		stream.firstTime = min(stream.firstTime, delta.FindFirstTime())
	}
	var candidates candidateList
	candidates.addSiblings(shape, tops, series.AllTime)
	p.selectChanged(stream, &candidates)
	last := &tops[len(tops)-1]
	if !slices.Contains(stream.changed.entries, last) {
		stream.addedCount = 0
	} else if len(tops) > 1 && stream.addedCount > 0 {
		// If the previous flush has replaced both lowest tops, this one probably does. They are adjacent.
		if previous := &tops[len(tops)-2]; previous.Object == last.Object && !slices.Contains(stream.changed.entries, previous) {
			p.needed = append(p.needed, &previous.Pointer)
		}
	}
}

func (p *batchPrefetch) predictNextLevel(loader *treeload.Loader, stream *streamPrefetch) {
	shape, tops := &loader.Store.Shape, stream.stored.Tops
	var candidates candidateList
	var growing []treeformat.Entry
	for index, node := range stream.changed.entries {
		if content, isLoaded := loader.FindCached(node); isLoaded {
			candidates.addSiblings(shape, content.Children, stream.changed.intervals[index])
			if node == &tops[stream.growingIndex] {
				growing = content.Children
			}
		}
	}
	p.selectChanged(stream, &candidates)
	if stream.addedCount == 0 {
		return
	}
	top, addedCount := &tops[stream.growingIndex], stream.addedCount
	if stream.addedCount = 0; stream.growingIndex == 0 {
		return
	}
	if growing == nil {
		content, _ := loader.FindCached(top)
		growing = content.Children
	}
	splitLimit := shape.MaxChildren[min(top.Height-1, 2)]
	edgeLimit := splitLimit
	if top.Height == treeformat.MaxEdgeHeight {
		edgeLimit = shape.MaxEdgeChildren
	}
	if childCount := len(growing) + addedCount; childCount > edgeLimit {
		stream.growingIndex--
		stream.addedCount = 2 * childCount / splitLimit
		if next := &tops[stream.growingIndex]; !slices.Contains(stream.changed.entries, next) {
			p.needed = append(p.needed, &next.Pointer)
		}
	}
}

// selectChanged adds the candidates that the deltas of stream change to needed, and replaces stream.changed.
func (p *batchPrefetch) selectChanged(stream *streamPrefetch, candidates *candidateList) {
	if stream.changed = (candidateList{}); len(candidates.entries) == 0 {
		return
	}
	var deletions treeread.DeletionSet
	if tops := stream.stored.Tops; !stream.hasDeletions && stream.firstTime > tops[len(tops)-1].Last {
		candidates.markTimes([]int64{stream.firstTime})
	} else {
		tailBuffer := versionBuffers.Get().(*multirun.Points)
		defer versionBuffers.Put(tailBuffer)
		changes := treeread.NewOverlayIn(tailBuffer, stream.deltas)
		if deletions = changes.Deletions; candidates.markWrites(changes.Layers) != nil {
			return // The update reports that.
		}
	}
	previousCount := len(p.needed)
	for index, candidate := range candidates.entries {
		someDeleted, allDeleted := deletions.FindCoverage(&candidate.Summary, treeread.TreePriority)
		if allDeleted || !someDeleted && !candidates.isMarked[index] {
			continue
		}
		p.needed = append(p.needed, new(candidate.Pointer)) // The copy does not keep the siblings in memory.
		if changed := &stream.changed; candidate.Height > 0 {
			changed.entries, changed.intervals = append(changed.entries, candidate), append(changed.intervals, candidates.intervals[index])
		}
	}
	if len(p.needed)-previousCount > maxPrefetchedWidth {
		p.needed, stream.changed = p.needed[:previousCount], candidateList{}
	}
}
