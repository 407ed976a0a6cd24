package query

import (
	"context"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

// SinglePoints has at most one point of each stream.
type SinglePoints struct {
	Streams []series.Stream
	// Points has nil for a stream without a point.
	Points []*series.Point
	// IsFlagged lacks the index of a point without a status word at its time. It is nil if no stream has a status stream.
	IsFlagged map[int]bool
}

// FindPoints returns the point of each selected stream next to timestamp in direction.
func (e *Executor) FindPoints(ctx context.Context, plan *Plan, timestamp int64, direction series.Direction) (result SinglePoints, err error) {
	if timestamp > series.MinTime && timestamp < series.EndOfTime {
		e.warnOfCoverage(series.Interval{Start: timestamp, End: timestamp + 1})
	}
	if result.Streams, err = e.SelectData(ctx, plan); err != nil {
		return result, err
	}
	request, catalog := source.NewNearestQuery(timestamp, direction), quantity.Catalog(nil)
	if e.canPushDown(plan, result.Streams) {
		pushStatusRule(plan, request)
	} else {
		catalog = e.prefetchStatuses(ctx, plan, result.Streams)
	}
	pages, err := e.Reader.FetchFirstPages(ctx, request, series.ListIDs(result.Streams), series.AllTime, 0)
	if err == nil {
		result.Points, err = source.DecodeSinglePoints(pages)
	}
	if err == nil {
		err = e.warnOfMarkedPages(ctx, result.Streams, pages)
	}
	if err != nil {
		return result, err
	}
	if catalog == nil {
		result.IsFlagged = e.readPushedFlags(pages)
	} else if result.IsFlagged, _, err = e.findFlaggedPoints(ctx, plan, catalog, result.Streams, result.Points); err != nil {
		return result, err
	}
	for index, stream := range result.Streams {
		if result.IsFlagged[index] {
			message := fmt.Sprintf("the point of %s has a bad status word, so its value may be no measurement", stream.Name)
			e.addWarnings(series.Warning{Code: series.WarningFlaggedSamples, Name: stream.Name, Count: 1, Message: message})
		}
	}
	return result, nil
}

func (e *Executor) readPushedFlags(pages []*pb.Page) (isFlagged map[int]bool) {
	for index, page := range pages {
		e.addWarnings(pb.ToWarnings(page.Warnings)...)
		if isFlagged == nil && page.StatusUse == pb.Page_STATUS_USE_APPLIED {
			isFlagged = make(map[int]bool, len(pages))
		}
		if page.IsFlagged != nil && isFlagged != nil {
			isFlagged[index] = *page.IsFlagged
		}
	}
	return isFlagged
}

// FindFlaggedPoints returns SinglePoints.IsFlagged for points of the selected streams.
func (e *Executor) FindFlaggedPoints(ctx context.Context, plan *Plan, points []*series.Point) (map[int]bool, error) {
	streams, err := e.SelectStreams(ctx, plan.Selection)
	if err == nil && len(points) != len(streams) {
		err = invalidf("points has %d elements, expected one for each of the %d streams", len(points), len(streams))
	}
	if err != nil {
		return nil, err
	}
	isFlagged, _, err := e.findFlaggedPoints(ctx, plan, e.prefetchStatuses(ctx, plan, streams), streams, points)
	return isFlagged, err
}

func (e *Executor) findFlaggedPoints(ctx context.Context, plan *Plan, catalog quantity.Catalog, streams []series.Stream, points []*series.Point,
) (isFlagged map[int]bool, data dataset, err error) {
	if plan.KeepsFlaggedSamples() {
		return nil, data, nil
	}
	data, err = e.findDefaultStatuses(ctx, plan, catalog, streams, series.CoverPoints(points))
	if err == nil && plan.Status.IsStrict {
		err = data.reader.CheckParentStatuses(ctx, data.quantities, data.interval)
	}
	if err != nil || !slices.ContainsFunc(data.quantities, (*quantity.Quantity).HasStatusStream) {
		return nil, data, err
	}
	isFlagged, err = data.reader.FindExcludedPoints(ctx, data.quantities, points)
	return isFlagged, data, err
}
