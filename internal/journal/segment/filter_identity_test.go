package segment

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// The segments of a spilled range have different digests, although they repeat the same few streams.
func TestRepeatedIdentitiesFitInOneResult(t *testing.T) {
	const blockCount = 50_000
	records, _ := makeSegment(rand.New(rand.NewPCG(1, 1)), 20)
	block, _, err := ExtractBlock(records, getStreamKey(0), span.Span{First: 1, Last: uint64(len(records))})
	require.NoError(t, err)
	filter, err := NewFilter(&pb.SliceFilter{})
	require.NoError(t, err)
	for sequence := uint64(1); sequence <= blockCount && err == nil; sequence++ {
		err = filter.AddBlock(block, sequence, sequence)
	}
	require.NoError(t, err)
}

func makeIdentityBlock(streamCount int, mutate func(*memtable.Buffer)) []byte {
	var buffer memtable.Buffer
	mutate(&buffer)
	delta, block := buffer.Take().AppendWithReplacedTags(nil), new(pb.RangeBlock)
	for index := range streamCount {
		id := series.IDFromName(strconv.Itoa(index))
		block.StreamIds, block.Deltas = append(block.StreamIds, id[:]), append(block.Deltas, delta)
	}
	return pb.Marshal(block)
}

// readIdentityPages returns the deltas of all pages, and the number of those.
func readIdentityPages(t *testing.T, blocks [][]byte) (deltas map[series.StreamID][]memtable.Delta, pageCount int) {
	deltas = map[series.StreamID][]memtable.Delta{}
	for first := uuid.Nil[:]; len(first) > 0; pageCount++ {
		filter, err := NewFilter(&pb.SliceFilter{FirstStream: first, LastStream: uuid.Max[:]})
		require.NoError(t, err)
		for index, block := range blocks {
			require.NoError(t, filter.AddBlock(block, uint64(index+1), 0))
		}
		filtered, result := filter.GetResult()
		for _, block := range filtered {
			require.NoError(t, AppendDeltas(deltas, block))
		}
		first = result.NextStream
	}
	return deltas, pageCount
}

func TestIdentitiesOfALargeRangeArriveInPages(t *testing.T) {
	const streamCount = 40_000
	writeAs := func(name string) []byte {
		return makeIdentityBlock(streamCount, func(buffer *memtable.Buffer) {
			buffer.Describe(series.Stream{Name: name})
			buffer.AppendPoint(1, 1)
		})
	}
	first, second := writeAs("first"), writeAs("second")
	tagUpdate := makeIdentityBlock(streamCount, func(buffer *memtable.Buffer) { buffer.UpdateTags(series.Stream{Tags: map[string]string{"unit": "V"}}) })
	deletion := makeIdentityBlock(streamCount, (*memtable.Buffer).DeleteStream)

	deltas, pageCount := readIdentityPages(t, [][]byte{first, second, deletion, second, first, tagUpdate, second})
	require.Greater(t, pageCount, 1)
	require.Len(t, deltas, streamCount)
	for id, actual := range deltas {
		isExpected := len(actual) == 4 && actual[0].Stream().Name == "first" && actual[1].DeletesStream() &&
			actual[2].Stream().Name == "second" && actual[2].HasPoints() && actual[3].TagChanges()["unit"] == "V"
		if !isExpected {
			t.Fatalf("stream %v has the deltas %+v, expected its first description, the deletion, the second description and the tags", id, actual)
		}
	}

	unpaged, err := NewFilter(&pb.SliceFilter{})
	require.NoError(t, err)
	require.ErrorIs(t, unpaged.AddBlock(first, 1, 0), ErrResultTooLarge, "a node of release 0.5.0 would take one page for all streams")
}
