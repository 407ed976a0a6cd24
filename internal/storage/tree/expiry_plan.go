package tree

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// One step summarizes about maxStepLeaves leaves of a stream, which is an hour at 120 Hz, into at most maxStepRollupLeaves leaves.
// All streams then advance together, so an old object becomes unreachable before a compaction would copy its remainder.
const (
	maxStepLeaves       = 512
	maxStepRollupLeaves = 16
)

// The nodes of maxPreloadedStreams share their requests, and stay in the cache until they are used.
const maxPreloadedStreams = 256

// Cutoffs is the retention rule of a stream at one time.
type Cutoffs struct {
	// The points before PointsBefore expire. Those from StatisticsBefore on leave rollups.
	PointsBefore, StatisticsBefore int64
	// Width is that of the rollups, and divides both times. It is 0 if they are equal.
	Width int64
}

// NewCutoffs returns those that keep nothing before end.
func NewCutoffs(end int64) Cutoffs { return Cutoffs{PointsBefore: end, StatisticsBefore: end} }

// ExpiryPolicy is the input of PlanExpiry.
type ExpiryPolicy struct {
	// GetCutoffs receives an empty name if that is unknown or damaged.
	GetCutoffs func(series.Stream) Cutoffs
	// ReadFlags returns the flagged times of each stream in an interval, or nil for one without status words.
	ReadFlags func(context.Context, []series.Stream, series.Interval) ([]*rollup.Flags, error)
	// AddsFlagDigests is that of rollup.Builder. Rollups then also count their conflicts, which needs the same format version.
	AddsFlagDigests bool
}

// expiringStream is a stream that has data before its cutoffs.
type expiringStream struct {
	series.Stream
	Cutoffs
	stored *treeformat.CatalogStream
	// interval covers the points that this step summarizes.
	interval series.Interval
}

// expiryPlanner is one call of PlanExpiry.
type expiryPlanner struct {
	store   *Store
	policy  ExpiryPolicy
	state   RangeState
	version treeformat.Version
	// streamError is the first error that has left out a stream.
	streamError error
}

// PlanExpiry passes to emit the next step for the streams of a root, in parts of bounded size. It reports whether later steps have
// further work. An error can concern only some streams, whose points then stay. It reads the points that it summarizes, so it must not delay a flush.
func (s *Store) PlanExpiry(ctx context.Context, encodedRoot []byte, policy ExpiryPolicy, emit func(ExpiryChanges) error) (hasMore bool, _ error) {
	root, streams, err := s.listExpiringStreams(ctx, encodedRoot, policy.GetCutoffs)
	if err != nil {
		return false, err
	}
	p := &expiryPlanner{store: s, policy: policy, state: RangeState{Root: encodedRoot}, version: root.Version}
	deletions := ExpiryChanges{}
	streams = slices.DeleteFunc(streams, func(stream *expiringStream) bool {
		if hasDataBefore(stream.stored.Tops, stream.StatisticsBefore) || stream.hasExpiredRollups() {
			deletions[stream.ID] = NewExpiryChange(stream.StatisticsBefore)
			deletions[stream.ID].base = &expiryBase{version: root.Version}
			hasMore = hasMore || stream.Width > 0
		}
		return deletions[stream.ID] != nil
	})
	if err := emit(deletions); err != nil || len(streams) == 0 {
		return hasMore, err
	}
	if err := RequireApplied(encodedRoot); err != nil { // The rollups would lack the deferred writes.
		return false, err
	}
	groups, err := p.groupByInterval(ctx, streams)
	if err != nil {
		return false, err
	}
	for _, interval := range slices.SortedFunc(maps.Keys(groups), compareIntervals) {
		for batch := range slices.Chunk(groups[interval], treeload.StreamsPerBatch) {
			changes := p.summarizeBatch(ctx, batch, interval)
			hasMore = hasMore || slices.ContainsFunc(batch, func(stream *expiringStream) bool {
				return changes[stream.ID] != nil && interval.End < stream.PointsBefore
			})
			if err := cmp.Or(ctx.Err(), emit(changes)); err != nil {
				return false, err
			}
		}
	}
	return hasMore, p.streamError
}

func compareIntervals(a, b series.Interval) int {
	return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End))
}

func hasDataBefore(tops []treeformat.Entry, end int64) bool {
	return len(tops) > 0 && tops[0].First < end
}

func (s *expiringStream) hasExpiredRollups() bool {
	rollups := s.stored.Expiry.GetRollups()
	return len(rollups) > 0 && hasDataBefore(rollups, rollup.AlignDown(s.StatisticsBefore, s.stored.Expiry.Width))
}

