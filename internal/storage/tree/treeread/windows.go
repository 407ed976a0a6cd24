package treeread

import (
	"context"
	"math/bits"
	"runtime"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// The limits of partitionWindows.
const (
	MaxPartitions         = 8
	minPartitionLeaves    = 64
	maxPartitionedWindows = 1 << 16
)

// Windows emits the exact statistics of each window of width nanoseconds that
// holds a point, in time order. Windows are anchored at interval.Start, and the
// last one is cut at interval.End.
func (r *Reader) Windows(ctx context.Context, interval series.Interval, width int64, emit func(series.Window) error) error {
	return r.FirstWindows(ctx, interval, width, maxPartitionedWindows, emit)
}

// FirstWindows is Windows for a caller that stops after about expectedCount
// windows. It reads and computes no more than that in advance.
func (r *Reader) FirstWindows(ctx context.Context, interval series.Interval, width int64, expectedCount int, emit func(series.Window) error) error {
	if err := validateWindows(interval, width); err != nil {
		return err
	}
	var partitions []series.Interval
	if !r.prefetched.covers(interval) { // Otherwise the other streams of the query occupy the cores.
		partitions = r.partitionWindows(interval, uint64(width), uint64(min(expectedCount, maxPartitionedWindows)))
	}
	if len(partitions) == 0 {
		return r.scanWindows(ctx, interval, uint64(width), expectedCount, nil, emit)
	}
	upperNodes, err := r.loadUpperNodes(ctx, interval, uint64(width))
	if err != nil {
		return err
	}
	results := make([][]series.Window, len(partitions))
	err = admission.Run(ctx, len(partitions), func(ctx context.Context, index int) error {
		return r.scanWindows(ctx, partitions[index], uint64(width), expectedCount, upperNodes, func(window series.Window) error {
			results[index] = append(results[index], window)
			return nil
		})
	})
	for _, windows := range results {
		for index := 0; index < len(windows) && err == nil; index++ {
			err = emit(windows[index])
		}
	}
	return err
}

// bufferedDigests serves all queries, because the chunks of a buffer get their digests only from a flush.
var bufferedDigests DigestCache

// TimeDigests is FirstWindows for the times alone. A digest is unknown if its window has rollups, or leaves from before format version 5.
func (r *Reader) TimeDigests(ctx context.Context, interval series.Interval, width int64, expectedCount int, emit func(summary.WindowDigest) error) error {
	if err := validateWindows(interval, width); err != nil {
		return err
	}
	summarize := func(times []int64, _ []float64) summary.Summary {
		count := uint64(len(times))
		return summary.Summary{Count: count, NonFinite: count, TimeDigest: summary.ComputeTimeDigest(times)}
	}
	digesting := *r
	digesting.digestsBlocks = true
	return digesting.scanSummaries(ctx, interval, uint64(width), expectedCount, nil, summarize, func(start int64, total *summary.Summary) error {
		return emit(summary.WindowDigest{Start: start, Count: total.Count, Digest: total.TimeDigest})
	})
}

func validateWindows(interval series.Interval, width int64) error {
	if err := interval.Validate(); err != nil || width > 0 {
		return err
	}
	return series.Errorf(series.CodeInvalid, "compute windows: width=%d, expected a positive number of nanoseconds", width)
}

// partitionWindows divides a query that decodes many leaves among several cores.
// It returns nil for a query that is cheap, or whose result is too large to hold.
func (r *Reader) partitionWindows(interval series.Interval, width, maxWindowCount uint64) (partitions []series.Interval) {
	var total summary.Summary
	for index := range r.Tops {
		total.Extend(&r.Tops[index].Summary)
	}
	first, last := max(interval.Start, total.First), min(interval.End-1, total.Last)
	if total.Count == 0 || last <= first || interval.Start == interval.End {
		return nil
	}
	leafCount := uint64(computeDensity(&total)*float64(uint64(last-first))) / uint64(r.Store.Shape.LeafPoints)
	firstWindow, lastWindow := uint64(first-interval.Start)/width, uint64(last-interval.Start)/width
	windowCount := lastWindow - firstWindow + 1
	partitionCount := min(min(windowCount, leafCount)/minPartitionLeaves, MaxPartitions, uint64(runtime.GOMAXPROCS(0)))
	grid := windowGrid{interval.Start, width}
	if partitionCount < 2 || windowCount > maxWindowCount || grid.endsBetweenLeaves(&total, &r.Store.Shape) {
		return nil
	}
	start := interval.Start
	for index := uint64(1); index < partitionCount; index++ {
		end := interval.Start + int64((firstWindow+windowCount*index/partitionCount)*width)
		partitions, start = append(partitions, series.Interval{Start: start, End: end}), end
	}
	return append(partitions, series.Interval{Start: start, End: interval.End})
}

// loadUpperNodes returns the tall nodes that a query needs, down to the first
// level that has many. Each partition would otherwise read them, and wait for its own request.
func (r *Reader) loadUpperNodes(ctx context.Context, interval series.Interval, width uint64) (map[treeformat.Pointer][]treeformat.Entry, error) {
	c := r.newCursor(ctx, interval, windowGrid{interval.Start, width}.fitsInWindow)
	c.usesSections = true
	loaded := map[treeformat.Pointer][]treeformat.Entry{}
	for level := c.appendParts(nil, r.Tops); ; {
		var nodes []*treeformat.Entry
		for _, current := range level {
			if current.Height > 1 && c.needsContent(current.Entry) {
				nodes = append(nodes, current.Entry)
			}
		}
		if len(nodes) == 0 || len(nodes) > MaxPartitions || nodes[0].Height == 2 {
			return loaded, nil
		}
		contents, err := c.Loader.LoadEntries(nodes, false)
		if err != nil {
			return nil, err
		}
		level = level[:0]
		for index, node := range nodes {
			loaded[node.Pointer] = contents[index].Children
			level = c.appendParts(level, contents[index].Children)
		}
	}
}

// windowGrid places windows of width nanoseconds at anchor. Differences between
// times are unsigned, because they can exceed MaxInt64.
type windowGrid struct {
	anchor int64
	width  uint64
}

func (g windowGrid) getWindowStart(time int64) int64 {
	return time - int64(uint64(time-g.anchor)%g.width)
}

func (g windowGrid) fitsInWindow(target *treeformat.Entry) bool {
	return uint64(target.Last-g.getWindowStart(target.First)) < g.width
}

// endsBetweenLeaves predicts whether the leaves of points are cut at every window boundary.
func (g windowGrid) endsBetweenLeaves(points *summary.Summary, treeShape *treeformat.Shape) bool {
	isAligned := g.width&(g.width-1) == 0 && uint64(g.anchor)%g.width == 0
	return isAligned && 2*computeDensity(points)*float64(g.width) > float64(treeShape.AlignedPoints)
}

// computeDensity returns the points for each nanosecond.
func computeDensity(points *summary.Summary) float64 {
	return float64(points.Count) / float64(uint64(points.Last-points.First))
}

// scanWindows does not read the nodes that upperNodes holds.
func (r *Reader) scanWindows(ctx context.Context, interval series.Interval, width uint64, expectedCount int,
	upperNodes map[treeformat.Pointer][]treeformat.Entry, emit func(series.Window) error,
) error {
	return r.scanSummaries(ctx, interval, width, expectedCount, upperNodes, summary.Compute, func(start int64, total *summary.Summary) error {
		return emit(total.ToWindow(start))
	})
}

// scanSummaries applies summarize to the points that no stored summary describes.
func (r *Reader) scanSummaries(ctx context.Context, interval series.Interval, width uint64, expectedCount int,
	upperNodes map[treeformat.Pointer][]treeformat.Entry, summarize func([]int64, []float64) summary.Summary, emit func(int64, *summary.Summary) error,
) error {
	grid := windowGrid{interval.Start, width}
	var total summary.Summary
	start := interval.Start
	emitWindow := func() error {
		if total.Count == 0 {
			return nil
		}
		err := emit(start, &total)
		total = summary.Summary{}
		return err
	}
	advanceTo := func(time int64) (err error) {
		if uint64(time-start) >= width {
			err = emitWindow()
			start = grid.getWindowStart(time)
		}
		return err
	}
	err := r.visitRollupSummaries(ctx, interval, grid, func(added *summary.Summary) error {
		r.conflicts.addRollups(added)
		err := advanceTo(added.First)
		total.Extend(added)
		return err
	})
	if err != nil {
		return err
	}
	interval = r.clipToPoints(interval)
	c := r.newCursor(ctx, interval, grid.fitsInWindow)
	defer c.Close()
	c.Loader.Prefetched, c.usesSections, c.acceptsPartial = upperNodes, true, r.estimatedBand.newEstimateTest(interval, grid)
	querySpan := uint64(interval.End - interval.Start)
	if overflow, span := bits.Mul64(width, uint64(expectedCount)+1); overflow == 0 {
		c.readAhead.span = span
		querySpan = min(querySpan, span)
	}
	c.Loader.NeedsLeaves = func(node *treeformat.Entry) bool {
		// Windows that are wider than a full node, or a shorter query, need too few of the leaves.
		fullNodeSpan := float64(r.Store.Shape.AlignedPoints) / computeDensity(&node.Summary)
		needsMany := float64(width) < fullNodeSpan && float64(querySpan) > fullNodeSpan
		return needsMany && !grid.endsBetweenLeaves(&node.Summary, &r.Store.Shape)
	}
	err = c.VisitPieces(interval.End, func(next *Piece) error {
		if next.Entry != nil {
			added := clipSummary(next.Summary, interval)
			if r.digestsBlocks && added.TimeDigest == 0 && next.Block != nil {
				added.TimeDigest = bufferedDigests.ComputeLeafDigest(&added, next.Block)
			}
			err := advanceTo(added.First)
			total.Extend(&added)
			return err
		}
		for points := next.Points; len(points.Times) > 0; {
			if err := advanceTo(points.Times[0]); err != nil {
				return err
			}
			count := points.CountThrough(start + int64(min(width-1, uint64(series.EndOfTime-start))))
			added := summarize(points.Times[:count], points.Values[:count])
			total.Extend(&added)
			points = points.Slice(count, len(points.Times))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return emitWindow()
}
