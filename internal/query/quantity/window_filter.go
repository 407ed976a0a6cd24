package quantity

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxScannedPoints is the size of a window up to which reading its points is faster than dividing it.
	maxScannedPoints = 32 << 10
	// minDigestedPoints is the number of points from which a comparison of digests is faster than reading them.
	minDigestedPoints = 4 << 10
	// maxStatusWindowRatio bounds the summaries of a status stream for each window of a sparser stream.
	maxStatusWindowRatio = 4
	maxExpiryRetries     = 3
)

// FilteredWindow is a window without its excluded samples. If it has no others, its counts are 0.
type FilteredWindow struct {
	series.Window
	// Stored includes the excluded samples.
	Stored        *series.Window
	ExcludedCount uint64
}

// KeepWindows returns windows from which no sample is excluded.
func KeepWindows(windows []series.Window) []FilteredWindow {
	results := make([]FilteredWindow, len(windows))
	for index, window := range windows {
		results[index] = FilteredWindow{Window: window, Stored: &windows[index]}
	}
	return results
}

// ListRemainingWindows returns those of filtered that still have a sample.
func ListRemainingWindows(filtered []FilteredWindow) []series.Window {
	windows := slices.Grow([]series.Window(nil), len(filtered))
	for _, window := range filtered {
		if countPoints(window.Window) > 0 {
			windows = append(windows, window.Window)
		}
	}
	return windows
}

func countPoints(window series.Window) uint64 { return window.Count + window.NonFinite }

func newEmptyWindow(start int64) series.Window {
	return series.Window{Start: start, Min: math.NaN(), Mean: math.NaN(), Max: math.NaN(), StdDev: math.NaN()}
}

// FilterWindows removes the excluded samples from windows, which the owner has computed for stored in grid, with mean.
// It reads points only where the summaries of the status stream show that they can be excluded.
func (r Reader) FilterWindows(ctx context.Context, stored *Quantity, grid WindowGrid, mean Mean, windows []series.Window) ([]FilteredWindow, error) {
	filter := windowFilter{reader: r, stored: stored}
	if mean != MeanArithmetic {
		filter.fullTurn = stored.GetFullTurn()
	}
	filtered, err := filter.filterWindows(ctx, grid, windows, selectScanCount(ctx))
	// If points expire after the filter has read the extent of the rollups, the parts of a window can divide the new ones.
	for retry := 0; retry < maxExpiryRetries && series.HasCode(err, series.CodeInvalid); retry++ {
		filtered, err = filter.filterWindows(ctx, grid, windows, selectScanCount(ctx))
	}
	if err != nil {
		return nil, err
	}
	results := make([]FilteredWindow, len(windows))
	for index, window := range filtered { // Points can arrive between the requests.
		results[index] = FilteredWindow{window, &windows[index], countPoints(windows[index]) - min(countPoints(window), countPoints(windows[index]))}
	}
	return results, nil
}

type windowFilter struct {
	reader Reader
	stored *Quantity
	// fullTurn is 0 for arithmetic means.
	fullTurn float64
	// rollups is nil until a window needs more than the owner's statistics.
	rollups *rollup.Extent
}

// filterWindows returns one element for each of windows. It has up to scanCount requests in progress.
func (f windowFilter) filterWindows(ctx context.Context, grid WindowGrid, windows []series.Window, scanCount int) ([]series.Window, error) {
	source := f.stored.inputs[0]
	if len(windows) == 0 || !source.getColumnKey().isFiltered {
		return windows, nil
	}
	statusGrid := WindowGrid{Interval: grid.coverWindows(windows), Width: grid.Width}
	slotCount := uint64(windows[len(windows)-1].Start-windows[0].Start) / uint64(grid.Width)
	statusGrid.Width *= time.Duration(slotCount/uint64(maxStatusWindowRatio*len(windows)) + 1)
	statuses, err := f.reader.Source.Windows(ctx, source.status.ID, statusGrid.Interval, statusGrid.Width)
	if err != nil {
		return nil, err
	}
	isExcluded, err := f.findExcludedWindows(ctx, grid, statusGrid, statuses)
	if err != nil {
		return nil, err
	}
	results := slices.Clone(windows)
	var scanned, divided []*series.Window
	for index := range results {
		window := &results[index]
		statusStart := statusGrid.findWindow(window.Start).Start
		for len(statuses) > 0 && statuses[0].Start < statusStart {
			statuses = statuses[1:]
		}
		if len(statuses) == 0 || statuses[0].Start > statusStart {
			continue
		}
		switch {
		case !f.reader.mayExclude(statuses[0]):
		case isExcluded[window.Start] && countPoints(*window) == countPoints(statuses[0]):
			*window = newEmptyWindow(window.Start)
		case countPoints(*window) <= maxScannedPoints:
			scanned = append(scanned, window)
		default:
			divided = append(divided, window)
		}
	}
	if f.rollups == nil && len(scanned)+len(divided) > 0 {
		extents, err := f.reader.Source.DescribeStatistics(ctx, []series.StreamID{f.stored.Stream.ID})
		if err != nil {
			return nil, err
		}
		f.rollups = &extents[0]
	}
	chunks := slices.Collect(slices.Chunk(scanned, max(len(scanned)/scanCount+1, divisionCount)))
	return results, f.reader.Source.GetScheduler().ForEach(budget.WithShortage(ctx), len(divided)+len(chunks), scanCount, func(ctx context.Context, index int) error {
		if index < len(divided) {
			return f.divideWindow(ctx, grid, divided[index], max(scanCount/len(windows), 1))
		}
		return f.scanWindows(ctx, grid, chunks[index-len(divided)])
	})
}