func (s *Store) listExpiringStreams(ctx context.Context, encodedRoot []byte, getCutoffs func(series.Stream) Cutoffs,
) (root treeformat.RangeRoot, streams []*expiringStream, _ error) {
	root, catalog, err := s.LoadRoot(ctx, encodedRoot)
	if err != nil {
		return root, nil, err
	}
	metadata, err := s.NewLoader(ctx).LoadMetadata(&root)
	if err != nil && !series.HasCode(err, series.CodeDataLoss) {
		return root, nil, err
	}
	for index := range catalog.Streams {
		stored := &catalog.Streams[index]
		stream := expiringStream{Stream: *cmp.Or(treeread.FindMetadata(metadata, stored.ID), &series.Stream{ID: stored.ID}), stored: stored}
		if stream.Cutoffs = getCutoffs(stream.Stream); hasDataBefore(stored.Tops, stream.PointsBefore) || stream.hasExpiredRollups() {
			streams = append(streams, new(stream))
		}
	}
	return root, streams, nil
}

// groupByInterval chooses the interval of each of streams. Those of one rate and age get the same one, and can share their reads.
func (p *expiryPlanner) groupByInterval(ctx context.Context, streams []*expiringStream) (map[series.Interval][]*expiringStream, error) {
	failures := make([]error, len(streams))
	var err error
	for start := 0; start < len(streams) && err == nil; start += maxPreloadedStreams {
		part := streams[start:min(start+maxPreloadedStreams, len(streams))]
		p.preloadSearches(ctx, part)
		err = p.store.Executor.ForEach(len(part), maxConcurrentStreams, func(index int) error {
			part[index].interval, failures[start+index] = p.chooseInterval(ctx, part[index])
			return ctx.Err()
		})
	}
	groups := map[series.Interval][]*expiringStream{}
	for index, stream := range streams {
		if p.streamError = cmp.Or(p.streamError, failures[index]); failures[index] == nil && stream.interval.Start < stream.interval.End {
			groups[stream.interval] = append(groups[stream.interval], stream)
		}
	}
	return groups, err
}

// preloadSearches caches the nodes that chooseInterval will read, one level of all streams at a time. It does not predict late points.
func (p *expiryPlanner) preloadSearches(ctx context.Context, streams []*expiringStream) {
	var searches []pointSearch
	for _, stream := range streams {
		for _, leafCount := range []uint64{maxStepLeaves, maxStepRollupLeaves} {
			searches = append(searches, pointSearch{stream.stored.Tops, series.MinTime, leafCount * uint64(p.store.Shape.LeafPoints)})
		}
	}
	for len(searches) > 0 {
		var loads []treeload.EntryLoad
		var continued []pointSearch
		for _, search := range searches {
			if entry := search.skipEntries(); entry != nil && entry.Height > 1 {
				loads, continued = append(loads, treeload.EntryLoad{Entry: entry, Interval: series.AllTime, IsCached: true}), append(continued, search)
			}
		}
		if p.store.NewLoader(ctx).LoadMany(loads) != nil {
			return // chooseInterval reports that for only the affected streams.
		}
		for index := range continued {
			continued[index].entries = loads[index].Children
		}
		searches = continued
	}
}

// chooseInterval returns an empty interval if no point of stream can expire.
func (p *expiryPlanner) chooseInterval(ctx context.Context, stream *expiringStream) (series.Interval, error) {
	first, err := p.findFirstExpiring(ctx, stream)
	if err != nil || first >= stream.PointsBefore {
		return series.Interval{}, err
	}
	loader, tops, leafPoints := p.store.NewLoader(ctx), stream.stored.Tops, uint64(p.store.Shape.LeafPoints)
	maxRollupCount := maxStepRollupLeaves * leafPoints
	pointLimit, err := findTimeAfterPoints(loader, tops, first, maxStepLeaves*leafPoints)
	if err != nil {
		return series.Interval{}, err
	}
	rollupLimit, err := findTimeAfterPoints(loader, tops, first, maxRollupCount)
	if uint64(rollupLimit-first)/uint64(stream.Width) < maxRollupCount {
		rollupLimit = first + int64(min(maxRollupCount*uint64(stream.Width), uint64(series.EndOfTime-first)))
	}
	limit, coarseWidth := min(pointLimit, rollupLimit), rollup.JoinWidths(stream.Width, int64(time.Hour))
	end := rollup.AlignDown(limit, coarseWidth)
	if end <= first {
		coarseWidth, end = stream.Width, max(rollup.AlignDown(limit, stream.Width), rollup.AlignAfter(first, stream.Width))
	}
	start := max(rollup.AlignDown(first, coarseWidth), stream.StatisticsBefore)
	return series.Interval{Start: start, End: min(end, stream.PointsBefore)}, err
}

