package treeread

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// A series.Conflict ends after maxConflictGap without a difference, and at each multiple of maxConflictSpan.
// Its bounds therefore do not depend on the shape of the tree, and finding its end takes bounded work.
const (
	maxConflictGap  = uint64(time.Second)
	maxConflictSpan = uint64(time.Hour)
)

// conflictWatch records whether a cursor has passed a conflict in interval. Its methods accept nil.
type conflictWatch struct {
	interval series.Interval
	isFound  atomic.Bool
}

func (w *conflictWatch) addEntry(entry *treeformat.Entry) {
	if w != nil && entry.Conflicts > 0 && entry.First >= w.interval.Start && entry.Last < w.interval.End {
		w.isFound.Store(true)
	}
}

// addRollups takes the summary of rollups that a query has used.
func (w *conflictWatch) addRollups(used *summary.Summary) {
	if w != nil && used.Conflicts > 0 {
		w.isFound.Store(true)
	}
}

func (w *conflictWatch) addVersions(versions multirun.Points) {
	if w != nil && versions.HasRuns() && !w.isFound.Load() && versions.Clip(w.interval).CountConflicts() > 0 {
		w.isFound.Store(true)
	}
}

// WatchConflicts returns a reader for queries of interval, and a function that reports
// whether they have covered a time at which runs have different values. That needs no further read.
func (r *Reader) WatchConflicts(interval series.Interval) (_ *Reader, hasConflicts func() bool) {
	watched := *r
	watched.conflicts = &conflictWatch{interval: interval}
	return &watched, watched.conflicts.isFound.Load
}

// visitConflicts passes to visit the pieces with a conflict in interval. It reads only the parts that have
// conflicts or that another write overlaps. With acceptsSummaries, a piece can be an intact part.
func (r *Reader) visitConflicts(ctx context.Context, interval series.Interval, acceptsSummaries bool, visit func(*Piece) error) error {
	if err := interval.Validate(); err != nil {
		return err
	}
	if r.pending == nil && len(r.Changes.Layers) == 0 && !hasConflictingEntry(r.Tops) {
		return nil
	}
	c := r.newCursor(ctx, interval, func(entry *treeformat.Entry) bool { return acceptsSummaries || entry.Conflicts == 0 })
	c.YieldsVersions, c.skipsAgreement = true, true
	return c.VisitPieces(interval.End, func(next *Piece) error {
		if next.Entry != nil && next.Conflicts > 0 || next.Versions.CountConflicts() > 0 {
			return visit(next)
		}
		return nil
	})
}

func hasConflictingEntry(entries []treeformat.Entry) bool {
	for index := range entries {
		if entries[index].Conflicts > 0 {
			return true
		}
	}
	return false
}

// HasConflicts reports whether runs have different values at a time in interval, or had them in a rollup of WithRollups that overlaps it.
func (r *Reader) HasConflicts(ctx context.Context, interval series.Interval) (bool, error) {
	err := r.stopAtConflictingRollup(ctx, interval)
	if err == nil {
		err = r.visitConflicts(ctx, interval, true, func(*Piece) error { return ErrStopped })
	}
	if errors.Is(err, ErrStopped) {
		return true, nil
	}
	return false, err
}

// stopAtConflictingRollup returns ErrStopped if there is one in interval.
func (r *Reader) stopAtConflictingRollup(ctx context.Context, interval series.Interval) error {
	if !hasConflictingEntry(r.rollups.GetRollups()) {
		return nil
	}
	stopAtConflict := func(next *summary.Summary) error {
		if next.Conflicts > 0 {
			return ErrStopped
		}
		return nil
	}
	return r.traverseRollups(ctx, &rollupTraversal{
		interval: interval, emitIntact: stopAtConflict, emit: func(next *rollup.Rollup) error { return stopAtConflict(&next.Summary) },
		acceptsIntact: func(entry *treeformat.Entry) bool {
			return entry.Conflicts == 0 || entry.First >= interval.Start && entry.Last < interval.End
		},
	})
}

// ListConflictTimes returns the times in interval at which runs have different values, in order.
func (r *Reader) ListConflictTimes(ctx context.Context, interval series.Interval) (times []int64, _ error) {
	err := r.visitConflicts(ctx, interval, false, func(next *Piece) error {
		for versions := range next.Versions.Conflicts {
			times = append(times, versions.Times[0])
		}
		return nil
	})
	return times, err
}

// Conflicts emits the conflicts in interval, in time order.
func (r *Reader) Conflicts(ctx context.Context, interval series.Interval, emit func(series.Conflict) error) error {
	var open series.Conflict
	getSpanIndex := func(time int64) int64 { return time / int64(maxConflictSpan) }
	err := r.visitConflicts(ctx, interval, false, func(next *Piece) error {
		for versions := range next.Versions.Conflicts {
			time := versions.Times[0]
			continuesOpen := open.Count > 0 && uint64(time-open.End) < maxConflictGap &&
				getSpanIndex(time) == getSpanIndex(open.Start) && slices.Equal(versions.Runs, open.Runs)
			if !continuesOpen {
				if open.Count > 0 {
					if err := emit(open); err != nil {
						return err
					}
				}
				open = series.Conflict{Interval: series.Interval{Start: time}, Runs: slices.Clone(versions.Runs)}
			}
			open.End, open.Count = time+1, open.Count+1
		}
		return nil
	})
	if err != nil || open.Count == 0 {
		return err
	}
	return emit(open)
}

// RawVersions is Raw for all versions. A batch has all versions of its times.
func (r *Reader) RawVersions(ctx context.Context, interval series.Interval, emit func(multirun.Points) error) error {
	if err := interval.Validate(); err != nil {
		return err
	}
	c := r.NewScanCursor(ctx, interval)
	c.YieldsVersions = true
	return c.VisitPieces(interval.End, func(next *Piece) error { return emit(next.Versions) })
}

// ReadAt returns the preferred points at times, which strictly increase. It reads no leaf between them.
func (r *Reader) ReadAt(ctx context.Context, times []int64) (found series.Points, _ error) {
	interval := series.Interval{Start: times[0], End: times[len(times)-1] + 1}
	lacksTimes := func(entry *treeformat.Entry) bool {
		index, _ := slices.BinarySearch(times, entry.First)
		return index == len(times) || times[index] > entry.Last
	}
	err := r.newCursor(ctx, interval, lacksTimes).VisitPieces(interval.End, func(next *Piece) error {
		for index, time := range next.Points.Times {
			if _, isRequested := slices.BinarySearch(times, time); isRequested {
				AppendPoints(&found, next.Points.Slice(index, index+1))
			}
		}
		return nil
	})
	return found, err
}
