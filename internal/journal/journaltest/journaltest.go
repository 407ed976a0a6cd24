// Package journaltest generates mutations that compress very well, and measures
// the memory of the code that decodes them. Only tests import it.
package journaltest

import (
	"math/rand/v2"
	"runtime"
	"strconv"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// GetStreamID returns the ID of the stream with the given index.
func GetStreamID(index int) series.StreamID { return series.IDFromName(strconv.Itoa(index)) }

// MakeLayout returns columnCount streams from firstIndex on, all in range 0 at epoch 1.
func MakeLayout(firstIndex, columnCount int) *record.Layout {
	columns := make([]*pb.Column, columnCount)
	for index := range columns {
		id := GetStreamID(firstIndex + index)
		columns[index] = &pb.Column{Stream: &pb.Stream{Id: id[:]}, Epoch: 1}
	}
	return record.NewLayout(columns)
}

// MakeRegularTimes returns count consecutive timestamps.
func MakeRegularTimes(first int64, count int) []int64 {
	times := make([]int64, count)
	for index := range times {
		times[index] = first + int64(index)
	}
	return times
}

// MakeIrregularTimes is MakeRegularTimes with 40 random bits appended to each
// timestamp. A block stores those once, and a segment file once for each stream.
func MakeIrregularTimes(first int64, count int) []int64 {
	random := rand.New(rand.NewPCG(uint64(first), 0))
	times := MakeRegularTimes(first, count)
	for index := range times {
		times[index] = times[index]<<40 + random.Int64N(1<<40)
	}
	return times
}

// MakeConstantPoints returns a mutation that writes 0 to columnCount streams at each of times.
func MakeConstantPoints(times []int64, columnCount int) *pb.Mutation {
	frames := batch.Frames{Times: times, Values: make([]float64, len(times)), ColumnCount: 1}
	return &pb.Mutation{Points: batch.Encode(frames, make([]int32, columnCount))}
}

// MakeDescription returns the metadata of columnCount streams, each with the most tags that are allowed.
func MakeDescription(columnCount int, tagValue string) *pb.Mutation {
	tags := map[string]string{}
	for index := range series.MaxTagCount {
		tags[strconv.Itoa(index)] = tagValue
	}
	mutation := &pb.Mutation{Kind: pb.Mutation_KIND_DESCRIBE}
	for index := range columnCount {
		stream := series.Stream{ID: GetStreamID(index), Name: strconv.Itoa(index), Tags: tags}
		mutation.Streams = append(mutation.Streams, pb.NewStream(stream))
	}
	return mutation
}

// MakeDeletion returns the deletion of one timestamp.
func MakeDeletion(time int64) *pb.Mutation {
	return &pb.Mutation{Kind: pb.Mutation_KIND_DELETE_INTERVAL, Interval: &pb.Interval{Start: time, End: time + 1}}
}

// MeasureAllocatedBytes returns the bytes that the process allocates during run, which bound its peak memory.
func MeasureAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// MeasureLiveBytes returns the size of the reachable heap objects.
func MeasureLiveBytes() int {
	runtime.GC()
	runtime.GC() // A sync.Pool keeps its items for two cycles.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}
