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

type windowParts = iter.Seq2[client.Part[[]quantity.FilteredWindow], error]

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

// summarizesStoredPoints reports whether the owners' summaries give the windows of the query.
func (r *Request) summarizesStoredPoints() bool {
	return !r.isAnalysis() && r.Parameters.Get("mean") != "circular"
}

// prepareWindows completes data, whose windows cover interval. They exclude bad samples by default. The result has quantities.
func (r *Request) prepareWindows(ctx context.Context, data dataset, interval series.Interval) (dataset, error) {
	data.widenedInterval = interval
	switch {
	case r.isAnalysis() || data.reader.StatusMask != 0:
		return data, nil
	case !r.Parameters.Has("exclude_status") || r.Parameters.Has("count_flagged"):
		found, err := r.findDefaultStatuses(ctx, r.prefetchStatuses(ctx, data.streams), data.streams, interval)
		data.quantities, data.reader = found.quantities, found.reader
		return data, err
	case data.quantities == nil:
		described, err := r.describeStreams(ctx, r.Client, data.streams)
		for _, stream := range described {
			data.quantities = append(data.quantities, quantity.FromStream(stream))
		}
		return data, ignoreDamagedMetadata(err)
	default:
		return data, nil
	}
}

// ignoreDamagedMetadata keeps the points of a stream readable without its tags.
func ignoreDamagedMetadata(err error) error {
	if series.HasCode(err, series.CodeDataLoss) {
		return nil
	}
	return err
}

// startSummaries returns the source of the owners' windows for scanWindows, or nil if the query reads points.
func (r *Request) startSummaries(ctx context.Context, data dataset, grid quantity.WindowGrid, mean quantity.Mean) quantity.WindowScanner {
	if !r.summarizesStoredPoints() {
		return nil
	}
	source := r.Client
	if mean == quantity.MeanArithmetic {
		source = source.WithArithmeticMeans()
	}
	return quantity.StartScan(ctx, source.ScanWindows, series.ListIDs(data.streams), grid)
}

func (r *Request) scanWindows(ctx context.Context, summaries quantity.WindowScanner, data dataset, grid quantity.WindowGrid, mean quantity.Mean) windowParts {
	if summaries == nil {
		parts := quantity.PrefetchScans(ctx, len(data.quantities), func(ctx context.Context, index int) iter.Seq2[[]series.Window, error] {
			return data.reader.ScanWindows(ctx, data.quantities[index], grid, mean)
		})
		return convertParts(appendWarnings(r, data, parts), quantity.KeepWindows)
	}
	parts := data.reader.ScanSummaries(ctx, summaries, data.quantities, data.excluded, grid, mean)
	if mean == quantity.MeanArithmetic || !slices.ContainsFunc(data.quantities, func(q *quantity.Quantity) bool { return quantity.IsAngle(q.Stream) }) {
		return parts
	}
	r.expectLateWarnings()
	return r.reportOmittedMeans(data.streams, parts)
}

// reportOmittedMeans yields parts, and then adds a warning for each of streams that has windows with points but no mean.
func (r *Request) reportOmittedMeans(streams []series.Stream, parts windowParts) windowParts {
	return func(yield func(client.Part[[]quantity.FilteredWindow], error) bool) {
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
	if len(ids) == 0 || r.summarizesStoredPoints() || !interpolates && !averages {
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
