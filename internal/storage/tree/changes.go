package tree

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// Unflushed points that are at most maxChangeGap apart are reported as one interval.
const maxChangeGap = uint64(time.Second)

// maxSparseChunks limits the unflushed chunks with larger gaps that start within one Changes. Each of their points can be an interval.
const maxSparseChunks = 4

var allTimes = []series.Interval{series.AllTime}

// Changes describes the mutations of a stream after a version. It may also cover earlier ones.
type Changes struct {
	// Interval is the part of the stream that is described.
	Interval series.Interval
	// DeletesStream reports that the whole stream was deleted, before DeletedIntervals.
	DeletesStream bool
	// DeletedIntervals are disjoint and in time order. They can contain points that were not deleted, and exceed Interval.
	DeletedIntervals []series.Interval

	store     *Store
	since     treeformat.Version
	tops      []treeformat.Entry
	layers    []treeread.Layer
	deletions treeformat.StreamDeletions
	// covered holds further intervals that count as changed.
	covered []series.Interval
	// Only the writes in these intervals count.
	flushedBounds, unflushedBounds []series.Interval
}

// StampVersions locates a stamp among the versions of a range.
type StampVersions struct {
	// Since has no change after the stamp.
	Since treeformat.Version
	// Committed precedes Since. A flush takes its stamp before it commits, so an earlier
	// search from the same stamp can have reported the changes after Committed as unflushed.
	Committed treeformat.Version
}

// ResolveStamp returns the versions of root's range at a stamp. It fails with
// series.CodeNotFound if the range has forgotten deletions or tags after that stamp.
func (s *Store) ResolveStamp(ctx context.Context, root []byte, after stamp.Stamp) (StampVersions, error) {
	_, stored, err := s.LoadRoot(ctx, root)
	if err != nil {
		return StampVersions{}, err
	}
	since := stored.History.FindVersion(func(marked stamp.Stamp) bool { return !after.Before(marked) })
	if since < stored.History.Horizon {
		return StampVersions{}, series.Errorf(series.CodeNotFound, "the cursor has expired: later deletions or changes of tags are no longer recorded")
	}
	return StampVersions{Since: since, Committed: stored.History.FindVersionBefore(since)}, nil
}

// FindFlushedDeletions returns the streams of which root records a deletion of any kind after since.
func (s *Store) FindFlushedDeletions(ctx context.Context, root []byte, since treeformat.Version) (map[series.StreamID]bool, error) {
	_, stored, err := s.LoadRoot(ctx, root)
	if err != nil {
		return nil, err
	}
	hasDeletion := map[series.StreamID]bool{}
	for id, deletions := range stored.History.Deletions {
		if deletions.GetNewestVersion() > since {
			hasDeletion[id] = true
		}
	}
	return hasDeletion, nil
}

// ListDeletedStreams returns the streams that were deleted after since, in the order of their IDs. They may
// exist again. They have no tags, and no name if that is unknown. state must have no pending mutations.
func (s *Store) ListDeletedStreams(ctx context.Context, state treeread.RangeState, since treeformat.Version) (streams []series.Stream, _ error) {
	state, err := s.ResolveDeferredIdentities(ctx, state)
	if err != nil {
		return nil, err
	}
	root, stored, err := s.LoadRoot(ctx, state.Root)
	if err != nil {
		return nil, err
	}
	names, err := s.findDeletedNames(ctx, &root, stored.History, state.Deltas)
	if err != nil {
		return nil, err
	}
	for id, deletions := range stored.History.Deletions {
		if deletions.StreamVersion > since {
			names[id] = cmp.Or(names[id], deletions.Name)
		}
	}
	for id, name := range names {
		streams = append(streams, series.Stream{ID: id, Name: name})
	}
	slices.SortFunc(streams, func(a, b series.Stream) int { return treeformat.CompareIDs(a.ID, b.ID) })
	return streams, nil
}

// findDeletedNames returns the name, which may be empty, of each stream that deltas delete.
func (s *Store) findDeletedNames(
	ctx context.Context, root *treeformat.RangeRoot, history treeformat.ChangeHistory, deltas map[series.StreamID][]memtable.Delta,
) (map[series.StreamID]string, error) {
	names := map[series.StreamID]string{}
	for id, streamDeltas := range deltas {
		if slices.ContainsFunc(streamDeltas, memtable.Delta.DeletesStream) {
			names[id] = cmp.Or(findDescribedName(streamDeltas), history.Deletions[id].Name)
		}
	}
	if len(names) == 0 {
		return names, nil
	}
	metadata, err := s.NewLoader(ctx).LoadMetadata(root)
	for id, name := range names {
		if stored := treeread.FindMetadata(metadata, id); stored != nil {
			names[id] = cmp.Or(stored.Name, name)
		}
	}
	return names, err
}

