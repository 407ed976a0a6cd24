//go:build !race

// The race detector makes sync.Pool discard items, which multiplies the allocated bytes.

package segment

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

var firstKey = cluster.RangeEpoch{Range: 0, Epoch: 1}

// makeRecords returns one segment, whatever its decoded size. fill adds the mutations of each record.
func makeRecords(recordCount int, fill func(builder *record.Builder, index int)) []*pb.Record {
	var builder record.Builder
	records := make([]*pb.Record, recordCount)
	for index := range records {
		fill(&builder, index)
		records[index] = builder.Cut(0, index == recordCount-1).Encode()
	}
	return records
}

// repeatMutation returns a segment whose records hold mutationCount copies of mutation each.
func repeatMutation(layout *record.Layout, mutation *pb.Mutation, recordCount, mutationCount int) []*pb.Record {
	return makeRecords(recordCount, func(builder *record.Builder, _ int) {
		for range mutationCount {
			builder.Add(layout, mutation)
		}
	})
}

func countPoints(t *testing.T, block []byte) (pointCount int) {
	deltas := map[series.StreamID][]memtable.Delta{}
	require.NoError(t, AppendDeltas(deltas, block))
	for _, streamDeltas := range deltas {
		for _, chunk := range streamDeltas[0].Chunks() {
			pointCount += int(chunk.Count)
		}
	}
	return pointCount
}

// measureBuild returns the points of firstKey in the file of records.
func measureBuild(t *testing.T, records []*pb.Record) (pointCount, allocatedBytes int) {
	var file []byte
	var err error
	allocatedBytes = journaltest.MeasureAllocatedBytes(func() { file, err = Build(7, records, nil) })
	require.NoError(t, err)
	index, err := Verify(file)
	require.NoError(t, err)
	block, err := index.ReadBlock(bytes.NewReader(file), firstKey)
	require.NoError(t, err)
	return countPoints(t, block), allocatedBytes
}

func TestBuildOfOneLongStreamAllocatesLittleMoreThanItsTimestamps(t *testing.T) {
	const recordCount, frameCount = 20, 216_000
	layout := journaltest.MakeLayout(0, 1)
	records := makeRecords(recordCount, func(builder *record.Builder, index int) {
		times := journaltest.MakeRegularTimes(int64(index*frameCount), frameCount)
		builder.Add(layout, journaltest.MakeConstantPoints(times, 1))
	})
	pointCount, allocatedBytes := measureBuild(t, records)
	require.Equal(t, recordCount*frameCount, pointCount)
	require.Less(t, allocatedBytes, 12*pointCount)
}

func TestBuildDecodesARepeatedColumnOnce(t *testing.T) {
	const columnCount, frameCount = 1 << 14, 16
	column := &pb.Column{Stream: pb.NewStream(series.Named("a")), Epoch: 1}
	layout := record.NewLayout(slices.Repeat([]*pb.Column{column}, columnCount))
	mutation := journaltest.MakeConstantPoints(journaltest.MakeRegularTimes(0, frameCount), columnCount)
	pointCount, allocatedBytes := measureBuild(t, repeatMutation(layout, mutation, 20, 1))
	require.Equal(t, frameCount, pointCount)
	require.Less(t, allocatedBytes, 12<<20)
}

func TestOversizedSegmentIsRefusedByBuildAndExtractedInBoundedMemory(t *testing.T) {
	for name, makeSegment := range map[string]func() []*pb.Record{
		"one constant stream": func() []*pb.Record {
			mutation := journaltest.MakeConstantPoints(journaltest.MakeRegularTimes(0, 1<<18), 1)
			return repeatMutation(journaltest.MakeLayout(0, 1), mutation, 128, 1)
		},
		"many constant streams": func() []*pb.Record {
			mutation := journaltest.MakeConstantPoints(journaltest.MakeRegularTimes(0, 1024), 256)
			return repeatMutation(journaltest.MakeLayout(0, 256), mutation, 2000, 4)
		},
		"single points": func() []*pb.Record {
			return repeatMutation(journaltest.MakeLayout(0, 1), journaltest.MakeConstantPoints([]int64{1}, 1), 100, 10_000)
		},
		"deletions in a wide layout": func() []*pb.Record {
			return repeatMutation(journaltest.MakeLayout(0, 1<<14), journaltest.MakeDeletion(1), 10_000, 4)
		},
		"many tags": func() []*pb.Record {
			return repeatMutation(journaltest.MakeLayout(0, 256), journaltest.MakeDescription(256, "v"), 128, 1)
		},
		"many streams": func() []*pb.Record {
			mutation := journaltest.MakeConstantPoints([]int64{1}, 8192)
			return makeRecords(64, func(builder *record.Builder, index int) {
				builder.Add(journaltest.MakeLayout(index*8192, 8192), mutation)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			records := makeSegment()
			baseBytes := journaltest.MeasureLiveBytes()
			transposer, err := transposeRecords(records)
			require.ErrorIs(t, err, ErrTooLarge)
			require.Less(t, journaltest.MeasureLiveBytes()-baseBytes, 104<<20)
			require.NotEmpty(t, transposer.Streams)

			var last uint64
			requested := span.Span{First: 3, Last: uint64(len(records))}
			allocatedBytes := journaltest.MeasureAllocatedBytes(func() { _, last, err = ExtractBlock(records, firstKey, requested) })
			require.NoError(t, err)
			require.GreaterOrEqual(t, last, requested.First)
			require.Less(t, allocatedBytes, 128<<20)
		})
	}
}

func TestBuildRefusesAFileThatIsFarLargerThanItsRecords(t *testing.T) {
	layout := journaltest.MakeLayout(0, 512)
	records := makeRecords(60, func(builder *record.Builder, index int) {
		builder.Add(layout, journaltest.MakeConstantPoints(journaltest.MakeIrregularTimes(int64(index*512), 512), 512))
	})
	_, err := Build(7, records, nil)
	require.ErrorIs(t, err, ErrTooLarge)
}
