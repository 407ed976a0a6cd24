package quantity

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/series"
)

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
		// One request covers the intervals that at most a leaf separates.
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

const maxSkippedRollups = 1024

func (f windowFilter) addAdjacentRollups(ctx context.Context, intervals []series.Interval, state *windowAggregator) error {
	stream := f.stored.Stream
	covered := series.Interval{Start: intervals[0].Start, End: min(intervals[len(intervals)-1].End, f.rollups.Span.End)}
	for part, err := range f.reader.Source.ScanRollups(ctx, stream.ID, covered) {
		if err != nil {
			return err
		}
		for index := range part.Data {
			next := &part.Data[index]
			for next.First >= intervals[0].End {
				intervals = intervals[1:]
			}
			switch {
			case next.First < intervals[0].Start:
			case f.reader.StatusMask != series.BadStatusMask:
				return invalidf("the points of stream %q have expired, and their statistics allow only exclude_status=bad or none", stream.Name)
			case !next.HasStatus:
				return invalidf("the points of stream %q expired while their status words were unknown, so their statistics need exclude_status=none", stream.Name)
			case next.Unflagged.Count > 0:
				state.startWindow(next.First)
				state.total.Extend(&next.Unflagged.Summary)
				next.AddVectors(&state.vectors, &next.Unflagged, state.fullTurn)
			}
		}
	}
	return nil
}
