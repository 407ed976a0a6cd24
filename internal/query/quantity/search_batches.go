package quantity

import (
	"context"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/phasordb/phasordb/series"
)

const (
	maxSearchBatches = 16
	// Fewer quantities with thresholds of their own are searched concurrently.
	minDiverseBatchCount = maxConcurrentScans
	// maxBatchedExcursions bounds the memory of the batches of a search. The remaining quantities are searched one at a time.
	maxBatchedExcursions = 1 << 16
)

// batchedSearch has all excursions of the stored values of one quantity.
type batchedSearch struct {
	excursions []series.Excursion
	// hasNoExcluded reports that the status stream, which was read after the excursions, excludes no sample.
	hasNoExcluded bool
}

// groupByThreshold returns the indexes of the quantities by the threshold of their stored values.
// It returns nil if a quantity has none, or if they are too diverse for one batch each.
func (s *Search) groupByThreshold() map[series.Threshold][]int {
	indexesByThreshold := map[series.Threshold][]int{}
	for index, searched := range s.Quantities {
		stored, calibration := searched.splitCalibration()
		if stored == nil || s.Reader.Resampling != nil || s.EstimatesNominals {
			return nil
		}
		threshold := s.Threshold
		if s.Nominals != nil {
			threshold = scaleThreshold(threshold, s.Nominals[index])
		}
		threshold = calibration.invertThreshold(threshold)
		threshold.UsesStoredValues = true
		indexesByThreshold[threshold] = append(indexesByThreshold[threshold], index)
		if len(indexesByThreshold) > maxSearchBatches || math.IsNaN(threshold.Value) {
			return nil
		}
	}
	return indexesByThreshold
}

// searchBatches sets s.totals, and s.batched for as many quantities with a match as fit in memory.
func (s *Search) searchBatches(ctx context.Context, indexesByThreshold map[series.Threshold][]int) error {
	s.totals = make([][]series.Window, len(s.Quantities))
	thresholds := slices.SortedFunc(maps.Keys(indexesByThreshold), func(a, b series.Threshold) int {
		return indexesByThreshold[a][0] - indexesByThreshold[b][0]
	})
	return s.Reader.Source.GetScheduler().ForEach(ctx, len(thresholds), len(thresholds), func(ctx context.Context, position int) error {
		threshold := thresholds[position]
		matches, err := s.estimateTotals(ctx, indexesByThreshold[threshold], threshold)
		if err != nil || len(matches) < 2 {
			return err
		}
		if matches, err = s.findExcursions(s.Reader.Source.ScanExcursions(ctx, s.listStoredIDs(matches), s.Interval, threshold), matches, maxBatchedExcursions/len(thresholds)); err != nil {
			return err
		}
		return s.checkStatuses(ctx, matches)
	})
}

// searchDiverseBatch is searchBatches for quantities with thresholds of their own. It needs s.totals.
// It leaves out a quantity whose nominal value is unknown, or whose calibration reverses the threshold.
func (s *Search) searchDiverseBatch(ctx context.Context) error {
	var matches []int
	var values []float64
	for index, searched := range s.Quantities {
		nominal, err := s.getNominal(index)
		if err != nil { // The search of the quantity reports it, in its order.
			continue
		}
		_, calibration := searched.splitCalibration()
		threshold := calibration.invertThreshold(scaleThreshold(s.Threshold, nominal))
		if threshold.Below == s.Threshold.Below && hasMatch(s.totals[index], threshold) && searched.LimitInterval(s.Interval) == s.Interval {
			matches, values = append(matches, index), append(values, threshold.Value)
		}
	}
	matches, err := s.findExcursions(s.Reader.Source.ScanExcursionsBeyond(ctx, s.listStoredIDs(matches), s.Interval, s.Threshold, values), matches, maxBatchedExcursions)
	if err != nil {
		return err
	}
	return s.checkStatuses(ctx, matches)
}

func (s *Search) listStoredIDs(indexes []int) []series.StreamID {
	ids := make([]series.StreamID, len(indexes))
	for position, index := range indexes {
		ids[position] = s.Quantities[index].Stream.ID
	}
	return ids
}

func hasMatch(totals []series.Window, threshold series.Threshold) bool {
	return slices.ContainsFunc(totals, func(total series.Window) bool {
		return threshold.Below && total.Min < threshold.Value || !threshold.Below && total.Max > threshold.Value
	})
}

// estimateTotals returns those of indexes that have a match, and are searched in all of s.Interval.
func (s *Search) estimateTotals(ctx context.Context, indexes []int, threshold series.Threshold) (matches []int, _ error) {
	minimum, maximum, grid := math.Inf(-1), threshold.Value, CoverInterval(s.Interval)
	if threshold.Below {
		minimum, maximum = threshold.Value, math.Inf(1)
	}
	totals, err := s.Reader.Source.EstimateWindows(ctx, s.listStoredIDs(indexes), grid.Interval, grid.Width, minimum, maximum)
	for position, total := range totals {
		index := indexes[position]
		if s.totals[index] = total; hasMatch(total, threshold) && s.Quantities[index].LimitInterval(s.Interval) == s.Interval {
			matches = append(matches, index)
		}
	}
	return matches, err
}

// findExcursions returns the first of indexes, whose excursions it has found.
func (s *Search) findExcursions(parts iter.Seq2[series.Part[[]series.Excursion], error], indexes []int, maxCount int) ([]int, error) {
	for part, err := range parts {
		if err != nil {
			return nil, err
		}
		index := indexes[part.StreamIndex]
		if maxCount -= len(part.Data); maxCount < 0 {
			s.batched[index] = nil
			return indexes[:part.StreamIndex], nil
		}
		if s.batched[index] == nil {
			s.batched[index] = new(batchedSearch)
		}
		s.batched[index].excursions = append(s.batched[index].excursions, part.Data...)
	}
	return indexes, nil
}

// checkStatuses sets batchedSearch.hasNoExcluded. s.Excluded does not suffice, because points can have arrived since.
func (s *Search) checkStatuses(ctx context.Context, indexes []int) error {
	var quantities []*Quantity
	for _, index := range indexes {
		quantities = append(quantities, s.Quantities[index])
	}
	ids, grid := series.ListIDs(listStatusStreams(quantities...)), CoverInterval(s.Interval)
	if s.Reader.StatusMask == 0 || len(ids) == 0 {
		return nil
	}
	totals, err := s.Reader.Source.EstimateWindows(ctx, ids, grid.Interval, grid.Width, 0, 0)
	hasNoExcluded := map[series.StreamID]bool{}
	for position, total := range totals {
		hasNoExcluded[ids[position]] = !slices.ContainsFunc(total, s.Reader.mayExclude)
	}
	for _, index := range indexes {
		s.batched[index].hasNoExcluded = hasNoExcluded[s.Quantities[index].inputs[0].status.ID]
	}
	return err
}