// findExcludedWindows returns the starts of windows in which every sample has a word that excludes it. statuses are the windows of those words.
func (f windowFilter) findExcludedWindows(ctx context.Context, grid, statusGrid WindowGrid, statuses []series.Window) (map[int64]bool, error) {
	flagged, wordCounts, totalCount := slices.DeleteFunc(slices.Clone(statuses), f.reader.mayKeep), map[int64]uint64{}, uint64(0)
	for _, window := range flagged {
		wordCounts[window.Start], totalCount = countPoints(window), totalCount+countPoints(window)
	}
	if totalCount < minDigestedPoints || statusGrid.Width != grid.Width {
		return nil, nil
	}
	ids := []series.StreamID{f.stored.Stream.ID, f.stored.inputs[0].status.ID}
	digests, err := f.reader.Source.DigestTimes(ctx, ids, grid.coverWindows(flagged), grid.Width)
	if err != nil {
		return nil, err
	}
	hasWords, isExcluded := map[summary.WindowDigest]bool{}, map[int64]bool{}
	for _, words := range digests[1] { // Points can arrive between the requests.
		hasWords[words] = words.Digest != 0 && words.Count == wordCounts[words.Start]
	}
	for _, samples := range digests[0] {
		isExcluded[samples.Start] = hasWords[samples]
	}
	return isExcluded, nil
}

// mayExclude reports whether some of the status words that window summarizes can be excluded.
// It assumes that the words between two integers are integers.
func (r Reader) mayExclude(window series.Window) bool {
	return window.NonFinite > 0 || r.mayHaveWord(window, true)
}

// mayKeep reports whether some of the status words that window summarizes can keep their samples.
func (r Reader) mayKeep(window series.Window) bool {
	return window.Count > 0 && r.mayHaveWord(window, false)
}

// mayHaveWord reports whether series.IsFlagged can return isFlagged for a word between the extremes of window.
func (r Reader) mayHaveWord(window series.Window, isFlagged bool) bool {
	width := r.getBandWidth()
	if !series.IsStatusWord(window.Min) || !series.IsStatusWord(window.Max) || window.Max-window.Min >= maxBandCount*width {
		return true
	}
	for word := math.Floor(window.Min/width) * width; word <= window.Max; word += width {
		if series.IsFlagged(word, r.StatusMask) == isFlagged {
			return true
		}
	}
	return false
}

// scanWindows replaces each of windows, which are in time order, by the statistics of its points.
func (f windowFilter) scanWindows(ctx context.Context, grid WindowGrid, windows []*series.Window) error {
	intervals := make([]series.Interval, len(windows))
	for index, window := range windows {
		intervals[index] = grid.findWindow(window.Start)
	}
	state := &windowAggregator{grid: grid, fullTurn: f.fullTurn}
	intervals, err := f.addRollups(ctx, intervals, state)
	if err != nil {
		return err
	}
	err = f.reader.visitIntervals(ctx, f.stored, intervals, func(_ int, points series.Points) { state.addPoints(points) })
	results := state.takeResults(true)
	for _, window := range windows {
		if len(results) > 0 && results[0].Start == window.Start {
			*window, results = results[0], results[1:]
		} else {
			*window = newEmptyWindow(window.Start)
		}
	}
	return err
}

// divideWindow replaces window by the combination of its filtered parts.
func (f windowFilter) divideWindow(ctx context.Context, grid WindowGrid, window *series.Window, scanCount int) error {
	partGrid := f.divideAtRollups(grid.findWindow(window.Start))
	if partGrid.Width >= grid.Width {
		return f.scanWindows(ctx, grid, []*series.Window{window})
	}
	parts, err := f.reader.Source.Windows(ctx, f.stored.Stream.ID, partGrid.Interval, partGrid.Width)
	if err == nil {
		parts, err = windowFilter{reader: f.reader, stored: f.stored, rollups: f.rollups}.filterWindows(ctx, partGrid, parts, scanCount)
	}
	if err != nil {
		return err
	}
	merged := mergeWindows(window.Start, parts)
	if angle.MayContainWrap(merged, f.fullTurn) { // A circular mean needs every point, so it has the owner's limit.
		if !math.IsNaN(window.Mean) {
			return f.scanWindows(ctx, grid, []*series.Window{window})
		}
		merged.Mean, merged.StdDev = math.NaN(), math.NaN()
	}
	*window = merged
	return nil
}

// mergeWindows returns the arithmetic statistics of the points of all parts.
func mergeWindows(start int64, parts []series.Window) series.Window {
	merged := newEmptyWindow(start)
	for _, part := range parts {
		merged.NonFinite += part.NonFinite
		switch merged.Count += part.Count; {
		case part.Count == 0:
		case merged.Count == part.Count:
			merged.Min, merged.Mean, merged.Max, merged.StdDev = part.Min, part.Mean, part.Max, part.StdDev
		default: // No intermediate result exceeds the largest value.
			fraction := float64(part.Count) / float64(merged.Count)
			partWeight, otherWeight := math.Sqrt(fraction), math.Sqrt(1-fraction)
			within := math.Hypot(otherWeight*merged.StdDev, partWeight*part.StdDev)
			merged.StdDev = math.Hypot(within, partWeight*otherWeight*part.Mean-partWeight*otherWeight*merged.Mean)
			merged.Min, merged.Max = min(merged.Min, part.Min), max(merged.Max, part.Max)
			merged.Mean = min(max((1-fraction)*merged.Mean+fraction*part.Mean, merged.Min), merged.Max)
		}
	}
	return merged
}
