package export

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/gateway/quantity"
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
		return prefetchScans(ctx, len(data.quantities), func(ctx context.Context, index int) iter.Seq2[[]series.Window, error] {
			return data.reader.ScanWindows(ctx, data.quantities[index], grid, mean)
		})
	}
	ids := data.listInputIDs()
	parts := r.Client.ScanWindows(ctx, ids, grid.Interval, grid.Width)
	if mean == quantity.MeanArithmetic {
		return parts
	}
	return r.correctMeans(ctx, ids, grid, parts)
}

// correctMeans gives the windows of angles a circular mean at a wrap. It reads no tags until a window may contain one.
func (r *Request) correctMeans(ctx context.Context, ids []series.StreamID, grid quantity.WindowGrid, parts windowParts) windowParts {
	corrector := quantity.MeanCorrector{Source: r.Client, Grid: grid}
	describeStreams := sync.OnceValues(func() ([]*series.Stream, error) { return r.Client.Describe(ctx, ids) })
	correctPart := func(part client.Part[[]series.Window]) error {
		streams, err := describeStreams()
		if err != nil || streams[part.StreamIndex] == nil {
			return err
		}
		return corrector.CorrectWindows(ctx, *streams[part.StreamIndex], part.Data)
	}
	return func(yield func(client.Part[[]series.Window], error) bool) {
		for part, err := range parts {
			if err == nil && slices.ContainsFunc(part.Data, quantity.MayContainWrap) {
				err = correctPart(part)
			}
			if !yield(part, err) || err != nil {
				return
			}
		}
	}
}
