package query

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

const maxQuantityCount = 256

// dataset is the streams and the quantities that a plan selects.
type dataset struct {
	plan *Plan
	// streams describes the results: the stored streams, and then the quantities.
	streams  []series.Stream
	interval series.Interval
	// widenedInterval is set for windows, which WindowRule.MaxCount extends beyond interval.
	widenedInterval series.Interval
	// windowCount is that of the grid, if widenedInterval is set.
	windowCount uint64
	// quantities has one element for each of streams. It is nil if the query returns stored points unchanged.
	quantities []*quantity.Quantity
	reader     quantity.Reader
	// excluded is set by checkScan.
	excluded quantity.ExcludedCounts
}

// listInputIDs returns the stored streams that the query reads.
func (d *dataset) listInputIDs() []series.StreamID {
	if d.quantities == nil {
		return series.ListIDs(d.streams)
	}
	return quantity.ListInputIDs(d.quantities)
}

// beginScan is ReserveScan and checkScan.
func (e *Executor) beginScan(ctx context.Context, data *dataset) (context.Context, error) {
	ctx, err := e.ReserveScan(ctx, data.streams)
	if err != nil {
		return ctx, err
	}
	return ctx, e.checkScan(ctx, data)
}

// checkScan must precede the result. It adds the warnings about what that omits.
func (e *Executor) checkScan(ctx context.Context, data *dataset) error {
	if err := e.Reader.CheckCoverage(data.interval); err != nil && data.plan.Search != nil {
		return err
	}
	e.warnOfCoverage(data.interval)
	isFiltered := data.reader.Resampling != nil && data.reader.Resampling.Method == quantity.MethodLowPass
	if isFiltered || slices.ContainsFunc(data.quantities, (*quantity.Quantity).HasSeveralStreams) {
		e.expectLateWarnings()
	}
	if e.conflicts != nil {
		e.conflicts.selectsRun = data.plan.Run != nil
		e.WatchStreams(data.listInputIDs(), data.reader.GetInputInterval(cmp.Or(data.widenedInterval, data.interval)))
		if data.plan.Search == nil && !data.plan.calibrates { // Their results are short, or computed before the first byte.
			e.startConflictCheck(ctx, data.windowCount)
		}
	}
	if err := e.checkAngleUnits(ctx, data); err != nil || data.reader.StatusMask == 0 {
		return err
	}
	return e.countExcluded(ctx, data)
}

func (e *Executor) warnOfCoverage(interval series.Interval) {
	if err := e.Reader.CheckCoverage(interval); err != nil {
		e.addWarnings(series.Warning{Code: series.WarningPartialSnapshot, Message: series.AsError(err).Message})
	}
}

// ListResults returns the streams and the quantities of plan, as its result would describe them.
func (e *Executor) ListResults(ctx context.Context, plan *Plan) ([]series.Stream, error) {
	data, err := e.selectDataset(ctx, plan)
	return data.streams, err
}

// selectDataset is SelectData for the queries that accept quantities.
func (e *Executor) selectDataset(ctx context.Context, plan *Plan) (data dataset, err error) {
	data = dataset{plan: plan, interval: plan.Bounds.Interval, reader: e.newQuantityReader(plan.getStatusMask())}
	data.reader.Tolerance, data.reader.JoinsResultsExactly, data.reader.Resampling = plan.Tolerance, plan.KeepsStoredColumns, plan.Resampling
	if plan.SummarizesStoredPoints() && data.reader.StatusMask == 0 {
		data.streams, err = e.SelectData(ctx, plan)
	} else {
		err = e.addQuantities(ctx, &data)
	}
	if err == nil && plan.AllowsAnyOrder {
		order := e.sortByRange(data.streams)
		data.streams, data.quantities = reorder(data.streams, order), reorder(data.quantities, order)
	}
	return data, err
}

func (e *Executor) addQuantities(ctx context.Context, data *dataset) (err error) {
	plan := data.plan
	if data.quantities, err = e.selectQuantities(ctx, plan); err != nil {
		return err
	}
	for _, selected := range data.quantities {
		data.streams = append(data.streams, selected.Stream)
	}
	if data.reader.StatusMask != 0 {
		filtered := data.quantities
		if plan.KeepsStoredColumns {
			filtered = filtered[len(filtered)-len(plan.Quantities):]
		}
		if err := quantity.FindStatusStreams(ctx, e.Reader, filtered, plan.Status.IsExplicit); err != nil {
			return err
		}
	}
	if plan.Resampling != nil {
		if err := e.ReserveMemory(ctx, quantity.ResamplingBytes); err != nil {
			return err
		}
		if err := plan.Resampling.CheckQuantities(data.quantities); err != nil {
			return err
		}
	}
	return e.CheckTimeUnit(ctx, plan.Bounds, data.streams)
}

func (e *Executor) selectQuantities(ctx context.Context, plan *Plan) (quantities []*quantity.Quantity, err error) {
	if len(plan.Quantities) > maxQuantityCount {
		return nil, series.Errorf(series.CodeTooLarge, "the query has %d quantities, limit is %d", len(plan.Quantities), maxQuantityCount)
	}
	if len(plan.Quantities) == 0 || !plan.Selection.IsEmpty() {
		if quantities, err = e.selectStoredQuantities(ctx, plan); err != nil {
			return nil, err
		}
	}
	for _, text := range plan.Quantities {
		if err := e.ReserveMemory(ctx, quantity.EstimateMemory(text)); err != nil {
			return nil, err
		}
		parsed, err := quantity.Parse(ctx, e.Reader, text)
		if err != nil {
			return nil, err
		}
		quantities = append(quantities, parsed)
	}
	return quantities, nil
}

func (e *Executor) selectStoredQuantities(ctx context.Context, plan *Plan) (quantities []*quantity.Quantity, _ error) {
	if plan.Search != nil || plan.calibrates {
		return e.selectCalibrated(ctx, plan)
	}
	selection := plan.Selection
	selection.MustExist = true
	streams, err := e.SelectStreams(ctx, selection)
	return convertToQuantities(streams), err
}

func convertToQuantities(streams []series.Stream) (quantities []*quantity.Quantity) {
	for _, stream := range streams {
		quantities = append(quantities, quantity.FromStream(stream))
	}
	return quantities
}

// appendWarnings yields parts, which is a scan of all quantities of data, and then adds their warnings.
func appendWarnings[T any](e *Executor, data dataset, parts iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for part, err := range parts {
			if !yield(part, err) || err != nil {
				return
			}
		}
		for _, scanned := range data.quantities {
			e.addWarnings(scanned.ListWarnings()...)
		}
	}
}

// checkAngleUnits refuses to interpolate or average an angle without a unit, if the result depends on that unit.
func (e *Executor) checkAngleUnits(ctx context.Context, data *dataset) error {
	plan := data.plan
	interpolates := plan.Resampling != nil && plan.Resampling.Method != quantity.MethodPrevious
	averages := plan.Windows != nil && plan.Windows.Mean != quantity.MeanArithmetic || plan.calibrates
	if plan.SummarizesStoredPoints() || !interpolates && !averages {
		return nil
	}
	ids := quantity.ListAnglesWithoutUnit(data.quantities)
	totals, err := e.Reader.WithArithmeticMeans().WindowsMany(ctx, ids, data.interval, math.MaxInt64)
	for index := 0; index < len(totals) && err == nil; index++ {
		if slices.ContainsFunc(totals[index], quantity.MayWrapInRadians) {
			_, err = e.Reader.Windows(ctx, ids[index], data.interval, math.MaxInt64) // The owner refuses an ambiguous mean.
		}
	}
	return err
}
