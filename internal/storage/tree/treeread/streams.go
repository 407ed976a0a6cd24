package treeread

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

const (
	// Fewer than minSharedTargets streams read their own trees. A cursor can then also read nodes together with their leaves.
	minSharedTargets = 8
	// DefaultMaxGroupBytes is that of a new treeload.Storage.
	DefaultMaxGroupBytes = 16 << 20
	// maxExtraGroups bounds the groups of this process that run beside the first of their call.
	maxExtraGroups = 8
	// minEntryBytes estimates the number of children from the size of a node.
	minEntryBytes = 48
)

var extraGroupCount atomic.Int32

// Target is one stream of VisitStreams.
type Target struct {
	State    RangeState
	ID       series.StreamID
	Interval series.Interval
	// Threshold, if not nil, replaces the value of Access.Threshold.
	Threshold *float64
}

// StreamVisitor receives an empty reader for a stream that does not exist. See OpenStream for pending mutations.
type StreamVisitor func(ctx context.Context, index int, reader *Reader, exists bool) error

// traversal is one call of VisitStreams.
type traversal struct {
	store   *StreamStore
	targets []Target
	access  Access
	visit   StreamVisitor
}

// traversedStream is the state of a traversal for one target.
type traversedStream struct {
	index  int
	stored *storedRange
	frontier
	// heldBytes is the memory of what the frontier has loaded.
	heldBytes  int
	isFinished bool
}

// VisitStreams calls visit once for each of targets, concurrently, in any order and as a task of package admission.
// It returns the first error. It first reads what access predicts of all trees together, one level at a time,
// so that the requests follow the bytes and not the streams. Its memory does not depend on the number of points.
func (s *StreamStore) VisitStreams(ctx context.Context, targets []Target, access Access, visit StreamVisitor) error {
	t := &traversal{store: s, targets: targets, access: access, visit: visit}
	return admission.Run(ctx, 1, func(ctx context.Context, _ int) error {
		streams, err := t.openStreams(ctx)
		if err != nil {
			return err
		}
		return t.traverseGroup(ctx, streams)
	})
}

// PreloadMetadata caches the names and tags of states with few requests, for later calls of ListStreams.
// A query usually follows, so the catalogs of the ranges whose names are not cached are read in the same round trip.
func (s *StreamStore) PreloadMetadata(ctx context.Context, states []RangeState) error {
	var roots []*treeformat.RangeRoot
	for _, state := range states {
		if root, err := treeformat.ParseRoot(state.Root); err == nil && !s.IsCached(&root.Metadata) { // ListStreams reports the error.
			roots = append(roots, &root)
		}
	}
	group, groupContext := s.Executor.NewGroupWithContext(ctx)
	if len(roots) >= minSharedTargets {
		group.Go(func() error {
			_, _ = s.NewLoader(groupContext).LoadCatalogs(roots) // A query that needs them reports the error.
			return nil
		})
	}
	group.Go(func() error {
		_, err := s.NewLoader(groupContext).LoadMetadataLists(roots)
		return err
	})
	return group.Wait()
}

