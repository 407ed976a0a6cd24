package quantity

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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

func TestKnownIssueMissingWordAmongManyOthers(t *testing.T) {
	source, words := newEmptySource(1000), map[int64]float64{}
	for index := range int64(maxComparedWords + 1) {
		words[2*index] = 0
	}
	source.addStream("V", nil, map[int64]float64{0: 60, 1: 0})
	source.addStream("status", nil, words)
	reader, q := Reader{Source: source, StatusMask: series.BadStatusMask}, parseQuantity(t, source, `"V"`)
	warnings, err := reader.WaitForStatusWords(t.Context(), []*Quantity{q}, series.Interval{End: 4 * maxComparedWords})
	if require.NoError(t, err); len(warnings) == 0 {
		err = errors.New("the sample without a word has no warning")
	}
	expectedfailure.RequireFailure(t, err, "has no warning")
}

// checkMissingWordWarning queries a large selection with the tag rate, whose samples have 1 Hz and lack one word of four.
func checkMissingWordWarning(t *testing.T, rate string) error {
	source := newEmptySource(10)
	source.addStream("status", nil, map[int64]float64{0: 0, 1e9: 0, 2e9: 0})
	quantities := make([]*Quantity, MinListedCount)
	for index := range quantities {
		name := fmt.Sprint("V", index)
		source.addStream(name, map[string]string{"rate": rate}, map[int64]float64{0: 60, 1e9: 60, 2e9: 60, 3e9: 0})
		quantities[index] = parseQuantity(t, source, strconv.Quote(name))
	}
	warnings, err := Reader{Source: source, StatusMask: series.BadStatusMask}.WaitForStatusWords(t.Context(), quantities, series.Interval{End: 4e9})
	if require.NoError(t, err); len(warnings) != 1 {
		return errors.New("the sample without a word has no warning")
	}
	return nil
}

func TestTooLowTagRateHidesNoMissingWordOfALargeSelection(t *testing.T) {
	require.NoError(t, checkMissingWordWarning(t, "0.5"))
}

func TestKnownIssueWordsMatchATooLowTagRate(t *testing.T) {
	expectedfailure.RequireFailure(t, checkMissingWordWarning(t, "0.75"), "has no warning")
}
