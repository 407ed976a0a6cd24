package query

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

// DefaultMaxGaps lists as many gaps of each stream as the limit of a query permits, up to defaultGapCount.
const (
	DefaultMaxGaps  = -1
	defaultGapCount = 1000
)

// Completeness has one report for each stream.
type Completeness struct {
	Streams []series.Stream
	Reports []series.CompletenessReport
	// HasStatus says that a stream has a status stream.
	HasStatus bool
}

// MeasureCompleteness compares each selected stream with a rate in points per second, and lists its first maxGaps gaps.
func (e *Executor) MeasureCompleteness(ctx context.Context, plan *Plan, rate float64, maxGaps int) (result Completeness, _ error) {
	streams, err := e.SelectData(ctx, plan)
	if err != nil {
		return result, err
	}
	gapLimit := pb.MaxReportedGaps / max(len(streams), 1)
	if maxGaps == DefaultMaxGaps {
		maxGaps = min(defaultGapCount, gapLimit)
	} else if maxGaps > gapLimit {
		return result, invalidf("max_gaps=%d, expected an integer from 0 to %d", maxGaps, gapLimit)
	}
	interval, err := e.limitToData(ctx, series.ListIDs(streams), plan.Bounds)
	if err != nil {
		return result, err
	}
	if plan.Bounds.OmitsEnd && interval.End > interval.Start && rate > 0 { // The last point covers one period.
		interval.End += min(int64(min(1e9/rate, 1e18))-1, series.EndOfTime-max(interval.End, 0))
	}
	if err := e.ReserveMemory(ctx, len(streams)*maxGaps*gapBytes); err != nil {
		return result, err
	}
	result, _, err = e.measureStreams(ctx, plan, streams, interval, rate, maxGaps)
	return result, err
}

// measureStreams also returns the dataset with the status streams, unless the owners have applied those.
func (e *Executor) measureStreams(ctx context.Context, plan *Plan, streams []series.Stream, interval series.Interval, rate float64, maxGaps int,
) (result Completeness, data dataset, _ error) {
	request, err := source.NewCompletenessQuery(len(streams), rate, maxGaps)
	if err != nil {
		return result, data, err
	}
	ids, catalog := series.ListIDs(streams), quantity.Catalog(nil)
	if e.canPushDown(plan, streams) {
		pushStatusRule(plan, request)
	} else {
		catalog = e.prefetchStatuses(ctx, plan, streams)
	}
	pages, err := e.Reader.FetchFirstPages(ctx, request, ids, interval, 0)
	if err != nil {
		return result, data, err
	}
	result = Completeness{Streams: streams, Reports: make([]series.CompletenessReport, len(ids))}
	for index, page := range pages {
		e.addWarnings(pb.ToWarnings(page.Warnings)...)
		result.Reports[index], result.HasStatus = page.Completeness.ToSeries(), result.HasStatus || page.StatusUse == pb.Page_STATUS_USE_APPLIED
	}
	if catalog == nil || plan.KeepsFlaggedSamples() {
		return result, data, e.warnOfMarkedPages(ctx, streams, pages)
	}
	if data, err = e.findDefaultStatuses(ctx, plan, catalog, streams, interval); err != nil {
		return result, data, err
	}
	result.HasStatus = slices.ContainsFunc(data.quantities, (*quantity.Quantity).HasStatusStream)
	if result.HasStatus || plan.Status.IsStrict {
		if err := e.countExcluded(ctx, &data); err != nil {
			return result, data, err
		}
		if err := data.reader.SubtractFlagged(ctx, e.Reader.WithArithmeticMeans().ScanWindows, data.quantities, data.excluded, interval, result.Reports); err != nil {
			return result, data, err
		}
	}
	e.WatchStreams(data.listInputIDs(), interval)
	return result, data, e.CheckObservedConflicts(ctx)
}
