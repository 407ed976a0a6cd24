package segment

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// A replay can commit any extracted prefix, and continue on a replica that has the file.
func TestExtractedBlocksEqualTheFileAndCanPrecedeIt(t *testing.T) {
	trees := tree.NewStore(memory.New(), 1)
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		records, expected := makeSegment(random, 1<<random.IntN(10))
		file, err := Build(7, records, nil)
		require.NoError(t, err)
		index, err := Verify(file)
		require.NoError(t, err)
		for stream := range int32(streamCount) {
			key, id := getStreamKey(stream), getStreamID(stream)
			extractThrough := func(end uint64) map[series.StreamID][]memtable.Delta {
				deltas := map[series.StreamID][]memtable.Delta{}
				for first := uint64(1); first <= end; {
					requested := span.Span{First: first, Last: min(first+random.Uint64N(20), end)}
					block, last, err := ExtractBlock(records, key, requested)
					require.NoError(t, err)
					require.Equal(t, requested.Last, last)
					require.NoError(t, AppendDeltas(deltas, block))
					first = last + 1
				}
				return deltas
			}
			require.Equal(t, expected[stream], readPoints(t, trees, extractThrough(index.Span.Last), id), "seed=%d", seed)

			deltas := extractThrough(random.Uint64N(index.Span.Last))
			block, err := index.ReadBlock(bytes.NewReader(file), key)
			require.NoError(t, err)
			require.NoError(t, AppendDeltas(deltas, block))
			require.Equal(t, expected[stream], readPoints(t, trees, deltas, id), "seed=%d", seed)
		}
	}
}

func TestBlockHasTheReplacedTags(t *testing.T) {
	id, key := getStreamID(0), getStreamKey(0)
	layout := record.NewLayout([]*pb.Column{{Stream: &pb.Stream{Id: id[:]}, Range: key.Range, Epoch: key.Epoch}})
	var builder record.Builder
	for _, value := range []string{"1", "2"} {
		update := pb.NewStream(series.Stream{ID: id, Name: "a", Tags: map[string]string{"bay": value}})
		builder.Add(layout, &pb.Mutation{Kind: pb.Mutation_KIND_UPDATE_TAGS, Streams: []*pb.Stream{update}})
	}
	records := []*pb.Record{builder.Cut(0, true).Encode()}
	block, _, err := ExtractBlock(records, key, span.Span{First: 1, Last: 1})
	require.NoError(t, err)
	deltas := map[series.StreamID][]memtable.Delta{}
	require.NoError(t, AppendDeltas(deltas, block))
	require.Equal(t, []memtable.Tag{{Key: "bay", Value: "1"}}, deltas[id][0].ReplacedTags())
}
