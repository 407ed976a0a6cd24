package client

import (
	"cmp"
	"context"
	"iter"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/query/source"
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
	return readUnexpired(c, interval.Start, func(c *Client) ([][]series.Window, error) {
		return source.CollectParts(logPartWarnings(c.ScanWindows(ctx, ids, interval, width)), len(ids))
	})
}

// ScanWindows yields the result of WindowsMany in order, in bounded memory. A
// part may be empty. If the result is incomplete, the last element is an error.
// The warnings of the parts count the omitted samples.
func (c *Client) ScanWindows(ctx context.Context, ids []series.StreamID, interval series.Interval, width time.Duration) iter.Seq2[Part[[]series.Window], error] {
	plan := c.newPlan(ids, interval)
	plan.Windows = &query.WindowRule{Width: width}
	if c.reader.UsesArithmeticMeans {
		plan.Windows.Mean = quantity.MeanArithmetic
	}
	return scanWithWarnings(ctx, c, ids, interval, func(ctx context.Context, executor *query.Executor) (query.Result[Part[[]series.Window]], error) {
		if c.keepsFlaggedSamples || c.reader.Run != nil {
			executor.Reader.UsesStatistics = true
			return query.Result[Part[[]series.Window]]{Parts: executor.Reader.ScanWindows(ctx, ids, interval, width)}, nil
		}
		result, err := executor.ScanWindows(ctx, plan)
		return query.ConvertParts(result.Result, quantity.ListRemainingWindows), err
	})
}

// WithArithmeticMeans returns a Client whose windows have the arithmetic statistics of angles
// too. The result shares the connections of c, and is closed with c.
func (c *Client) WithArithmeticMeans() *Client {
	view := *c
	view.reader.UsesArithmeticMeans = true
	return &view
}

// Completeness compares each of ids with a nominal rate in points per second.
// A report counts every gap, and lists the first maxGaps. It counts samples with a bad
// status word in Flagged instead of Received, unless c is a result of WithFlaggedSamples.
func (c *Client) Completeness(ctx context.Context, ids []series.StreamID, interval series.Interval, rate float64, maxGaps int) ([]series.CompletenessReport, error) {
	if _, err := source.NewCompletenessQuery(len(ids), rate, maxGaps); err != nil {
		return nil, err
	}
	return readUnexpired(c, interval.Start, func(c *Client) ([]series.CompletenessReport, error) {
		executor := c.NewExecutor()
		executor.ReportWarning = logUncertainFlags
		result, err := executor.MeasureCompleteness(ctx, c.newPlan(ids, interval), rate, maxGaps)
		if err != nil {
			return nil, err
		}
		return result.Reports, nil
	})
}

// Excursions returns, for each of ids, the maximal runs of consecutive points
// in interval that match threshold and have no gap. It skips the subtrees in
// which no run starts or ends. It fails if CheckCoverage does.
//
// Without threshold.UsesStoredValues, it applies the calibration tags, and a sample
// with a bad status word ends a run. docs/quantities.md defines both.
func (c *Client) Excursions(ctx context.Context, ids []series.StreamID, interval series.Interval, threshold series.Threshold) ([][]series.Excursion, error) {
	return readUnexpired(c, interval.Start, func(c *Client) ([][]series.Excursion, error) {
		return source.CollectParts(logPartWarnings(c.ScanExcursions(ctx, ids, interval, threshold)), len(ids))
	})
}

// ScanExcursions yields the result of Excursions as ScanWindows does. Without threshold.UsesStoredValues,
// the warnings of its parts count the omitted samples, and name each stream that has no value to compare.
func (c *Client) ScanExcursions(ctx context.Context, ids []series.StreamID, interval series.Interval, threshold series.Threshold,
) iter.Seq2[Part[[]series.Excursion], error] {
	return scanWithWarnings(ctx, c, ids, interval, func(ctx context.Context, executor *query.Executor) (result query.Result[Part[[]series.Excursion]], _ error) {
		if err := cmp.Or(interval.Validate(), threshold.Validate(), c.CheckCoverage(interval)); err != nil {
			return result, err
		} else if threshold.UsesStoredValues {
			result.Parts = executor.Reader.ScanExcursions(ctx, ids, interval, threshold)
		} else {
			result.Parts = executor.ScanExcursions(ctx, ids, interval, threshold, series.BadStatusMask, 0)
		}
		return result, nil
	})
}
