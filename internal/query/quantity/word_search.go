package quantity

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

const (
	// An interval with over maxComparedPoints samples and words is divided, which costs about as much as reading that many.
	maxComparedPoints = 1 << 16
	// A search can read searchPointBudget points, and searchPointsPerInput more for each input of its query.
	searchPointBudget    = 8 << 20
	searchPointsPerInput = 4 << 10
	// equalCountPointBudget is separate, for the streams that have as many samples as words and no digest.
	equalCountPointBudget = 1 << 20
	// Up to comparisonBatchSize comparisons of one interval share a request.
	comparisonBatchSize   = 16
	comparisonConcurrency = 8
)

// wordComparison is an interval in which the digests do not show whether each sample of an input has a word.
type wordComparison struct {
	input    *input
	interval series.Interval
	// pointCount is an upper bound of the samples and the words.
	pointCount uint64
	// keptWidth is that of the rollups of the input, or 0 if interval has its points.
	keptWidth int64
}

// getDivisionWidth returns the width of the parts of c, or 0 if c needs its times.
func (c wordComparison) getDivisionWidth() time.Duration {
	width := divideInterval(c.interval).Width
	if c.keptWidth > 0 {
		width = time.Duration(rollup.AlignAfter(int64(width)-1, c.keptWidth))
	}
	if c.pointCount <= maxComparedPoints || uint64(width) >= uint64(c.interval.End-c.interval.Start) {
		return 0
	}
	return width
}

func (c wordComparison) estimateCost() uint64 {
	if c.getDivisionWidth() > 0 {
		return maxComparedPoints
	}
	return c.pointCount
}

// wordSearch finds samples without words in streams that have fewer samples than words. It divides
// an interval by digests, so its cost follows the number of periods in which the two differ.
type wordSearch struct {
	reader          Reader
	remainingPoints uint64

	mutex sync.Mutex
	// missingCounts has lower bounds.
	missingCounts map[*input]uint64
	isUnverified  map[*input]bool
}

func newWordSearch(reader Reader, inputCount int) *wordSearch {
	return &wordSearch{
		reader: Reader{Source: reader.Source}, remainingPoints: searchPointBudget + uint64(inputCount)*searchPointsPerInput,
		missingCounts: map[*input]uint64{}, isUnverified: map[*input]bool{},
	}
}

func (s *wordSearch) recordResult(checked *input, missingCount uint64, isUnverified bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.missingCounts[checked] += missingCount
	s.isUnverified[checked] = s.isUnverified[checked] || isUnverified
}

// compareTimes records the results of pending, which has at most one element for each input. Each round handles one level of the division.
func (s *wordSearch) compareTimes(ctx context.Context, pending []wordComparison) error {
	pending, err := s.separateRollups(ctx, pending)
	for len(pending) > 0 && err == nil {
		batches := groupComparisons(s.selectAffordable(pending))
		parts := make([][]wordComparison, len(batches))
		err = s.reader.Source.GetScheduler().ForEach(budget.WithShortage(ctx), len(batches), comparisonConcurrency, func(ctx context.Context, index int) (err error) {
			switch first := batches[index][0]; {
			case first.getDivisionWidth() > 0:
				parts[index], err = s.divideBatch(ctx, batches[index])
			case first.keptWidth > 0:
				err = s.compareRollups(ctx, first)
			default:
				err = s.comparePoints(ctx, batches[index])
			}
			if series.HasCode(err, series.CodeInvalid) { // Points have expired since separateRollups.
				for _, failed := range batches[index] {
					s.recordResult(failed.input, 0, true)
				}
				return nil
			}
			return err
		})
		pending = slices.Concat(parts...)
	}
	return err
}

// compareEqualCounts is compareTimes for inputs with as many samples as words, but without digests. That is the normal state of
// kept statistics and of leaves from before format version 5, so it records only the missing words that it proves.
func (s *wordSearch) compareEqualCounts(ctx context.Context, pending []wordComparison) error {
	limited := &wordSearch{reader: s.reader, remainingPoints: equalCountPointBudget, missingCounts: s.missingCounts, isUnverified: map[*input]bool{}}
	if err := limited.compareTimes(ctx, pending); !series.HasCode(err, series.CodeDataLoss) { // The query itself may need only intact summaries.
		return err
	}
	return nil
}

// separateRollups returns the parts of comparisons that have rollups, and those that have points.
func (s *wordSearch) separateRollups(ctx context.Context, comparisons []wordComparison) (parts []wordComparison, _ error) {
	if len(comparisons) == 0 {
		return nil, nil
	}
	var ids []series.StreamID
	for _, next := range comparisons {
		ids = append(ids, next.input.stream.ID, next.input.status.ID)
	}
	extents, err := s.reader.Source.DescribeStatistics(ctx, ids)
	if err != nil {
		return nil, err
	}
	for index, next := range comparisons {
		samples, words := extents[2*index], extents[2*index+1]
		if words.Width > 0 && next.interval.Start < words.Span.End {
			s.recordResult(next.input, 0, true)
			continue
		}
		if samples.Width > 0 && next.interval.Start < samples.Span.End {
			kept := next
			kept.keptWidth, kept.interval.End = int64(samples.Width), min(next.interval.End, samples.Span.End)
			kept.interval.Start = rollup.AlignDown(max(next.interval.Start, samples.Span.Start), kept.keptWidth)
			parts, next.interval.Start = append(parts, kept), kept.interval.End
		}
		parts = append(parts, next)
	}
	return slices.DeleteFunc(parts, func(c wordComparison) bool { return c.interval.Start >= c.interval.End }), nil
}

