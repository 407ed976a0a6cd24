package query

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

// Search returns the excursions of plan.Search. Each stream or quantity has at least one part.
func (e *Executor) Search(ctx context.Context, plan *Plan) (result Result[series.Part[quantity.SearchResult]], _ error) {
	if plan.Search.Base != series.BaseOne && len(plan.Quantities) > 0 {
		return result, invalidf("relative_to applies to stored streams; use per_unit() in a quantity")
	}
	if err := cmp.Or(plan.Bounds.Validate(), plan.Search.Threshold.Validate()); err != nil {
		return result, err
	}
	data, err := e.selectDataset(ctx, plan)
	if err == nil {
		ctx, err = e.beginScan(ctx, &data)
	}
	if err != nil {
		return result, err
	}
	search := &quantity.Search{
		Reader: data.reader, Quantities: data.quantities, Interval: data.interval, Threshold: plan.Search.Threshold, Excluded: data.excluded,
	}
	switch plan.Search.Base {
	case series.BaseMedian:
		search.EstimatesNominals = true
		err = e.ReserveMemory(ctx, quantity.EstimateMedianMemory(ctx, len(data.quantities)))
	case series.BaseNominalTag:
		search.Nominals, err = parseNominals(data.streams)
	case series.BaseOne:
	default:
		err = invalidf("Base=%d is unknown", plan.Search.Base)
	}
	e.expectLateWarnings()
	return Result[series.Part[quantity.SearchResult]]{data.streams, func(yield func(series.Part[quantity.SearchResult], error) bool) {
		for part, err := range search.ScanResults(ctx) {
			if e.addWarnings(part.Warnings...); !yield(part, err) || err != nil {
				return
			}
		}
		if err := e.CheckObservedConflicts(ctx); err != nil {
			yield(series.Part[quantity.SearchResult]{}, err)
		}
	}, ctx}, err
}

func parseNominals(streams []series.Stream) (_ []float64, err error) {
	nominals := make([]float64, len(streams))
	for index, stream := range streams {
		if nominals[index], err = quantity.ParseNominal(stream); err != nil {
			return nil, invalidf("%s; set that tag, or pass relative_to=median", series.AsError(err).Message)
		}
	}
	return nominals, nil
}

// ScanExcursions is the search of the Go client and the native protocol, whose parts have the warnings of their own streams.
// If maxCount is not 0, the search of a stream ends once it has found more excursions.
func (e *Executor) ScanExcursions(ctx context.Context, ids []series.StreamID, interval series.Interval, threshold series.Threshold, mask uint32, maxCount int,
) iter.Seq2[series.Part[[]series.Excursion], error] {
	return func(yield func(series.Part[[]series.Excursion], error) bool) {
		search, warnings, err := quantity.NewStreamSearch(ctx, e.newQuantityReader(mask), ids, interval, threshold)
		defer func(report func(series.Warning)) { e.ReportWarning = report }(e.ReportWarning) // The caller's checks follow the scan.
		takeWarnings := e.CollectWarnings()
		if err == nil {
			search.MaxCount = maxCount
			err = e.warnOfMissingStatuses(ctx, search.Quantities)
		}
		if err != nil {
			yield(series.Part[[]series.Excursion]{}, err)
			return
		}
		previousIndex, warnings := -1, append(takeWarnings(), warnings...)
		for result, err := range search.ScanResults(ctx) {
			if err != nil {
				yield(series.Part[[]series.Excursion]{}, series.AsError(err))
				return
			}
			part := series.Part[[]series.Excursion]{StreamIndex: result.StreamIndex, Data: result.Data.Excursions}
			if part.StreamIndex != previousIndex {
				previousIndex = part.StreamIndex
				part.Warnings = search.Excluded.ListWarnings(search.Quantities[part.StreamIndex])
			}
			part.Warnings, warnings = slices.Concat(warnings, part.Warnings, result.Warnings), nil
			if !yield(part, nil) {
				return
			}
		}
	}
}

// selectCalibrated returns the calibrated values of the selected streams.
// Where the filter of a search selects both parts of a rectangular phasor, its magnitude replaces them, and the polar one if that is selected too.
func (e *Executor) selectCalibrated(ctx context.Context, plan *Plan) (quantities []*quantity.Quantity, _ error) {
	streams, err := e.selectCalibratedStreams(ctx, plan)
	if err != nil {
		return nil, err
	}
	indexByOtherPart := map[string]int{}
	for index, stream := range streams {
		if otherName := quantity.FindOtherPart(stream.BaseName()); otherName != "" && plan.Selection.Filter != nil {
			if otherIndex, exists := indexByOtherPart[otherName]; exists {
				return nil, invalidf("both %q and %q can form a phasor with %q; narrow the selection", streams[otherIndex].Name, stream.Name, otherName)
			}
			indexByOtherPart[otherName] = index
		}
	}
	polarByName := map[string]*series.Stream{} // It has the name of the magnitude of each rectangular phasor.
	for _, stream := range streams {
		if _, isPart := indexByOtherPart[stream.BaseName()]; isPart {
			polarByName[quantity.GetMagnitudeName(stream)] = nil
		}
	}
	for index, stream := range streams {
		if other, isPolar := polarByName[stream.BaseName()]; other != nil {
			return nil, invalidf("both %q and %q can be the magnitude of a rectangular phasor; narrow the selection", other.Name, stream.Name)
		} else if isPolar {
			polarByName[stream.BaseName()] = &streams[index]
		}
	}
	for index, stream := range streams {
		var calibrated *quantity.Quantity
		switch otherIndex, isPart := indexByOtherPart[stream.BaseName()]; {
		case polarByName[stream.BaseName()] != nil:
			continue
		case !isPart:
			calibrated, err = quantity.CalibrateStream(ctx, e.Reader, stream)
		case index < otherIndex:
			continue
		default:
			calibrated, err = quantity.FromRectangularParts(stream, streams[otherIndex], polarByName[quantity.GetMagnitudeName(stream)])
		}
		if err != nil {
			return nil, err
		}
		quantities = append(quantities, calibrated)
	}
	return quantities, nil
}

// selectCalibratedStreams returns stored metadata. The filter kind=magnitude also selects the parts of rectangular phasors.
func (e *Executor) selectCalibratedStreams(ctx context.Context, plan *Plan) ([]series.Stream, error) {
	selection := plan.Selection
	selection.MustExist = selection.MustExist || plan.calibrates || len(plan.Quantities) > 0 || plan.Resampling != nil ||
		plan.Search.Base != series.BaseOne || plan.Status.IsExplicit
	if selection.Filter == nil {
		streams, err := e.selectListedStreams(ctx, selection)
		if err != nil {
			return nil, err
		}
		return streams, loadMetadata(ctx, e.Reader, streams, selection.MustExist)
	}
	filter := *selection.Filter
	filters := []series.StreamFilter{filter}
	if filter.Tags["kind"] == "magnitude" {
		for _, kind := range []string{"real", "imaginary"} {
			filter.Tags = maps.Clone(filter.Tags)
			filter.Tags["kind"] = kind
			filters = append(filters, filter)
		}
	}
	streams, err := e.findStreams(ctx, selection, filters...)
	if err == nil && len(streams) == 0 {
		e.addWarnings(series.Warning{Code: series.WarningNotEvaluated, Message: "nothing was searched: no stream matches the filter"})
	}
	return streams, err
}
