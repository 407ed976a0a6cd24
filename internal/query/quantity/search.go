package quantity

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// summarySearchFactor raises the concurrency where each stream has its own threshold, and so needs its own request to its owner.
const summarySearchFactor = 16

// Search finds the excursions of quantities, for every interface. Its slices have one element for each quantity.
type Search struct {
	Reader     Reader
	Quantities []*Quantity
	Interval   series.Interval
	Threshold  series.Threshold
	// Excluded is the result of Reader.CountExcluded for Quantities and Interval.
	Excluded ExcludedCounts
	// With Nominals or EstimatesNominals, Threshold is a fraction of the nominal value of each quantity.
	Nominals          []float64
	EstimatesNominals bool
	// If MaxCount is not 0, the search of a quantity ends once it has yielded more excursions.
	MaxCount int

	// totals summarize the first input of each quantity in the interval. Their counts are lower bounds.
	totals [][]series.Window
	// batched is nil for each quantity that needs a search of its own.
	batched []*batchedSearch
	// nominalErrors is set with EstimatesNominals. An element that is not nil says why its quantity has no nominal value.
	nominalErrors []error
}

// SearchResult is a part of the result for one quantity.
type SearchResult struct {
	Excursions []series.Excursion
	Nominal    float64
}

// NewStreamSearch returns the default search of ids, which calibrates their values and excludes samples with a bad status word.
func NewStreamSearch(ctx context.Context, reader Reader, ids []series.StreamID, interval series.Interval, threshold series.Threshold,
) (*Search, []series.Warning, error) {
	source := reader.Source
	streams, err := source.Describe(ctx, ids)
	if err != nil {
		return nil, nil, err
	}
	quantities := make([]*Quantity, len(ids))
	for index, stream := range streams {
		if stream == nil {
			stream = &series.Stream{ID: ids[index], Name: ids[index].String()}
		}
		if quantities[index], err = CalibrateStream(ctx, source, *stream); err != nil {
			return nil, nil, err
		}
	}
	if err := FindStatusStreams(ctx, source, quantities, false); err != nil {
		return nil, nil, err
	}
	warnings, err := reader.WaitForStatusWords(ctx, quantities, interval)
	if err != nil {
		return nil, nil, err
	}
	excluded, err := reader.CountExcluded(ctx, quantities, interval)
	return &Search{Reader: reader, Quantities: quantities, Interval: interval, Threshold: threshold, Excluded: excluded}, warnings, err
}

// ScanResults yields at least one part for each quantity, in order. One that cannot be searched has a warning.
// If the result is incomplete, the last element is an error.
func (s *Search) ScanResults(ctx context.Context) iter.Seq2[series.Part[SearchResult], error] {
	return func(yield func(series.Part[SearchResult], error) bool) {
		if err := s.loadSummaries(ctx); err != nil {
			yield(series.Part[SearchResult]{}, err)
			return
		}
		scheduler, scanCount := s.Reader.Source.GetScheduler(), selectScanCount(ctx)
		if s.EstimatesNominals && s.canUseSummaries() {
			s.Reader.Source = LimitJoins(s.Reader.Source, scheduler.NewSemaphore(scanCount))
			scanCount *= summarySearchFactor
		}
		for part, err := range prefetchScans(ctx, scheduler, len(s.Quantities), scanCount, s.searchQuantity) {
			if !yield(part.Data, err) {
				return
			}
		}
	}
}

// loadSummaries reads all streams in batches, so that at most those with a match need their own requests.
func (s *Search) loadSummaries(ctx context.Context) (err error) {
	ids := make([]series.StreamID, len(s.Quantities))
	for index, searched := range s.Quantities {
		ids[index] = searched.Stream.ID
	}
	grid := CoverInterval(s.Interval)
	s.batched = make([]*batchedSearch, len(ids))
	if indexesByThreshold := s.groupByThreshold(); len(indexesByThreshold) > 0 {
		return s.searchBatches(ctx, indexesByThreshold)
	}
	s.totals, err = s.Reader.Source.WindowsMany(ctx, ids, grid.Interval, grid.Width)
	if err == nil && s.EstimatesNominals {
		err = s.loadNominals(ctx)
	}
	if err != nil || len(ids) < minDiverseBatchCount || !s.canUseSummaries() || !s.Reader.Source.SupportsThresholds() {
		return err
	}
	return s.searchDiverseBatch(ctx)
}

