package source

import (
	"context"
	"iter"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/series"
)

// WithStatistics returns r with UsesStatistics set.
func (r Reader) WithStatistics() Reader {
	r.UsesStatistics = true
	return r
}

// ProbeExpiry calls ObserveExpiry for each of ids whose data from start on has expired in part.
func (r Reader) ProbeExpiry(ctx context.Context, ids []series.StreamID, start int64) error {
	_, err := r.HasConflicts(ctx, ids, series.Interval{Start: start, End: start + 1})
	return err
}

// FindExpiredEnd returns the time before which the points of a stream have expired, or start if none from start on has.
func (r Reader) FindExpiredEnd(ctx context.Context, id series.StreamID, start int64) (int64, error) {
	r.UsesStatistics = false
	pages, err := r.FetchFirstPages(ctx, newDescribeQuery(pb.QueryRequest_Describe_SUBJECT_HAS_CONFLICTS), []series.StreamID{id}, series.Interval{Start: start, End: start + 1}, 0)
	if err != nil || pages[0].ExpiredBefore == nil {
		return start, err
	}
	return *pages[0].ExpiredBefore, nil
}

// DescribeStatistics returns the extent of the rollups that the windows of each of ids use. Without UsesStatistics, they use none.
func (r Reader) DescribeStatistics(ctx context.Context, ids []series.StreamID) ([]rollup.Extent, error) {
	extents := make([]rollup.Extent, len(ids))
	if !r.UsesStatistics {
		return extents, nil
	}
	pages, err := r.FetchFirstPages(ctx, newDescribeQuery(pb.QueryRequest_Describe_SUBJECT_STATISTICS), ids, series.Interval{}, 0)
	for index, page := range pages {
		if kept := page.Statistics; kept != nil {
			extents[index] = rollup.Extent{Span: kept.Span.ToSeries(), Width: time.Duration(kept.Width)}
		}
	}
	return extents, err
}

// ScanRollups yields the rollups of a stream that overlap interval, in time order.
func (r Reader) ScanRollups(ctx context.Context, id series.StreamID, interval series.Interval) iter.Seq2[series.Part[[]rollup.Rollup], error] {
	pages := r.WithStatistics().ScanPages(ctx, newDescribeQuery(pb.QueryRequest_Describe_SUBJECT_STATISTICS), []series.StreamID{id}, interval)
	return ConvertPages(pages, func(page *pb.Page) ([]rollup.Rollup, error) {
		if len(page.Statistics.GetBlock()) == 0 {
			return nil, nil
		}
		return rollup.Decode(page.Statistics.Block, nil)
	})
}
