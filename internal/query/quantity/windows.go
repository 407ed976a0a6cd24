package quantity

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// Mean selects the mean and the standard deviation of angles. Those of other values are always arithmetic.
type Mean int

// The kinds of mean.
const (
	MeanAuto Mean = iota // Circular in the windows that may contain a wrap.
	MeanCircular
	MeanArithmetic
)

// WindowGrid is consecutive windows of Width from the start of Interval. The last one is cut at its end.
type WindowGrid struct {
	Interval series.Interval
	Width    time.Duration
}

// divisionCount is the number of windows into which an interval is divided to find a part of it.
const divisionCount = 32

// divideInterval returns up to divisionCount equal windows that cover exactly interval.
func divideInterval(interval series.Interval) WindowGrid {
	length := max(uint64(interval.End-interval.Start), 1)
	return WindowGrid{Interval: interval, Width: time.Duration((length-1)/divisionCount + 1)}
}

// coverWindows returns the interval from the first of windows to the end of the last.
func (g WindowGrid) coverWindows(windows []series.Window) series.Interval {
	return series.Interval{Start: windows[0].Start, End: g.findWindow(windows[len(windows)-1].Start).End}
}

func (g WindowGrid) findWindow(pointTime int64) series.Interval {
	start := pointTime - int64(uint64(pointTime-g.Interval.Start)%uint64(g.Width))
	return series.Interval{Start: start, End: start + int64(min(uint64(g.Width), uint64(g.Interval.End-start)))}
}

// ScanWindows yields the statistics of each window that contains a point of q. It reads every point, and every rollup if the Source uses those.
func (r Reader) ScanWindows(ctx context.Context, q *Quantity, grid WindowGrid, mean Mean) iter.Seq2[[]series.Window, error] {
	state := &windowAggregator{grid: grid, angleRange: q.result.angleRange, isAlwaysCircular: mean == MeanCircular}
	if mean != MeanArithmetic {
		state.fullTurn = q.GetFullTurn()
	}
	return func(yield func([]series.Window, error) bool) {
		extents, err := r.Source.DescribeStatistics(ctx, []series.StreamID{q.Stream.ID})
		if err != nil {
			yield(nil, err)
			return
		}
		expired, remaining := grid.Interval, grid.Interval
		if extents[0].Width > 0 {
			expired.End = min(max(extents[0].Span.End, expired.Start), expired.End)
			remaining.Start = expired.End
			for part, err := range r.Source.ScanRollups(ctx, q.Stream.ID, expired) {
				if err == nil {
					err = r.addCheckedRollups(ctx, q, part.Data, state)
				}
				if !yield(state.takeResults(false), err) || err != nil {
					return
				}
			}
		}
		aggregatePoints(ctx, r.ScanPoints(ctx, q, remaining), state)(yield)
	}
}

// PrefetchWindows is ScanWindows for each of quantities in turn, with several in progress.
func (r Reader) PrefetchWindows(ctx context.Context, quantities []*Quantity, grid WindowGrid, mean Mean) iter.Seq2[series.Part[[]series.Window], error] {
	return prefetchScans(ctx, r.Source.GetScheduler(), len(quantities), selectScanCount(ctx), func(ctx context.Context, index int) iter.Seq2[[]series.Window, error] {
		return r.ScanWindows(ctx, quantities[index], grid, mean)
	})
}

// CheckCircularMean returns an error unless q is a wrapped angle with a stated unit.
func (q *Quantity) CheckCircularMean() error {
	if q.result.isUnwrapped {
		return invalidf("quantity %.64q is unwrapped, so it has no circular mean", q.Stream.Name)
	}
	_, err := requireAngle(q.result)
	return err
}

// ListAnglesWithoutUnit returns the inputs of quantities that are angles by their name or kind alone.
func ListAnglesWithoutUnit(quantities []*Quantity) (ids []series.StreamID) {
	for _, q := range quantities {
		for _, input := range q.inputs {
			if input.fullTurn != 0 && input.stream.Tags["unit"] == "" && !input.hasStatedUnit {
				ids = append(ids, input.stream.ID)
			}
		}
	}
	return ids
}

type windowAggregator struct {
	grid             WindowGrid
	fullTurn         float64
	angleRange       angleRange
	isAlwaysCircular bool

	current series.Interval
	total   summary.Summary
	vectors angle.VectorSum
	angles  *unwrapper
	results []series.Window
}

// startWindow makes that of pointTime the current one.
func (a *windowAggregator) startWindow(pointTime int64) {
	if a.total.Count == 0 || pointTime >= a.current.End {
		a.endWindow()
		a.current = a.grid.findWindow(pointTime)
		a.angles = newUnwrapper(a.fullTurn)
	}
}

func (a *windowAggregator) addPoints(points series.Points) {
	for len(points.Times) > 0 {
		a.startWindow(points.Times[0])
		count, _ := slices.BinarySearch(points.Times, a.current.End)
		a.total.Extend(new(summary.Compute(points.Times[:count], points.Values[:count])))
		if a.fullTurn != 0 {
			a.vectors.AddAngles(points.Values[:count], a.fullTurn)
			for _, value := range points.Values[:count] {
				a.angles.unwrapAngle(value)
			}
		}
		points = points.Slice(count, len(points.Times))
	}
}

func (a *windowAggregator) endWindow() {
	if a.total.Count == 0 {
		return
	}
	window := a.total.ToWindow(a.current.Start)
	if a.isAlwaysCircular || a.angleRange.mayContainWrap(window, a.fullTurn, a.angles.hasWrapped) {
		a.vectors.SetStatistics(&window, a.fullTurn)
	}
	a.results = append(a.results, window)
	a.total, a.vectors = summary.Summary{}, angle.VectorSum{}
}

func (a *windowAggregator) takeResults(isEnd bool) (results []series.Window) {
	if isEnd {
		a.endWindow()
	}
	results, a.results = a.results, nil
	return results
}
