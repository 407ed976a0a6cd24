package export

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

var means = map[string]quantity.Mean{"auto": quantity.MeanAuto, "circular": quantity.MeanCircular, "arithmetic": quantity.MeanArithmetic}

type windowParts = iter.Seq2[client.Part[[]series.Window], error]

func (r *Request) parseMean(data dataset) (quantity.Mean, error) {
	mean, isValid := means[cmp.Or(r.Parameters.Get("mean"), "auto")]
	if !isValid {
		return 0, invalidf("mean=%.32q, expected auto, circular or arithmetic", r.Parameters.Get("mean"))
	}
	if mean == quantity.MeanCircular {
		for _, selected := range data.quantities {
			if err := selected.CheckCircularMean(); err != nil {
				return 0, series.AsError(err).WithPrefix("mean=circular")
			}
		}
	}
	return mean, nil
}

func (r *Request) scanWindows(ctx context.Context, data dataset, grid quantity.WindowGrid, mean quantity.Mean) windowParts {
	if data.quantities != nil {
		parts := quantity.PrefetchScans(ctx, len(data.quantities), func(ctx context.Context, index int) iter.Seq2[[]series.Window, error] {
			return data.reader.ScanWindows(ctx, data.quantities[index], grid, mean)
		})
		return appendWarnings(r, data, parts)
	}
	source := r.Client
	if mean == quantity.MeanArithmetic {
		source = source.WithArithmeticMeans()
	}
	parts := source.ScanWindows(ctx, data.listInputIDs(), grid.Interval, grid.Width)
	if mean == quantity.MeanArithmetic || !r.mayHaveAngle(ctx, data.streams) {
		return parts
	}
	r.expectLateWarnings()
	return r.reportOmittedMeans(data.streams, parts)
}

// mayHaveAngle reads the tags of streams, unless a filter has returned them.
func (r *Request) mayHaveAngle(ctx context.Context, streams []series.Stream) bool {
	if hasAngle := slices.ContainsFunc(streams, quantity.IsAngle); hasAngle || r.hasFilter() {
		return hasAngle
	}
	stored, err := r.Client.Describe(ctx, series.ListIDs(streams))
	return err != nil || slices.ContainsFunc(stored, func(stream *series.Stream) bool { return stream != nil && quantity.IsAngle(*stream) })
}

// reportOmittedMeans yields parts, and then adds a warning for each of streams that has windows with points but no mean.
func (r *Request) reportOmittedMeans(streams []series.Stream, parts windowParts) windowParts {
	return func(yield func(client.Part[[]series.Window], error) bool) {
		counts := make([]uint64, len(streams))
		for part, err := range parts {
			for _, window := range part.Data {
				if math.IsNaN(window.Mean) && window.Count > 0 {
					counts[part.StreamIndex]++
				}
			}
			if !yield(part, err) || err != nil {
				return
			}
		}
		for index, count := range counts {
			if name := streams[index].Name; count > 0 {
				message := fmt.Sprintf("%d windows of %s contain a wrap, and have a mean of NaN; mean=circular reads all their points", count, name)
				r.addWarning(series.Warning{Code: series.WarningMeanOmitted, Name: name, Count: count, Message: message})
			}
		}
	}
}

// checkAngleUnits refuses to interpolate or average an angle without a unit, if the result depends on that unit.
func (r *Request) checkAngleUnits(ctx context.Context, data *dataset) error {
	interpolates := data.reader.Resampling != nil && data.reader.Resampling.Method != quantity.MethodPrevious
	averages := r.hasAnyParameter("width", "max_windows") && r.Parameters.Get("mean") != "arithmetic"
	ids := quantity.ListAnglesWithoutUnit(data.quantities)
	if len(ids) == 0 || !interpolates && !averages {
		return nil
	}
	totals, err := r.Client.WithArithmeticMeans().WindowsMany(ctx, ids, data.interval, math.MaxInt64)
	for index := 0; index < len(totals) && err == nil; index++ {
		if slices.ContainsFunc(totals[index], quantity.MayWrapInRadians) {
			_, err = r.Client.Windows(ctx, ids[index], data.interval, math.MaxInt64) // The owner refuses an ambiguous mean.
		}
	}
	return err
}
