package quantity

import (
	"context"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// frameSource has a value and a status word at each nanosecond from 0. It counts the frames that its joins read.
type frameSource struct {
	Source
	columns   map[series.StreamID][]float64
	readCount *atomic.Int64
}

func (s frameSource) Join(_ context.Context, ids []series.StreamID, interval series.Interval, _ time.Duration) iter.Seq2[series.Rows, error] {
	var rows series.Rows
	start, end := max(interval.Start, 0), min(interval.End, int64(len(s.columns[ids[0]])))
	for frameTime := start; frameTime < end; frameTime++ {
		rows.Times = append(rows.Times, frameTime)
	}
	for _, id := range ids {
		rows.Columns = append(rows.Columns, series.Cells{Values: slices.Clone(s.columns[id][start:end]), Present: slices.Repeat([]bool{true}, len(rows.Times))})
	}
	s.readCount.Add(end - start)
	return func(yield func(series.Rows, error) bool) { yield(rows, nil) }
}

func (s frameSource) Windows(ctx context.Context, id series.StreamID, interval series.Interval, width time.Duration) (windows []series.Window, _ error) {
	s.readCount = new(atomic.Int64)
	for part, err := range (Reader{Source: s}).ScanWindows(ctx, FromStream(series.Stream{ID: id}), WindowGrid{interval, width}, MeanArithmetic) {
		if err != nil {
			return nil, err
		}
		windows = append(windows, part...)
	}
	return windows, nil
}

func (s frameSource) DigestTimes(ctx context.Context, ids []series.StreamID, interval series.Interval, width time.Duration) ([][]summary.WindowDigest, error) {
	s.readCount = new(atomic.Int64)
	return digestByScan(ctx, s, ids, WindowGrid{interval, width})
}

func (s memorySource) DigestTimes(ctx context.Context, ids []series.StreamID, interval series.Interval, width time.Duration) ([][]summary.WindowDigest, error) {
	return digestByScan(ctx, s, ids, WindowGrid{interval, width})
}

func digestByScan(ctx context.Context, source Source, ids []series.StreamID, grid WindowGrid) ([][]summary.WindowDigest, error) {
	results := make([][]summary.WindowDigest, len(ids))
	for index, id := range ids {
		for rows, err := range source.Join(ctx, []series.StreamID{id}, grid.Interval, 0) {
			if err != nil {
				return nil, err
			}
			for row, rowTime := range rows.Times {
				if windows, start := results[index], grid.findWindow(rowTime).Start; len(windows) == 0 || windows[len(windows)-1].Start != start {
					results[index] = append(windows, summary.WindowDigest{Start: start})
				}
				last := &results[index][len(results[index])-1]
				last.Count, last.Digest = last.Count+1, last.Digest+summary.ComputeTimeDigest(rows.Times[row:row+1])
			}
		}
	}
	return results, nil
}

func formatWindow(window series.Window) string {
	return fmt.Sprintf("%d %d %d %.6f", window.Start, window.Count, window.NonFinite, []float64{window.Min, window.Mean, window.Max, window.StdDev})
}

// filterFrames compares FilterWindows with a scan of every point, and returns the number of frames that it has read.
func filterFrames(t *testing.T, unit string, values, statuses []float64, width time.Duration) int64 {
	stored := FromStream(series.Stream{ID: series.IDFromName("V"), Tags: map[string]string{"unit": unit}})
	stored.inputs[0].status = series.Named("status")
	source := frameSource{columns: map[series.StreamID][]float64{stored.Stream.ID: values, series.IDFromName("status"): statuses}, readCount: new(atomic.Int64)}
	reader, grid := Reader{Source: source, StatusMask: series.BadStatusMask}, WindowGrid{series.Interval{Start: -7, End: int64(len(values))}, width}
	expected := collectResults(t, reader.ScanWindows(t.Context(), stored, grid, MeanAuto))
	windows := collectResults(t, Reader{Source: source}.ScanWindows(t.Context(), stored, grid, MeanAuto))
	source.readCount.Store(0)
	actual, err := reader.FilterWindows(t.Context(), stored, grid, MeanAuto, windows)
	require.NoError(t, err)
	var excludedCount uint64
	for _, window := range actual {
		if excludedCount += window.ExcludedCount; countPoints(window.Window) > 0 {
			require.Equal(t, formatWindow(expected[0]), formatWindow(window.Window))
			expected = expected[1:]
		}
	}
	require.Empty(t, expected)
	require.Len(t, slices.DeleteFunc(slices.Clone(statuses), func(word float64) bool { return !series.IsFlagged(word, series.BadStatusMask) }), int(excludedCount))
	return source.readCount.Load()
}

func TestFilteredWindows(t *testing.T) {
	const frameCount = 200_000
	t.Run("EqualAFullScan", func(t *testing.T) {
		for seed := range uint64(12) {
			random, values, statuses := rand.New(rand.NewPCG(seed, 2)), make([]float64, frameCount), make([]float64, frameCount)
			speed := chooseOne(random, 1e-4, 1e-2)
			for frame := range values {
				values[frame], statuses[frame] = math.Remainder(100+speed*float64(frame)+random.NormFloat64(), 360), float64(random.IntN(2)*0x800)
			}
			for range 4 {
				start, word := random.IntN(frameCount), chooseOne(random, 0x8000, 0x2000, -1, math.NaN())
				for frame, end := start, start+chooseOne(random, 1, 100, 45_000); frame < min(end, frameCount); frame++ {
					statuses[frame] = word
				}
				values[start], values[random.IntN(frameCount)] = 0, math.NaN()
			}
			filterFrames(t, chooseOne(random, "V", "deg"), values, statuses, chooseOne[time.Duration](random, 1000, 35_000, 1e9))
		}
	})
	t.Run("ReadOnlyNearFlags", func(t *testing.T) {
		statuses := make([]float64, frameCount)
		statuses[10_000] = 0x8000
		require.LessOrEqual(t, filterFrames(t, "Hz", slices.Repeat([]float64{60}, frameCount), statuses, 40_000), int64(2000))
	})
	t.Run("ReadOnlyTheEdgesOfAFlaggedPeriod", func(t *testing.T) {
		statuses := make([]float64, frameCount)
		for frame := 10_000; frame < 90_000; frame++ {
			statuses[frame] = 0x8000
		}
		require.LessOrEqual(t, filterFrames(t, "Hz", slices.Repeat([]float64{60}, frameCount), statuses, 40_000), int64(20_000))
	})
	t.Run("KeepSamplesBetweenFlaggedWords", func(t *testing.T) {
		source, values, statuses := newEmptySource(100), map[int64]float64{}, map[int64]float64{}
		for frame := range int64(5000) {
			values[2*frame], statuses[2*frame+frame%2] = 60, 0x8000
		}
		stored := FromStream(source.addStream("V", nil, values))
		stored.inputs[0].status = source.addStream("status", nil, statuses)
		grid := CoverInterval(series.Interval{End: 10_000})
		windows := collectResults(t, Reader{Source: source}.ScanWindows(t.Context(), stored, grid, MeanAuto))
		actual, err := Reader{Source: source, StatusMask: series.BadStatusMask}.FilterWindows(t.Context(), stored, grid, MeanAuto, windows)
		require.NoError(t, err)
		require.EqualValues(t, 2500, actual[0].Count)
	})
	t.Run("SurviveAnExpiry", func(t *testing.T) {
		stored, statuses := FromStream(series.Named("V")), make([]float64, frameCount)
		stored.inputs[0].status, statuses[7] = series.Named("status"), 0x8000
		columns := map[series.StreamID][]float64{stored.Stream.ID: make([]float64, frameCount), series.IDFromName("status"): statuses}
		source := expiringSource{frameSource{columns: columns, readCount: new(atomic.Int64)}, stored.Stream.ID, new(atomic.Int64)}
		actual, err := Reader{Source: source, StatusMask: series.BadStatusMask}.FilterWindows(t.Context(), stored,
			WindowGrid{series.Interval{End: frameCount}, frameCount}, MeanAuto, []series.Window{{Count: frameCount}})
		require.NoError(t, err)
		require.EqualValues(t, frameCount-1, actual[0].Count)
	})
}

// expiringSource refuses the windows of the stream id until the extent of its rollups has been read again.
type expiringSource struct {
	frameSource
	id               series.StreamID
	descriptionCount *atomic.Int64
}

func (s expiringSource) DescribeStatistics(ctx context.Context, ids []series.StreamID) ([]rollup.Extent, error) {
	s.descriptionCount.Add(1)
	return s.frameSource.DescribeStatistics(ctx, ids)
}

func (s expiringSource) Windows(ctx context.Context, id series.StreamID, interval series.Interval, width time.Duration) ([]series.Window, error) {
	if id == s.id && s.descriptionCount.Load() < 2 {
		return nil, invalidf("a bound divides a rollup")
	}
	return s.frameSource.Windows(ctx, id, interval, width)
}

func (frameSource) GetScheduler() task.Scheduler { return task.System }

func (frameSource) DescribeStatistics(_ context.Context, ids []series.StreamID) ([]rollup.Extent, error) {
	return make([]rollup.Extent, len(ids)), nil
}

func (memorySource) DescribeStatistics(_ context.Context, ids []series.StreamID) ([]rollup.Extent, error) {
	return make([]rollup.Extent, len(ids)), nil
}
