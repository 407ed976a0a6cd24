package export

import (
	"context"

	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

// CreateSnapshot creates a snapshot of the streams and the interval that
// the parameters select as in a query. Without any, it holds everything.
func (r *Request) CreateSnapshot(ctx context.Context, name string) (series.Snapshot, error) {
	plan, err := r.parseStoredPlan()
	if err != nil {
		return series.Snapshot{}, err
	}
	selection := series.SnapshotSelection{Interval: &plan.Bounds.Interval}
	if plan.Selection.MustExist = true; plan.Selection.Filter != nil {
		selection.Filter = *plan.Selection.Filter
	} else if r.hasAnyParameter("stream", "id") {
		var streams []series.Stream
		streams, err = r.getExecutor().SelectStreams(ctx, plan.Selection)
		selection.Streams = series.ListIDs(streams)
	}
	if err == nil {
		err = r.checkSnapshotBounds(ctx, selection)
	}
	if err != nil {
		return series.Snapshot{}, err
	}
	return r.Client.CreateSnapshot(ctx, name, selection)
}

// checkSnapshotBounds is Executor.CheckTimeUnit for a request that has no parameter time_unit.
func (r *Request) checkSnapshotBounds(ctx context.Context, selection series.SnapshotSelection) error {
	name, ids := r.findDoubtfulTime(), selection.Streams
	if name == "" {
		return nil
	}
	if len(ids) == 0 {
		streams, _, err := r.Client.FindStreams(ctx, selection.Filter, query.MaxSelectedStreams)
		if err != nil {
			return err
		}
		ids = series.ListIDs(streams)
	}
	extent, hasPoints, err := r.Client.Extent(ctx, ids)
	if !hasPoints || extent.Start < query.EndOf1970 {
		return err
	}
	return invalidf("%s=%s is in 1970 as Unix nanoseconds; pass a date such as 2024-01-31", name, r.Parameters.Get(name))
}
