package client

import (
	"context"
	"iter"

	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

// NewExecutor is for the HTTP API and the commands of this module, whose queries have options that the methods of Client lack.
// Its result is not part of the stable interface.
func (c *Client) NewExecutor() *query.Executor {
	return &query.Executor{Reader: c.reader, Hints: c.hints}
}

// newPlan returns a plan that fails if it is uncertain which samples are flagged, because most methods cannot return a warning.
func (c *Client) newPlan(ids []series.StreamID, interval series.Interval) *query.Plan {
	return &query.Plan{
		Selection: query.SelectIDs(ids), Bounds: query.Bounds{Interval: interval},
		Status: query.StatusRule{IsStrict: true, IsExplicit: c.keepsFlaggedSamples, OmitsPoints: c.omitsFlaggedPoints},
	}
}

// convertError gives an error of an executor, which can be that of its context, the type *series.Error.
func convertError(err error) error {
	if err == nil {
		return nil
	}
	return series.AsError(err)
}

// scanResult runs a query when its result is iterated.
func scanResult[T any](ctx context.Context, run func(context.Context) (query.Result[T], error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		result, err := run(ctx)
		if err != nil {
			yield(*new(T), series.AsError(err))
			return
		}
		for part, err := range result.Parts {
			if err != nil {
				yield(*new(T), series.AsError(err))
				return
			}
			if !yield(part, nil) {
				return
			}
		}
	}
}

// newWarningExecutor returns an executor that warns of expired data and of conflicts of ids in interval. CheckObservedConflicts must follow its query.
func (c *Client) newWarningExecutor(ids []series.StreamID, interval series.Interval) (_ *query.Executor, takeWarnings func() []series.Warning) {
	executor := c.NewExecutor()
	if c.reader.Run != nil {
		executor.WatchExpiry()
	} else {
		executor.WatchConflicts()
		executor.WatchStreams(ids, interval)
	}
	return executor, executor.CollectWarnings()
}

// scanWithWarnings is scanResult, and adds each warning to the next part, or to an empty last one.
func scanWithWarnings[T any](ctx context.Context, c *Client, ids []series.StreamID, interval series.Interval,
	run func(context.Context, *query.Executor) (query.Result[Part[T]], error),
) iter.Seq2[Part[T], error] {
	return func(yield func(Part[T], error) bool) {
		executor, takeWarnings := c.newWarningExecutor(ids, interval)
		lastIndex := 0
		for part, err := range scanResult(ctx, func(ctx context.Context) (query.Result[Part[T]], error) { return run(ctx, executor) }) {
			if part.Warnings, lastIndex = append(part.Warnings, takeWarnings()...), part.StreamIndex; !yield(part, err) || err != nil {
				return
			}
		}
		if err := executor.CheckObservedConflicts(ctx); err != nil {
			yield(Part[T]{}, series.AsError(err))
		} else if warnings := takeWarnings(); warnings != nil {
			yield(Part[T]{StreamIndex: lastIndex, Warnings: warnings}, nil)
		}
	}
}
