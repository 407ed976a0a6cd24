package query_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/server/node/query"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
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
	pages, err := service.Query(addCaller(t.Context()), &pb.QueryRequest{
		Targets: []*pb.QueryRequest_Target{{Stream: id[:], Interval: &pb.Interval{End: 9}}},
		Kind:    &pb.QueryRequest_Completeness_{Completeness: kind},
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, pages.Pages[0].Completeness.Received)

	f.state.Pending = replayedMutations{f}
	list, err := service.ListStreams(addCaller(t.Context()), &pb.ListStreamsRequest{Ranges: []uint32{0}})
	require.NoError(t, err)
	require.Len(t, list.Streams, 1)
	require.Zero(t, f.snapshotCount)
}

// slowMutations has the times from 0 to 4*slowSectionPoints, and needs 3 s for each quarter.
type slowMutations struct{ stream series.Stream }

const slowSectionPoints = 40_000

func (m slowMutations) ReadSection(_ context.Context, request tree.SectionRequest) ([]memtable.Delta, series.Interval, error) {
	time.Sleep(3 * time.Second)
	var buffer memtable.Buffer
	buffer.Describe(m.stream)
	interval := series.Interval{Start: request.Interval.Start, End: request.Interval.Start + slowSectionPoints}
	for timestamp := interval.Start; timestamp < interval.End; timestamp++ {
		buffer.AppendPoint(timestamp, 1)
	}
	return []memtable.Delta{buffer.Take()}, interval, nil
}

func (m slowMutations) ReadIdentities(context.Context) (map[series.StreamID][]memtable.Delta, error) {
	var buffer memtable.Buffer
	buffer.Describe(m.stream)
	return map[series.StreamID][]memtable.Delta{m.stream.ID: {buffer.Take()}}, nil
}

func TestSlowPageEndsEarlyOnlyBeforeTheDeadlineOfItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := series.Named("a")
		f := &fixture{store: tree.NewStore(memory.New(), 1<<20), state: tree.RangeState{Pending: slowMutations{stream}}}
		service := query.NewService(&fixtureNode{fixture: f}, nil, f.store, singleOwner{})
		for timeout, isComplete := range map[time.Duration]bool{time.Minute: true, 11 * time.Second: false} {
			ctx, cancel := context.WithTimeout(addCaller(t.Context()), timeout)
			response, err := service.Query(ctx, &pb.QueryRequest{
				Targets: []*pb.QueryRequest_Target{{Stream: stream.ID[:], Interval: &pb.Interval{End: 4 * slowSectionPoints}}},
				Kind:    &pb.QueryRequest_Raw_{Raw: new(pb.QueryRequest_Raw)},
			})
			cancel()
			require.NoError(t, err)
			require.Equal(t, isComplete, response.Pages[0].Remainder == nil, "timeout=%v", timeout)
		}
	})
}

func TestCallWithoutACallerIsRefused(t *testing.T) {
	f, ranges := newFixture(t), []uint32{0}
	id := f.write(series.Named("a"), series.Points{Times: []int64{1}, Values: []float64{2}})
	service := query.NewService(&fixtureNode{fixture: f}, nil, f.store, singleOwner{})
	_, queryError := service.Query(t.Context(), &pb.QueryRequest{
		Targets: []*pb.QueryRequest_Target{{Stream: id[:], Interval: pb.NewInterval(series.AllTime)}}, Kind: &pb.QueryRequest_Raw_{Raw: new(pb.QueryRequest_Raw)},
	})
	_, streamsError := service.ListStreams(t.Context(), &pb.ListStreamsRequest{Ranges: ranges})
	_, deletionsError := service.ListDeletions(t.Context(), &pb.ListDeletionsRequest{Ranges: ranges})
	for _, err := range []error{queryError, streamsError, deletionsError} {
		require.True(t, series.HasCode(err, series.CodeForbidden), "%v", err)
	}
}

func TestStreamInNoPrefixIsNotServedAsEmpty(t *testing.T) {
	f, points := newFixture(t), series.Points{Times: []int64{1}, Values: []float64{2}}
	suffix := "@" + series.IDFromName("a/captured").String()
	var unnamed memtable.Buffer
	unnamed.Append(points.Times, points.Values)
	f.state.Deltas[series.IDFromName("a/unnamed")] = []memtable.Delta{unnamed.Take()}
	service := query.NewService(&fixtureNode{fixture: f}, nil, f.store, singleOwner{})
	ctx := security.WithCaller(t.Context(), security.Caller{Prefixes: security.Prefixes{"a/", "b/"}})
	for _, id := range []series.StreamID{f.write(series.Named("b/x"+suffix+suffix), points), series.IDFromName("a/unnamed")} {
		_, err := service.Query(ctx, &pb.QueryRequest{
			Targets: []*pb.QueryRequest_Target{{Stream: id[:], Interval: pb.NewInterval(series.AllTime)}}, Kind: &pb.QueryRequest_Raw_{Raw: new(pb.QueryRequest_Raw)},
		})
		require.ErrorContains(t, err, "belongs to no prefix")
	}
}
