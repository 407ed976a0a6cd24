package client

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

// Excursions returns, for each of ids, the maximal runs of consecutive points
// in interval that match threshold and have no gap. It skips the subtrees in
// which no run starts or ends. It fails if CheckCoverage does.
//
// Without threshold.UsesStoredValues, it applies the calibration tags, and a sample
// with a bad status word ends a run. docs/quantities.md defines both.
func (c *Client) Excursions(ctx context.Context, ids []series.StreamID, interval series.Interval, threshold series.Threshold) ([][]series.Excursion, error) {
	return collectParts(c.ScanExcursions(ctx, ids, interval, threshold), len(ids))
}

// ScanExcursions yields the result of Excursions as ScanWindows does. Without threshold.UsesStoredValues,
// the warnings of its parts count the omitted samples, and name each stream that has no value to compare.
func (c *Client) ScanExcursions(ctx context.Context, ids []series.StreamID, interval series.Interval, threshold series.Threshold,
) iter.Seq2[Part[[]series.Excursion], error] {
	return func(yield func(Part[[]series.Excursion], error) bool) {
		switch err := cmp.Or(interval.Validate(), threshold.Validate(), c.CheckCoverage(interval)); {
		case err != nil:
			yield(Part[[]series.Excursion]{}, err)
		case threshold.UsesStoredValues:
			c.scanStoredExcursions(ctx, ids, interval, threshold)(yield)
		default:
			c.scanCalibratedExcursions(ctx, ids, interval, threshold)(yield)
		}
	}
}

func (c *Client) scanStoredExcursions(ctx context.Context, ids []series.StreamID, interval series.Interval, threshold series.Threshold,
) iter.Seq2[Part[[]series.Excursion], error] {
	query := &pb.QueryRequest{Kind: &pb.QueryRequest_Excursions_{Excursions: &pb.QueryRequest_Excursions{
		Threshold: threshold.Value, Below: threshold.Below, MaxGap: int64(threshold.MaxGap), UsesStoredValues: true,
	}}}
	return convertPages(c.scanPages(ctx, query, ids, interval), func(page *pb.Page) (excursions []series.Excursion, _ error) {
		for _, excursion := range page.Excursions {
			excursions = append(excursions, excursion.ToSeries())
		}
		return excursions, nil
	})
}

// scanCalibratedExcursions runs the search in the client, so that its result does not depend on the release of the nodes.
func (c *Client) scanCalibratedExcursions(ctx context.Context, ids []series.StreamID, interval series.Interval, threshold series.Threshold,
) iter.Seq2[Part[[]series.Excursion], error] {
	return func(yield func(Part[[]series.Excursion], error) bool) {
		search, warnings, err := quantity.NewStreamSearch(ctx, c.WithFlaggedSamples().WithArithmeticMeans(), ids, interval, threshold)
		if err == nil {
			warnings, err = c.appendSnapshotWarnings(ctx, warnings, search.Quantities)
		}
		if err != nil {
			yield(Part[[]series.Excursion]{}, err)
			return
		}
		previousIndex := -1
		for result, err := range search.ScanResults(ctx) {
			if err != nil {
				yield(Part[[]series.Excursion]{}, series.AsError(err))
				return
			}
			part := Part[[]series.Excursion]{StreamIndex: result.StreamIndex, Data: result.Data.Excursions}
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
