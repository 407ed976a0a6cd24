package quantity

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// laggingSource has a status stream whose latest word gains a millisecond with each request.
type laggingSource struct {
	memorySource
	sampleTime int64
	statusTime *int64
}

func (s laggingSource) Ends(_ context.Context, ids []series.StreamID) (ends []int64, _ error) {
	*s.statusTime += int64(time.Millisecond)
	for _, id := range ids {
		if ends = append(ends, s.sampleTime+1); id == series.IDFromName("status") {
			ends[len(ends)-1] = *s.statusTime + 1
		}
	}
	return ends, nil
}

func TestLiveScanWaitsForStatusWords(t *testing.T) {
	for lag, expectedWait := range map[time.Duration]time.Duration{3 * time.Millisecond: 2 * statusPollInterval, time.Second: statusTimeout, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			now := start.UnixNano()
			source := laggingSource{newEmptySource(10), now, new(now - int64(lag))}
			// The first filler arrives during the query, before any flagged word.
			source.addStream("V", nil, map[int64]float64{now: 60, now + 1: 0})
			source.addStream("status", nil, map[int64]float64{now: 0})
			reader, q := Reader{Source: source, StatusMask: series.BadStatusMask}, parseQuantity(t, source, `"V"`)
			warnings, err := reader.WaitForStatusWords(t.Context(), []*Quantity{q}, series.AllTime)
			require.NoError(t, err)
			require.Equal(t, expectedWait, time.Since(start), "lag=%v", lag)
			require.Equal(t, lag > statusTimeout, len(warnings) == 1, "lag=%v", lag)
			require.Equal(t, now+1, q.LimitInterval(series.AllTime).End)
			require.Equal(t, []float64{60}, collectColumns(t, reader, series.AllTime, q)[0].Values)
		})
	}
}

// The names give IDs on both sides of that of the status stream.
func TestWarningCountsSamplesWithoutWordsAndNoWordsWithoutSamples(t *testing.T) {
	for index := range 8 {
		name := fmt.Sprint("V", index)
		for lastTime, expectedCount := range map[int64]int{4: 0, 5: 1} {
			source := newEmptySource(10)
			source.addStream(name, nil, map[int64]float64{1: 60, lastTime: 60})
			source.addStream("status", nil, map[int64]float64{1: 0, 2: 0, 3: 0, 4: 0, 6: 0})
			reader, q := Reader{Source: source, StatusMask: series.BadStatusMask}, parseQuantity(t, source, strconv.Quote(name))
			warnings, err := reader.WaitForStatusWords(t.Context(), []*Quantity{q}, series.Interval{End: 10})
			require.NoError(t, err)
			require.Len(t, warnings, expectedCount, name)
			require.True(t, expectedCount == 0 || warnings[0].Count == 1, warnings)
		}
	}
}

// listWordWarnings queries streamCount streams with the tag rate and equal times.
func listWordWarnings(t *testing.T, streamCount int, rate string, samples, words map[int64]float64) []series.Warning {
	source := newEmptySource(1000)
	source.addStream("status", nil, words)
	quantities := make([]*Quantity, streamCount)
	for index := range quantities {
		name := fmt.Sprint("V", index)
		source.addStream(name, map[string]string{"rate": rate}, samples)
		quantities[index] = parseQuantity(t, source, strconv.Quote(name))
	}
	warnings, err := Reader{Source: source, StatusMask: series.BadStatusMask}.WaitForStatusWords(t.Context(), quantities, series.Interval{End: 4e9})
	require.NoError(t, err)
	return warnings
}

func TestMissingWordAmongManyOthersHasAWarning(t *testing.T) {
	words := map[int64]float64{}
	for index := range int64(1<<16 + 1) {
		words[2*index] = 0
	}
	require.Empty(t, listWordWarnings(t, 1, "", map[int64]float64{0: 60, 2: 0}, words))
	warnings := listWordWarnings(t, 1, "", map[int64]float64{0: 60, 1: 0}, words)
	require.Len(t, warnings, 1)
	require.EqualValues(t, 1, warnings[0].Count)
}

func TestMissingWordOfTheLastOfManySparseStreamsHasAWarning(t *testing.T) {
	source, quantities := newEmptySource(10), make([]*Quantity, 200)
	for index := range quantities {
		prefix := fmt.Sprint("pmu", index, "/")
		source.addStream(prefix+"status", nil, map[int64]float64{0: 0, 2: 0, 4: 0})
		source.addStream(prefix+"V", nil, map[int64]float64{0: 60, int64(2 + index/199): 60})
		quantities[index] = parseQuantity(t, source, strconv.Quote(prefix+"V"))
	}
	warnings, err := Reader{Source: source, StatusMask: series.BadStatusMask}.WaitForStatusWords(t.Context(), quantities, series.Interval{End: 10})
	require.NoError(t, err)
	require.Len(t, warnings, 1)
	require.Equal(t, "pmu199/status", warnings[0].Name)
}

