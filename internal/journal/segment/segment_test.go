package segment

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const streamCount = 6

// The streams with the indexes 0 to 5 are in three ranges. Range 0 has two epochs.
func getStreamID(index int32) series.StreamID { return series.StreamID{byte(index + 1)} }

func getStreamKey(index int32) cluster.RangeEpoch {
	return cluster.RangeEpoch{Range: uint32(index / 2), Epoch: 1 + uint64(min(index, 1))}
}

// makeSegment returns random records with overlapping layouts, and the points of each stream after them.
func makeSegment(random *rand.Rand, mutationCount int) (records []*pb.Record, expected [streamCount]map[int64]float64) {
	columnSets := [][]int32{{0, 1, 2, 3, 4, 5}, {4, 1}, {2}, {5, 3, 3}}
	layouts := make([]*record.Layout, len(columnSets))
	for position, indexes := range columnSets {
		var columns []*pb.Column
		for _, index := range indexes {
			id, key := getStreamID(index), getStreamKey(index)
			columns = append(columns, &pb.Column{Stream: &pb.Stream{Id: id[:]}, Range: key.Range, Epoch: key.Epoch})
			expected[index] = map[int64]float64{}
		}
		layouts[position] = record.NewLayout(columns)
	}
	var builder record.Builder
	for number := range mutationCount {
		// Most mutations continue one layout in time order, as live frames do.
		position, start := 0, int64(number)
		if number > 0 && random.IntN(4) == 0 {
			position, start = random.IntN(len(layouts)), random.Int64N(start)
		}
		mutation := makeMutation(random, start, columnSets[position], expected)
		if builder.Add(layouts[position], mutation); random.IntN(3) == 0 {
			records = append(records, builder.Cut(0, false).Encode())
		}
	}
	return append(records, builder.Cut(0, true).Encode()), expected
}

func makeMutation(random *rand.Rand, start int64, indexes []int32, expected [streamCount]map[int64]float64) *pb.Mutation {
	if kind := random.IntN(60); kind < 3 {
		mutation := &pb.Mutation{Kind: pb.Mutation_KIND_DELETE_INTERVAL, Interval: pb.NewInterval(series.Interval{Start: start - 9, End: start})}
		if kind == 0 {
			mutation = &pb.Mutation{Kind: pb.Mutation_KIND_DELETE_STREAM}
		}
		for _, index := range indexes {
			maps.DeleteFunc(expected[index], func(time int64, _ float64) bool { return kind == 0 || (time >= start-9 && time < start) })
		}
		return mutation
	}
	frames, divisor := batch.Frames{ColumnCount: streamCount}, []float64{4, 4, 10}[random.IntN(3)]
	for frame := range []int64{1, 1, 1, 2, 9}[random.IntN(5)] {
		frames.Times = append(frames.Times, start+frame)
		for index := range int32(streamCount) {
			frames.Values = append(frames.Values, float64(random.IntN(1000))/divisor)
			if slices.Contains(indexes, index) {
				expected[index][start+frame] = frames.Values[len(frames.Values)-1]
			}
		}
	}
	return &pb.Mutation{Points: batch.Encode(frames, indexes)}
}

func buildFile(t testing.TB) []byte {
	records, _ := makeSegment(rand.New(rand.NewPCG(1, 1)), 4)
	file, err := Build(7, records, nil)
	require.NoError(t, err)
	return file
}

func readPoints(t *testing.T, trees *tree.Store, deltas map[series.StreamID][]memtable.Delta, id series.StreamID) map[int64]float64 {
	points := map[int64]float64{}
	reader, err := trees.OpenStream(context.Background(), tree.RangeState{Deltas: deltas}, id)
	if series.HasCode(err, series.CodeNotFound) {
		return points
	}
	require.NoError(t, err)
	require.NoError(t, reader.Raw(context.Background(), series.AllTime, func(read series.Points) error {
		for index, time := range read.Times {
			if _, isDuplicate := points[time]; isDuplicate {
				t.Errorf("stream %s has time=%d twice", id, time)
			}
			points[time] = read.Values[index]
		}
		return nil
	}))
	return points
}

func TestBlockHoldsTheMutationsOfItsRangeAndEpochAndReplaysIdempotently(t *testing.T) {
	trees := tree.NewStore(memory.New(), 1)
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		records, expected := makeSegment(random, 1<<random.IntN(13))
		file, err := Build(7, records, nil)
		require.NoError(t, err)
		index, err := Verify(file)
		require.NoError(t, err)
		outline, err := computeOutline(records)
		require.NoError(t, err)
		if coverage := outline.Coverage; len(coverage) != 4 || !slices.Equal(index.Coverage, coverage) || index.Span.Last != uint64(len(records)) {
			t.Fatalf("seed=%d has index=%+v coverage=%v, expected the same four blocks", seed, index, coverage)
		}
		for stream := range int32(streamCount) {
			block, err := index.ReadBlock(bytes.NewReader(file), getStreamKey(stream))
			require.NoError(t, err)
			deltas := map[series.StreamID][]memtable.Delta{}
			for range 2 {
				require.NoError(t, AppendDeltas(deltas, block))
				if actual := readPoints(t, trees, deltas, getStreamID(stream)); len(deltas) > 2 || !maps.Equal(actual, expected[stream]) {
					t.Fatalf("seed=%d stream=%d has %d points in a block of %d streams, expected %d equal points", seed, stream, len(actual), len(deltas), len(expected[stream]))
				}
			}
		}
	}
}

