package client

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/series"
)

// WithConflictObserver returns a Client that calls observe when a query of points has covered a time at which runs
// have different values, instead of logging that. It costs no further read. observe is called before the result is returned, possibly
// concurrently and repeatedly. The result shares the connections of c, and is closed with c.
func (c *Client) WithConflictObserver(observe func(series.StreamID)) *Client {
	view := *c
	view.reader.ObserveConflict = observe
	return &view
}

// WithRun returns a Client whose raw queries and joins return exactly the points of run, whether or not they
// are preferred. The zero run has the ordinary writes. Other queries of points fail with series.CodeInvalid.
// The result shares the connections of c, and is closed with c.
func (c *Client) WithRun(run series.RunID) *Client {
	view := *c
	view.reader.Run = &run
	return &view
}

// HasConflicts reports, for each of ids, whether runs have different values at a time in interval. Summaries usually answer it.
func (c *Client) HasConflicts(ctx context.Context, ids []series.StreamID, interval series.Interval) ([]bool, error) {
	return c.reader.HasConflicts(ctx, ids, interval)
}

// ScanConflicts yields the result of Conflicts as ScanWindows does.
func (c *Client) ScanConflicts(ctx context.Context, ids []series.StreamID, interval series.Interval) iter.Seq2[Part[[]series.Conflict], error] {
	return scanWithWarnings(ctx, c, nil, interval, func(ctx context.Context, executor *query.Executor) (query.Result[Part[[]series.Conflict]], error) {
		return query.Result[Part[[]series.Conflict]]{Parts: executor.Reader.ScanConflicts(ctx, ids, interval)}, nil
	})
}

// Conflicts returns, for each of ids and in time order, where runs have different values in interval.
func (c *Client) Conflicts(ctx context.Context, ids []series.StreamID, interval series.Interval) ([][]series.Conflict, error) {
	return readUnexpired(c.WithConflictObserver(func(series.StreamID) {}), interval.Start, func(c *Client) ([][]series.Conflict, error) {
		return source.CollectParts(c.ScanConflicts(ctx, ids, interval), len(ids))
	})
}

// PreferRun makes queries return the values of run wherever it is part of a conflict of one of ids in interval.
// It returns the number of points that it has written: it copies them to a new run that ranks before all others,
// so every version stays readable. Pass all channels of a device together, so that they keep returning the same frames.
// A concurrent write or deletion takes effect as if it had followed the call. After an error, a part may be preferred, and the call can be repeated.
func (c *Client) PreferRun(ctx context.Context, ids []series.StreamID, interval series.Interval, run series.RunID) (pointCount uint64, _ error) {
	if c.reader.Snapshot.ID != 0 {
		return 0, series.Errorf(series.CodeInvalid, "snapshot %q is read-only", c.reader.Snapshot.Name)
	}
	intervals, lowest, err := c.findConflictsOfRun(ctx, ids, interval, run)
	if err != nil {
		return 0, err
	}
	preference := run.MakePreference(time.Now(), lowest)
	for requestIntervals := range slices.Chunk(intervals, maxPreferenceElements) {
		for requestIDs := range slices.Chunk(ids, maxPreferenceElements) {
			request := &pb.PreferRunRequest{Run: run[:], Preference: preference[:]}
			for _, id := range requestIDs {
				request.Streams = append(request.Streams, id[:])
			}
			for _, copied := range requestIntervals {
				request.Intervals = append(request.Intervals, pb.NewInterval(copied))
			}
			response, err := callAnyNode(ctx, c, int(rand.Int32()), pbconnect.StorageServiceClient.PreferRun, request)
			if err != nil {
				return 0, err
			}
			pointCount += response.PointCount
		}
	}
	return pointCount, nil
}

const (
	// maxPreferenceElements bounds the streams and the intervals of one request.
	maxPreferenceElements = 16_384
	// PreferRun also copies the points between conflicts that are at most maxPreferenceGap apart, which saves a read for each.
	maxPreferenceGap = uint64(time.Minute)
)

// findConflictsOfRun returns intervals that cover the conflicts that run is part of, and the lowest run of any conflict.
func (c *Client) findConflictsOfRun(ctx context.Context, ids []series.StreamID, interval series.Interval, run series.RunID,
) (intervals []series.Interval, lowest series.RunID, _ error) {
	var mutex sync.Mutex
	expiredEnd := series.MinTime
	observed := c.WithExpiryObserver(func(_ series.StreamID, end int64) {
		mutex.Lock()
		defer mutex.Unlock()
		expiredEnd = max(expiredEnd, end)
	})
	for part, err := range observed.ScanConflicts(ctx, ids, interval) {
		if err != nil {
			return nil, lowest, err
		}
		for _, conflict := range part.Data {
			if conflict.Runs[0].Compare(lowest) < 0 {
				lowest = conflict.Runs[0]
			}
			if slices.Contains(conflict.Runs, run) {
				intervals = append(intervals, conflict.Interval)
			}
		}
		intervals = intervalset.MergeNearby(intervals, maxPreferenceGap)
	}
	// Status words outlast the points. With those of another run, the kept statistics would include flagged samples.
	if len(intervals) > 0 && intervals[0].Start < expiredEnd {
		return nil, lowest, series.Errorf(series.CodeInvalid, "the points of some streams have expired before %s, so start must not be earlier",
			time.Unix(0, expiredEnd).UTC().Format(time.RFC3339Nano))
	}
	return intervals, lowest, nil
}
