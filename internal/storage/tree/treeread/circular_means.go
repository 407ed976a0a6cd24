package treeread

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// ApplyCircularMeans takes consecutive results of Windows for interval and width. If the stream is an angle, it replaces
// the mean and the standard deviation of each window that may contain a wrap: by the circular ones, or by NaN if
// those windows have more than maxPointCount points in total. It refuses an angle without a unit whose means depend on that.
func (r *Reader) ApplyCircularMeans(ctx context.Context, windows []series.Window, interval series.Interval, width int64, maxPointCount uint64) error {
	if !slices.ContainsFunc(windows, angle.MayContainWrapInAnyUnit) {
		return nil
	}
	stream, err := r.Stream(ctx)
	if err != nil {
		return err
	}
	fullTurn := angle.InferFullTurn(stream)
	if fullTurn != 0 && stream.Tags["unit"] == "" {
		if hasWrap, err := r.mayWrapInRadians(ctx, windows, interval.End, uint64(width), maxPointCount); hasWrap || err != nil {
			return cmp.Or(err, error(series.Errorf(series.CodeInvalid, "stream %q is an angle without a unit, and its values wrap if they are radians; "+
				"set its tag unit to rad or deg, or pass mean=arithmetic for windows or interpolation=previous with rate", stream.Name)))
		}
	}
	groups, pointCount := r.groupWrappedWindows(windows, fullTurn)
	if pointCount > maxPointCount {
		for _, window := range slices.Concat(groups...) {
			window.Mean, window.StdDev = math.NaN(), math.NaN()
		}
		return nil
	}
	workerCount := min(len(groups), MaxPartitions)
	if r.pending != nil { // The caller has reserved the memory of one section.
		workerCount = min(workerCount, 1)
	}
	return admission.Run(ctx, workerCount, func(ctx context.Context, workerIndex int) (err error) {
		for index := workerIndex; index < len(groups) && err == nil; index += workerCount {
			err = r.computeCircularMeans(ctx, groups[index], interval.End, uint64(width), fullTurn)
		}
		return err
	})
}

// mayWrapInRadians reports whether all values of the stream are in the range of radians, and one of windows has a wrap in that unit.
// It assumes that wrap instead of reading more than maxPointCount points, and if the points have expired.
func (r *Reader) mayWrapInRadians(ctx context.Context, windows []series.Window, queryEnd int64, width, maxPointCount uint64) (bool, error) {
	groups, pointCount := r.groupWrappedWindows(windows, angle.RadiansPerTurn)
	if len(groups) == 0 {
		return false, nil
	}
	total := *groups[0][0]
	err := r.Windows(ctx, series.AllTime, math.MaxInt64, func(window series.Window) error {
		if window.Count > 0 {
			total.Min, total.Max = min(total.Min, window.Min), max(total.Max, window.Max)
		}
		return nil
	})
	if err != nil || !angle.MayContainWrap(total, angle.RadiansPerTurn) {
		return false, err
	}
	if pointCount > maxPointCount || groups[0][0].Start < r.rollups.GetRollupSpan().End {
		return true, nil
	}
	for index := 0; index < len(groups) && err == nil; index++ {
		group, previous := groups[index], math.NaN()
		interval := series.Interval{Start: group[0].Start, End: getWindowEnd(group[len(group)-1], queryEnd, width)}
		err = r.Raw(ctx, interval, func(points series.Points) error {
			for _, value := range points.Values {
				if !summary.IsFinite(value) {
					continue
				}
				if math.Abs(value-previous) > math.Pi {
					return ErrStopped
				}
				previous = value
			}
			return nil
		})
	}
	if errors.Is(err, ErrStopped) {
		return true, nil
	}
	return false, err
}

func getWindowEnd(window *series.Window, queryEnd int64, width uint64) int64 {
	return window.Start + int64(min(width, uint64(queryEnd-window.Start)))
}

// groupWrappedWindows returns the windows that may contain a wrap, and the number of their points.
// Windows that can share a leaf are in one group, so that one scan decodes it.
func (r *Reader) groupWrappedWindows(windows []series.Window, fullTurn float64) (groups [][]*series.Window, pointCount uint64) {
	var skippedCount uint64
	for index, window := range windows {
		if !angle.MayContainWrap(window, fullTurn) {
			skippedCount += window.Count + window.NonFinite
			continue
		}
		if len(groups) == 0 || skippedCount > uint64(r.Store.Shape.LeafPoints) {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], &windows[index])
		pointCount += window.Count + window.NonFinite
		skippedCount = 0
	}
	return groups, pointCount
}

func (r *Reader) computeCircularMeans(ctx context.Context, windows []*series.Window, queryEnd int64, width uint64, fullTurn float64) error {
	getEnd := func(window *series.Window) int64 { return getWindowEnd(window, queryEnd, width) }
	sums := make([]angle.VectorSum, len(windows))
	index, interval := 0, series.Interval{Start: windows[0].Start, End: getEnd(windows[len(windows)-1])}
	err := r.VisitRollups(ctx, interval, func(next *rollup.Rollup) error {
		for next.First >= getEnd(windows[index]) {
			index++
		}
		if next.First >= windows[index].Start {
			next.AddVectors(&sums[index], &next.Totals, fullTurn)
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = r.Raw(ctx, r.clipToPoints(interval), func(points series.Points) error {
		for ; ; index++ {
			start, _ := slices.BinarySearch(points.Times, windows[index].Start)
			end, _ := slices.BinarySearch(points.Times, getEnd(windows[index]))
			sums[index].AddAngles(points.Values[start:end], fullTurn)
			if end == len(points.Times) {
				return nil
			}
		}
	})
	for index, window := range windows {
		sums[index].SetStatistics(window, fullTurn)
	}
	return err
}
