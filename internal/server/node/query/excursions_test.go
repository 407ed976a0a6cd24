package query_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestExcursionsEndAtGapsInTheData(t *testing.T) {
	const frame, months = time.Second / 120, 150 * 24 * time.Hour
	type distances = []time.Duration
	repeat := func(count int, pattern ...time.Duration) distances { return slices.Repeat(pattern, count) }
	surround := func(period, distance time.Duration) distances {
		return slices.Concat(repeat(2999, period), distances{distance}, repeat(1999, period))
	}
	for name, test := range map[string]struct {
		distances      distances
		maxGap         time.Duration
		expectedCounts []uint64
	}{
		"two recordings":       {surround(frame, months), 0, []uint64{3000, 2000}},
		"short outage":         {surround(frame, 11*frame), 0, []uint64{3000, 2000}},
		"lost frames":          {surround(frame, 10*frame), 0, []uint64{5000}},
		"hourly":               {surround(time.Hour, 2*time.Hour), 0, []uint64{5000}},
		"hourly with outage":   {surround(time.Hour, 24*time.Hour), 0, []uint64{3000, 2000}},
		"rate changes":         {slices.Concat(repeat(50, frame), repeat(50, time.Minute), repeat(50, frame)), 0, []uint64{151}},
		"short recordings":     {repeat(4, time.Minute, frame, frame), 0, []uint64{1, 3, 3, 3, 3}},
		"only two points":      {distances{months}, 0, []uint64{1, 1}},
		"MaxGap spans the gap": {surround(frame, months), months, []uint64{5000}},
		"MaxGap of one frame":  {surround(frame, 2*frame), frame, []uint64{3000, 2000}},
	} {
		t.Run(name, func(t *testing.T) {
			f, times := newFixture(t), []int64{1}
			for index, distance := range test.distances {
				times = append(times, times[index]+int64(distance))
			}
			ids := f.writeTimes(times)
			var expected []series.Excursion
			for _, count := range test.expectedCounts {
				last := times[count-1]
				expected = append(expected, series.Excursion{First: times[0], Last: last, Count: count, Extreme: float64(last)})
				times = times[count:]
			}
			checkExcursions := func(state string) {
				actual, err := f.client.Excursions(t.Context(), ids, series.AllTime, series.Threshold{MaxGap: test.maxGap})
				require.NoError(t, err)
				require.Equal(t, expected, actual[0], state)
			}
			checkExcursions("unflushed")
			f.flush(t)
			checkExcursions("flushed")
			limitPages(f)
			checkExcursions("one excursion in each page")
		})
	}
}

func BenchmarkExcursions(b *testing.B) {
	const pointCount, period = 10_000_000, 8_333_333
	f, random := newFixture(b), rand.New(rand.NewPCG(1, 2))
	points := generatePoints(1, pointCount, period)
	noise := f.write(series.Named("noise"), points.Slice(0, pointCount/10))
	for index := 1; index < pointCount; index++ {
		points.Values[index] += points.Values[index-1]
		points.Times[index] += random.Int64N(period / 10)
	}
	walk := f.write(series.Named("walk"), points)
	f.flush(b)
	for name, query := range map[string]struct {
		id    series.StreamID
		above float64
	}{"noise": {noise, 0}, "walk": {walk, points.Values[pointCount/2]}, "all": {walk, -1e9}, "none": {walk, 1e9}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := f.client.Excursions(b.Context(), []series.StreamID{query.id}, series.AllTime, series.Threshold{Value: query.above})
				require.NoError(b, err)
			}
		})
	}
}