// pointSearch seeks the entry that has the point which follows pointCount points from start on.
type pointSearch struct {
	entries    []treeformat.Entry
	start      int64
	pointCount uint64
}

// skipEntries returns that one of s.entries, or nil if they have fewer points. It subtracts the earlier ones from s.pointCount.
func (s *pointSearch) skipEntries() *treeformat.Entry {
	for index := range s.entries {
		switch entry := &s.entries[index]; {
		case entry.Last < s.start:
		case entry.Count < s.pointCount:
			s.pointCount -= entry.Count
		default:
			return entry
		}
	}
	return nil
}

// findTimeAfterPoints returns a time before which entries have up to about pointCount points from start on, or series.EndOfTime if they have fewer. It reads no bottom node.
func findTimeAfterPoints(loader *treeload.Loader, entries []treeformat.Entry, start int64, pointCount uint64) (limit int64, err error) {
	limit = series.EndOfTime
	for search := (pointSearch{entries, start, pointCount}); err == nil; {
		entry := search.skipEntries()
		if entry == nil {
			break
		}
		if limit = entry.Last + 1; entry.Height <= 1 {
			break
		}
		search.entries, err = loader.LoadChildren(entry)
	}
	return limit, err
}

// summarizeBatch omits the streams that it cannot read, and those whose status words it cannot read.
func (p *expiryPlanner) summarizeBatch(ctx context.Context, batch []*expiringStream, interval series.Interval) ExpiryChanges {
	changes, err := p.summarizeStreams(ctx, batch, interval)
	if err == nil {
		return changes
	}
	p.streamError, changes = cmp.Or(p.streamError, err), ExpiryChanges{}
	if len(batch) > 1 && !series.AsError(err).Retryable() {
		maps.Copy(changes, p.summarizeBatch(ctx, batch[:len(batch)/2], interval))
		maps.Copy(changes, p.summarizeBatch(ctx, batch[len(batch)/2:], interval))
	}
	return changes
}

func (p *expiryPlanner) summarizeStreams(ctx context.Context, batch []*expiringStream, interval series.Interval) (ExpiryChanges, error) {
	streams, targets := make([]series.Stream, len(batch)), make([]treeread.Target, len(batch))
	for index, stream := range batch {
		streams[index], targets[index] = stream.Stream, treeread.Target{State: p.state, ID: stream.ID, Interval: interval}
	}
	flags, err := p.policy.ReadFlags(ctx, streams, interval)
	if err != nil {
		return nil, err
	}
	results := make([]*ExpiryChange, len(batch))
	err = admission.RunInClass(ctx, admission.Maintenance, func(ctx context.Context) error {
		access := treeread.Access{Kind: treeread.AccessPoints}
		return p.store.VisitStreams(ctx, targets, access, func(ctx context.Context, index int, reader *Reader, _ bool) (err error) {
			results[index], err = p.summarizeStream(ctx, batch[index], reader.WithRollups(reader.Expiry), flags[index])
			return err
		})
	})
	changes := ExpiryChanges{}
	for index, change := range results {
		changes[batch[index].ID] = change
	}
	return changes, err
}

func (p *expiryPlanner) summarizeStream(ctx context.Context, stream *expiringStream, reader *Reader, flags *rollup.Flags) (*ExpiryChange, error) {
	output := &rollupWriter{shape: &p.store.Shape}
	builder := &rollup.Builder{Width: stream.Width, FullTurn: angle.InferFullTurn(stream.Stream), Flags: flags, Emit: output.addRollup,
		AddsFlagDigests: p.policy.AddsFlagDigests,
		FindStored:      func(interval series.Interval) (*rollup.Rollup, error) { return reader.FindRollup(ctx, interval) }}
	var err error
	if p.policy.AddsFlagDigests {
		builder.ConflictTimes, err = reader.ListConflictTimes(ctx, stream.interval)
	}
	if err == nil {
		err = reader.Raw(ctx, stream.interval, builder.AddPoints)
	}
	if err != nil {
		return nil, err
	}
	builder.Finish()
	change := &ExpiryChange{
		pointsBefore: stream.interval.End, statisticsBefore: series.MinTime, expired: builder.Expired, leaves: output.takeLeaves(),
		base: &expiryBase{version: p.version, rollups: reader.Expiry.GetRollups(), isSummarized: true},
	}
	if len(change.leaves) > 0 {
		change.width = stream.Width
	}
	if len(change.expired) == 0 {
		p.recordLatePoints(stream, stream.interval.End)
	} else {
		p.recordLatePoints(stream, change.expired[0].Start)
	}
	return change, nil
}
