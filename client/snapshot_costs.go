package client

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/series"
)

const maxConcurrentMeasurements = 4

// MeasureSnapshot returns the present cost of a snapshot. It compares a whole one with
// the live trees, which takes longer the more they differ.
func (c *Client) MeasureSnapshot(ctx context.Context, snapshot series.Snapshot) (cost series.SnapshotCost, _ error) {
	if snapshot.IsPartial {
		return snapshot.Cost, nil
	}
	var mutex sync.Mutex
	err := c.callAllRanges(ctx, func(ctx context.Context, service pbconnect.QueryServiceClient, ranges []uint32) error {
		response, err := service.MeasureSnapshot(ctx, &pb.MeasureSnapshotRequest{Snapshot: uint64(snapshot.ID), Ranges: ranges})
		mutex.Lock()
		defer mutex.Unlock()
		cost.Add(response.ToSeries())
		return err
	})
	return cost, err
}

// MeasureSnapshots returns snapshots with the results of MeasureSnapshot, without those that were deleted meanwhile.
func (c *Client) MeasureSnapshots(ctx context.Context, snapshots []series.Snapshot) (measured []series.Snapshot, _ error) {
	costs := make([]*series.SnapshotCost, len(snapshots))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentMeasurements)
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