// openStreams returns the streams in the order in which a flush writes them.
func (t *traversal) openStreams(ctx context.Context) ([]traversedStream, error) {
	streams, ranges := make([]traversedStream, len(t.targets)), map[string]*storedRange{}
	var distinctRanges []*storedRange
	for index := range t.targets {
		encodedRoot := t.targets[index].State.Root
		stored := ranges[string(encodedRoot)]
		if stored == nil {
			stored = new(storedRange)
			var err error
			if stored.root, err = treeformat.ParseRoot(encodedRoot); err != nil {
				return nil, err
			}
			ranges[string(encodedRoot)], distinctRanges = stored, append(distinctRanges, stored)
		}
		streams[index] = traversedStream{index: index, stored: stored, isFinished: true}
	}
	if err := t.loadRangeBlobs(t.store.NewLoader(ctx), distinctRanges); err != nil {
		return nil, err
	}
	if len(streams) < minSharedTargets || !t.access.readsTrees() {
		return streams, nil
	}
	for index := range streams {
		target, stream := &t.targets[index], &streams[index]
		if stream.stored.catalog == nil || t.access.Kind == AccessNearest && t.access.Time == series.EndOfTime && stream.stored.root.IsIndexed {
			continue // An indexed catalog has the latest points.
		}
		listed := stream.stored.catalog.Streams.FindStream(target.ID)
		if listed != nil && !t.hasLatestPoint(target, listed) && (t.access.Kind != AccessConflicts || hasConflictingEntry(listed.Tops)) {
			stream.frontier, stream.isFinished = newFrontier(listed.Tops, t.access.getInterval(target)), false
		}
	}
	compareRanges := func(a, b traversedStream) int { return cmp.Compare(a.stored.root.RangeIndex, b.stored.root.RangeIndex) }
	if !slices.IsSortedFunc(streams, compareRanges) {
		slices.SortStableFunc(streams, compareRanges)
	}
	return streams, nil
}

// loadRangeBlobs omits what is damaged. A reader then tries the second copy, or reports the damage.
func (t *traversal) loadRangeBlobs(loader *treeload.Loader, ranges []*storedRange) error {
	roots := make([]*treeformat.RangeRoot, len(ranges))
	for index, stored := range ranges {
		roots[index] = &stored.root
	}
	catalogs, err := loader.LoadCatalogs(roots)
	lists := make([]*[]series.Stream, len(ranges))
	if err == nil && (t.access.Kind == AccessMetadata || t.access.NeedsMetadata && len(t.targets) >= minSharedTargets) {
		lists, err = loader.LoadMetadataLists(roots)
	}
	for index, stored := range ranges {
		stored.catalog, stored.metadata = catalogs[index], lists[index]
	}
	return err
}

// hasLatestPoint predicts that the catalog or the buffer answers a search for the last point.
func (t *traversal) hasLatestPoint(target *Target, listed *treeformat.CatalogStream) bool {
	isAfterTree := t.access.Kind == AccessNearest && len(listed.Tops) > 0 && t.access.Time > listed.Tops[len(listed.Tops)-1].Last
	return isAfterTree && (listed.Latest.IsKnown || len(target.State.Deltas[target.ID]) > 0)
}

// traverseGroup descends until a level needs too much memory, and then divides the streams.
func (t *traversal) traverseGroup(ctx context.Context, streams []traversedStream) error {
	var loads []treeload.EntryLoad
	loadCounts, sizes := make([]int, len(streams)), make([]int, len(streams))
	for {
		totalBytes := 0
		loads = loads[:0]
		for index := range streams {
			if err := admission.Yield(ctx); err != nil {
				return err
			}
			if totalBytes > t.store.MaxGroupBytes {
				loads = loads[:0] // Only the sizes will be used.
			}
			previousCount := len(loads)
			loads, sizes[index] = t.appendLoads(loads, &streams[index])
			loadCounts[index], totalBytes = len(loads)-previousCount, totalBytes+sizes[index]
		}
		if totalBytes == 0 {
			return t.visitWithRollups(ctx, streams)
		}
		if totalBytes > t.store.MaxGroupBytes && len(streams) > 1 {
			return t.divideGroup(ctx, streams, sizes)
		}
		if err := t.store.NewLoader(ctx).LoadMany(loads); err != nil {
			return err
		}
		remaining := loads
		for index := range streams {
			if stream, count := &streams[index], loadCounts[index]; count > 0 {
				// The query itself reports damage, if it needs that part.
				stream.isFinished, remaining = !stream.applyLoads(remaining[:count]), remaining[count:]
				stream.heldBytes += sizes[index]
			}
		}
	}
}

