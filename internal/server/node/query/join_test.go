package query_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

// absent marks an empty cell in the result of joinTimes.
const absent = -1

// writeTimes creates one stream for each list of times. Each value equals its time.
func (f *fixture) writeTimes(streams ...[]int64) (ids []series.StreamID) {
	for _, times := range streams {
		points := series.Points{Times: times}
		for _, timestamp := range times {
			points.Values = append(points.Values, float64(timestamp))
		}
		ids = append(ids, f.write(series.Named(strconv.Itoa(len(f.state.Deltas))), points))
	}
	return ids
}

// joinTimes returns the cells of each row, for streams of writeTimes.
func (f *fixture) joinTimes(t *testing.T, ids []series.StreamID, tolerance time.Duration) (table [][]int64) {
	for rows, err := range f.client.Join(t.Context(), ids, series.AllTime, tolerance) {
		require.NoError(t, err)
		for index, rowTime := range rows.Times {
			row := slices.Repeat([]int64{absent}, len(ids))
			for column, cells := range rows.Columns {
				if cells.IsPresent(index) {
					row[column] = int64(cells.Values[index])
				}
			}
			require.Equal(t, slices.Min(removeAbsent(row)), rowTime)
			table = append(table, row)
		}
	}
	return table
}

func removeAbsent(cells []int64) []int64 {
	return slices.DeleteFunc(slices.Clone(cells), func(cell int64) bool { return cell == absent })
}

func generateTimes(count int, rate, offset int64) (times []int64) {
	for index := range int64(count) {
		times = append(times, offset+index*1e9/rate)
	}
	return times
}

func TestJoinPairsTheNearestPoints(t *testing.T) {
	for name, test := range map[string]struct {
		tolerance         time.Duration
		streams, expected [][]int64
	}{
		"exact match":     {20, [][]int64{{10, 20, 30}, {30}}, [][]int64{{10, absent}, {20, absent}, {30, 30}}},
		"nearer is later": {9, [][]int64{{0, 10}, {6}}, [][]int64{{0, absent}, {10, 6}}},
		"equal distances": {9, [][]int64{{0, 10, 20}, {5, 15, 25}}, [][]int64{{0, 5}, {10, 15}, {20, 25}}},
		"stream starts":   {9, [][]int64{{0}, {6, 7}}, [][]int64{{0, 6}, {absent, 7}}},
		"tolerance":       {3, [][]int64{{0, 20}, {4, 23}}, [][]int64{{0, absent}, {absent, 4}, {20, 23}}},
		"third stream":    {7, [][]int64{{0}, {6}, {8}}, [][]int64{{0, absent, absent}, {absent, 6, 8}}},
		"three offsets":   {9, [][]int64{{0, 10}, {3, 13}, {6, 16}}, [][]int64{{0, 3, 6}, {10, 13, 16}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			require.Equal(t, test.expected, f.joinTimes(t, f.writeTimes(test.streams...), test.tolerance))
		})
	}
}

func TestJoinGivesEachSlowSampleItsNearestFastSampleAcrossPages(t *testing.T) {
	f := newFixture(t)
	fast := generateTimes(6000, 120, 0)
	streams := [][]int64{
		fast, generateTimes(1400, 30, 0), generateTimes(2400, 50, 1e6), generateTimes(5900, 120, 5e6), generateTimes(5900, 119, 0),
	}
	ids := f.writeTimes(streams...)
	f.flush(t)
	pageCount := limitPages(f)
	for index := 1; index < len(streams); index++ {
		pairCount := 0
		for _, row := range f.joinTimes(t, []series.StreamID{ids[index], ids[0]}, 17*time.Millisecond) {
			if row[0] == absent {
				continue
			}
			nearest, _ := slices.BinarySearch(fast, row[0])
			if nearest > 0 && row[0]-fast[nearest-1] <= fast[nearest]-row[0] {
				nearest--
			}
			require.Equal(t, fast[nearest], row[1], "stream %d at %d", index, row[0])
			pairCount++
		}
		require.Len(t, streams[index], pairCount)
	}
	require.Greater(t, pageCount.Load(), int64(2*len(streams)))
}

func TestJoinOfRandomStreamsIsOrderedAndIndependentOfStreamOrder(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	streams := make([][]int64, 5)
	for index := range streams {
		for timestamp := int64(index); timestamp < 20_000; timestamp += 1 + random.Int64N(10<<index) {
			streams[index] = append(streams[index], timestamp)
		}
	}
	ids := f.writeTimes(streams...)
	reversedIDs := slices.Clone(ids)
	slices.Reverse(reversedIDs)
	for _, tolerance := range []time.Duration{0, 1, 4, 1<<63 - 1} {
		table, reversed := f.joinTimes(t, ids, tolerance), f.joinTimes(t, reversedIDs, tolerance)
		actual, previous := make([][]int64, len(ids)), int64(absent)
		for index, row := range table {
			first, last := slices.Min(removeAbsent(row)), slices.Max(row)
			require.Greater(t, first, previous)
			require.LessOrEqual(t, last-first, int64(tolerance))
			previous = last
			slices.Reverse(reversed[index])
			require.Equal(t, row, reversed[index])
			for column, cell := range row {
				actual[column] = append(actual[column], cell)
			}
		}
		for column, expected := range streams {
			require.Equal(t, expected, removeAbsent(actual[column]))
		}
	}
}

func BenchmarkJoin(b *testing.B) {
	for _, shape := range []struct {
		name        string
		streamCount int
		offset      int64
		slowRate    int64
		tolerance   time.Duration
	}{
		{"aligned", 100, 0, 120, time.Millisecond}, {"offset", 100, 1000, 120, time.Millisecond},
		{"two rates", 2, 0, 30, 17 * time.Millisecond}, {"two rates exact", 2, 0, 30, 0},
	} {
		b.Run(shape.name, func(b *testing.B) {
			f, secondCount := newFixture(b), 20_000/shape.streamCount
			ids := f.writeTimes(generateTimes(secondCount*int(shape.slowRate), shape.slowRate, 0))
			for index := 1; index < shape.streamCount; index++ {
				ids = append(ids, f.writeTimes(generateTimes(secondCount*120, 120, int64(index)*shape.offset))...)
			}
			f.flush(b)
			for b.Loop() {
				for _, err := range f.client.Join(b.Context(), ids, series.AllTime, shape.tolerance) {
					require.NoError(b, err)
				}
			}
		})
	}
}
