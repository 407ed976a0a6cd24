package quantity

import (
	"context"
	"iter"
	"math"
	"slices"
	"time"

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

const (
	// A MeanCorrector reads at most baseCorrectionPoints, and correctionPointsPerWindow for each window of angles.
	baseCorrectionPoints      = 8_000_000
	correctionPointsPerWindow = 1000
	correctionWorkerCount     = 8
)

// WindowGrid is consecutive windows of Width from the start of Interval. The last one is cut at its end.
type WindowGrid struct {
	Interval series.Interval
	Width    time.Duration
}

func (g WindowGrid) findWindow(pointTime int64) series.Interval {
	start := pointTime - int64(uint64(pointTime-g.Interval.Start)%uint64(g.Width))
	return series.Interval{Start: start, End: start + int64(min(uint64(g.Width), uint64(g.Interval.End-start)))}
}

// ScanWindows yields the statistics of each window that contains a point of q. It reads every point.
func (r Reader) ScanWindows(ctx context.Context, q *Quantity, grid WindowGrid, mean Mean) iter.Seq2[[]series.Window, error] {
	state := &windowAggregator{grid: grid, isAlwaysCircular: mean == MeanCircular}
	if mean != MeanArithmetic {
		state.fullTurn = q.getFullTurn()
	}
	return aggregatePoints(ctx, r.ScanPoints(ctx, q, grid.Interval), state)
}

// CheckCircularMean returns an error unless q is a wrapped angle with a stated unit.
func (q *Quantity) CheckCircularMean() error {
	if q.result.isUnwrapped {
		return invalidf("quantity %.64q is unwrapped, so it has no circular mean", q.Stream.Name)
	}
	_, err := requireAngle(q.result)
	return err
}

type windowAggregator struct {
	grid             WindowGrid
	fullTurn         float64
	isAlwaysCircular bool

	current series.Interval
	total   summary.Summary
	vectors vectorSum
	results []series.Window
}

func (a *windowAggregator) addPoints(points series.Points) {
	for len(points.Times) > 0 {
		if a.total.Count == 0 || points.Times[0] >= a.current.End {
			a.endWindow()
			a.current = a.grid.findWindow(points.Times[0])
		}
		count, _ := slices.BinarySearch(points.Times, a.current.End)
		a.total.Extend(new(summary.Compute(points.Times[:count], points.Values[:count])))
		if a.fullTurn != 0 {
			a.vectors.addAngles(points.Values[:count], a.fullTurn)
		}
		points = points.Slice(count, len(points.Times))
	}
}

func (a *windowAggregator) endWindow() {
	if a.total.Count == 0 {
		return
	}
	window := a.total.ToWindow(a.current.Start)
	if a.isAlwaysCircular || mayContainWrap(window, a.fullTurn) {
		a.vectors.setStatistics(&window, a.fullTurn)
	}
	a.results = append(a.results, window)
	a.total, a.vectors = summary.Summary{}, vectorSum{}
}

func (a *windowAggregator) takeResults(isEnd bool) (results []series.Window) {
	if isEnd {
		a.endWindow()
	}
	results, a.results = a.results, nil
	return results
}

// MeanCorrector applies MeanAuto to the windows of one query that come from stored summaries.
// It limits the points that it reads, so that the cost of the query stays proportional to its result.
type MeanCorrector struct {
	Source Source
	Grid   WindowGrid

	windowCount, readPointCount uint64
}

// CorrectWindows replaces the mean and the standard deviation of each window of stream that
// may contain a wrap: by the circular ones, or by NaN if that would exceed the limit.
func (c *MeanCorrector) CorrectWindows(ctx context.Context, stream series.Stream, windows []series.Window) error {
	stored := FromStream(stream)
	fullTurn := stored.getFullTurn()
	if fullTurn == 0 {
		return nil
	}
	var wrapped []*series.Window
	var intervals []series.Interval
	pointCount := c.readPointCount
	for index := range windows {
		if window := &windows[index]; mayContainWrap(*window, fullTurn) {
			window.Mean, window.StdDev = math.NaN(), math.NaN()
			wrapped = append(wrapped, window)
			intervals = append(intervals, c.Grid.findWindow(window.Start))
			pointCount += window.Count + window.NonFinite
		}
	}
	c.windowCount += uint64(len(windows))
	if pointCount > baseCorrectionPoints+c.windowCount*correctionPointsPerWindow {
		return nil
	}
	c.readPointCount = pointCount
	sums := make([]vectorSum, len(wrapped))
	err := Reader{Source: c.Source}.visitIntervals(ctx, stored, intervals, correctionWorkerCount, func(index int, points series.Points) {
		sums[index].addAngles(points.Values, fullTurn)
	})
	for index, window := range wrapped {
		sums[index].setStatistics(window, fullTurn)
	}
	return err
}
