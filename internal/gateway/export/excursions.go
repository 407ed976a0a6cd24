package export

import (
	"context"
	"math"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

func (r *Request) writeExcursions(ctx context.Context) error {
	threshold, err := r.parseThreshold()
	if err != nil {
		return err
	}
	data, err := r.selectDataset(ctx, false)
	if err != nil {
		return err
	}
	ctx, err = r.beginScan(ctx, &data)
	if err != nil {
		return err
	}
	search, err := r.prepareSearch(ctx, data, threshold)
	if err != nil {
		return err
	}
	fields := []string{"name", "first", "last", "count", "extreme"}
	if r.Parameters.Has("relative_to") {
		fields = append(fields, "nominal", "extreme_per_unit")
	}
	r.expectLateWarnings()
	writer := r.newRecordWriter(table.RecordSchema{Name: "excursions", Fields: fields})
	for part, err := range search.ScanResults(ctx) {
		if err != nil {
			return err
		}
		name, nominal := data.streams[part.StreamIndex].Name, part.Data.Nominal
		for _, warning := range part.Warnings {
			r.addWarning(warning)
		}
		for _, run := range part.Data.Excursions {
			record := table.Record{name, table.Time(run.First), table.Time(run.Last), run.Count, run.Extreme, nominal, run.Extreme / nominal}
			if err := writer.Write(record[:len(fields)]); err != nil {
				return err
			}
		}
	}
	if err := r.checkObservedConflicts(ctx); err != nil {
		return err
	}
	return r.finishWithWarnings(writer)
}

func (r *Request) parseThreshold() (threshold series.Threshold, err error) {
	threshold.Below = r.Parameters.Has("below")
	if threshold.Below == r.Parameters.Has("above") {
		return threshold, invalidf("expected exactly one of the parameters above and below")
	}
	name := "above"
	if threshold.Below {
		name = "below"
	}
	if threshold.Value, err = r.parseNumber(name); err != nil {
		return threshold, err
	}
	if math.IsNaN(threshold.Value) {
		return threshold, invalidf("%s: threshold is NaN", name)
	}
	threshold.MaxGap, err = r.parseDuration("max_gap")
	return threshold, err
}

func (r *Request) prepareSearch(ctx context.Context, data dataset, threshold series.Threshold) (_ *quantity.Search, err error) {
	search := &quantity.Search{
		Reader: data.reader, Quantities: data.quantities, Interval: data.interval, Threshold: threshold, Excluded: data.excluded,
	}
	switch source := r.Parameters.Get("relative_to"); {
	case !r.Parameters.Has("relative_to"):
	case r.Parameters.Has("quantity"):
		err = invalidf("relative_to applies to stored streams; use per_unit() in a quantity")
	case source == "median":
		search.EstimatesNominals = true
		err = r.reserveMemory(ctx, len(data.quantities)*quantity.NominalWindowCount*windowBytes)
	case source == "nominal":
		search.Nominals, err = parseNominals(data.streams)
	default:
		err = invalidf("relative_to=%.32q, expected nominal or median", source)
	}
	return search, err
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
