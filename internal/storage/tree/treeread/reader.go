// Package treeread answers queries over a tree, its pending mutations and its unflushed deltas.
// A flush merges them with the same Cursor.
package treeread

import (
	"context"
	"errors"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// RawBatchPoints is the size above which Raw emits a batch.
const RawBatchPoints = 8192

// ErrStopped ends a traversal that has found its result.
var ErrStopped = errors.New("traversal stopped")

// StreamStore opens and lists the streams of any RangeState.
type StreamStore struct{ treeload.Storage }

// RangeState is the content of one range.
type RangeState struct {
	Root   []byte                               // A result of Flush, or nil for an empty range.
	Deltas map[series.StreamID][]memtable.Delta // The later mutations, oldest first.
	// Pending, if not nil, has the mutations between Root and Deltas. Only OpenStream and ListStreams accept it.
	Pending PendingMutations
}

// Reader answers queries on one version of one stream. It is safe for
// concurrent use. Missing or corrupt data is an error with series.CodeDataLoss.
// A query stops at the first error of its emit function, and returns that error.
type Reader struct {
	Store  *StreamStore
	ID     series.StreamID
	stored *storedRange
	Tops   []treeformat.Entry
	// LatestPoint describes the last point of Tops.
	LatestPoint treeformat.LatestPoint
	// Expiry is that of the stored stream. With pending mutations, only ReadExpiry has it.
	Expiry *treeformat.Expiry
	// rollups is set by WithRollups.
	rollups *treeformat.Expiry
	// prefetched replaces Tops where it covers a query.
	prefetched frontier
	Changes    *Overlay
	// scanPoints is the read-ahead of Raw and RawBlocks, or 0 for the largest.
	scanPoints uint64
	// pending, if not nil, replaces stored, tops and changes.
	pending *pendingStream
	// digestsBlocks adds the digest of its times to the summary of an unflushed chunk.
	digestsBlocks bool
	// estimatedBand is set by WithEstimatedBand.
	estimatedBand *Band
	// conflicts is set by WatchConflicts.
	conflicts *conflictWatch
}

// OpenStream returns a reader of the stream id in state, or an error with
// series.CodeNotFound. With state.Pending, only Reader.Stream reports an unknown stream.
func (s *StreamStore) OpenStream(ctx context.Context, state RangeState, id series.StreamID) (*Reader, error) {
	root, err := treeformat.ParseRoot(state.Root)
	if err != nil {
		return nil, err
	}
	return s.openStream(ctx, state, id, &storedRange{root: root}, frontier{}, new(Access), series.AllTime)
}

// storedRange is a parsed root, and those of its blobs that are loaded. The readers of its streams share it.
type storedRange struct {
	root     treeformat.RangeRoot
	catalog  *treeformat.CatalogBlob
	metadata *[]series.Stream
}

func (r *storedRange) loadCatalog(loader *treeload.Loader) (treeformat.Catalog, error) {
	if r.catalog != nil {
		return r.catalog.Streams, nil
	}
	return loader.LoadCatalog(&r.root)
}

// loadMetadata accepts nil for an empty range.
func (r *storedRange) loadMetadata(loader *treeload.Loader) ([]series.Stream, error) {
	switch {
	case r == nil:
		return nil, nil
	case r.metadata != nil:
		return *r.metadata, nil
	default:
		return loader.LoadMetadata(&r.root)
	}
}

// openStream takes the parsed form of state.Root, and a frontier of the stream's tree in it or the zero value.
func (s *StreamStore) openStream(ctx context.Context, state RangeState, id series.StreamID, stored *storedRange, prefetched frontier,
	access *Access, interval series.Interval,
) (_ *Reader, err error) {
	if stored.root.Deferred.IsStored() {
		if state, err = s.PageDeferredDeltas(ctx, state, id); err != nil {
			return nil, err
		}
	}
	if state.Pending != nil {
		return s.openPendingStream(state, id, DefaultMaxSectionBytes, prefetched), nil
	}
	deltas, err := s.PrependDeferredDeltas(ctx, &stored.root, id, state.Deltas[id])
	if err != nil {
		return nil, err
	}
	reader := &Reader{Store: s, ID: id, stored: stored, Changes: access.newOverlay(deltas, interval)}
	if !reader.Changes.DeletesStream {
		streams, err := stored.loadCatalog(s.NewLoader(ctx))
		if err != nil {
			return nil, err
		}
		if listed := streams.FindStream(id); listed != nil {
			reader.Tops, reader.LatestPoint, reader.Expiry, reader.prefetched = listed.Tops, listed.Latest, listed.Expiry, prefetched
			return reader, nil
		}
	}
	if !reader.Changes.CreatesStream {
		return nil, series.Errorf(series.CodeNotFound, "stream %s does not exist", id)
	}
	return reader, nil
}

// setPrefetched has no effect if the mutations discard the stored tree.
func (r *Reader) setPrefetched(prefetched frontier) {
	if len(r.Tops) > 0 {
		r.prefetched = prefetched
	}
}

// ListStreams returns the streams of state that accept selects, in the order of
// their IDs. The caller must not modify their tags.
func (s *StreamStore) ListStreams(ctx context.Context, state RangeState, accept func(series.Stream) bool) (streams []series.Stream, err error) {
	state, err = state.LoadIdentities(ctx)
	if err == nil {
		state, err = s.ResolveDeferredIdentities(ctx, state)
	}
	if err != nil {
		return nil, err
	}
	root, err := treeformat.ParseRoot(state.Root)
	if err != nil {
		return nil, err
	}
	stored, err := s.NewLoader(ctx).LoadMetadata(&root)
	if err != nil {
		return nil, err
	}
	for index := range stored {
		if err := admission.Yield(ctx); err != nil {
			return nil, err
		}
		if accept(stored[index]) && state.Deltas[stored[index].ID] == nil {
			streams = append(streams, stored[index])
		}
	}
	for id, deltas := range state.Deltas {
		if err := admission.Yield(ctx); err != nil {
			return nil, err
		}
		change, _ := ResolveIdentity(deltas)
		if stream, exists := change.ApplyToMetadata(id, FindMetadata(stored, id)); deltas != nil && exists && accept(stream) {
			streams = append(streams, stream)
		}
	}
	slices.SortFunc(streams, func(a, b series.Stream) int { return treeformat.CompareIDs(a.ID, b.ID) })
	return streams, nil
}

func AcceptAllStreams(series.Stream) bool { return true }

func FindMetadata(streams []series.Stream, id series.StreamID) *series.Stream {
	index, found := slices.BinarySearchFunc(streams, id, func(stream series.Stream, id series.StreamID) int { return treeformat.CompareIDs(stream.ID, id) })
	if !found {
		return nil
	}
	return &streams[index]
}

// Stream returns the metadata. The caller must not modify the tags.
func (r *Reader) Stream(ctx context.Context) (series.Stream, error) {
	if r.pending != nil {
		return r.pending.readMetadata(ctx)
	}
	stored, err := r.stored.loadMetadata(r.Store.NewLoader(ctx))
	if err != nil {
		return series.Stream{}, err
	}
	stream, _ := r.Changes.ApplyToMetadata(r.ID, FindMetadata(stored, r.ID))
	return stream, nil
}

func (r *Reader) newCursor(ctx context.Context, interval series.Interval, acceptsIntact func(*treeformat.Entry) bool) *Cursor {
	c := NewCursor(r.Store.NewLoader(ctx), r.Changes, interval, acceptsIntact)
	if r.prefetched.covers(interval) {
		c.addSource(&source{Layer: Layer{priority: TreePriority, Parts: r.prefetched.selectParts(interval)}})
	} else {
		c.AddEntries(r.Tops)
	}
	c.pending, c.conflicts = r.pending, r.conflicts
	return c
}

// WithReadAhead returns a reader whose Raw and RawBlocks read about pointCount
// points at a time, for a caller that stops after that many.
func (r *Reader) WithReadAhead(pointCount int) *Reader {
	limited := *r
	limited.scanPoints = uint64(max(pointCount, 1))
	return &limited
}

func (r *Reader) NewScanCursor(ctx context.Context, interval series.Interval) *Cursor {
	c := r.newCursor(ctx, interval, acceptNone)
	c.isScan, c.readAhead.pointCount = true, r.scanPoints
	return c
}

func acceptAll(*treeformat.Entry) bool { return true }

func acceptNone(*treeformat.Entry) bool { return false }

// Raw emits the points in interval in time order, in non-empty batches that are
// valid only during the call of emit.
func (r *Reader) Raw(ctx context.Context, interval series.Interval, emit func(series.Points) error) error {
	if err := interval.Validate(); err != nil {
		return err
	}
	c := r.NewScanCursor(ctx, interval)
	defer c.Close()
	batch := GetPointBuffer()
	defer PointBuffers.Put(batch)
	err := c.VisitPieces(interval.End, func(next *Piece) error {
		if AppendPoints(batch, next.Points); len(batch.Times) < RawBatchPoints {
			return nil
		}
		full := *batch
		*batch = batch.Slice(0, 0)
		return emit(full)
	})
	if err != nil || len(batch.Times) == 0 {
		return err
	}
	return emit(*batch)
}

// Earliest returns the first point, or an error with series.CodeNotFound.
func (r *Reader) Earliest(ctx context.Context) (series.Point, error) {
	return r.Nearest(ctx, series.MinTime, series.Forward)
}

// Latest returns the last point, or an error with series.CodeNotFound.
func (r *Reader) Latest(ctx context.Context) (series.Point, error) {
	return r.Nearest(ctx, series.EndOfTime, series.Backward)
}

// Nearest returns the point next to time in direction, or an error with
// series.CodeNotFound.
func (r *Reader) Nearest(ctx context.Context, time int64, direction series.Direction) (point series.Point, err error) {
	point, _, err = r.NearestWithConflict(ctx, time, direction)
	return point, err
}

// NearestWithConflict is Nearest, and also reports whether another run has a different value at the time of the point.
func (r *Reader) NearestWithConflict(ctx context.Context, time int64, direction series.Direction) (point series.Point, _ bool, err error) {
	if point.Time, err = r.FindNearestTime(ctx, time, direction); err != nil {
		return point, false, err
	}
	interval := series.Interval{Start: point.Time, End: point.Time + 1}
	if r.pending == nil {
		layers, isAfterTree := r.Changes.SelectLayers(interval), len(r.Tops) == 0 || point.Time > r.Tops[len(r.Tops)-1].Last
		if len(layers) == 0 && r.LatestPoint.IsKnown && point.Time == r.Tops[len(r.Tops)-1].Last {
			return series.Point{Time: point.Time, Value: r.LatestPoint.Value}, r.LatestPoint.HasConflict, nil
		}
		if len(layers) == 1 && isAfterTree && len(layers[0].Parts) == 0 { // The preferred version is the first.
			return series.Point{Time: point.Time, Value: layers[0].Points.Values[0]}, layers[0].Points.CountConflicts() > 0, nil
		}
	}
	r, hasConflicts := r.WatchConflicts(interval)
	err = r.Raw(ctx, interval, func(points series.Points) error {
		point.Value = points.Values[0]
		return nil
	})
	return point, hasConflicts(), err
}

// FindNearestTime returns the time of the result of Nearest. A summary often has it.
func (r *Reader) FindNearestTime(ctx context.Context, time int64, direction series.Direction) (_ int64, err error) {
	if direction < series.Forward || direction > series.Closest {
		return 0, series.Errorf(series.CodeInvalid, "find nearest point: direction=%d is unknown", direction)
	}
	var before, after int64
	var hasBefore, hasAfter bool
	if direction != series.Backward {
		after, hasAfter, err = r.FindFirstTime(ctx, series.Interval{Start: time, End: series.EndOfTime})
	}
	if direction != series.Forward && err == nil {
		before, hasBefore, err = r.findTimeBefore(ctx, time)
	}
	switch {
	case err != nil:
		return 0, err
	case hasBefore && (!hasAfter || uint64(time-before) <= uint64(after-time)):
		return before, nil
	case hasAfter:
		return after, nil
	default:
		return 0, series.Errorf(series.CodeNotFound, "stream %s has no matching point: time=%d direction=%d", r.ID, time, direction)
	}
}

func (p *Piece) GetSpan() (first, last int64) {
	if p.Entry != nil {
		return p.First, p.Last
	}
	if times := p.Versions.Times; len(times) > 0 {
		return times[0], times[len(times)-1]
	}
	return p.Points.Times[0], p.Points.Times[len(p.Points.Times)-1]
}

func (r *Reader) FindFirstTime(ctx context.Context, interval series.Interval) (time int64, found bool, err error) {
	err = r.newCursor(ctx, interval, acceptAll).VisitPieces(interval.End, func(next *Piece) error {
		time, _ = next.GetSpan()
		return ErrStopped
	})
	if errors.Is(err, ErrStopped) {
		return time, true, nil
	}
	return 0, false, err
}

// findTimeBefore searches first from the latest known write before end, to
// avoid merging older overlapping writes. A deletion can make that search fail.
func (r *Reader) findTimeBefore(ctx context.Context, end int64) (time int64, found bool, err error) {
	if r.pending != nil {
		return r.pending.findTimeBefore(ctx, end)
	}
	latestWrite, endsPart, crossesEnd := series.MinTime, false, false
	consider := func(candidate int64, isLast bool) {
		crossesEnd = crossesEnd || candidate >= end
		if candidate < end && (candidate > latestWrite || candidate == latestWrite && isLast) {
			latestWrite, endsPart = candidate, isLast
		}
	}
	for index := range r.Tops {
		consider(r.Tops[index].First, false)
		consider(r.Tops[index].Last, true)
	}
	for _, part := range r.prefetched.parts {
		consider(part.First, false)
		consider(part.Last, true)
	}
	for _, current := range r.Changes.Layers {
		for _, chunk := range current.Parts {
			consider(chunk.Last, true)
		}
		if count, _ := slices.BinarySearch(current.Points.Times, end); count > 0 {
			consider(current.Points.Times[count-1], true)
		}
	}
	intervals := []series.Interval{{Start: latestWrite, End: end}, {Start: series.MinTime, End: latestWrite}}
	if later := r.Changes.Deletions.skipBefore(latestWrite); endsPart && (len(later) == 0 || later[0].Start > latestWrite) {
		time, found, intervals[0].Start = latestWrite, true, latestWrite+1 // That point exists, so its leaf need not be read.
		if !crossesEnd {
			return time, true, nil
		}
	}
	for _, interval := range intervals {
		c := r.newCursor(ctx, interval, acceptAll)
		c.usesSections = true
		err = c.VisitPieces(interval.End, func(next *Piece) error {
			_, time = next.GetSpan()
			found = true
			return nil
		})
		if found || err != nil {
			break
		}
	}
	return time, found, err
}
