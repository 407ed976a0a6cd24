package export

import (
	"context"

	"github.com/phasordb/phasordb/series"
)

// ParseDeletedInterval returns the interval that the parameters start, end and time_unit select in streams.
// It refuses bounds of a doubtful unit, as a query does.
func (r *Request) ParseDeletedInterval(ctx context.Context, streams []series.Stream) (series.Interval, error) {
	if r.Parameters.Get("start") == "" || r.Parameters.Get("end") == "" {
		return series.Interval{}, invalidf("a delete of points requires the parameters start and end")
	}
	interval, err := r.parseInterval()
	if err != nil {
		return series.Interval{}, err
	}
	err = r.checkTimeUnit(ctx, streams)
	if series.HasCode(err, series.CodeForbidden) {
		err = invalidf("start or end is in 1970 as Unix nanoseconds, which cannot be checked without the scope read; pass time_unit")
	}
	return interval, err
}
