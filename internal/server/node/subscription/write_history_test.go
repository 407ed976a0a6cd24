package subscription

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

func TestWriteHistoryCoversEveryLaterWrite(t *testing.T) {
	random, columns := rand.New(rand.NewPCG(1, 0)), new(writebuffer.Set).Bind(nil, []series.StreamID{testStream.ID})
	var history writeHistory
	var stamps []stamp.Stamp
	var times []int64
	for index := range int64(3 * maxPeriods) {
		written := index * int64(time.Second) / 2
		switch random.IntN(40) {
		case 0:
			written = random.Int64() >> random.IntN(40) * int64(1-2*random.IntN(2))
		case 1:
			written = series.MinTime
		}
		stamps, times = append(stamps, stamp.Stamp{Time: (1 + index) * int64(time.Second) / 2}), append(times, written)
		points := series.Points{Times: []int64{written}, Values: []float64{1}}
		history.addMutation(writebuffer.Mutation{Mutation: newWrite(nil, points).mutation, Columns: columns}, stamps[index])
	}
	require.Len(t, history.periods, maxPeriods)
	for first := 0; first < len(stamps); first += 97 {
		cover := history.coverWritesAfter(stamps[first])
		require.LessOrEqual(t, len(cover), maxCoverIntervals)
		for index := 1; index < len(cover); index++ {
			require.Less(t, cover[index-1].End, cover[index].Start)
		}
		for _, written := range times[first+1:] {
			if !slices.ContainsFunc(cover, func(interval series.Interval) bool { return interval.Start <= written && written < interval.End }) {
				t.Fatalf("the cover after write %d lacks the time %d", first, written)
			}
		}
	}
}

// writeSeconds sets the whole seconds in [start, end) of testStream, and lets a period of the writeHistory end.
func (r *testRange) writeSeconds(start, end int64, value float64, expected content) {
	var points series.Points
	for second := start; second < end; second++ {
		points.Times, points.Values = append(points.Times, second*int64(time.Second)), append(points.Values, value)
		expected[testStream.Name][second*int64(time.Second)] = value
	}
	r.commit(testStream, newWrite(nil, points).mutation, func(buffer *memtable.Buffer) { buffer.Append(points.Times, points.Values) })
	time.Sleep(periodDuration)
}

// overflowLog evicts all entries.
func (r *testRange) overflowLog() {
	padding := &pb.Mutation{Kind: pb.Mutation_KIND_DELETE_INTERVAL, Points: make([]byte, testLogBytes)}
	r.log.Append([]writebuffer.Mutation{{Mutation: padding, Columns: new(writebuffer.Set).Bind(nil, []series.StreamID{{1}})}})
}

func TestCatchUpRepeatsNoEarlierWriteOfTheSameFlush(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		t.Run(fmt.Sprint("flushed=", isFlushed), func(t *testing.T) {
			runWithRange(t, func(t *testing.T, r *testRange) {
				m, expected := r.newMirror(series.StreamFilter{}), content{testStream.Name: {0: 1}}
				r.write(testStream, 0, 1, 1)
				r.writeSeconds(1, 100, 1, expected)
				m.receiveAll()
				r.writeSeconds(100, 105, 1, expected)
				r.writeSeconds(20, 22, 2, expected)
				if r.overflowLog(); isFlushed {
					r.beginFlush()()
				}
				pointCount := 0
				m.receiveUntil(func(change series.Change) bool {
					pointCount += len(change.Times)
					return false
				})
				require.Equal(t, expected, m.content)
				require.Equal(t, 7, pointCount)
			})
		})
	}
}

func TestCatchUpOfManyStreamsNeedsFewRoundTrips(t *testing.T) {
	const streamCount = 500
	runWithRange(t, func(t *testing.T, r *testRange) {
		m, expected := r.newMirror(series.StreamFilter{}), content{}
		for index := range streamCount {
			stream := series.Named(fmt.Sprint(index))
			r.write(stream, 0, int64(1+index%5), 1)
			expected[stream.Name] = makeValues(0, int64(1+index%5), 1)
		}
		r.beginFlush()()
		r.takeOver()
		r.limits.PagePoints, r.limits.PageStreams, r.limits.ResponseBytes = 16, 4, 1<<10
		r.trees, r.streamSnapshotDelay, r.streamSnapshotCount = tree.NewStore(r.objects, 1<<20), 40*time.Millisecond, 0
		for isInterrupted, changeCount := true, 100; isInterrupted; changeCount *= 2 {
			isInterrupted = m.receiveUntil(acceptChangeNumber(changeCount))
		}
		require.Equal(t, expected, m.content)
		require.Less(t, r.streamSnapshotCount, streamCount/10)
		require.Zero(t, r.log.scaledSessionCount.Load())
	})
}
