package export

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

const maxMeasuredSnapshots = 4

// CreateSnapshot creates a snapshot of the streams and the interval that
// the parameters select as in a query. Without any, it holds everything.
func (r *Request) CreateSnapshot(ctx context.Context, name string) (series.Snapshot, error) {
	interval, err := r.parseInterval()
	selection := series.SnapshotSelection{Interval: &interval}
	switch {
	case err != nil:
	case r.hasFilter():
		selection.Filter, err = r.parseFilter()
	case r.Parameters.Has("stream") || r.Parameters.Has("id"):
		var streams []series.Stream
		streams, err = r.selectStreams(ctx, true)
		selection.Streams = series.ListIDs(streams)
	}
	if err != nil {
		return series.Snapshot{}, err
	}
	return r.Client.CreateSnapshot(ctx, name, selection)
}

// MeasureSnapshots returns snapshots with their present costs, without those that were deleted meanwhile.
func MeasureSnapshots(ctx context.Context, c *client.Client, snapshots []series.Snapshot) (measured []series.Snapshot, _ error) {
	costs := make([]*series.SnapshotCost, len(snapshots))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxMeasuredSnapshots)
	for index, snapshot := range snapshots {
		group.Go(func() error {
			cost, err := c.MeasureSnapshot(ctx, snapshot)
			if series.HasCode(err, series.CodeNotFound) {
				return nil
			}
			costs[index] = &cost
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, snapshot := range snapshots {
		if costs[index] != nil {
			snapshot.Cost = *costs[index]
			measured = append(measured, snapshot)
		}
	}
	return measured, nil
}
