package export

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

const maxQuantityCount = 256

var resamplingMethods = map[string]quantity.Method{
	"auto": quantity.MethodAuto, "mean": quantity.MethodMean, "lowpass": quantity.MethodLowPass,
	"linear": quantity.MethodLinear, "previous": quantity.MethodPrevious,
}

// dataset is the streams and the quantities that a query of points selects.
type dataset struct {
	// streams describes the results: the stored streams, and then the quantities.
	streams  []series.Stream
	interval series.Interval
	// widenedInterval is set for windows, which max_windows extends beyond interval.
	widenedInterval series.Interval
	// quantities has one element for each of streams. It is nil if the query returns stored points unchanged.
	quantities []*quantity.Quantity
	reader     quantity.Reader
	// pointSource reads the points if quantities is nil.
	pointSource *client.Client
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

func (r *Request) isSearch() bool { return r.hasAnyParameter("above", "below") }

// isAnalysis reports whether the query derives its result from the values, instead of reading or summarizing stored ones.
func (r *Request) isAnalysis() bool { return r.isSearch() || r.hasAnyParameter("quantity", "rate") }

// beginScan is reserveScan and checkScan.
func (r *Request) beginScan(ctx context.Context, data *dataset) (context.Context, error) {
	ctx, err := r.reserveScan(ctx, data.streams)
	if err != nil {
		return ctx, err
	}
	return ctx, r.checkScan(ctx, data)
}

// checkScan must precede the output. It adds the warnings about what the result omits.
func (r *Request) checkScan(ctx context.Context, data *dataset) error {
	if err := r.Client.CheckCoverage(data.interval); err != nil {
		if r.isSearch() {
			return err
		}
		r.addWarning(series.Warning{Code: series.WarningPartialSnapshot, Message: series.AsError(err).Message})
	}
	isFiltered := data.reader.Resampling != nil && data.reader.Resampling.Method == quantity.MethodLowPass
	if isFiltered || slices.ContainsFunc(data.quantities, (*quantity.Quantity).HasSeveralStreams) {
		r.expectLateWarnings()
	}
	r.watchConflicts(data.listInputIDs(), data.reader.GetInputInterval(cmp.Or(data.widenedInterval, data.interval)))
	if err := r.checkAngleUnits(ctx, data); err != nil || data.reader.StatusMask == 0 {
		return err
	}
	return r.countExcluded(ctx, data)
}

// selectDataset is selectData for the queries that accept quantities.
func (r *Request) selectDataset(ctx context.Context, mustExist bool) (data dataset, err error) {
	if data.pointSource, err = r.selectPointSource(); err != nil {
		return data, err
	}
	if data.reader, err = r.parseReader(); err != nil {
		return data, err
	}
	if !r.isAnalysis() && data.reader.StatusMask == 0 && r.Parameters.Get("mean") != "circular" {
		data.streams, data.interval, err = r.selectData(ctx, mustExist)
		return data, err
	}
	if data.interval, err = r.parseInterval(); err != nil {
		return data, err
	}
	if data.quantities, err = r.selectQuantities(ctx); err != nil {
		return data, err
	}
	for _, selected := range data.quantities {
		data.streams = append(data.streams, selected.Stream)
	}
	if data.reader.StatusMask != 0 {
		filtered := data.quantities
		if r.keepsStoredColumns() {
			filtered = filtered[len(filtered)-len(r.Parameters["quantity"]):]
		}
		if err := quantity.FindStatusStreams(ctx, r.Client, filtered, r.Parameters.Has("exclude_status")); err != nil {
			return data, err
		}
	}
	if data.reader.Resampling != nil {
		if err := r.reserveMemory(ctx, quantity.ResamplingBytes); err != nil {
			return data, err
		}
		if err := data.reader.Resampling.CheckQuantities(data.quantities); err != nil {
			return data, err
		}
	}
	return data, r.checkTimeUnit(ctx, data.streams)
}

func (r *Request) selectQuantities(ctx context.Context) (quantities []*quantity.Quantity, err error) {
	texts := r.Parameters["quantity"]
	if len(texts) > maxQuantityCount {
		return nil, series.Errorf(series.CodeTooLarge, "the query has %d quantities, limit is %d", len(texts), maxQuantityCount)
	}
	if len(texts) == 0 || r.hasFilter() || r.Parameters.Has("stream") || r.Parameters.Has("id") {
		if quantities, err = r.selectStoredQuantities(ctx); err != nil {
			return nil, err
		}
	}
	for _, text := range texts {
		if err := r.reserveMemory(ctx, quantity.EstimateMemory(text)); err != nil {
			return nil, err
		}
		parsed, err := quantity.Parse(ctx, r.Client, text)
		if err != nil {
			return nil, err
		}
		quantities = append(quantities, parsed)
	}
	return quantities, nil
}

func (r *Request) selectStoredQuantities(ctx context.Context) (quantities []*quantity.Quantity, _ error) {
	if r.isSearch() {
		return r.selectSearched(ctx)
	}
	streams, err := r.selectStreams(ctx, true)
	for _, stream := range streams {
		quantities = append(quantities, quantity.FromStream(stream))
	}
	return quantities, err
}

func (r *Request) parseReader() (reader quantity.Reader, err error) {
	reader.Source = r.Client.WithArithmeticMeans()
	if reader.Tolerance, err = r.parseDuration("tolerance"); err != nil {
		return reader, err
	}
	if reader.StatusMask, err = r.parseStatusMask(); err != nil {
		return reader, err
	}
	reader.JoinsResultsExactly = r.keepsStoredColumns()
	if r.Parameters.Has("apply_to") && (!r.keepsStoredColumns() || !r.Parameters.Has("quantity") || r.Parameters.Has("rate")) {
		return reader, invalidf("apply_to=%.32q, expected quantities, with the parameter quantity and without rate", r.Parameters.Get("apply_to"))
	}
	reader.Resampling, err = r.parseResampling()
	return reader, err
}

// keepsStoredColumns reports whether tolerance and exclude_status apply only within each quantity.
func (r *Request) keepsStoredColumns() bool { return r.Parameters.Get("apply_to") == "quantities" }

// parseResampling returns nil without the parameter rate.
func (r *Request) parseResampling() (_ *quantity.Resampling, err error) {
	method, isMethod := resamplingMethods[cmp.Or(r.Parameters.Get("interpolation"), "auto")]
	switch {
	case !r.Parameters.Has("rate") && r.Parameters.Has("interpolation"):
		return nil, invalidf("the parameter interpolation requires rate")
	case !r.Parameters.Has("rate"):
		return nil, nil
	case !isMethod:
		return nil, invalidf("interpolation=%.32q, expected auto, mean, lowpass, linear or previous", r.Parameters.Get("interpolation"))
	}
	resampling := &quantity.Resampling{Method: method}
	if resampling.Rate, err = quantity.ParseRate(r.Parameters.Get("rate")); err != nil {
		return nil, err
	}
	resampling.MaxGap, err = r.parseDuration("max_gap")
	return resampling, err
}

func (r *Request) scanPoints(ctx context.Context, data dataset) iter.Seq2[client.Part[series.Points], error] {
	if data.quantities == nil {
		return data.pointSource.ScanRaw(ctx, data.listInputIDs(), data.interval)
	}
	return appendWarnings(r, data, quantity.ConcatenateScans(len(data.quantities), func(index int) iter.Seq2[series.Points, error] {
		return data.reader.ScanPoints(ctx, data.quantities[index], data.interval)
	}))
}

func (r *Request) scanRows(ctx context.Context, data dataset) iter.Seq2[series.Rows, error] {
	if data.quantities == nil {
		return data.pointSource.Join(ctx, data.listInputIDs(), data.interval, data.reader.Tolerance)
	}
	return appendWarnings(r, data, data.reader.ScanRows(ctx, data.quantities, data.interval))
}

// appendWarnings yields parts, which is a scan of all quantities of data, and then adds their warnings.
func appendWarnings[T any](r *Request, data dataset, parts iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for part, err := range parts {
			if !yield(part, err) || err != nil {
				return
			}
		}
		for _, scanned := range data.quantities {
			for _, warning := range scanned.ListWarnings() {
				r.addWarning(warning)
			}
		}
	}
}
