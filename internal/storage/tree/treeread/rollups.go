package treeread

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// A traversal of rollups reads firstRollupBatch blobs at once, and then rollupBatchGrowth times as many, so that a short page reads few.
const (
	firstRollupBatch  = 4
	rollupBatchGrowth = 4
	maxRollupBatch    = 256
)

// ReadExpiry returns nil if no retention has changed the stream.
func (r *Reader) ReadExpiry(ctx context.Context) (*treeformat.Expiry, error) {
	if r.pending == nil {
		return r.Expiry, nil
	}
	_, catalog, err := r.Store.LoadRoot(ctx, r.pending.state.Root)
	stored := catalog.Streams.FindStream(r.ID)
	if err != nil && !series.HasCode(err, series.CodeDataLoss) { // A query that needs a damaged catalog reports it.
		return nil, err
	} else if stored == nil || stored.Expiry == nil {
		return nil, nil
	}
	// Any section has a pending deletion of the whole stream.
	first, err := r.pending.loadSection(ctx, SectionRequest{ID: r.ID, Interval: series.Interval{Start: series.MinTime, End: series.MinTime + 1}, MaxBytes: firstBackwardSectionBytes})
	if err != nil {
		return nil, err
	}
	return first.reader.Expiry, nil
}

// WithRollups returns a reader whose windows are those of the rollups of expiry, a result of ReadExpiry, and of the points after the last rollup.
func (r *Reader) WithRollups(expiry *treeformat.Expiry) *Reader {
	combined := *r
	combined.rollups = expiry
	return &combined
}

// clipToPoints returns the part of interval in which windows use points.
func (r *Reader) clipToPoints(interval series.Interval) series.Interval {
	interval.Start = min(max(interval.Start, r.rollups.GetRollupSpan().End), interval.End)
	return interval
}

// VisitRollups emits the rollups of WithRollups that overlap interval, in time order. A deletion removes each one that it overlaps.
func (r *Reader) VisitRollups(ctx context.Context, interval series.Interval, emit func(*rollup.Rollup) error) error {
	return r.traverseRollups(ctx, &rollupTraversal{interval: interval, acceptsIntact: acceptNone, emit: emit})
}

// FindRollup returns the first rollup of VisitRollups, or nil.
func (r *Reader) FindRollup(ctx context.Context, interval series.Interval) (found *rollup.Rollup, err error) {
	err = r.VisitRollups(ctx, interval, func(next *rollup.Rollup) error {
		found = new(*next)
		return ErrStopped
	})
	if errors.Is(err, ErrStopped) {
		return found, nil
	}
	return nil, err
}

// visitRollupSummaries emits summaries of the rollups in interval, each of which is within a window of grid. It fails if a rollup is not.
func (r *Reader) visitRollupSummaries(ctx context.Context, interval series.Interval, grid windowGrid, emit func(*summary.Summary) error) error {
	isInWindow := func(entry *treeformat.Entry) bool {
		return entry.First >= interval.Start && entry.Last < interval.End && grid.fitsInWindow(entry)
	}
	var single treeformat.Entry
	return r.traverseRollups(ctx, &rollupTraversal{interval: interval, acceptsIntact: isInWindow, emitIntact: emit, emit: func(next *rollup.Rollup) error {
		if single.Summary = next.Summary; !isInWindow(&single) {
			return series.Errorf(series.CodeInvalid, "the points of stream %s at %s have expired, and only their statistics remain; "+
				"start, end and width must be multiples of %v", r.ID, time.Unix(0, next.First).UTC().Format(time.RFC3339), time.Duration(r.rollups.Width))
		}
		return emit(&next.Summary)
	}})
}

// rollupTraversal visits a tree of rollups in time order.
type rollupTraversal struct {
	interval series.Interval
	// A subtree that acceptsIntact selects, and that no deletion overlaps, goes to emitIntact.
	acceptsIntact func(*treeformat.Entry) bool
	emitIntact    func(*summary.Summary) error
	emit          func(*rollup.Rollup) error

	loader    *treeload.Loader
	deletions DeletionSet
	batchSize int
	decoded   []rollup.Rollup
}

