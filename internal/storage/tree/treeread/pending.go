package treeread

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// A query loads pending mutations one section at a time. Most queries need few of
// them, so the first section is small, and each further one is sectionGrowth times larger.
const (
	firstForwardSectionBytes  = 64 << 10
	firstBackwardSectionBytes = 1 << 10
	sectionGrowth             = 4
	// DefaultMaxSectionBytes applies without Reader.WithMaxSectionBytes.
	DefaultMaxSectionBytes = 256 << 10
)

// ErrPendingReplayed means that a RangeState has become unreadable, because a newer root has its pending mutations.
var ErrPendingReplayed = series.Errorf(series.CodeUnavailable, "the inherited mutations were replayed during the query")

// PendingMutations reads mutations of a range that are neither in its tree nor in memory. Its methods give up the slot of an admission.Task while they wait.
type PendingMutations interface {
	// ReadSection returns the deltas of a stream, oldest first. They are valid only in
	// interval, which is a non-empty prefix of request.Interval, or a suffix if request.IsBackward.
	ReadSection(ctx context.Context, request SectionRequest) (deltas []memtable.Delta, interval series.Interval, _ error)
	// ReadIdentities returns deltas of all streams, of which only DeletesStream, Stream and HasPoints are valid.
	// The caller must not modify the map.
	ReadIdentities(ctx context.Context) (map[series.StreamID][]memtable.Delta, error)
}

// SectionRequest asks for about MaxBytes of the mutations of a stream.
type SectionRequest struct {
	ID         series.StreamID
	Interval   series.Interval
	IsBackward bool
	MaxBytes   int
	// ReserveMemory, unless nil, must succeed before a read whose memory the PendingMutations does not bound itself. It can wait.
	ReserveMemory func() error
}

// SectionLimits bounds the memory of the pending mutations of one reader.
type SectionLimits struct {
	// MaxBytes is about the most that it loads at a time.
	MaxBytes int
	// ReserveMemory is that of each SectionRequest.
	ReserveMemory func() error
}

// pendingStream is a stream of a RangeState with pending mutations.
type pendingStream struct {
	store      *StreamStore
	state      RangeState
	id         series.StreamID
	limits     SectionLimits
	prefetched frontier
	// lastSection serves the many short traversals of one query.
	lastSection atomic.Pointer[section]
}

// section is an interval of a pendingStream whose mutations are in memory. Its reader is valid only in that interval.
type section struct {
	interval series.Interval
	reader   *Reader
}

func (s *StreamStore) openPendingStream(state RangeState, id series.StreamID, maxSectionBytes int, prefetched frontier) *Reader {
	reader := s.OpenEmptyStream()
	reader.ID = id
	reader.pending = &pendingStream{store: s, state: state, id: id, limits: SectionLimits{MaxBytes: maxSectionBytes}, prefetched: prefetched}
	return reader
}

// WithMaxSectionBytes returns a reader that loads up to about sizeBytes of pending mutations at a time.
func (r *Reader) WithMaxSectionBytes(sizeBytes int) *Reader {
	return r.WithSectionLimits(SectionLimits{MaxBytes: sizeBytes})
}

// WithSectionLimits returns a reader with other limits.
func (r *Reader) WithSectionLimits(limits SectionLimits) *Reader {
	if r.pending == nil {
		return r
	}
	limited := r.Store.openPendingStream(r.pending.state, r.ID, limits.MaxBytes, r.pending.prefetched)
	limited.pending.limits = limits
	return limited
}

// LoadIdentities returns a state without pending mutations that has the same streams, but not their points.
func (state RangeState) LoadIdentities(ctx context.Context) (_ RangeState, err error) {
	if state.Pending == nil {
		return state, nil
	}
	pending, err := state.Pending.ReadIdentities(ctx)
	if err != nil {
		return state, err
	}
	deltas := make(map[series.StreamID][]memtable.Delta, max(len(pending), len(state.Deltas)))
	maps.Copy(deltas, pending)
	for id, later := range state.Deltas {
		deltas[id] = append(slices.Clip(deltas[id]), later...)
	}
	state.Pending, state.Deltas = nil, deltas
	return state, nil
}

