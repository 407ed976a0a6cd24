package importer

import (
	"context"
	"iter"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

func TestRecordedRunReplacesNoOtherValue(t *testing.T) {
	const storedTime = 20
	times := []int64{30, 1 << 60, storedTime}
	for _, test := range []struct {
		times                                  []int64
		value                                  float64
		isRecorded, skipStreamCheck, isRefused bool
	}{
		{times: times, value: 7, isRecorded: true, isRefused: true},
		{times: []int64{1, 2, storedTime}, value: 7, isRecorded: true, isRefused: true},
		{times: times, value: math.NaN(), isRecorded: true},
		{times: []int64{10, 30, 40}, value: 7, isRecorded: true},
		{times: times, value: 7, isRecorded: true, skipStreamCheck: true},
		{times: times, value: 7},
	} {
		table := newTestTable(tags{}, nil)
		table.SkipStreamCheck = test.skipStreamCheck
		table.ScanPoints = func(_ context.Context, ids []series.StreamID, interval series.Interval) iter.Seq2[client.Part[series.Points], error] {
			require.Less(t, interval.End-interval.Start, maxComparedGap)
			return func(yield func(client.Part[series.Points], error) bool) {
				stored := series.Points{Times: []int64{storedTime}, Values: []float64{math.NaN()}}
				for index := range ids {
					if interval.Start <= storedTime && storedTime < interval.End && !yield(client.Part[series.Points]{StreamIndex: index, Data: stored}, nil) {
						return
					}
				}
			}
		}
		_, err := table.resolveRuns(t.Context(), []Run{
			{Name: "a", IsRecorded: true, Points: series.Points{Times: times, Values: []float64{1, 2, math.NaN()}}},
			{Name: "b", IsRecorded: test.isRecorded, Points: series.Points{Times: test.times, Values: []float64{1, 2, test.value}}},
		})
		if test.isRefused {
			require.ErrorContains(t, err, `stream "p/b" has the value NaN`, "%+v", test)
		} else {
			require.NoError(t, err, "%+v", test)
		}
	}
}