func (r *Reader) traverseRollups(ctx context.Context, t *rollupTraversal) error {
	span := r.rollups.GetRollupSpan()
	if t.interval = intervalset.Intersect(t.interval, span); t.interval.Start >= t.interval.End {
		return nil
	}
	t.loader, t.deletions, t.batchSize = r.Store.NewLoader(ctx), r.Changes.Deletions, firstRollupBatch
	if r.pending != nil {
		width := r.rollups.Width
		widened := series.Interval{Start: rollup.AlignDown(t.interval.Start, width), End: rollup.AlignAfter(t.interval.End-1, width)}
		err := r.pending.visitSections(ctx, widened, false, func(next section) error {
			for _, deleted := range next.reader.Changes.Deletions.AppendCovered(nil, next.interval, TreePriority) {
				t.deletions = append(t.deletions, Deletion{deleted, TreePriority + 1})
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return t.visitEntries(t.appendVisible(nil, r.rollups.Rollups))
}

func (t *rollupTraversal) appendVisible(visible []*treeformat.Entry, entries []treeformat.Entry) []*treeformat.Entry {
	for index := range entries {
		if _, allDeleted := t.deletions.FindCoverage(&entries[index].Summary, TreePriority); !allDeleted && entries[index].Overlaps(t.interval) {
			visible = append(visible, &entries[index])
		}
	}
	return visible
}

func (t *rollupTraversal) isDeleted(target *summary.Summary) bool {
	someDeleted, _ := t.deletions.FindCoverage(target, TreePriority)
	return someDeleted
}

// visitEntries reads a batch of entries at a time. The children of a batch share their requests too.
func (t *rollupTraversal) visitEntries(entries []*treeformat.Entry) error {
	for len(entries) > 0 {
		var needed []*treeformat.Entry
		count := 0
		for ; count < len(entries) && len(needed) < t.batchSize; count++ {
			if entry := entries[count]; !t.acceptsIntact(entry) || t.isDeleted(&entry.Summary) {
				if len(needed) > 0 && (needed[0].Height == 0) != (entry.Height == 0) {
					break
				}
				needed = append(needed, entry)
			}
		}
		if err := t.visitBatch(entries[:count], needed); err != nil {
			return err
		}
		entries = entries[count:]
	}
	return nil
}

// visitBatch takes the elements of batch whose content it needs. They are all leaves, or all nodes.
func (t *rollupTraversal) visitBatch(batch, needed []*treeformat.Entry) error {
	contents, err := t.loader.LoadEntries(needed, true)
	if err != nil {
		return err
	}
	hasNodes := len(needed) > 0 && needed[0].Height > 0
	if !hasNodes {
		t.batchSize = min(rollupBatchGrowth*t.batchSize, maxRollupBatch)
	}
	var expanded []*treeformat.Entry
	for index := 0; index < len(batch) && err == nil; index++ {
		switch position := slices.Index(needed, batch[index]); {
		case hasNodes && position < 0:
			expanded = append(expanded, batch[index])
		case hasNodes:
			expanded = t.appendVisible(expanded, contents[position].Children)
		case position < 0:
			err = t.emitIntact(&batch[index].Summary)
		default:
			err = t.visitLeaf(contents[position].Block)
		}
	}
	if err != nil {
		return err
	}
	return t.visitEntries(expanded)
}

func (t *rollupTraversal) visitLeaf(block []byte) (err error) {
	if err := admission.Yield(t.loader.Ctx); err != nil {
		return err
	}
	t.decoded, err = rollup.Decode(block, t.decoded)
	for index := 0; index < len(t.decoded) && err == nil; index++ {
		if next := &t.decoded[index]; next.Last >= t.interval.Start && next.First < t.interval.End && !t.isDeleted(&next.Summary) {
			err = t.emit(next)
		}
	}
	return err
}
