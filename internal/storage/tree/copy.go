package tree

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxCopiedPoints limits one call of Copy, to about 4 GB.
	maxCopiedPoints = 1 << 31
	// maxCopiedNodes is the number of bottom nodes of one stream that Copy reads at once.
	maxCopiedNodes = 8
	// A rollup has about the size of pointsPerRollup stored points.
	pointsPerRollup = 12
)

// CopySelection says what Copy copies.
type CopySelection struct {
	Accepts  func(series.Stream) bool
	Interval series.Interval
}

// rangeCopy is the selected part of one range.
type rangeCopy struct {
	root     treeformat.RangeRoot
	metadata []series.Stream
	streams  treeformat.Catalog
}

// streamCopy copies the part of a tree that lies in an interval.
type streamCopy struct {
	loader   *treeload.Loader
	writer   draftWriter
	interval series.Interval
	stream   *treeformat.CatalogStream
	// hasRollups says that the entries are of the stream's tree of rollups.
	hasRollups bool
}

// Copy stores the selected data of each root in the objects objectPrefix-0, objectPrefix-1, ...
// It returns roots that reach only those. That of a range without a selected stream has only its version.
func (s *Store) Copy(ctx context.Context, objectPrefix string, roots [][]byte, selection CopySelection,
) (copies [][]byte, cost series.SnapshotCost, err error) {
	objects, store := &copyObjects{Store: s.Blobs.Objects}, *s
	store.Blobs.Objects = objects
	f := newFlush(ctx, store, objectPrefix, nil, FlushHooks{})
	defer f.cancel(nil)
	f.uploader.announce.Do(func() {}) // The garbage collector does not manage these objects.

	ranges := make([]rangeCopy, len(roots))
	err = s.Executor.ForEach(len(roots), treeload.MaxConcurrentRanges, func(index int) (err error) {
		ranges[index], err = f.selectStreams(roots[index], selection.Accepts)
		return err
	})
	if err == nil {
		err = f.copyTrees(ranges, selection.Interval)
	}
	if err != nil {
		return nil, cost, err
	}
	copies = make([][]byte, len(roots))
	for index, copied := range ranges {
		copies[index] = f.writeCopiedRoot(copied)
		cost.Add(copied.streams.CountContent())
	}
	f.uploader.closeObject(&f.uploader.open[longLived])
	if f.uploader.waitForUploads(f.skipped); len(f.skipped) > 0 {
		return nil, cost, f.skipped.Unwrap()
	}
	cost.SizeBytes = objects.storedBytes.Load()
	return copies, cost, nil
}

func (f *flush) selectStreams(encodedRoot []byte, accepts func(series.Stream) bool) (selected rangeCopy, err error) {
	if selected.root, err = treeformat.ParseRoot(encodedRoot); err != nil {
		return selected, err
	}
	selected.metadata, err = f.store.ListStreams(f.ctx, treeread.RangeState{Root: encodedRoot}, accepts)
	if err != nil || len(selected.metadata) == 0 {
		return selected, err
	}
	stored, err := f.store.NewLoader(f.ctx).LoadCatalog(&selected.root)
	selected.streams = slices.DeleteFunc(slices.Clone(stored), func(stream treeformat.CatalogStream) bool {
		return treeread.FindMetadata(selected.metadata, stream.ID) == nil
	})
	return selected, err
}

// copyTrees replaces the tops of each stream by their copies.
func (f *flush) copyTrees(ranges []rangeCopy, interval series.Interval) error {
	var copies []streamCopy
	for _, selected := range ranges {
		update := &RangeUpdate{Range: selected.root.RangeIndex}
		for index := range selected.streams {
			stream := &selected.streams[index]
			copies = append(copies, streamCopy{f.store.NewLoader(f.ctx), f.newDraftWriter(update, stream.ID), interval, stream, false})
		}
	}
	var pointCount atomic.Uint64
	err := f.store.Executor.ForEach(len(copies), maxConcurrentStreams, func(index int) error {
		count, err := copies[index].estimatePointCount(copies[index].stream.Tops)
		if pointCount.Add(count+copies[index].estimateRollupCost()) > maxCopiedPoints {
			return series.Errorf(series.CodeTooLarge,
				"a partial snapshot copies at most %d points on each node; select less, or create a whole snapshot", maxCopiedPoints)
		}
		return err
	})
	if err != nil {
		return err
	}
	return f.store.Executor.ForEach(len(copies), maxConcurrentStreams, func(index int) error {
		tops, err := copies[index].copyEntries(copies[index].stream.Tops)
		copies[index].stream.Tops, copies[index].stream.Latest = unwrapDrafts(tops), treeformat.LatestPoint{}
		if err != nil {
			return err
		}
		return copies[index].copyRollups()
	})
}

// estimateRollupCost returns the number of points that are about as large as the selected rollups.
func (c *streamCopy) estimateRollupCost() (pointCount uint64) {
	for _, top := range c.selectEntries(c.stream.Expiry.GetRollups()) {
		span := uint64(min(top.Last, c.interval.End) - max(top.First, c.interval.Start))
		pointCount += min(top.Count, span/uint64(c.stream.Expiry.Width)+1) * pointsPerRollup
	}
	return pointCount
}