func findDescribedName(deltas []memtable.Delta) string {
	for index := range deltas {
		if name := deltas[index].KnownName(); name != "" {
			return name
		}
	}
	return ""
}

// OpenChanges returns the changes of a stream, which need not exist, in interval.
// If state has many pending mutations or sparse unflushed points, the result describes only a prefix of interval.
func (s *Store) OpenChanges(
	ctx context.Context, state treeread.RangeState, id series.StreamID, since treeformat.Version, interval series.Interval,
) (*Changes, error) {
	if err := interval.Validate(); err != nil {
		return nil, err
	}
	state, err := s.PageDeferredDeltas(ctx, state, id)
	if err != nil {
		return nil, err
	}
	deltas, interval, err := readDeltas(ctx, state, id, interval)
	if err != nil {
		return nil, err
	}
	root, stored, err := s.LoadRoot(ctx, state.Root)
	if err != nil {
		return nil, err
	}
	if deltas, err = s.PrependDeferredDeltas(ctx, &root, id, deltas); err != nil {
		return nil, err
	}
	unflushed, deletions := treeread.NewOverlay(deltas), stored.History.Deletions[id]
	changes := &Changes{Interval: interval, store: s, since: since, layers: unflushed.Layers, deletions: deletions}
	changes.LimitWrites(allTimes, allTimes)
	if stream := stored.Streams.FindStream(id); stream != nil {
		changes.tops = stream.Tops
	}
	// A leaf that is as old as since proves that no forgotten deletion concerned this stream.
	hasOldLeaf := slices.ContainsFunc(changes.tops, func(top treeformat.Entry) bool { return top.Versions.Oldest <= since })
	isUnknown := since > root.Version || (since < stored.History.Horizon && !hasOldLeaf)
	changes.DeletesStream = unflushed.DeletesStream || deletions.StreamVersion > since || isUnknown
	changes.DeletedIntervals = deletions.ListIntervalsAfter(since)
	for _, deleted := range unflushed.Deletions {
		changes.DeletedIntervals = append(changes.DeletedIntervals, deleted.Interval)
	}
	changes.DeletedIntervals = intervalset.Merge(changes.DeletedIntervals)
	if !changes.DeletesStream {
		changes.Interval.End = findSparseChunkLimit(unflushed.Layers, interval)
	}
	return changes, nil
}

// findSparseChunkLimit returns the end of the prefix of interval that maxSparseChunks permits.
func findSparseChunkLimit(layers []treeread.Layer, interval series.Interval) int64 {
	var starts []int64
	for _, current := range layers {
		for _, chunk := range current.Parts {
			if chunk.MaxGap > maxChangeGap && chunk.First > interval.Start && chunk.First < interval.End {
				starts = append(starts, chunk.First)
			}
		}
	}
	if len(starts) <= maxSparseChunks {
		return interval.End
	}
	slices.Sort(starts)
	return starts[maxSparseChunks]
}

// CoverDeletionsAfter makes VisitIntervals also cover what was deleted after an older version.
func (c *Changes) CoverDeletionsAfter(older treeformat.Version) {
	c.covered = c.deletions.ListIntervalsAfter(older)
	if c.deletions.StreamVersion > older {
		c.covered = []series.Interval{series.AllTime}
	}
}

// LimitWrites makes VisitIntervals omit the writes in the tree outside flushed, and the other writes outside unflushed. It still covers
// all that is deleted. Each argument is disjoint and in time order.
func (c *Changes) LimitWrites(flushed, unflushed []series.Interval) {
	c.flushedBounds, c.unflushedBounds = flushed, unflushed
}

// DependsOnFlushes reports whether an earlier root and the journal could give a result that does not cover this one.
// Only a stream with deletions can differ: flushes merge their tombstones and marks, and no journal has their undos.
func (c *Changes) DependsOnFlushes() bool {
	deletionVersion := c.deletions.GetNewestVersion()
	hasFlushedWrite := slices.ContainsFunc(c.tops, func(top treeformat.Entry) bool { return top.Versions.Newest > c.since })
	return deletionVersion > c.since || (deletionVersion > 0 && hasFlushedWrite)
}