// The samples have 1 Hz, and lack one word of four.
func TestTooLowTagRateHidesNoMissingWordOfALargeSelection(t *testing.T) {
	for _, rate := range []string{"0.5", "0.75"} {
		samples, words := map[int64]float64{0: 60, 1e9: 60, 2e9: 60, 3e9: 0}, map[int64]float64{0: 0, 1e9: 0, 2e9: 0}
		require.Len(t, listWordWarnings(t, MinListedCount, rate, samples, words), 1, "rate=%s", rate)
	}
}

// halfRateSource has a word in each nanosecond, and half as many samples.
type halfRateSource struct {
	memorySource
	requestCount *atomic.Int64
}

func (s halfRateSource) DigestTimes(_ context.Context, ids []series.StreamID, interval series.Interval, width time.Duration) ([][]summary.WindowDigest, error) {
	s.requestCount.Add(1)
	results, grid := make([][]summary.WindowDigest, len(ids)), WindowGrid{interval, width}
	for index, id := range ids {
		for start := interval.Start; start < interval.End; start = grid.findWindow(start).End {
			count := uint64(grid.findWindow(start).End - start)
			if id != series.IDFromName("status") {
				count /= 2
			}
			results[index] = append(results[index], summary.WindowDigest{Start: start, Count: count, Digest: summary.TimeDigest(count)})
		}
	}
	return results, nil
}

func TestSearchBeyondItsBudgetEndsWithAWarning(t *testing.T) {
	source := halfRateSource{newEmptySource(10), new(atomic.Int64)}
	source.addStream("V", nil, map[int64]float64{})
	source.addStream("status", nil, map[int64]float64{})
	reader, q := Reader{Source: source, StatusMask: series.BadStatusMask}, parseQuantity(t, source, `"V"`)
	warnings, err := reader.WaitForStatusWords(t.Context(), []*Quantity{q}, series.Interval{End: 4e9})
	require.NoError(t, err)
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0].Message, "too many to compare")
	require.EqualValues(t, 2+divisionCount, source.requestCount.Load())
}

// expiredSource has no digests, like kept statistics.
type expiredSource struct{ memorySource }

func (s expiredSource) DigestTimes(ctx context.Context, ids []series.StreamID, interval series.Interval, width time.Duration) ([][]summary.WindowDigest, error) {
	results, err := s.memorySource.DigestTimes(ctx, ids, interval, width)
	for _, windows := range results {
		for index := range windows {
			windows[index].Digest = 0
		}
	}
	return results, err
}

// listWarningsWithoutDigests queries pointCount samples, which have the even times. The word of the second one is at wordTime instead.
func listWarningsWithoutDigests(t *testing.T, pointCount, wordTime int64) []series.Warning {
	source, samples := expiredSource{newEmptySource(1000)}, map[int64]float64{}
	for index := range pointCount {
		samples[2*index] = 0
	}
	words := maps.Clone(samples)
	delete(words, 2)
	words[wordTime] = 0
	source.addStream("V", nil, samples)
	source.addStream("status", nil, words)
	reader, q := Reader{Source: source, StatusMask: series.BadStatusMask}, parseQuantity(t, source, `"V"`)
	warnings, err := reader.WaitForStatusWords(t.Context(), []*Quantity{q}, series.Interval{End: 2 * pointCount})
	require.NoError(t, err)
	return warnings
}

func TestEqualCountsWithoutDigestsAreCompared(t *testing.T) {
	require.Empty(t, listWarningsWithoutDigests(t, 100, 2))
	require.Len(t, listWarningsWithoutDigests(t, 100, 3), 1)
	require.Empty(t, listWarningsWithoutDigests(t, maxComparedPoints, 2))
	require.Len(t, listWarningsWithoutDigests(t, maxComparedPoints, maxComparedPoints+1), 1)
}

func TestKnownIssueEqualCountsWithoutDigests(t *testing.T) {
	var err error
	if len(listWarningsWithoutDigests(t, maxComparedPoints, 3)) == 0 {
		err = errors.New("the sample without a word has no warning")
	}
	expectedfailure.RequireFailure(t, err, "has no warning")
}
