package client

import (
	"context"
	"iter"
	"time"

	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

// MaxJoinStreams is the largest number of streams in a Join. Without flagged samples, it is half as large.
const MaxJoinStreams = source.MaxJoinStreams

// Part is a part of the result of a query on several streams.
type Part[T any] = series.Part[T]

// Raw returns the points of a stream in interval, in time order. An unknown
// stream has none. For more points than fit in memory, use ScanRaw.
func (c *Client) Raw(ctx context.Context, id series.StreamID, interval series.Interval) (series.Points, error) {
	results, err := c.RawMany(ctx, []series.StreamID{id}, interval)
	if err != nil {
		return series.Points{}, err
	}
	return results[0], nil
}

// RawMany is Raw for each of ids. The results share one allocation.
func (c *Client) RawMany(ctx context.Context, ids []series.StreamID, interval series.Interval) ([]series.Points, error) {
	return readUnexpired(c, interval.Start, func(c *Client) ([]series.Points, error) { return c.collectPoints(ctx, ids, interval) })
}

func (c *Client) collectPoints(ctx context.Context, ids []series.StreamID, interval series.Interval) ([]series.Points, error) {
	if !c.omitsFlaggedPoints {
		return c.reader.RawMany(ctx, ids, interval)
	}
	results := make([]series.Points, len(ids))
	for part, err := range logPartWarnings(c.ScanRaw(ctx, ids, interval)) {
		if err != nil {
			return nil, err
		}
		points := &results[part.StreamIndex]
		points.Times, points.Values = append(points.Times, part.Data.Times...), append(points.Values, part.Data.Values...)
	}
	return results, nil
}

// ScanRaw yields the points of the first stream in time order, then those of
// the second, and so on, in bounded memory. The points of a part are valid until
// the next iteration. If the result is incomplete, the last element is an error.
// If points have expired or have conflicts, an empty last part has that warning.
func (c *Client) ScanRaw(ctx context.Context, ids []series.StreamID, interval series.Interval) iter.Seq2[Part[series.Points], error] {
	return scanWithWarnings(ctx, c, ids, interval, func(ctx context.Context, executor *query.Executor) (query.Result[Part[series.Points]], error) {
		if !c.omitsFlaggedPoints {
			return query.Result[Part[series.Points]]{Parts: executor.Reader.ScanRaw(ctx, ids, interval)}, nil
		}
		return executor.ScanPoints(ctx, c.newPlan(ids, interval))
	})
}

// Join yields a table with one column for each of ids, in bounded memory. Every
// point is in exactly one row, and points with equal times share a row. A row
// has the time of its earliest point, and spans at most tolerance. A point that
// fits in two rows is in that of its nearer neighbor. The order of ids affects
// only that of the columns. The rows are valid until the next iteration. If the
// result is incomplete, the last element is an error.
func (c *Client) Join(ctx context.Context, ids []series.StreamID, interval series.Interval, tolerance time.Duration) iter.Seq2[series.Rows, error] {
	return func(yield func(series.Rows, error) bool) {
		isStopped := false
		_, err := readUnexpired(c, interval.Start, func(c *Client) (_ struct{}, _ error) {
			c.joinPoints(ctx, ids, interval, tolerance)(func(rows series.Rows, err error) bool {
				isStopped = !yield(rows, err) || err != nil
				return !isStopped
			})
			return
		})
		if err != nil && !isStopped {
			yield(series.Rows{}, err)
		}
	}
}

func (c *Client) joinPoints(ctx context.Context, ids []series.StreamID, interval series.Interval, tolerance time.Duration) iter.Seq2[series.Rows, error] {
	if !c.omitsFlaggedPoints || tolerance < 0 || len(ids) == 0 {
		return c.reader.Join(ctx, ids, interval, tolerance)
	}
	plan := c.newPlan(ids, interval)
	plan.Tolerance = tolerance
	return scanResult(ctx, func(ctx context.Context) (query.Result[series.Rows], error) {
		executor := c.NewExecutor()
		executor.ReportWarning = logUncertainFlags
		return executor.Join(ctx, plan)
	})
}

// Nearest returns, for each of ids, the point next to timestamp in direction,
// or nil if there is none.
func (c *Client) Nearest(ctx context.Context, ids []series.StreamID, timestamp int64, direction series.Direction) ([]*series.Point, error) {
	return readUnexpired(c, timestamp, func(c *Client) ([]*series.Point, error) { return c.reader.Nearest(ctx, ids, timestamp, direction) })
}

// Earliest returns the first point of each of ids, or nil if it has none.
func (c *Client) Earliest(ctx context.Context, ids []series.StreamID) ([]*series.Point, error) {
	return c.Nearest(ctx, ids, series.MinTime, series.Forward)
}

// Latest returns the last point of each of ids, or nil if it has none.
func (c *Client) Latest(ctx context.Context, ids []series.StreamID) ([]*series.Point, error) {
	return c.Nearest(ctx, ids, series.EndOfTime, series.Backward)
}

// Extent returns the smallest interval that holds all points of ids, or false if
// they have none. It is faster than Earliest and Latest, because it needs no values.
func (c *Client) Extent(ctx context.Context, ids []series.StreamID) (_ series.Interval, hasPoints bool, _ error) {
	return c.reader.Extent(ctx, ids)
}
