package group

import (
	"context"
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
	_, _, err := reader.Filter(t.Context(), group.makeState(), group.makeState().Ranges[0], new(pb.SliceFilter))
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

type pagingNetwork struct{ peer.Network }

func (pagingNetwork) Replica(string) peer.Replica { return pagingReplica{} }

func TestPagesOfIdentitiesHaveEachStreamOnce(t *testing.T) {
	state := (&delayedGroup{delaysMs: make([][]time.Duration, 1)}).makeState()
	reader := NewSliceReader(Client{Scheduler: task.System, Network: pagingNetwork{}})
	deltas, err := reader.ReadIdentities(t.Context(), state, state.Ranges[0], series.StreamID{}, series.StreamID{2})
	require.NoError(t, err)
	require.Len(t, deltas, 2)
	require.Len(t, deltas[series.StreamID{1}], 1)
	require.Len(t, deltas[series.StreamID{2}], 1)
}