// appendLoads appends the next level of a stream, and estimates its memory.
func (t *traversal) appendLoads(loads []treeload.EntryLoad, stream *traversedStream) (_ []treeload.EntryLoad, sizeBytes int) {
	if stream.isFinished {
		return loads, 0
	}
	if t.access.Kind == AccessNearest {
		stream.widenToNearest(t.access.Time, t.access.Direction)
	}
	rule, firstIndex := t.access.getDescent(stream.interval, t.targets[stream.index].Threshold), len(loads)
	var start int64
	var overlapCount int
	var pointCount uint64
	for _, part := range stream.parts {
		if !part.Overlaps(stream.interval) {
			continue
		}
		if overlapCount++; overlapCount == 1 {
			start = max(part.First, stream.interval.Start)
		} else if !rule.readAhead.allows(pointCount, uint64(part.First-start)) || stream.heldBytes+sizeBytes >= maxBatchBytes {
			break
		} else {
			pointCount += part.Count
		}
		if part.Block == nil && rule.needsEntry(part.Entry) {
			loads = append(loads, treeload.EntryLoad{Entry: part.Entry, Interval: stream.interval})
			sizeBytes += estimateContentBytes(part.Entry, stream.interval)
		}
	}
	for index := firstIndex; index < len(loads); index++ {
		loads[index].IsCached = t.access.Kind != AccessPoints || len(loads)-firstIndex <= maxCachedScanSize
	}
	stream.isFinished = sizeBytes == 0
	return loads, sizeBytes
}

func estimateContentBytes(entry *treeformat.Entry, interval series.Interval) int {
	if entry.Height == 0 {
		return int(entry.Length)
	}
	overlap := series.Interval{Start: max(entry.First, interval.Start), End: min(entry.Last+1, interval.End)}
	fraction := min(getSpan(overlap)/getSpan(series.Interval{Start: entry.First, End: entry.Last + 1}), 1)
	return (3 + int(fraction*float64(entry.Length/minEntryBytes))) * partBytes
}

// divideGroup traverses consecutive streams whose sizes fit in a group, and overlaps the round trips of several groups.
func (t *traversal) divideGroup(ctx context.Context, streams []traversedStream, sizes []int) error {
	var groups [][]traversedStream
	for start, end, sizeBytes := 0, 1, sizes[0]; start < len(streams); end++ {
		if end == len(streams) || sizeBytes+sizes[end] > t.store.MaxGroupBytes {
			groups, start, sizeBytes = append(groups, streams[start:end]), end, 0
		}
		if end < len(streams) {
			sizeBytes += sizes[end]
		}
	}
	workerCount := 1
	for ; workerCount < len(groups) && !t.store.Executor.IsSerial; workerCount++ {
		if extraGroupCount.Add(1) > maxExtraGroups {
			extraGroupCount.Add(-1)
			break
		}
	}
	defer extraGroupCount.Add(int32(1 - workerCount))
	var nextIndex atomic.Int64
	return admission.RunBulk(ctx, workerCount, func(ctx context.Context, _ int) (err error) {
		for index := nextIndex.Add(1) - 1; index < int64(len(groups)) && err == nil; index = nextIndex.Add(1) - 1 {
			err = t.traverseGroup(ctx, groups[index])
		}
		return err
	})
}

func (t *traversal) visitGroup(ctx context.Context, streams []traversedStream) error {
	return admission.Run(ctx, len(streams), func(ctx context.Context, position int) error {
		stream := streams[position]
		streams[position].frontier = frontier{} // The list outlives this group.
		target := &t.targets[stream.index]
		reader, err := t.store.openStream(ctx, target.State, target.ID, stream.stored, stream.frontier, &t.access, target.Interval)
		exists := err == nil
		if series.HasCode(err, series.CodeNotFound) {
			reader = t.store.OpenEmptyStream()
		} else if err != nil {
			return err
		}
		return t.visit(ctx, stream.index, reader, exists)
	})
}
