package export

import (
	"context"

	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

// ParseDeletedInterval returns the interval that the parameters start, end and time_unit select in streams.
// It refuses bounds of a doubtful unit, as a query does.
func (r *Request) ParseDeletedInterval(ctx context.Context, streams []series.Stream) (series.Interval, error) {
	if r.Parameters.Get("start") == "" || r.Parameters.Get("end") == "" {
		return series.Interval{}, invalidf("a delete of points requires the parameters start and end")
	}
	bounds, err := r.parseBounds()
	if err != nil {
		return series.Interval{}, err
	}
	err = r.checkDeletedBounds(ctx, streams, bounds)
	if series.HasCode(err, series.CodeForbidden) {
		err = invalidf("start or end is in 1970 as Unix nanoseconds, which cannot be checked without the scope read; pass time_unit")
	}
	return bounds.Interval, err
}

// checkDeletedBounds also refuses a doubtful start of a deletion that reaches points after 1970. Points in 1970
// do not confirm it, because a device without a time source sends some.
func (r *Request) checkDeletedBounds(ctx context.Context, streams []series.Stream, bounds query.Bounds) error {
	if bounds.UnitError == nil || bounds.End <= query.EndOf1970 {
		return r.getExecutor().CheckTimeUnit(ctx, bounds, streams)
	}
	extent, hasPoints, err := r.Client.Extent(ctx, series.ListIDs(streams))
	if !hasPoints || extent.End <= query.EndOf1970 {
		return err
	}
	return bounds.UnitError
}
