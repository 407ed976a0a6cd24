package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestProbedSliceIsEmptyOnlyIfItHasNeitherAStoredNorAFreedRecord(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.appendCommitted(f.makeRecord(true, 0), f.makeRecord(true, 1), f.makeRecord(true, 1))
	f.setJournalState(cluster.Sealed, 3)
	r.maintain()
	makeProbe := func(rangeIndex uint32, first, last uint64) *pb.ProbedSlice {
		return &pb.ProbedSlice{Range: rangeIndex, Epoch: 1, Span: span.Span{First: first, Last: last}.ToMessage()}
	}
	requireEmpty := func(expected ...uint32) {
		t.Helper()
		probed := []*pb.ProbedSlice{makeProbe(0, 1, 3), makeProbe(0, 2, 3), makeProbe(1, 1, 3), makeProbe(1, 1, 1)}
		response, err := r.FilterSlice(t.Context(), &pb.ReadSliceRequest{
			Journal: uint64(journalID), Epoch: 1, Span: probed[1].Span, Filter: &pb.SliceFilter{ProbedSlices: probed},
		})
		require.NoError(t, err)
		require.Equal(t, expected, response.FilterResult.EmptySlices)
	}
	requireEmpty(1, 3)
	f.release(0, 1)
	r.maintain()
	require.Len(t, r.listFiles("segment-"), 2)
	requireEmpty(1, 3)
}
