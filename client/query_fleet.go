package client

import (
	"context"
	"iter"
	"time"

	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

// FindEvents returns, in time order, the groups of excursions of ids that overlap. It searches as Excursions does by default.
// The warnings count the omitted samples, and name each stream that has no value to compare.
func (c *Client) FindEvents(ctx context.Context, ids []series.StreamID, interval series.Interval, search series.EventSearch,
) ([]series.Event, []series.Warning, error) {
	if search.Threshold.UsesStoredValues {
		return nil, nil, series.Errorf(series.CodeInvalid, "UsesStoredValues=true, but events always use the calibrated values")
	}
	plan := c.newPlan(ids, interval)
	plan.Search = &search
	executor, takeWarnings := c.newWarningExecutor(ids, interval)
	events, err := executor.FindEvents(ctx, plan)
	if err == nil {
		err = executor.CheckObservedConflicts(ctx)
	}
	return events, takeWarnings(), convertError(err)
}

// AggregateOptions has at most one of its fields.
type AggregateOptions struct {
	// Tolerance combines samples whose times differ, as in Join.
	Tolerance time.Duration
	// Width summarizes windows, as in Windows, instead of single times. It permits no angles.
	Width time.Duration
}

// ScanAggregates yields the statistics over the calibrated values of ids, which must exist and have one unit, in time order.
// It omits flagged samples, unless c is a result of WithFlaggedSamples. If the result is incomplete, the last element is an error.
func (c *Client) ScanAggregates(ctx context.Context, ids []series.StreamID, interval series.Interval, options AggregateOptions,
) iter.Seq2[Part[[]series.Aggregate], error] {
	plan := c.newPlan(ids, interval)
	if plan.Tolerance = options.Tolerance; options.Width != 0 {
		plan.Windows = &query.WindowRule{Width: options.Width}
	}
	return scanWithWarnings(ctx, c, ids, interval, func(ctx context.Context, executor *query.Executor) (query.Result[Part[[]series.Aggregate]], error) {
		result, err := executor.Aggregate(ctx, plan)
		return query.Result[Part[[]series.Aggregate]]{Parts: func(yield func(Part[[]series.Aggregate], error) bool) {
			result.Parts(func(rows []series.Aggregate, err error) bool { return yield(Part[[]series.Aggregate]{Data: rows}, err) })
		}}, err
	})
}

// CheckQuality returns those of ids that have stopped by the end of interval, or have gaps, flagged samples or values
// that are not finite in it. The worst come first. A warning counts the streams whose rate is unknown.
func (c *Client) CheckQuality(ctx context.Context, ids []series.StreamID, interval series.Interval, check series.QualityCheck,
) ([]series.QualityReport, []series.Warning, error) {
	plan := c.newPlan(ids, interval)
	plan.Status.IsStrict = false
	executor, takeWarnings := c.newWarningExecutor(ids, interval)
	reports, err := executor.CheckQuality(ctx, plan, check)
	if err == nil {
		err = executor.CheckObservedConflicts(ctx)
	}
	return reports, takeWarnings(), convertError(err)
}