func (p *pendingStream) readMetadata(ctx context.Context) (series.Stream, error) {
	pending, err := p.state.Pending.ReadIdentities(ctx)
	if err != nil {
		return series.Stream{}, err
	}
	state := p.state
	state.Pending, state.Deltas = nil, map[series.StreamID][]memtable.Delta{p.id: slices.Concat(pending[p.id], state.Deltas[p.id])}
	reader, err := p.store.OpenStream(ctx, state, p.id)
	if err != nil {
		return series.Stream{}, err
	}
	return reader.Stream(ctx)
}

// visitSections divides remaining into sections, and passes them to visit in time order, or in reverse if isBackward.
func (p *pendingStream) visitSections(
	ctx context.Context, remaining series.Interval, isBackward bool, visit func(section) error,
) error {
	request := SectionRequest{ID: p.id, IsBackward: isBackward, MaxBytes: firstForwardSectionBytes, ReserveMemory: p.limits.ReserveMemory}
	if isBackward {
		request.MaxBytes = firstBackwardSectionBytes
	}
	for ; remaining.Start < remaining.End; request.MaxBytes *= sectionGrowth {
		request.Interval, request.MaxBytes = remaining, min(request.MaxBytes, p.limits.MaxBytes)
		next, err := p.loadSection(ctx, request)
		if err != nil {
			return err
		}
		next.interval.Start = max(next.interval.Start, remaining.Start)
		next.interval.End = min(next.interval.End, remaining.End)
		if err := visit(next); err != nil {
			return err
		}
		if isBackward {
			remaining.End = next.interval.Start
		} else {
			remaining.Start = next.interval.End
		}
	}
	return nil
}

// loadSection returns a section that contains the first time of the request, or the last if it is backward.
func (p *pendingStream) loadSection(ctx context.Context, request SectionRequest) (loaded section, err error) {
	origin := request.Interval.Start
	if request.IsBackward {
		origin = request.Interval.End - 1
	}
	if last := p.lastSection.Load(); last != nil && last.interval.Start <= origin && origin < last.interval.End {
		return *last, nil
	}
	var deltas []memtable.Delta
	deltas, loaded.interval, err = p.state.Pending.ReadSection(ctx, request)
	if err != nil {
		return loaded, err
	}
	state := p.state
	state.Pending = nil
	state.Deltas = map[series.StreamID][]memtable.Delta{p.id: slices.Concat(deltas, p.state.Deltas[p.id])}
	loaded.reader, err = p.store.OpenStream(ctx, state, p.id)
	if series.HasCode(err, series.CodeNotFound) {
		loaded.reader = p.store.OpenEmptyStream()
	} else if err != nil {
		return loaded, err
	}
	loaded.reader.setPrefetched(p.prefetched)
	p.lastSection.Store(new(loaded))
	return loaded, nil
}

// visitPendingPieces is visitPieces for the cursor of a pendingStream, which has no sources and can be used once.
func (c *Cursor) visitPendingPieces(end int64, visit func(*Piece) error) error {
	ctx, interval := c.Loader.Ctx, series.Interval{Start: c.interval.Start, End: end}
	return c.pending.visitSections(ctx, interval, false, func(next section) error {
		inner := next.reader.newCursor(ctx, next.interval, c.acceptsIntact)
		inner.isScan, inner.AcceptsBlocks, inner.readAhead = c.isScan, c.AcceptsBlocks, c.readAhead
		inner.usesSections = c.usesSections // Another section can have a write within an entry that acceptsPartial selects.
		inner.YieldsVersions, inner.skipsAgreement, inner.conflicts = c.YieldsVersions, c.skipsAgreement, c.conflicts
		return inner.VisitPieces(next.interval.End, visit)
	})
}

func (p *pendingStream) findTimeBefore(ctx context.Context, end int64) (time int64, found bool, err error) {
	err = p.visitSections(ctx, series.Interval{Start: series.MinTime, End: end}, true, func(next section) error {
		candidate, exists, err := next.reader.findTimeBefore(ctx, next.interval.End)
		if err != nil || !exists || candidate < next.interval.Start {
			return err
		}
		time, found = candidate, true
		return ErrStopped
	})
	if found {
		return time, true, nil
	}
	return 0, false, err
}
