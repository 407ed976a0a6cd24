package query

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

// excursionBytes is the memory of an excursion in a page.
const excursionBytes = 96

// pushStatusRule makes the owners apply the default rule of plan to request.
func pushStatusRule(plan *Plan, request *pb.QueryRequest) {
	request.StatusMask, request.RequiresCertainStatus = series.BadStatusMask, plan.Status.IsStrict
}

// NeedsStatusWords reports whether AnswerPages must answer request, because stored points alone cannot.
func NeedsStatusWords(request *pb.QueryRequest) bool {
	return request.StatusMask != 0 || request.GetExcursions() != nil && !request.GetExcursions().UsesStoredValues
}

// AnswerPages is the owner's half of a query that needs status words. It returns a page for each target of request, whose streams are ids.
// A page ends at about pageBytes.
func (e *Executor) AnswerPages(ctx context.Context, request *pb.QueryRequest, ids []series.StreamID, pageBytes int) ([]*pb.Page, error) {
	e.isOwner, e.Reader.UsesStatistics = true, request.UsesStatistics
	var intervals []series.Interval
	indexesByInterval := map[series.Interval][]int{}
	for index, target := range request.Targets {
		interval := target.Interval.ToSeries()
		if request.GetNearest() != nil {
			interval = series.AllTime
		}
		if indexesByInterval[interval] == nil {
			intervals = append(intervals, interval)
		}
		indexesByInterval[interval] = append(indexesByInterval[interval], index)
	}
	pages := make([]*pb.Page, len(ids))
	for _, interval := range intervals {
		indexes := indexesByInterval[interval]
		plan := &Plan{Selection: SelectIDs(reorder(ids, indexes)), Bounds: Bounds{Interval: interval}}
		plan.Status = StatusRule{Mask: cmp.Or(request.StatusMask, series.BadStatusMask), IsStrict: request.RequiresCertainStatus}
		e.Reader.ObserveExpiry = nil
		e.WatchExpiry()
		answers, err := e.answerPlan(ctx, request, plan, pageBytes)
		if err != nil {
			return nil, err
		}
		e.expiry.markPages(reorder(ids, indexes), answers)
		for position, index := range indexes {
			pages[index] = answers[position]
		}
	}
	return pages, nil
}

// answerPlan answers the targets of request that have one interval. The first page has the warnings of all.
func (e *Executor) answerPlan(ctx context.Context, request *pb.QueryRequest, plan *Plan, pageBytes int) (pages []*pb.Page, err error) {
	if err := plan.Bounds.Validate(); err != nil {
		return nil, err
	}
	streams := plan.Selection.Resolved
	var hasConflicts sync.Map
	e.Reader.ObserveConflict, e.isReported = func(id series.StreamID) { hasConflicts.Store(id, true) }, nil
	takeWarnings := e.CollectWarnings()
	var data dataset
	switch excursions := request.GetExcursions(); {
	case excursions != nil && !excursions.UsesStoredValues:
		return e.answerExcursions(ctx, plan, excursions.ToSeries(), max(pageBytes/excursionBytes, 1))
	case request.GetWindows() != nil:
		pages, data, err = e.answerWindows(ctx, request.GetWindows(), plan, pageBytes)
	case request.GetCompleteness() != nil:
		var result Completeness
		result, data, err = e.measureStreams(ctx, plan, streams, plan.Bounds.Interval, request.GetCompleteness().Rate, int(request.GetCompleteness().MaxGaps))
		for _, report := range result.Reports {
			pages = append(pages, &pb.Page{Completeness: pb.NewCompletenessReport(report)})
		}
	case request.GetNearest() != nil:
		pages, data, err = e.answerNearest(ctx, request, plan)
	default:
		err = invalidf("status_mask applies only to windows, completeness, single points, and excursions of calibrated values")
	}
	if err != nil {
		return nil, err
	}
	for index, page := range pages {
		page.StatusUse = pb.Page_STATUS_USE_NO_STATUS_STREAM
		if data.quantities[index].HasStatusStream() {
			page.StatusUse = pb.Page_STATUS_USE_APPLIED
		}
		page.HasConflicts = page.HasConflicts || request.GetNearest() == nil &&
			slices.ContainsFunc(quantity.ListInputIDs(data.quantities[index:index+1]), func(id series.StreamID) bool {
				_, isObserved := hasConflicts.Load(id)
				return isObserved
			})
	}
	pages[0].Warnings = pb.NewWarnings(takeWarnings())
	return pages, nil
}

