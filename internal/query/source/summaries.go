package source

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// Windows is WindowsMany for one stream.
func (r Reader) Windows(ctx context.Context, id series.StreamID, interval series.Interval, width time.Duration) ([]series.Window, error) {
	results, err := r.WindowsMany(ctx, []series.StreamID{id}, interval, width)
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

// WindowsMany collects the result of ScanWindows.
func (r Reader) WindowsMany(ctx context.Context, ids []series.StreamID, interval series.Interval, width time.Duration) ([][]series.Window, error) {
	return CollectParts(r.ScanWindows(ctx, ids, interval, width), len(ids))
}

// EstimateWindows is WindowsMany with arithmetic means, for a caller that looks only for values outside [minimum, maximum].
// It needs far fewer reads. A count can be any positive lower bound, and values within those limits can be from outside interval.
func (r Reader) EstimateWindows(ctx context.Context, ids []series.StreamID, interval series.Interval, width time.Duration, minimum, maximum float64,
) ([][]series.Window, error) {
	query := r.WithArithmeticMeans().NewWindowQuery(width)
	query.GetWindows().EstimatedBand = &pb.QueryRequest_Windows_Band{Min: minimum, Max: maximum}
	getWindows := func(page *pb.Page) ([]series.Window, error) { return page.Windows.ToSeries() }
	return CollectParts(ConvertPages(r.ScanPages(ctx, query, ids, interval), getWindows), len(ids))
}

// DigestTimes returns the digest of each window that has points, for each of ids. A node of release 0.4.0 returns none.
// It calls no observer, because interval can exceed that of a result.
func (r Reader) DigestTimes(ctx context.Context, ids []series.StreamID, interval series.Interval, width time.Duration) ([][]summary.WindowDigest, error) {
	r.ObserveConflict, r.ObserveExpiry = nil, nil
	query := r.WithArithmeticMeans().NewWindowQuery(width)
	query.GetWindows().OnlyTimeDigests = true
	return CollectParts(ConvertPages(r.ScanPages(ctx, query, ids, interval), func(page *pb.Page) (windows []summary.WindowDigest, _ error) {
		starts, counts, digests := page.Windows.GetStart(), page.Windows.GetCount(), page.Windows.GetTimeDigest()
		for index := range min(len(starts), len(counts), len(digests)) {
			windows = append(windows, summary.WindowDigest{Start: starts[index], Count: counts[index], Digest: summary.TimeDigest(digests[index])})
		}
		return windows, nil
	}), len(ids))
}

// NewWindowQuery returns the query of ScanWindows.
func (r Reader) NewWindowQuery(width time.Duration) *pb.QueryRequest {
	return &pb.QueryRequest{Kind: &pb.QueryRequest_Windows_{Windows: &pb.QueryRequest_Windows{Width: int64(width), UsesArithmeticMeans: r.UsesArithmeticMeans}}}
}

// ScanWindows yields the statistics of all stored points in each window that has any, as ScanPages does. A part may be empty.
func (r Reader) ScanWindows(ctx context.Context, ids []series.StreamID, interval series.Interval, width time.Duration) iter.Seq2[series.Part[[]series.Window], error] {
	return ConvertPages(r.ScanPages(ctx, r.NewWindowQuery(width), ids, interval), func(page *pb.Page) ([]series.Window, error) {
		if !r.UsesArithmeticMeans && !page.Windows.GetSupportsCircularMeans() {
			return nil, ErrOutdatedServers
		}
		return page.Windows.ToSeries()
	})
}

// ScanExcursions yields the excursions of the stored values, whatever threshold.UsesStoredValues is, as ScanPages does.
func (r Reader) ScanExcursions(ctx context.Context, ids []series.StreamID, interval series.Interval, threshold series.Threshold,
) iter.Seq2[series.Part[[]series.Excursion], error] {
	threshold.UsesStoredValues = true
	return ConvertPages(r.ScanPages(ctx, NewExcursionQuery(threshold), ids, interval), func(page *pb.Page) ([]series.Excursion, error) {
		return pb.ToExcursions(page.Excursions), nil
	})
}

// SupportsThresholds reports whether every node accepts ScanExcursionsBeyond.
func (r Reader) SupportsThresholds() bool {
	return r.GetFormerNames().GetPhase() != formernames.Unfinalized
}

// ScanExcursionsBeyond is ScanExcursions with one of values for each of ids, in place of threshold.Value. A repeated ID must repeat its value.
func (r Reader) ScanExcursionsBeyond(ctx context.Context, ids []series.StreamID, interval series.Interval, threshold series.Threshold, values []float64,
) iter.Seq2[series.Part[[]series.Excursion], error] {
	r.thresholds = make(map[series.StreamID]*float64, len(ids))
	for index, id := range ids {
		r.thresholds[id] = &values[index]
	}
	return r.ScanExcursions(ctx, ids, interval, threshold)
}

// NewExcursionQuery returns the query for threshold.
func NewExcursionQuery(threshold series.Threshold) *pb.QueryRequest {
	return &pb.QueryRequest{Kind: &pb.QueryRequest_Excursions_{Excursions: &pb.QueryRequest_Excursions{
		Threshold: threshold.Value, Below: threshold.Below, MaxGap: int64(threshold.MaxGap), UsesStoredValues: threshold.UsesStoredValues,
	}}}
}

// NewCompletenessQuery returns the query that compares streamCount streams with a rate, and lists up to maxGaps gaps of each.
func NewCompletenessQuery(streamCount int, rate float64, maxGaps int) (*pb.QueryRequest, error) {
	if maxGaps < 0 || maxGaps > pb.MaxReportedGaps/max(streamCount, 1) {
		return nil, series.Errorf(series.CodeTooLarge, "%d gaps for each of %d streams: expected 0 to %d in total", maxGaps, streamCount, pb.MaxReportedGaps)
	}
	return &pb.QueryRequest{Kind: &pb.QueryRequest_Completeness_{Completeness: &pb.QueryRequest_Completeness{Rate: rate, MaxGaps: uint32(maxGaps)}}}, nil
}

// NewNearestQuery returns the query of Nearest.
func NewNearestQuery(timestamp int64, direction series.Direction) *pb.QueryRequest {
	nearest := &pb.QueryRequest_Nearest{Time: timestamp, Direction: pb.QueryRequest_Nearest_Direction(direction)}
	return &pb.QueryRequest{Kind: &pb.QueryRequest_Nearest_{Nearest: nearest}}
}

// Nearest returns, for each of ids, the point next to timestamp in direction,
// or nil if there is none.
func (r Reader) Nearest(ctx context.Context, ids []series.StreamID, timestamp int64, direction series.Direction) ([]*series.Point, error) {
	pages, err := r.FetchFirstPages(ctx, NewNearestQuery(timestamp, direction), ids, series.AllTime, 0)
	if err != nil {
		return nil, err
	}
	return DecodeSinglePoints(pages)
}

// DecodeSinglePoints returns the point of each of pages, which answer NewNearestQuery, or nil.
func DecodeSinglePoints(pages []*pb.Page) ([]*series.Point, error) {
	results, points := make([]*series.Point, len(pages)), make([]series.Point, len(pages))
	decoded := series.Points{Times: make([]int64, 1), Values: make([]float64, 1)}
	for index, page := range pages {
		if count := countPoints(page.Chunks); count > 1 {
			return nil, series.Errorf(series.CodeDataLoss, "the page of a single point has %d points", count)
		} else if count == 0 {
			continue
		}
		if err := decodeChunksInto(page.Chunks, nil, decoded); err != nil {
			return nil, err
		}
		points[index], results[index] = series.Point{Time: decoded.Times[0], Value: decoded.Values[0]}, &points[index]
	}
	return results, nil
}

// FindNearestTimes is Nearest without the values, which is faster.
func (r Reader) FindNearestTimes(ctx context.Context, ids []series.StreamID, timestamp int64, direction series.Direction) ([]*series.Point, error) {
	query := NewNearestQuery(timestamp, direction)
	query.GetNearest().IgnoresValue = true
	pages, err := r.FetchFirstPages(ctx, query, ids, series.AllTime, 0)
	if err != nil {
		return nil, err
	}
	return DecodeSinglePoints(pages)
}

// Ends returns the time after the last point of each of ids, or series.MinTime if it has none.
func (r Reader) Ends(ctx context.Context, ids []series.StreamID) ([]int64, error) {
	points, err := r.FindNearestTimes(ctx, ids, series.EndOfTime, series.Backward)
	ends := slices.Repeat([]int64{series.MinTime}, len(points))
	for index, point := range points {
		if point != nil {
			ends[index] = point.Time + 1
		}
	}
	return ends, err
}

// Extent returns the smallest interval that holds all points of ids, or false if they have none.
func (r Reader) Extent(ctx context.Context, ids []series.StreamID) (_ series.Interval, hasPoints bool, _ error) {
	first, err := r.FindNearestTimes(ctx, ids, series.MinTime, series.Forward)
	if err != nil {
		return series.Interval{}, false, err
	}
	last, err := r.FindNearestTimes(ctx, ids, series.EndOfTime, series.Backward)
	if extent := series.CoverPoints(slices.Concat(first, last)); err == nil && extent.Start < extent.End {
		return extent, true, nil
	}
	return series.Interval{}, false, err
}
