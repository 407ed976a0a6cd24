package quantity

import (
	"context"
	"iter"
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
	for part, err := range f.reader.scanRollups(ctx, f.stored, covered) {
		if err != nil {
			return err
		}
		for index := range part.Data {
			next := &part.Data[index]
			for next.First >= intervals[0].End {
				intervals = intervals[1:]
			}
			if next.First >= intervals[0].Start {
				if err := f.reader.addRollup(f.stored, next, state); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// scanRollups is Source.ScanRollups. It fails if a status word excludes a time among rollups that were computed without it.
func (r Reader) scanRollups(ctx context.Context, stored *Quantity, interval series.Interval) iter.Seq2[series.Part[[]rollup.Rollup], error] {
	return func(yield func(series.Part[[]rollup.Rollup], error) bool) {
		for part, err := range r.Source.ScanRollups(ctx, stored.Stream.ID, interval) {
			if err == nil && r.StatusMask != 0 && stored.inputs[0].getColumnKey().isFiltered {
				err = r.checkLateWords(ctx, stored, part.Data)
			}
			if !yield(part, err) || err != nil {
				return
			}
		}
	}
}

func (r Reader) checkLateWords(ctx context.Context, stored *Quantity, rollups []rollup.Rollup) error {
	for index := 0; index < len(rollups); index++ {
		if rollups[index].HasStatus {
			continue
		}
		start := rollups[index].First
		for index+1 < len(rollups) && !rollups[index+1].HasStatus {
			index++
		}
		grid := CoverInterval(series.Interval{Start: start, End: rollups[index].Last + 1})
		words, err := r.Source.Windows(ctx, stored.inputs[0].status.ID, grid.Interval, grid.Width)
		if err != nil {
			return err
		} else if slices.ContainsFunc(words, r.mayExclude) {
			return invalidf("the points of stream %q have expired while their status words were unknown, so their statistics need exclude_status=none", stored.Stream.Name)
		}
	}
	return nil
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