func TestEveryFlippedBitAndEveryTruncationIsDetected(t *testing.T) {
	file := buildFile(t)
	for bit := range 8 * len(file) {
		damaged := slices.Clone(file)
		damaged[bit/8] ^= 1 << (bit % 8)
		for _, candidate := range [][]byte{damaged, file[:bit/8]} {
			if _, err := Verify(candidate); !series.HasCode(err, series.CodeDataLoss) {
				t.Fatalf("bit=%d length=%d returned %v, expected code %s", bit, len(candidate), err, series.CodeDataLoss)
			}
		}
	}
}

// correctChecksum lets a changed envelope reach the checks behind its checksum.
func correctChecksum(file []byte) []byte {
	file = slices.Clone(file)
	if len(file) >= envelopeHeaderBytes {
		message := file[envelopeHeaderBytes:min(len(file), envelopeHeaderBytes+int(binary.LittleEndian.Uint32(file[8:])))]
		binary.LittleEndian.PutUint32(file[12:], crc32.Checksum(slices.Concat(file[:12], message), castagnoli))
	}
	return file
}

func TestOtherFormatVersionIsNotReportedAsDamage(t *testing.T) {
	file := buildFile(t)
	file[4]++
	if _, err := Verify(correctChecksum(file)); !series.HasCode(err, series.CodeInvalid) {
		t.Fatalf("err=%v, expected code %s, because a replica deletes a damaged file", err, series.CodeInvalid)
	}
}

func TestUnorderedIndexIsRefused(t *testing.T) {
	file := EncodeEnvelope(magic, &pb.SegmentIndex{Span: &pb.Span{First: 1, Last: 1},
		Ranges: []uint32{2, 1}, Epochs: []uint64{1, 1}, BlockSizes: []uint32{0, 0}, BlockChecksums: []uint32{0, 0}})
	if _, err := Verify(file); !series.HasCode(err, series.CodeDataLoss) {
		t.Fatalf("err=%v, expected code %s", err, series.CodeDataLoss)
	}
}

func FuzzDecodeEnvelope(f *testing.F) {
	f.Add(EncodeEnvelope("TEST", &pb.FreedSpans{Journals: []*pb.ReplicationEntry{{Journal: 1, Freed: []*pb.Span{{First: 1, Last: 2}}}}}))
	f.Fuzz(func(t *testing.T, file []byte) {
		size, err := DecodeEnvelope("TEST", bytes.NewReader(correctChecksum(file)), int64(len(file)), &pb.FreedSpans{})
		if err == nil && (size < envelopeHeaderBytes || size > int64(len(file))) {
			t.Fatalf("size=%d for a file of %d bytes", size, len(file))
		}
	})
}

func FuzzVerify(f *testing.F) {
	f.Add(buildFile(f))
	f.Fuzz(func(t *testing.T, file []byte) {
		if index, err := Verify(correctChecksum(file)); err == nil && index.FileSize() != int64(len(file)) {
			t.Fatalf("FileSize=%d, expected %d", index.FileSize(), len(file))
		}
	})
}

func FuzzAppendDeltas(f *testing.F) {
	file := buildFile(f)
	index, err := Verify(file)
	require.NoError(f, err)
	f.Add(file[index.offsets[0]:index.offsets[1]])
	f.Fuzz(func(t *testing.T, block []byte) {
		if err := AppendDeltas(map[series.StreamID][]memtable.Delta{}, block); err != nil && !series.HasCode(err, series.CodeDataLoss) {
			t.Fatalf("err=%v, expected code %s", err, series.CodeDataLoss)
		}
	})
}

// FuzzBuild decodes arbitrary record bodies.
func FuzzBuild(f *testing.F) {
	for seed := range uint64(4) {
		records, _ := makeSegment(rand.New(rand.NewPCG(seed, 1)), 3)
		f.Add(records[0].Body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		records := []*pb.Record{{Sequence: 1, Segment: 1, Body: body}}
		outline, outlineError := computeOutline(records)
		file, err := Build(7, records, outline)
		if err != nil {
			return
		}
		index, err := Verify(file)
		require.NoError(t, err)
		require.NoError(t, outlineError)
		require.Equal(t, outline.Coverage, index.Coverage)
		require.True(t, slices.Equal(outline.summaries, index.summaries))
	})
}

// computeOutline returns the outline of the records of a whole segment. It decodes no values.
func computeOutline(records []*pb.Record) (*Outline, error) {
	var builder OutlineBuilder
	for _, record := range records {
		if err := builder.AddRecord(record); err != nil {
			return nil, err
		}
	}
	return builder.BuildOutline(), nil
}
