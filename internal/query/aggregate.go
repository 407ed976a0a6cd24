package query

import (
	"context"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

const (
	// MaxAggregatedWindows bounds the windows of all streams together, whose means an aggregate holds for its medians.
	MaxAggregatedWindows = 16 << 20
	// Memory is reserved for aggregatedWindowStep windows at a time. Each time with a window costs as much as aggregateWindowCount.
	aggregatedWindowBytes = 12
	aggregatedWindowStep  = 256 << 10
	aggregateWindowCount  = 15
	// aggregateTaskCells is the work for which a task is started.
	aggregateTaskCells = 32 << 10
)

// AggregateResult has the statistics over the selected streams and quantities, in time order.
type AggregateResult struct {
	Result[[]series.Aggregate]
	// Unit is that of all streams.
	Unit string
	// StreamCounts has the number of streams with a valid sample in each window, by its start. It is nil without plan.Windows.
	StreamCounts map[int64]int
}

// Aggregate summarizes the calibrated values of all selected streams and quantities: at each time, or in each of plan.Windows.
// The caller must cancel ctx.
func (e *Executor) Aggregate(ctx context.Context, plan *Plan) (result AggregateResult, _ error) {
	calibrated := *plan
	if calibrated.calibrates = true; plan.Windows != nil {
		calibrated.Windows = &WindowRule{Width: plan.Windows.Width, MaxCount: plan.Windows.MaxCount, Mean: quantity.MeanArithmetic}
	}
	data, err := e.selectDataset(ctx, &calibrated)
	if err != nil {
		return result, err
	}
	var fullTurn float64
	if result.Unit, fullTurn, err = quantity.FindCommonUnit(data.quantities); err != nil {
		return result, err
	}
	if plan.Windows == nil && needsSlices(data) {
		result.Result, err = e.aggregateSlices(ctx, data, fullTurn)
		return result, err
	}
	if plan.Windows == nil {
		joined, err := e.joinDataset(ctx, data)
		result.Result = Result[[]series.Aggregate]{data.streams, aggregateRows(joined, fullTurn), joined.Context}
		return result, err
	}
	if fullTurn != 0 {
		return result, invalidf("angles rotate within a window, so their aggregate excludes width and max_windows; pass rate instead")
	}
	calibrations := quantity.SplitCalibrations(data.quantities) // The summaries and the kept statistics have stored values.
	windows, err := e.scanDatasetWindows(ctx, data)
	if err != nil {
		return result, err
	}
	result.StreamCounts = map[int64]int{}
	aggregates, err := e.aggregateWindows(ctx, windows.Parts, calibrations, result.StreamCounts)
	result.Result = Result[[]series.Aggregate]{data.streams, func(yield func([]series.Aggregate, error) bool) { yield(aggregates, nil) }, windows.Context}
	return result, err
}

// aggregateRows omits a row without a finite value.
func aggregateRows(joined Result[series.Rows], fullTurn float64) iter.Seq2[[]series.Aggregate, error] {
	return func(yield func([]series.Aggregate, error) bool) {
		for rows, err := range joined.Parts {
			aggregates := make([]series.Aggregate, len(rows.Times))
			taskRowCount := max(aggregateTaskCells/max(len(rows.Columns), 1), 1)
			if err == nil {
				err = admission.RunBulk(joined.Context, (len(rows.Times)+taskRowCount-1)/taskRowCount, func(_ context.Context, index int) error {
					values := make([]float64, 0, len(rows.Columns))
					for row := index * taskRowCount; row < min((index+1)*taskRowCount, len(rows.Times)); row++ {
						values = values[:0]
						for _, cells := range rows.Columns {
							if value := cells.Values[row]; summary.IsFinite(value) { // An absent cell is NaN.
								values = append(values, value)
							}
						}
						aggregates[row] = aggregateValues(rows.Times[row], values, fullTurn)
					}
					return nil
				})
			}
			if !yield(slices.DeleteFunc(aggregates, func(row series.Aggregate) bool { return row.Count == 0 }), err) || err != nil {
				return
			}
		}
	}
}

// aggregateValues modifies values, which are finite.
func aggregateValues(rowTime int64, values []float64, fullTurn float64) series.Aggregate {
	if len(values) == 0 {
		return series.Aggregate{}
	}
	result := series.Aggregate{Time: rowTime, Count: uint64(len(values)), Min: slices.Min(values), Max: slices.Max(values)}
	rangeStart, isWrapped := 0.0, fullTurn != 0 && result.Max-result.Min > fullTurn/2
	if isWrapped {
		if result.Min < 0 {
			rangeStart = -fullTurn / 2
		}
		unwrapAlongShortestArc(values, rangeStart, fullTurn)
		result.Min, result.Max = slices.Min(values), slices.Max(values)
	}
	result.Mean = min(max(computeMean(values), result.Min), result.Max)
	result.Median, result.Spread = quantity.FindMedian(values), result.Max-result.Min
	for _, value := range []*float64{&result.Min, &result.Mean, &result.Median, &result.Max} {
		if isWrapped && *value > rangeStart+fullTurn {
			*value -= fullTurn
		}
	}
	return result
}

// computeMean uses a compensated sum. Its scale is a power of two, which keeps it finite and adds no rounding error above 1e-300.
func computeMean(values []float64) float64 {
	const scale = 0x1p-16
	var sum, compensation float64
	for _, value := range values {
		next := sum + value*scale
		added := next - sum
		sum, compensation = next, compensation+(sum-(next-added))+(value*scale-added)
	}
	return (sum + compensation) / float64(len(values)) / scale
}

// unwrapAlongShortestArc moves angles into the turn from rangeStart, and then adds a turn to those before the largest gap.
func unwrapAlongShortestArc(angles []float64, rangeStart, fullTurn float64) {
	for index, value := range angles {
		if value < rangeStart || value > rangeStart+fullTurn {
			angles[index] -= fullTurn * math.Floor((value-rangeStart)/fullTurn)
		}
	}
	slices.Sort(angles)
	arcStart, largestGap := 0, angles[0]+fullTurn-angles[len(angles)-1]
	for index := 1; index < len(angles); index++ {
		if gap := angles[index] - angles[index-1]; gap > largestGap {
			arcStart, largestGap = index, gap
		}
	}
	for index := range arcStart {
		angles[index] += fullTurn
	}
}

// windowAggregate combines the windows of several streams.
type windowAggregate struct {
	series.Aggregate
	means []float64
}

// aggregateWindows also fills streamCounts.
func (e *Executor) aggregateWindows(ctx context.Context, parts iter.Seq2[windowPart, error], calibrations []quantity.Calibration, streamCounts map[int64]int,
) ([]series.Aggregate, error) {
	byStart, heldCount, reservedCount := map[int64]*windowAggregate{}, 0, 0
	for part, err := range parts {
		if err != nil {
			return nil, err
		}
		for _, window := range calibrations[part.StreamIndex].ConvertWindows(quantity.ListRemainingWindows(part.Data)) {
			if window.Count == 0 {
				continue
			}
			total := byStart[window.Start]
			if total == nil {
				total = &windowAggregate{Aggregate: series.Aggregate{Time: window.Start, Min: window.Min, Max: window.Max}}
				byStart[window.Start], heldCount = total, heldCount+aggregateWindowCount
			}
			total.Count, total.Min, total.Max = total.Count+window.Count, min(total.Min, window.Min), max(total.Max, window.Max)
			fraction := float64(window.Count) / float64(total.Count)
			total.Mean = min(max((1-fraction)*total.Mean+fraction*window.Mean, total.Min), total.Max)
			total.means, heldCount = append(total.means, window.Mean), heldCount+1
		}
		if heldCount > MaxAggregatedWindows {
			return nil, series.Errorf(series.CodeTooLarge, "the streams have over %d windows together; use wider windows, fewer streams or a shorter interval", MaxAggregatedWindows)
		}
		for ; reservedCount < heldCount; reservedCount += aggregatedWindowStep {
			if err := e.ReserveMemory(ctx, aggregatedWindowStep*aggregatedWindowBytes); err != nil {
				return nil, err
			}
		}
	}
	starts := slices.Sorted(maps.Keys(byStart))
	for start, total := range byStart {
		streamCounts[start] = len(total.means)
	}
	aggregates := make([]series.Aggregate, len(starts))
	return aggregates, admission.RunBulk(ctx, len(starts), func(_ context.Context, index int) error {
		total := byStart[starts[index]]
		total.Median, total.Spread = quantity.FindMedian(total.means), total.Max-total.Min
		aggregates[index] = total.Aggregate
		return nil
	})
}