// readDeltas returns the unflushed mutations of a stream, and the prefix of interval in which they are complete.
func readDeltas(
	ctx context.Context, state treeread.RangeState, id series.StreamID, interval series.Interval,
) (deltas []memtable.Delta, _ series.Interval, err error) {
	if state.Pending != nil && interval.Start < interval.End {
		request := treeread.SectionRequest{ID: id, Interval: interval, MaxBytes: treeread.DefaultMaxSectionBytes}
		deltas, interval, err = state.Pending.ReadSection(ctx, request)
	}
	return slices.Concat(deltas, state.Deltas[id]), interval, err
}

// VisitIntervals emits, in time order, disjoint parts of c.Interval that cover each
// write and deletion in it. It reads no leaf, and only the nodes that also have older leaves.
func (c *Changes) VisitIntervals(ctx context.Context, emit func(series.Interval) error) error {
	union := intervalUnion{bounds: c.Interval, emit: emit}
	if c.DeletesStream {
		union.queued = []series.Interval{series.AllTime}
		return union.finish()
	}
	written, err := listWrittenIntervals(c.layers, c.Interval)
	if err != nil {
		return err
	}
	union.queued = slices.Concat(c.DeletedIntervals, c.covered)
	for _, bounds := range c.unflushedBounds {
		union.queued = append(union.queued, intervalset.Clip(written, bounds)...)
	}
	union.queued = intervalset.Merge(union.queued)
	search := changeSearch{loader: c.store.NewLoader(ctx), since: c.since, bounds: intervalset.Clip(c.flushedBounds, c.Interval), union: &union}
	if err := search.visitEntries(c.tops); err != nil {
		return err
	}
	return union.finish()
}

// listWrittenIntervals covers the points of layers in bounds.
func listWrittenIntervals(layers []treeread.Layer, bounds series.Interval) (intervals []series.Interval, err error) {
	var decoded series.Points
	for _, current := range layers {
		intervals = appendPointIntervals(intervals, current.Points.Times, bounds)
		for _, chunk := range current.Parts {
			if chunk.Last < bounds.Start || chunk.First >= bounds.End {
				continue
			}
			if chunk.MaxGap <= maxChangeGap {
				intervals = append(intervals, series.Interval{Start: chunk.First, End: chunk.Last + 1})
				continue
			}
			if decoded, err = chunk.Decode(decoded); err != nil {
				return nil, err
			}
			intervals = appendPointIntervals(intervals, decoded.Times, bounds)
		}
	}
	return intervalset.MergeNearby(intervals, maxChangeGap-1), nil
}

func appendPointIntervals(intervals []series.Interval, times []int64, bounds series.Interval) []series.Interval {
	first, _ := slices.BinarySearch(times, bounds.Start)
	end, _ := slices.BinarySearch(times, bounds.End)
	times = times[first:end]
	for index, time := range times {
		if index == 0 || uint64(time-times[index-1]) > maxChangeGap {
			intervals = append(intervals, series.Interval{Start: time})
		}
		intervals[len(intervals)-1].End = time + 1
	}
	return intervals
}

// changeSearch adds the runs of consecutive leaves that are newer than since to union.
type changeSearch struct {
	loader *treeload.Loader
	since  treeformat.Version
	// bounds is disjoint and in time order.
	bounds []series.Interval
	union  *intervalUnion
	// runEnd, if not nil, is the end of the previous leaf, which was newer.
	runEnd *int64
}

func (s *changeSearch) visitEntries(entries []treeformat.Entry) error {
	var mixed []*treeformat.Entry
	for index := range entries {
		if current := &entries[index]; s.hasChange(current) && current.Versions.Oldest <= s.since {
			mixed = append(mixed, current)
		}
	}
	contents, err := s.loader.LoadEntries(mixed, false)
	for index := 0; index < len(entries) && err == nil; index++ {
		switch current := &entries[index]; {
		case !s.hasChange(current):
			s.runEnd = nil
		case current.Versions.Oldest <= s.since:
			err = s.visitEntries(contents[0].Children)
			contents = contents[1:]
		default:
			changed := series.Interval{Start: *cmp.Or(s.runEnd, &current.First), End: current.Last + 1}
			s.runEnd = &changed.End
			err = s.addRun(changed)
		}
	}
	return err
}

func (s *changeSearch) addRun(changed series.Interval) error {
	for _, bounds := range s.bounds {
		if part := intervalset.Intersect(changed, bounds); part.Start < part.End {
			if err := s.union.add(part); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *changeSearch) hasChange(subtree *treeformat.Entry) bool {
	return subtree.Versions.Newest > s.since && slices.ContainsFunc(s.bounds, subtree.Overlaps)
}
