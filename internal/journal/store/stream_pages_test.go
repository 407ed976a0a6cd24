package store_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

const pagedStreamCount, pagedSegmentCount = 2000, 3

// newPagedSlice returns a slice of segment files with large blocks, and its streams in ascending order.
func newPagedSlice(t *testing.T) (slice filteredSlice, ids []series.StreamID) {
	f, replicas := newFixture(t, 1)
	r, layout := replicas[0], journaltest.MakeLayout(0, pagedStreamCount)
	for index := range int64(pagedSegmentCount) {
		f.builder.Add(layout, journaltest.MakeConstantPoints(journaltest.MakeIrregularTimes(100*index, 20), pagedStreamCount))
		r.appendCommitted(f.builder.Cut(f.builder.Last(), true).Encode())
	}
	r.maintain()
	require.Len(t, r.listFiles("segment-"), pagedSegmentCount)
	for index := range pagedStreamCount {
		ids = append(ids, journaltest.GetStreamID(index))
	}
	slices.SortFunc(ids, treeformat.CompareIDs)
	return filteredSlice{r, 0, 1, pagedSegmentCount}, ids
}

func listChunks(deltas []memtable.Delta) (chunks []memtable.Chunk) {
	for _, delta := range deltas {
		chunks = append(chunks, delta.Chunks()...)
	}
	return chunks
}

func TestFilterOfListedStreamsReturnsTheirDeltas(t *testing.T) {
	slice, ids := newPagedSlice(t)
	expected, random := slice.readAll(), rand.New(rand.NewPCG(1, 0))
	candidates := append(slices.Clone(ids), series.StreamID{}, series.StreamID{0x80}, series.StreamID{0xff, 0xff, 0xff})
	for round := range 40 {
		random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
		selected := candidates[:min(1<<(round%12), len(candidates))]
		var listed []byte
		for _, id := range selected {
			listed = append(listed, id[:]...)
		}
		points, result := slice.applyFilter(&pb.SliceFilter{
			Stream: listed[:16], ListedStreams: listed[16:], Interval: pb.NewInterval(series.AllTime), MaxBytes: 4 << 20,
		})
		require.True(t, result.HasListedStreams)
		require.Equal(t, series.AllTime, result.Interval.ToSeries())
		identities, _ := slice.applyFilter(&pb.SliceFilter{ListedStreams: listed})
		for _, id := range selected {
			require.Equal(t, listChunks(expected[id]), listChunks(points[id]))
			require.Equal(t, expected[id] != nil, identities[id] != nil)
			delete(points, id)
			delete(identities, id)
		}
		require.Empty(t, points)
		require.Empty(t, identities)
	}
}

func TestFilterOfOneStreamReadsOnlyItsPages(t *testing.T) {
	slice, ids := newPagedSlice(t)
	r, first, last := slice.replica, ids[0], ids[len(ids)-1]
	slice.applyFilter(makePointFilter(first, series.AllTime))
	r.flipLastBit(r.listFiles("segment-")[0])
	for _, filter := range []*pb.SliceFilter{makePointFilter(ids[pagedStreamCount/2], series.AllTime), {ListedStreams: first[:]}} {
		deltas, _ := slice.applyFilter(filter)
		require.Len(t, deltas, 1)
	}
	_, err := r.FilterSlice(t.Context(), slice.makeRequest(makePointFilter(last, series.AllTime)))
	require.ErrorContains(t, err, "the page of stream")
}
