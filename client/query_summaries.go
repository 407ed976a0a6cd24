package client

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// MaxReportedGaps bounds the product of maxGaps and the number of streams in a
// call of Completeness.
const MaxReportedGaps = pb.MaxReportedGaps

// Windows returns the exact statistics of each window of width that contains a
// point. Windows are anchored at interval.Start, and the last one is cut at
// interval.End. series.Interval.AlignWindows returns the fastest arguments.
//
// Samples with a bad status word are omitted, unless c is a result of WithFlaggedSamples.
// A window of an angle that spans more than half a turn has the circular mean and standard
// deviation, which are NaN if such windows have millions of points. See docs/quantities.md.
func (c *Client) Windows(ctx context.Context, id series.StreamID, interval series.Interval, width time.Duration) ([]series.Window, error) {
	results, err := c.WindowsMany(ctx, []series.StreamID{id}, interval, width)
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

// WindowsMany is Windows for each of ids.
func (c *Client) WindowsMany(ctx context.Context, ids []series.StreamID, interval series.Interval, width time.Duration) ([][]series.Window, error) {
	return collectParts(c.ScanWindows(ctx, ids, interval, width), len(ids))
}

// ScanWindows yields the result of WindowsMany in order, in bounded memory. A
// part may be empty. If the result is incomplete, the last element is an error.
// The warnings of the parts count the omitted samples.
func (c *Client) ScanWindows(ctx context.Context, ids []series.StreamID, interval series.Interval, width time.Duration) iter.Seq2[Part[[]series.Window], error] {
	if !c.keepsFlaggedSamples {
		return c.scanFilteredWindows(ctx, ids, interval, width)
	}
	query := &pb.QueryRequest{Kind: &pb.QueryRequest_Windows_{Windows: &pb.QueryRequest_Windows{
		Width: int64(width), UsesArithmeticMeans: c.usesArithmeticMeans,
	}}}
	return func(yield func(Part[[]series.Window], error) bool) {
		for page, err := range c.scanPages(ctx, query, ids, interval) {
			part := Part[[]series.Window]{StreamIndex: page.StreamIndex}
			if err == nil {
				part.Data, err = page.Data.Windows.ToSeries()
			}
			if err == nil && !c.usesArithmeticMeans && !page.Data.Windows.GetSupportsCircularMeans() {
				err = errOutdatedServers
			}
			if !yield(part, err) || err != nil {
				return
			}
		}
	}
}

// WithArithmeticMeans returns a Client whose windows have the arithmetic statistics of angles
// too. The result shares the connections of c, and is closed with c.
func (c *Client) WithArithmeticMeans() *Client {
	view := *c
	view.usesArithmeticMeans = true
	return &view
}

// Completeness compares each of ids with a nominal rate in points per second.
// A report counts every gap, and lists the first maxGaps. It counts samples with a bad
// status word in Flagged instead of Received, unless c is a result of WithFlaggedSamples.
func (c *Client) Completeness(ctx context.Context, ids []series.StreamID, interval series.Interval, rate float64, maxGaps int) ([]series.CompletenessReport, error) {
	if maxGaps < 0 || maxGaps > MaxReportedGaps/max(len(ids), 1) {
		return nil, series.Errorf(series.CodeTooLarge, "%d gaps for each of %d streams: expected 0 to %d in total", maxGaps, len(ids), MaxReportedGaps)
	}
	query := &pb.QueryRequest{Kind: &pb.QueryRequest_Completeness_{Completeness: &pb.QueryRequest_Completeness{Rate: rate, MaxGaps: uint32(maxGaps)}}}
	pages, err := c.fetchSinglePages(ctx, query, ids, interval)
	if err != nil {
		return nil, err
	}
	reports := make([]series.CompletenessReport, len(ids))
	for index, page := range pages {
		reports[index] = page.Completeness.ToSeries()
	}
	if err := c.subtractFlagged(ctx, ids, interval, reports); err != nil {
		return nil, err
	}
	return reports, nil
}

// Nearest returns, for each of ids, the point next to timestamp in direction,
// or nil if there is none.
func (c *Client) Nearest(ctx context.Context, ids []series.StreamID, timestamp int64, direction series.Direction) ([]*series.Point, error) {
	return c.fetchNearest(ctx, ids, &pb.QueryRequest_Nearest{Time: timestamp, Direction: pb.QueryRequest_Nearest_Direction(direction)})
}

func (c *Client) fetchNearest(ctx context.Context, ids []series.StreamID, nearest *pb.QueryRequest_Nearest) ([]*series.Point, error) {
	query := &pb.QueryRequest{Kind: &pb.QueryRequest_Nearest_{Nearest: nearest}}
	pages, err := c.fetchSinglePages(ctx, query, ids, series.AllTime)
	if err != nil {
		return nil, err
	}
	results := make([]*series.Point, len(ids))
	for index, page := range pages {
		points, err := decodeChunks(page.Chunks, series.Points{})
		if err != nil {
			return nil, err
		}
		if len(points.Times) > 0 {
			results[index] = &series.Point{Time: points.Times[0], Value: points.Values[0]}
		}
	}
	return results, nil
}

// Earliest returns the first point of each of ids, or nil if it has none.
func (c *Client) Earliest(ctx context.Context, ids []series.StreamID) ([]*series.Point, error) {
	return c.Nearest(ctx, ids, series.MinTime, series.Forward)
}

// Latest returns the last point of each of ids, or nil if it has none.
func (c *Client) Latest(ctx context.Context, ids []series.StreamID) ([]*series.Point, error) {
	return c.Nearest(ctx, ids, series.EndOfTime, series.Backward)
}

// Ends returns the time after the last point of each of ids, or series.MinTime if it has none. It is faster than Latest, because it needs no values.
func (c *Client) Ends(ctx context.Context, ids []series.StreamID) ([]int64, error) {
	points, err := c.fetchNearest(ctx, ids, &pb.QueryRequest_Nearest{Time: series.EndOfTime, Direction: pb.QueryRequest_Nearest_DIRECTION_BACKWARD, IgnoresValue: true})
	ends := slices.Repeat([]int64{series.MinTime}, len(points))
	for index, point := range points {
		if point != nil {
			ends[index] = point.Time + 1
		}
	}
	return ends, err
}

// Extent returns the smallest interval that holds all points of ids, or false if
// they have none. It is faster than Earliest and Latest, because it needs no values.
func (c *Client) Extent(ctx context.Context, ids []series.StreamID) (_ series.Interval, hasPoints bool, _ error) {
	var times []int64
	for _, nearest := range []*pb.QueryRequest_Nearest{
		{Time: series.MinTime, Direction: pb.QueryRequest_Nearest_DIRECTION_FORWARD, IgnoresValue: true},
		{Time: series.EndOfTime, Direction: pb.QueryRequest_Nearest_DIRECTION_BACKWARD, IgnoresValue: true},
	} {
		points, err := c.fetchNearest(ctx, ids, nearest)
		if err != nil {
			return series.Interval{}, false, err
		}
		for _, point := range points {
			if point != nil {
				times = append(times, point.Time)
			}
		}
	}
	if len(times) == 0 {
		return series.Interval{}, false, nil
	}
	return series.Interval{Start: slices.Min(times), End: slices.Max(times) + 1}, true, nil
}
