package export

import (
	"context"
	"iter"
	"math"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/gateway/quantity"
	"github.com/phasordb/phasordb/series"
)

// nominalWindowCount bounds the windows from which the nominal value of a stream is estimated.
const nominalWindowCount = 32

func (r *Request) writeExcursions(ctx context.Context) error {
	threshold, err := r.parseThreshold()
	if err != nil {
		return err
	}
	data, err := r.selectDataset(ctx, false)
	if err != nil {
		return err
	}
	ctx, err = r.reserveScan(ctx, data.streams)
	if err != nil {
		return err
	}
	fields := []string{"name", "first", "last", "count", "extreme"}
	var nominals []float64
	if r.Parameters.Has("relative_to") {
		fields = append(fields, "nominal", "extreme_per_unit")
		if nominals, err = r.findNominals(ctx, data); err != nil {
			return err
		}
	}
	writer := r.newRecordWriter(table.RecordSchema{Name: "excursions", Fields: fields})
	for part, err := range r.scanExcursions(ctx, data, threshold, nominals) {
		if err != nil {
			return err
		}
		for _, excursion := range part.Data {
			name := data.streams[part.StreamIndex].Name
			record := table.Record{name, table.Time(excursion.First), table.Time(excursion.Last), excursion.Count, excursion.Extreme}
			if nominals != nil {
				record = append(record, nominals[part.StreamIndex], excursion.Extreme/nominals[part.StreamIndex])
			}
			if err := writer.Write(record); err != nil {
				return err
			}
		}
	}
	return writer.Finish()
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

// findNominals returns the nominal value of each stream. It is NaN if a stream has no level to estimate.
func (r *Request) findNominals(ctx context.Context, data dataset) (_ []float64, err error) {
	switch source := r.Parameters.Get("relative_to"); {
	case r.Parameters.Has("quantity"):
		return nil, invalidf("relative_to applies to stored streams; use per_unit() in a quantity")
	case source == "median":
		return r.estimateNominals(ctx, series.ListIDs(data.streams), data.interval)
	case source != "nominal":
		return nil, invalidf("relative_to=%.32q, expected nominal or median", source)
	}
	nominals := make([]float64, len(data.streams))
	for index, stream := range data.streams {
		if nominals[index], err = quantity.ParseNominal(stream); err != nil {
			return nil, invalidf("%s; set that tag, or pass relative_to=median", series.AsError(err).Message)
		}
	}
	return nominals, nil
}

func (r *Request) estimateNominals(ctx context.Context, ids []series.StreamID, interval series.Interval) ([]float64, error) {
	extent, _, err := r.Client.Extent(ctx, ids)
	if err != nil {
		return nil, err
	}
	interval.Start = max(interval.Start, extent.Start)
	interval.End = max(interval.Start, min(interval.End, extent.End))
	interval, width := interval.AlignWindows(nominalWindowCount)
	nominals := make([]float64, len(ids))
	var windows []series.Window
	currentIndex := 0
	for part, err := range r.Client.ScanWindows(ctx, ids, interval, width) {
		if err != nil {
			return nil, err
		}
		if part.StreamIndex != currentIndex {
			currentIndex, windows = part.StreamIndex, windows[:0]
		}
		windows = append(windows, part.Data...)
		nominals[currentIndex] = quantity.EstimateNominal(windows)
	}
	return nominals, nil
}

// scanExcursions multiplies threshold by each stream's element of nominals, unless that slice is nil.
func (r *Request) scanExcursions(ctx context.Context, data dataset, threshold series.Threshold, nominals []float64,
) iter.Seq2[client.Part[[]series.Excursion], error] {
	if data.quantities == nil {
		return r.Client.ScanExcursions(ctx, data.listInputIDs(), data.interval, threshold)
	}
	return prefetchScans(ctx, len(data.quantities), func(ctx context.Context, index int) iter.Seq2[[]series.Excursion, error] {
		scaled := threshold
		if nominals != nil {
			scaled.Value *= nominals[index]
		}
		return r.searchQuantity(ctx, data, data.quantities[index], scaled)
	})
}

// searchQuantity lets the owner of a stored stream search its summaries. Nothing matches a threshold of NaN.
func (r *Request) searchQuantity(ctx context.Context, data dataset, searched *quantity.Quantity, threshold series.Threshold,
) iter.Seq2[[]series.Excursion, error] {
	if !searched.IsStored() || data.reader.Resampling != nil {
		return data.reader.ScanExcursions(ctx, searched, data.interval, threshold)
	}
	return func(yield func([]series.Excursion, error) bool) {
		if math.IsNaN(threshold.Value) {
			return
		}
		for part, err := range r.Client.ScanExcursions(ctx, []series.StreamID{searched.Stream.ID}, data.interval, threshold) {
			if err == nil {
				part.Data, err = data.reader.FilterExcursions(ctx, searched, part.Data, threshold)
			}
			if !yield(part.Data, err) || err != nil {
				return
			}
		}
	}
}