func (s *Search) searchQuantity(ctx context.Context, index int) iter.Seq2[series.Part[SearchResult], error] {
	return func(yield func(series.Part[SearchResult], error) bool) {
		nominal, err := s.getNominal(index)
		if err == nil {
			result, count := SearchResult{Nominal: nominal}, 0
			for result.Excursions, err = range s.scanExcursions(ctx, index, scaleThreshold(s.Threshold, nominal)) {
				if err == nil && !yield(series.Part[SearchResult]{StreamIndex: index, Data: result}, nil) {
					return
				}
				if count += len(result.Excursions); s.MaxCount > 0 && count > s.MaxCount && err == nil {
					return
				}
			}
		}
		if isNotEvaluated(err) {
			name := s.Quantities[index].Stream.Name
			warning := series.Warning{Code: series.WarningNotEvaluated, Name: name, Message: fmt.Sprintf("%s was not searched: %v", name, err)}
			yield(series.Part[SearchResult]{StreamIndex: index, Warnings: []series.Warning{warning}}, nil)
		} else if err != nil {
			yield(series.Part[SearchResult]{}, err)
		} else if warnings := s.Quantities[index].ListWarnings(); warnings != nil {
			yield(series.Part[SearchResult]{StreamIndex: index, Warnings: warnings}, nil)
		}
	}
}

func (s *Search) canUseSummaries() bool {
	return s.Reader.Resampling == nil && !slices.ContainsFunc(s.Quantities, (*Quantity).needsPoints)
}

// needsPoints reports whether the summaries of a stored stream cannot answer a search of q.
func (q *Quantity) needsPoints() bool {
	stored, _ := q.splitCalibration()
	return stored == nil
}

// scanExcursions lets the owner of a stored stream search its summaries.
func (s *Search) scanExcursions(ctx context.Context, index int, threshold series.Threshold) iter.Seq2[[]series.Excursion, error] {
	stored, calibration := s.Quantities[index].splitCalibration()
	if stored == nil || s.Reader.Resampling != nil {
		return s.Reader.ScanExcursions(ctx, s.Quantities[index], s.Interval, threshold)
	}
	threshold = calibration.invertThreshold(threshold)
	threshold.UsesStoredValues = true
	return func(yield func([]series.Excursion, error) bool) {
		if err := s.requireValue(ctx, stored, s.totals[index]); err != nil || !hasMatch(s.totals[index], threshold) {
			yield(nil, err)
			return
		}
		parts, batched := s.Reader.Source.ScanExcursions(ctx, []series.StreamID{stored.Stream.ID}, stored.LimitInterval(s.Interval), threshold), s.batched[index]
		if batched != nil {
			parts = func(yield func(series.Part[[]series.Excursion], error) bool) {
				yield(series.Part[[]series.Excursion]{Data: batched.excursions}, nil)
			}
		}
		for part, err := range parts {
			if err == nil && (batched == nil || !batched.hasNoExcluded) {
				part.Data, err = s.Reader.filterExcursions(ctx, stored, part.Data, threshold)
			}
			for position := range part.Data {
				part.Data[position].Extreme = calibration.convertValue(part.Data[position].Extreme)
			}
			if !yield(part.Data, err) || err != nil {
				return
			}
		}
	}
}

// requireValue returns errNoValues unless stored has a finite value that is not excluded.
func (s *Search) requireValue(ctx context.Context, stored *Quantity, totals []series.Window) error {
	var finiteCount uint64
	for _, total := range totals {
		finiteCount += total.Count
	}
	switch {
	case finiteCount == 0:
		return errNoValues
	case finiteCount > s.Excluded.GetUpperBound(stored):
		return nil
	default:
		return s.Reader.requireValue(ctx, stored, s.Interval)
	}
}

// getNominal returns the factor of the threshold for a quantity.
func (s *Search) getNominal(index int) (float64, error) {
	switch {
	case s.nominalErrors != nil:
		return s.Nominals[index], s.nominalErrors[index]
	case s.Nominals != nil:
		return s.Nominals[index], nil
	default:
		return 1, nil
	}
}

// isNotEvaluated reports whether err omits one quantity from a search, instead of failing it.
func isNotEvaluated(err error) bool {
	return errors.Is(err, errNoValues) || errors.Is(err, errNoLevel) || errors.Is(err, errBitField) || errors.Is(err, errSwitchedOff) || errors.Is(err, errNoise)
}
