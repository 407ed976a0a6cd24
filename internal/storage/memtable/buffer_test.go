package memtable

import (
	"maps"
	"math"
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/phasordb/phasordb/series"
)

// applyDelta applies delta to a map from times to value bits.
func applyDelta(t testing.TB, points map[int64]uint64, delta Delta) {
	t.Helper()
	write := func(run series.Points) {
		if countAscending(run.Times) != len(run.Times) {
			t.Fatalf("times are not strictly increasing: %v", run.Times)
		}
		for index, time := range run.Times {
			points[time] = math.Float64bits(run.Values[index])
		}
	}
	if delta.DeletesStream() {
		clear(points)
	}
	deletions := delta.Deletions()
	for index := 0; index <= len(delta.Chunks()); index++ {
		for ; len(deletions) > 0 && deletions[0].ChunkCount == index; deletions = deletions[1:] {
			deleteInterval(points, deletions[0].Interval)
		}
		if index < len(delta.Chunks()) {
			run, err := delta.Chunks()[index].Decode(series.Points{})
			if err != nil {
				t.Fatal(err)
			}
			write(run)
		}
	}
	write(delta.DecodeTail().SelectPreferred(new(series.Points)))
}

func deleteInterval(points map[int64]uint64, interval series.Interval) {
	maps.DeleteFunc(points, func(time int64, _ uint64) bool { return interval.Start <= time && time < interval.End })
}

func TestSnapshotsMatchAMapAfterLaterWritesAndSerialization(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var buffer Buffer
		var snapshots []Delta
		var states []map[int64]uint64
		state, time := map[int64]uint64{}, int64(0)
		for range 25 {
			switch random.IntN(20) {
			case 0:
				buffer.DeleteStream()
				clear(state)
			case 1, 2, 3:
				interval := series.Interval{Start: time - random.Int64N(5000), End: time - random.Int64N(1000)}
				buffer.DeleteInterval(interval)
				deleteInterval(state, interval)
			default:
				var run series.Points
				latePercent, step := []int{0, 1, 50}[random.IntN(3)], []int64{1, 3, -2, 1e6, 1e12}[random.IntN(5)]
				for range random.IntN(3000) {
					time += step
					pointTime, value := time, float64(random.Float32())
					if random.IntN(100) < latePercent {
						pointTime, value = time-step*random.Int64N(2000), math.Float64frombits(random.Uint64()|uint64(random.IntN(2))*0x7ff<<52)
					}
					run.Times, run.Values = append(run.Times, pointTime), append(run.Values, value)
					state[pointTime] = math.Float64bits(value)
				}
				if method := random.IntN(3); method < 2 {
					[]func([]int64, []float64){buffer.Append, buffer.AppendChunks}[method](run.Times, run.Values)
					break
				}
				for index, pointTime := range run.Times {
					buffer.AppendPoint(pointTime, run.Values[index])
				}
			}
			snapshots, states = append(snapshots, buffer.Snapshot()), append(states, maps.Clone(state))
		}
		snapshots, states = append(snapshots, buffer.Take()), append(states, state)
		if !buffer.IsEmpty() || buffer.SizeBytes() != 0 {
			t.Fatalf("seed=%d: buffer has %d bytes after Take, expected it to be empty", seed, buffer.SizeBytes())
		}
		for index := 0; index < len(snapshots); index += 5 {
			parsed, err := ParseDelta(snapshots[index].AppendBinary([]byte{7})[1:])
			if err != nil {
				t.Fatalf("seed=%d snapshot=%d: %v", seed, index, err)
			}
			for _, delta := range []Delta{snapshots[index], parsed} {
				actual := map[int64]uint64{}
				applyDelta(t, actual, delta)
				if !maps.Equal(actual, states[index]) {
					t.Fatalf("seed=%d snapshot=%d: %d points differ from the expected %d", seed, index, len(actual), len(states[index]))
				}
			}
		}
	}
}

func TestDescribeKeepsTheFirstMetadataSinceDeleteStream(t *testing.T) {
	var buffer Buffer
	buffer.Describe(series.Stream{Name: "deleted"})
	buffer.DeleteStream()
	buffer.Describe(series.Stream{Name: "first", Tags: map[string]string{"unit": "V"}})
	buffer.Describe(series.Stream{Name: "second"})
	delta, err := ParseDelta(buffer.Take().AppendBinary(nil))
	if err != nil {
		t.Fatal(err)
	}
	if actual := delta.Stream(); !delta.DeletesStream() || actual.Name != "first" || actual.Tags["unit"] != "V" {
		t.Fatalf("delta has deletesStream=%t stream=%+v, expected true and the first metadata", delta.DeletesStream(), actual)
	}
}

func TestBufferWithOnePointIsSmall(t *testing.T) {
	var buffer Buffer
	buffer.AppendPoint(1.8e18, 0.1)
	if actual := int(unsafe.Sizeof(buffer)) + buffer.Snapshot().SizeBytes(); actual > 256 {
		t.Fatalf("buffer has %d bytes, expected at most 256", actual)
	}
}

func TestParseDeltaRejectsEveryCorruptOrMissingByte(t *testing.T) {
	var buffer Buffer
	buffer.Append([]int64{1, 2, 3}, []float64{4, 5, 6})
	data := buffer.Take().AppendBinary(nil)
	for index := range data {
		data[index] ^= 1
		_, corruptErr := ParseDelta(data)
		data[index] ^= 1
		_, truncatedErr := ParseDelta(data[:index])
		if !series.HasCode(corruptErr, series.CodeDataLoss) || !series.HasCode(truncatedErr, series.CodeDataLoss) {
			t.Fatalf("index=%d: errors are %v and %v, expected data_loss", index, corruptErr, truncatedErr)
		}
	}
}

func TestStreamsWithEqualFramesCompressAtDifferentCountsAfterEachTake(t *testing.T) {
	const streamCount = 100
	streamCounts := map[uint16]int{}
	for index := range byte(streamCount) {
		buffer := NewBuffer(series.StreamID{15: index})
		buffer.Take()
		buffer.AppendPoint(1, 1)
		streamCounts[buffer.tailLimit]++
	}
	for limit, count := range streamCounts {
		if count < streamCount/8 || count > streamCount/3 {
			t.Errorf("%d of %d streams have the limit %d, expected about a quarter", count, streamCount, limit)
		}
	}
}
