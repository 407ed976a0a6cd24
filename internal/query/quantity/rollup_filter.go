package quantity

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/series"
)

// One request covers the intervals that at most maxSkippedRollups separate.
const maxSkippedRollups = 1024

// hasRollups reports whether the owner has computed a part of window from rollups.
func (f windowFilter) hasRollups(window series.Interval) bool {
	return f.rollups.Width > 0 && window.Start < f.rollups.Span.End
}

// divideAtRollups is divideInterval, but no bound of a part divides a rollup.
func (f windowFilter) divideAtRollups(window series.Interval) WindowGrid {
	grid := divideInterval(window)
	if f.hasRollups(window) {
		grid.Width = time.Duration(rollup.AlignAfter(int64(grid.Width)-1, int64(f.rollups.Width)))
	}
	return grid
}

// addRollups adds the unflagged samples of the rollups in intervals, which are in time order. It returns the parts of those that have points instead.
func (f windowFilter) addRollups(ctx context.Context, intervals []series.Interval, state *windowAggregator) ([]series.Interval, error) {
	for len(intervals) > 0 && f.hasRollups(intervals[0]) {
		count := 1
		for ; count < len(intervals) && f.hasRollups(intervals[count]); count++ {
			if uint64(intervals[count].Start-intervals[count-1].End)/uint64(f.rollups.Width) > maxSkippedRollups {
				break
			}
		}
		last := intervals[count-1]
		if err := f.addAdjacentRollups(ctx, intervals[:count], state); err != nil {
			return nil, err
		}
		if last.End > f.rollups.Span.End {
			intervals[count-1].Start = f.rollups.Span.End
			return intervals[count-1:], nil
		}
		intervals = intervals[count:]
	}
	return intervals, nil
}

func (f windowFilter) addAdjacentRollups(ctx context.Context, intervals []series.Interval, state *windowAggregator) error {
	covered := series.Interval{Start: intervals[0].Start, End: min(intervals[len(intervals)-1].End, f.rollups.Span.End)}
	for part, err := range f.reader.Source.ScanRollups(ctx, f.stored.Stream.ID, covered) {
		if err != nil {
			return err
		}
		var selected []rollup.Rollup
		for _, next := range part.Data {
			for next.First >= intervals[0].End {
				intervals = intervals[1:]
			}
			if next.First >= intervals[0].Start {
				selected = append(selected, next)
			}
		}
		if err := f.reader.addCheckedRollups(ctx, f.stored, selected, state); err != nil {
			return err
		}
	}
	return nil
}

// addCheckedRollups calls addRollup for each of rollups, which are in time order, unless checkWords fails.
func (r Reader) addCheckedRollups(ctx context.Context, stored *Quantity, rollups []rollup.Rollup, state *windowAggregator) (err error) {
	if len(rollups) > 0 && r.StatusMask == series.BadStatusMask && stored.inputs[0].getColumnKey().isFiltered {
		err = r.checkWords(ctx, stored, rollups)
	}
	for index := 0; index < len(rollups) && err == nil; index++ {
		err = r.addRollup(stored, &rollups[index], state)
	}
	return err
}

// checkWords fails if the present status words exclude other samples than rollups do. It reads words only where some are flagged and others are not.
func (r Reader) checkWords(ctx context.Context, stored *Quantity, rollups []rollup.Rollup) error {
	statusID, grid := stored.inputs[0].status.ID, CoverInterval(series.Interval{Start: rollups[0].First, End: rollups[len(rollups)-1].Last + 1})
	words, err := r.Source.Windows(ctx, statusID, grid.Interval, grid.Width)
	if err != nil || len(words) == 0 {
		return err
	}
	keepsSample := func(kept rollup.Rollup) bool { return kept.Unflagged.Count > 0 }
	excludesSample := func(kept rollup.Rollup) bool { return kept.Unflagged.Count < kept.Count }
	if !r.mayExclude(words[0]) && !slices.ContainsFunc(rollups, excludesSample) || !r.mayKeep(words[0]) && !slices.ContainsFunc(rollups, keepsSample) {
		return nil
	}
	if half := len(rollups) / 2; half > 0 && countPoints(words[0]) > maxScannedPoints {
		if err := r.checkWords(ctx, stored, rollups[:half]); err != nil {
			return err
		}
		return r.checkWords(ctx, stored, rollups[half:])
	}
	spans, counts := make([]series.Interval, len(rollups)), make([]struct{ all, flagged uint64 }, len(rollups))
	digests := slices.Repeat([]rollup.FlagDigest{rollup.EmptyFlagDigest}, len(rollups))
	for index := range rollups {
		spans[index] = rollups[index].GetSpan()
	}
	err = Reader{Source: r.Source}.visitIntervals(ctx, FromStream(series.Stream{ID: statusID}), spans, func(index int, points series.Points) {
		for row, word := range points.Values {
			if counts[index].all++; series.IsFlagged(word, r.StatusMask) {
				counts[index].flagged++
				digests[index] = digests[index].WithTime(points.Times[row])
			}
		}
	})
	expiredEnd := series.MinTime
	for index := 0; index < len(rollups) && err == nil; index++ {
		agreement, first := rollups[index].CompareWords(counts[index].all, counts[index].flagged, digests[index]), rollups[index].First
		if agreement == rollup.WordsAreMissing && first >= expiredEnd {
			if expiredEnd, err = r.Source.FindExpiredEnd(ctx, statusID, first); err == nil && first >= expiredEnd {
				agreement = rollup.WordsDiffer
			}
		}
		if agreement == rollup.WordsMayDiffer && r.ObserveUncertainFlags != nil {
			r.ObserveUncertainFlags(stored.inputs[0].status.Name)
		} else if agreement == rollup.WordsDiffer {
			err = invalidf("the status words have changed since the points of stream %q expired, so their statistics need exclude_status=none", stored.Stream.Name)
		}
	}
	return err
}

// addRollup adds the samples of next that r does not exclude. It fails if a rollup cannot give those of one window.
func (r Reader) addRollup(stored *Quantity, next *rollup.Rollup, state *windowAggregator) error {
	totals, name := &next.Totals, stored.Stream.Name
	switch {
	case next.First < state.grid.Interval.Start || next.Last >= state.grid.findWindow(next.First).End:
		return invalidf("the points of stream %q have expired, and a bound of a window divides their statistics", name)
	case r.StatusMask == 0 || !stored.inputs[0].getColumnKey().isFiltered:
	case r.StatusMask != series.BadStatusMask:
		return invalidf("the points of stream %q have expired, and their statistics allow only exclude_status=bad or none", name)
	default:
		totals = &next.Unflagged
	}
	if totals.Count > 0 {
		state.startWindow(next.First)
		state.total.Extend(&totals.Summary)
		next.AddVectors(&state.vectors, totals, state.fullTurn)
	}
	return nil
}