func (c *streamCopy) copyRollups() error {
	if c.stream.Expiry == nil {
		return nil
	}
	c.hasRollups, c.stream.Expiry = true, treeformat.NewExpiry(c.stream.Expiry)
	tops, err := c.copyEntries(c.stream.Expiry.Rollups)
	c.stream.Expiry.Rollups = unwrapDrafts(tops)
	return err
}

func (f *flush) writeCopiedRoot(copied rangeCopy) []byte {
	if len(copied.streams) == 0 {
		if copied.root.Version == 0 {
			return nil
		}
		// Without the version, each earlier deletion of a stream would count as a change since the copy.
		return (&treeformat.RangeRoot{RangeIndex: copied.root.RangeIndex, Version: copied.root.Version}).Encode()
	}
	location := treeformat.Extent{RangeIndex: copied.root.RangeIndex, Height: treeformat.RootHeight}
	f.uploader.writeBlobs(longLived, []newBlob{
		{(&treeformat.CatalogBlob{Streams: copied.streams}).Encode(), location, &copied.root.Catalog},
		{treeformat.EncodeMetadata(copied.metadata), location, &copied.root.Metadata},
	})
	copied.root.CatalogCopy = treeformat.Pointer{} // It belongs to the original's catalog.
	copied.root.Marks, copied.root.IsIndexed = treeformat.Pointer{}, false
	return copied.root.Encode()
}

func (c *streamCopy) selectEntries(entries []treeformat.Entry) []treeformat.Entry {
	return treewalk.SelectOverlapping(entries, c.interval.Start, c.interval.End-1)
}

func (c *streamCopy) containsEntry(subtree *treeformat.Entry) bool {
	return subtree.First >= c.interval.Start && subtree.Last < c.interval.End
}

// estimatePointCount counts all points of the bottom nodes that overlap the interval.
func (c *streamCopy) estimatePointCount(entries []treeformat.Entry) (pointCount uint64, _ error) {
	for _, subtree := range c.selectEntries(entries) {
		count := subtree.Count
		if subtree.Height > 1 && !c.containsEntry(&subtree) {
			children, err := c.loader.LoadChildren(&subtree)
			if err == nil {
				count, err = c.estimatePointCount(children)
			}
			if err != nil {
				return 0, err
			}
		}
		pointCount += count
	}
	return pointCount, nil
}

// copyEntries returns a stored subtree for each of entries that has a point in the interval.
func (c *streamCopy) copyEntries(entries []treeformat.Entry) ([]draft, error) {
	entries = c.selectEntries(entries)
	sources := make([]*treeformat.Entry, len(entries))
	for index := range entries {
		sources[index] = &entries[index]
	}
	contents, err := c.loader.LoadEntries(sources, false)
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	copies, limit := make([]draft, len(entries)), 1
	if entries[0].Height == 1 {
		limit = maxCopiedNodes
	}
	err = c.loader.Store.Executor.ForEach(len(entries), limit, func(index int) (err error) {
		copies[index], err = c.copyEntry(sources[index], contents[index])
		return err
	})
	copies = slices.DeleteFunc(copies, func(copied draft) bool { return copied.Count == 0 })
	if err == nil && len(copies) > 0 {
		c.writer.writeSubtrees(copies, 0)
	}
	return copies, err
}

// copyEntry returns the zero draft if source has no point in the interval.
func (c *streamCopy) copyEntry(source *treeformat.Entry, loaded treeload.Content) (draft, error) {
	if source.Height > 0 {
		children, err := c.copyEntries(loaded.Children)
		if err != nil || len(children) == 0 {
			return draft{}, err
		}
		return newNodeDraft(children), nil
	}
	if c.containsEntry(source) {
		return newLeafDraft(&source.Summary, loaded.Block), nil
	}
	if c.hasRollups {
		rollups, err := rollup.Decode(loaded.Block, nil)
		rollups = slices.DeleteFunc(rollups, func(next rollup.Rollup) bool { return next.Last < c.interval.Start || next.First >= c.interval.End })
		if len(rollups) == 0 {
			return draft{}, err
		}
		return newLeafDraft(new(rollup.Summarize(rollups)), rollup.Encode(rollups)), nil
	}
	points, err := treeread.Part{Entry: source, Block: loaded.Block}.DecodeVersions(multirun.Points{}, true)
	if points = points.Clip(c.interval); err != nil || len(points.Times) == 0 {
		return draft{}, err
	}
	chunk := memtable.NewChunk(points)
	return newLeafDraft(&chunk.Summary, chunk.Block), nil
}

// copyObjects counts the bytes that it stores.
type copyObjects struct {
	objectstore.Store
	storedBytes atomic.Uint64
}

func (o *copyObjects) Put(ctx context.Context, name string, data []byte) error {
	o.storedBytes.Add(uint64(len(data)))
	return o.Store.Put(ctx, name, data)
}
