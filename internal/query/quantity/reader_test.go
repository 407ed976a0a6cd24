package quantity

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// memorySource holds the values of streams by ID and time, and joins them in batches of batchRowCount.
type memorySource struct {
	Source        // It is nil. The tests call only the methods below.
	streams       map[series.StreamID]series.Stream
	values        map[series.StreamID]map[int64]float64
	batchRowCount int
}

func (s memorySource) Describe(_ context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	streams := make([]*series.Stream, len(ids))
	for index, id := range ids {
		if s.values[id] != nil {
			streams[index] = &series.Stream{ID: id, Name: s.streams[id].Name, Tags: s.streams[id].Tags}
		}
	}
	return streams, nil
}

func (memorySource) GetScheduler() task.Scheduler { return task.System }

func (memorySource) ResolveName(name string) series.Stream { return series.Named(name) }

func (memorySource) MayHaveOwnStatusStreams() bool { return false }

func (s memorySource) Join(_ context.Context, ids []series.StreamID, interval series.Interval, _ time.Duration) iter.Seq2[series.Rows, error] {
	var times []int64
	for _, id := range ids {
		times = slices.AppendSeq(times, maps.Keys(s.values[id]))
	}
	times = slices.DeleteFunc(times, func(rowTime int64) bool { return rowTime < interval.Start || rowTime >= interval.End })
	slices.Sort(times)
	return func(yield func(series.Rows, error) bool) {
		for batch := range slices.Chunk(slices.Compact(times), s.batchRowCount) {
			rows := series.Rows{Times: batch, Columns: make([]series.Cells, len(ids))}
			for index, id := range ids {
				cells := &rows.Columns[index]
				for _, rowTime := range batch {
					value, isPresent := s.values[id][rowTime]
					if !isPresent {
						value = math.NaN()
					}
					cells.Values, cells.Present = append(cells.Values, value), append(cells.Present, isPresent)
				}
			}
			if !yield(rows, nil) {
				return
			}
		}
	}
}

func (s memorySource) Windows(ctx context.Context, id series.StreamID, interval series.Interval, width time.Duration) (windows []series.Window, _ error) {
	for part, err := range (Reader{Source: s}).ScanWindows(ctx, FromStream(series.Stream{ID: id}), WindowGrid{interval, width}, MeanArithmetic) {
		if err != nil {
			return nil, err
		}
		windows = append(windows, part...)
	}
	return windows, nil
}

func (s memorySource) ScanExcursions(ctx context.Context, ids []series.StreamID, interval series.Interval, threshold series.Threshold,
) iter.Seq2[series.Part[[]series.Excursion], error] {
	parts := Reader{Source: s}.ScanExcursions(ctx, FromStream(series.Stream{ID: ids[0]}), interval, threshold)
	return func(yield func(series.Part[[]series.Excursion], error) bool) {
		parts(func(runs []series.Excursion, err error) bool {
			return yield(series.Part[[]series.Excursion]{Data: runs}, err)
		})
	}
}

// generateSource returns two angles of different rates with gaps, and a status stream.
func generateSource(batchRowCount int) memorySource {
	random := rand.New(rand.NewPCG(1, 2))
	fast, slow, status := map[int64]float64{}, map[int64]float64{}, map[int64]float64{}
	for index := int64(-1000); index < 3000; index++ {
		pointTime := index * int64(100*time.Millisecond)
		if index%700 < 550 && random.IntN(20) > 0 {
			fast[pointTime] = 360*random.Float64() - 180
			status[pointTime] = float64(random.IntN(9) / 8 * 0x8000)
		}
		if index%900 < 700 && index%7 == 0 {
			slow[pointTime] = 360*random.Float64() - 180
		}
	}
	return memorySource{batchRowCount: batchRowCount, values: map[series.StreamID]map[int64]float64{
		series.IDFromName("fast"): fast, series.IDFromName("slow"): slow, series.IDFromName("status"): status,
	}}
}

func parseQuantity(t *testing.T, source Source, text string) *Quantity {
	parsed, err := Parse(t.Context(), source, text)
	require.NoError(t, err)
	require.NoError(t, FindStatusStreams(t.Context(), source, []*Quantity{parsed}, true))
	return parsed
}

func collectResults[T any](t *testing.T, parts iter.Seq2[[]T, error]) (results []T) {
	for part, err := range parts {
		require.NoError(t, err)
		results = append(results, part...)
	}
	require.NotEmpty(t, results)
	return results
}

func TestResultsDoNotDependOnTheBatchSize(t *testing.T) {
	const difference = `angle_difference(deg("fast"), deg("slow"))`
	describeResults := func(batchRowCount int, resampling *Resampling) (lines []string) {
		source := generateSource(batchRowCount)
		reader := Reader{Source: source, StatusMask: series.BadStatusMask, Resampling: resampling}
		for points, err := range reader.ScanPoints(t.Context(), parseQuantity(t, source, "unwrap("+difference+")"), series.AllTime) {
			require.NoError(t, err)
			for index, pointTime := range points.Times {
				lines = append(lines, fmt.Sprint(pointTime, points.Values[index]))
			}
		}
		grid := WindowGrid{series.AllTime, 5 * time.Second}
		for _, window := range collectResults(t, reader.ScanWindows(t.Context(), parseQuantity(t, source, difference), grid, MeanAuto)) {
			lines = append(lines, fmt.Sprintf("%d %d %.6f %.6f", window.Start, window.Count, window.Mean, window.StdDev))
		}
		excursions := reader.ScanExcursions(t.Context(), parseQuantity(t, source, difference), series.AllTime, series.Threshold{})
		return append(lines, fmt.Sprint(collectResults(t, excursions)))
	}
	for _, resampling := range []*Resampling{nil, {Rate: Rate{3, int64(time.Second)}}} {
		expected := describeResults(math.MaxInt32, resampling)
		for _, batchRowCount := range []int{1, 13, 300} {
			require.Equal(t, expected, describeResults(batchRowCount, resampling), "batchRowCount=%d", batchRowCount)
		}
	}
}

func TestFilteredExcursionsEqualThoseOfAFullScan(t *testing.T) {
	source := generateSource(5)
	stored := parseQuantity(t, source, `"fast"`)
	for _, threshold := range []series.Threshold{{Value: -170, MaxGap: time.Second}, {Value: 179, MaxGap: time.Second}} {
		candidates := collectResults(t, Reader{Source: source}.ScanExcursions(t.Context(), stored, series.AllTime, threshold))
		reader := Reader{Source: source, StatusMask: series.BadStatusMask}
		actual, err := reader.filterExcursions(t.Context(), stored, candidates, threshold)
		require.NoError(t, err)
		require.Equal(t, collectResults(t, reader.ScanExcursions(t.Context(), stored, series.AllTime, threshold)), actual)
	}
}

func TestSampleTimesOfARateDoNotDrift(t *testing.T) {
	const minute = 1_700_000_040 * int64(time.Second)
	for text, expectedOffset := range map[string]int64{"30": 33_333_333, "60": 16_666_667, "0.1": 10e9, "1/60": 60e9} {
		rate, err := ParseRate(text)
		require.NoError(t, err)
		for _, start := range []int64{minute, -minute} {
			require.Equal(t, start, rate.findNextTime(start-1), "rate=%s", text)
			require.Equal(t, start+expectedOffset, rate.findNextTime(start+1), "rate=%s", text)
		}
	}
}
