package query_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/query"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// replayedMutations finishes its replay during the first read.
type replayedMutations struct{ *fixture }

func (m replayedMutations) ReadSection(context.Context, tree.SectionRequest) ([]memtable.Delta, series.Interval, error) {
	m.state.Pending = nil
	return nil, series.Interval{}, tree.ErrPendingReplayed
}

func (m replayedMutations) ReadIdentities(context.Context) (map[series.StreamID][]memtable.Delta, error) {
	m.state.Pending = nil
	return nil, tree.ErrPendingReplayed
}

func TestCallTakesANewSnapshotAfterAReplay(t *testing.T) {
	f := newFixture(t)
	id := f.write(series.Named("a"), series.Points{Times: []int64{1}, Values: []float64{2}})
	service := query.NewService(&fixtureNode{fixture: f}, nil, f.store, singleOwner{})

	f.state.Pending = replayedMutations{f}
	// The repetition needs all of the memory for gaps that the first attempt had.
	kind := &pb.QueryRequest_Completeness{Rate: 1, MaxGaps: pb.MaxReportedGaps}
	pages, err := service.Query(t.Context(), &pb.QueryRequest{
		Targets: []*pb.QueryRequest_Target{{Stream: id[:], Interval: &pb.Interval{End: 9}}},
		Kind:    &pb.QueryRequest_Completeness_{Completeness: kind},
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, pages.Pages[0].Completeness.Received)

	f.state.Pending = replayedMutations{f}
	list, err := service.ListStreams(t.Context(), &pb.ListStreamsRequest{Ranges: []uint32{0}})
	require.NoError(t, err)
	require.Len(t, list.Streams, 1)
	require.Zero(t, f.snapshotCount)
}
