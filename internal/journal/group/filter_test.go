package group

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

func TestFilterAcceptsNoAnswerOfAReplicaThatIgnoresIt(t *testing.T) {
	immediate := []time.Duration{0, 0, 0}
	group := &delayedGroup{delaysMs: [][]time.Duration{immediate, immediate, immediate}}
	reader := NewSliceReader(Client{Scheduler: task.System, Network: group})
	_, _, err := reader.Filter(t.Context(), group.makeState(), group.makeState().Ranges[0], []series.StreamID{{}}, PointFilter{})
	require.ErrorContains(t, err, "has no FilterResult")
}

// pagingReplica has the streams 1 to 3. It sends the first as one page, and then ignores the bounds like a replica of release 0.5.0.
type pagingReplica struct{ peer.Replica }

func (pagingReplica) ReadSlice(_ context.Context, request *pb.ReadSliceRequest, send func(*pb.ReadSliceResponse) error) error {
	ids, result := []series.StreamID{{1}, {2}, {3}}, new(pb.FilterResult)
	if request.Filter.FirstStream[0] == 0 {
		ids, result.NextStream = ids[:1], ids[1][:]
	}
	var buffer memtable.Buffer
	buffer.Describe(series.Named("a"))
	delta, block := buffer.Take().AppendBinary(nil), new(pb.RangeBlock)
	for _, id := range ids {
		block.StreamIds, block.Deltas = append(block.StreamIds, id[:]), append(block.Deltas, delta)
	}
	return send(&pb.ReadSliceResponse{Span: request.Span, Blocks: [][]byte{pb.Marshal(block)}, FilterResult: result})
}

type singleReplicaNetwork struct {
	peer.Network
	replica peer.Replica
}

func (n singleReplicaNetwork) Replica(string) peer.Replica { return n.replica }

func TestPagesOfIdentitiesHaveEachStreamOnce(t *testing.T) {
	state := (&delayedGroup{delaysMs: make([][]time.Duration, 1)}).makeState()
	reader := NewSliceReader(Client{Scheduler: task.System, Network: singleReplicaNetwork{replica: pagingReplica{}}})
	deltas, err := reader.ReadIdentities(t.Context(), state, state.Ranges[0], []series.StreamID{{}, {1}, {2}})
	require.NoError(t, err)
	require.Len(t, deltas, 2)
	require.Len(t, deltas[series.StreamID{1}], 1)
	require.Len(t, deltas[series.StreamID{2}], 1)
}

// emptyReplica has no record of any range.
type emptyReplica struct {
	peer.Replica
	requestCount *atomic.Int64
}

func (r emptyReplica) ReadSlice(_ context.Context, request *pb.ReadSliceRequest, send func(*pb.ReadSliceResponse) error) error {
	r.requestCount.Add(1)
	result := new(pb.FilterResult)
	for index := range request.Filter.GetProbedSlices() {
		result.EmptySlices = append(result.EmptySlices, uint32(index))
	}
	return send(&pb.ReadSliceResponse{Span: request.Span, FilterResult: result})
}

func TestEmptySlicesOfAJournalShareARequest(t *testing.T) {
	const rangeCount = 1024
	var requestCount atomic.Int64
	state := (&delayedGroup{delaysMs: make([][]time.Duration, 1)}).makeState()
	reader := NewSliceReader(Client{Scheduler: task.System, Network: singleReplicaNetwork{replica: emptyReplica{requestCount: &requestCount}}})
	inherited := *state.Ranges[0]
	state.Ranges = nil
	for index := range uint32(rangeCount) {
		inherited.Index = index
		state.Ranges = append(state.Ranges, new(inherited))
	}
	for _, record := range state.Ranges {
		_, err := reader.ReadIdentities(t.Context(), state, record, nil)
		require.NoError(t, err)
	}
	for _, record := range state.Ranges {
		last, err := reader.Read(t.Context(), state, record, 1, nil)
		require.NoError(t, err)
		require.Equal(t, record.Pending[0].End, last)
	}
	require.Equal(t, int64(2), requestCount.Load())
}