func (e *Executor) answerNearest(ctx context.Context, request *pb.QueryRequest, plan *Plan) (pages []*pb.Page, data dataset, err error) {
	streams := plan.Selection.Resolved
	if pages, err = e.Reader.FetchFirstPages(ctx, &pb.QueryRequest{Kind: request.Kind}, series.ListIDs(streams), series.AllTime, 0); err != nil {
		return nil, data, err
	}
	points, err := source.DecodeSinglePoints(pages)
	if err != nil {
		return nil, data, err
	}
	isFlagged, data, err := e.findFlaggedPoints(ctx, plan, e.Reader, streams, points)
	for index, value := range isFlagged {
		pages[index].IsFlagged = &value
	}
	return pages, data, err
}

// answerWindows filters the first page of the stored windows of each stream.
func (e *Executor) answerWindows(ctx context.Context, request *pb.QueryRequest_Windows, plan *Plan, pageBytes int) (pages []*pb.Page, data dataset, err error) {
	owners, mean := e.Reader, quantity.MeanAuto
	if owners.UsesArithmeticMeans = request.UsesArithmeticMeans; request.UsesArithmeticMeans {
		mean = quantity.MeanArithmetic
	}
	grid := quantity.WindowGrid{Interval: plan.Bounds.Interval, Width: time.Duration(request.Width)}
	if data, err = e.findDefaultStatuses(ctx, plan, e.Reader, plan.Selection.Resolved, grid.Interval); err == nil {
		err = e.countExcluded(ctx, &data)
	}
	if err != nil {
		return nil, data, err
	}
	// A repeated stream is read once, so that it has one page.
	var distinct []*quantity.Quantity
	pageByID, isFiltered := map[series.StreamID]*pb.Page{}, map[series.StreamID]bool{}
	for _, stored := range data.quantities {
		if id := stored.Stream.ID; pageByID[id] == nil {
			distinct, pageByID[id], isFiltered[id] = append(distinct, stored), new(pb.Page), data.excluded.GetUpperBound(stored) > 0
		}
		pages = append(pages, pageByID[stored.Stream.ID])
	}
	// The scan passes on only the windows that need the filter. The others stay in their pages.
	scanFirstPages := func(ctx context.Context, ids []series.StreamID, interval series.Interval, width time.Duration) iter.Seq2[series.Part[[]series.Window], error] {
		return func(yield func(series.Part[[]series.Window], error) bool) {
			stored, err := owners.FetchFirstPages(ctx, owners.NewWindowQuery(width), ids, interval, pageBytes)
			for index := 0; index < len(stored) && err == nil; index++ {
				page, part := pageByID[ids[index]], series.Part[[]series.Window]{StreamIndex: index}
				if page.Remainder, page.Windows = stored[index].Remainder, stored[index].Windows; !isFiltered[ids[index]] {
					continue
				}
				page.Windows = &pb.WindowColumns{SupportsCircularMeans: true}
				if part.Data, err = stored[index].Windows.ToSeries(); err == nil && !yield(part, nil) {
					return
				}
			}
			if err != nil {
				yield(series.Part[[]series.Window]{}, err)
			}
		}
	}
	for part, err := range data.reader.ScanSummaries(ctx, scanFirstPages, distinct, data.excluded, grid, mean) {
		if err != nil {
			return nil, data, err
		}
		for _, window := range quantity.ListRemainingWindows(part.Data) {
			pageByID[distinct[part.StreamIndex].Stream.ID].Windows.Append(window)
		}
	}
	return pages, data, nil
}

// answerExcursions returns pages of up to maxCount excursions.
func (e *Executor) answerExcursions(ctx context.Context, plan *Plan, threshold series.Threshold, maxCount int) ([]*pb.Page, error) {
	ids, interval := series.ListIDs(plan.Selection.Resolved), plan.Bounds.Interval
	if err := cmp.Or(threshold.Validate(), e.Reader.CheckCoverage(interval)); err != nil {
		return nil, err
	}
	hasConflicts, err := e.Reader.HasConflicts(ctx, ids, interval)
	if err != nil {
		return nil, err
	}
	pages := make([]*pb.Page, len(ids))
	for index := range pages {
		pages[index] = &pb.Page{HasConflicts: hasConflicts[index], StatusUse: pb.Page_STATUS_USE_APPLIED}
	}
	// A scan that has read ahead could hold a permit of JoinLimit that an earlier one needs. A shortage prevents that.
	for part, err := range e.ScanExcursions(budget.WithShortage(ctx), ids, interval, threshold, plan.Status.Mask, maxCount) {
		if err != nil {
			return nil, err
		}
		page := pages[part.StreamIndex]
		page.Warnings = append(page.Warnings, pb.NewWarnings(part.Warnings)...)
		for _, excursion := range part.Data {
			if len(page.Excursions) < maxCount {
				page.Excursions = append(page.Excursions, pb.NewExcursion(excursion))
			} else if page.Remainder == nil {
				page.Remainder = &pb.Interval{Start: excursion.First, End: interval.End}
			}
		}
	}
	return pages, nil
}