// selectAffordable omits the comparisons of the inputs that already need a warning, and of those whose round exceeds the budget.
func (s *wordSearch) selectAffordable(pending []wordComparison) []wordComparison {
	costs := map[*input]uint64{}
	for _, next := range pending {
		costs[next.input] += next.estimateCost()
	}
	return slices.DeleteFunc(pending, func(next wordComparison) bool {
		switch cost := costs[next.input]; {
		case s.missingCounts[next.input] > 0 || s.isUnverified[next.input]:
			return true
		case cost > s.remainingPoints:
			s.isUnverified[next.input] = true
			return true
		default:
			s.remainingPoints, costs[next.input] = s.remainingPoints-cost, 0
			return false
		}
	})
}

// groupComparisons returns the batches that can share a request.
func groupComparisons(comparisons []wordComparison) (batches [][]wordComparison) {
	indexes := map[WindowGrid]int{}
	for _, next := range comparisons {
		grid := WindowGrid{next.interval, next.getDivisionWidth()}
		if next.keptWidth > 0 && grid.Width == 0 {
			batches = append(batches, []wordComparison{next})
			continue
		}
		index, exists := indexes[grid]
		if !exists || len(batches[index]) == comparisonBatchSize {
			index, indexes[grid], batches = len(batches), len(batches), append(batches, nil)
		}
		batches[index] = append(batches[index], next)
	}
	return batches
}

func listComparedIDs(batch []wordComparison) []series.StreamID {
	inputs := make([]*input, len(batch))
	for index, next := range batch {
		inputs[index] = next.input
	}
	return listSampleAndWordIDs(inputs)
}

// divideBatch returns the parts that the digests do not decide.
func (s *wordSearch) divideBatch(ctx context.Context, batch []wordComparison) (parts []wordComparison, _ error) {
	ids, grid := listComparedIDs(batch), WindowGrid{batch[0].interval, batch[0].getDivisionWidth()}
	windows, err := s.reader.Source.DigestTimes(ctx, ids, grid.Interval, grid.Width)
	if err != nil {
		return nil, err
	}
	for _, next := range batch {
		words := map[int64]summary.WindowDigest{}
		for _, window := range windows[slices.Index(ids, next.input.status.ID)] {
			words[window.Start] = window
		}
		for _, samples := range windows[slices.Index(ids, next.input.stream.ID)] {
			count, isDecided := countMissingWords(samples, words[samples.Start])
			if s.recordResult(next.input, count, false); !isDecided {
				next.interval, next.pointCount = grid.findWindow(samples.Start), samples.Count+words[samples.Start].Count
				parts = append(parts, next)
			}
		}
	}
	return parts, nil
}

func (s *wordSearch) comparePoints(ctx context.Context, batch []wordComparison) error {
	ids := listComparedIDs(batch)
	for rows, err := range s.reader.Source.Join(ctx, ids, batch[0].interval, 0) {
		if err != nil {
			return err
		}
		for _, next := range batch {
			hasWord, count := rows.Columns[slices.Index(ids, next.input.status.ID)].Present, uint64(0)
			for row, hasSample := range rows.Columns[slices.Index(ids, next.input.stream.ID)].Present {
				if hasSample && !hasWord[row] {
					count++
				}
			}
			s.recordResult(next.input, count, false)
		}
	}
	return nil
}

// spanWords describes the times of the words from the first time of a rollup to its last.
type spanWords struct {
	count                       uint64
	first, last, minGap, maxGap int64
}

func (w *spanWords) addTimes(times []int64) {
	for _, wordTime := range times {
		if w.count == 0 {
			w.first, w.minGap = wordTime, math.MaxInt64
		} else {
			w.minGap, w.maxGap = min(w.minGap, wordTime-w.last), max(w.maxGap, wordTime-w.last)
		}
		w.count, w.last = w.count+1, wordTime
	}
}

// compareRollups cannot know the times within a rollup. If that has fewer samples than words, those must have no gap.
func (s *wordSearch) compareRollups(ctx context.Context, compared wordComparison) error {
	var rollups []rollup.Rollup
	for part, err := range s.reader.Source.ScanRollups(ctx, compared.input.stream.ID, compared.interval) {
		if err != nil {
			return err
		}
		rollups = append(rollups, part.Data...)
	}
	spans, words := make([]series.Interval, len(rollups)), make([]spanWords, len(rollups))
	for index := range rollups {
		spans[index] = rollups[index].GetSpan()
	}
	err := s.reader.visitIntervals(ctx, FromStream(series.Stream{ID: compared.input.status.ID}), spans, func(index int, points series.Points) {
		words[index].addTimes(points.Times)
	})
	for index, found := range words {
		switch samples := &rollups[index]; {
		case found.count < samples.Count:
			s.recordResult(compared.input, samples.Count-found.count, false)
		case found.first != samples.First || found.last != samples.Last:
			s.recordResult(compared.input, 1, false)
		case found.count > samples.Count && samples.Count > 2 && found.maxGap-found.minGap > found.minGap/2:
			s.recordResult(compared.input, 0, true)
		}
	}
	return err
}
