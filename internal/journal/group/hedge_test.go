package group

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// delayedReplica holds one record for each delay, which precedes its response.
type delayedReplica struct {
	peer.Replica
	delaysMs     []time.Duration
	requestCount *atomic.Int64
}

func (d delayedReplica) ReadSlice(ctx context.Context, request *pb.ReadSliceRequest, send func(*pb.ReadSliceResponse) error) error {
	d.requestCount.Add(1)
	for sequence := request.Span.First; sequence <= uint64(len(d.delaysMs)); sequence++ {
		task.System.Sleep(ctx, d.delaysMs[sequence-1]*time.Millisecond) // A response can follow a cancellation.
		err := send(&pb.ReadSliceResponse{Span: &pb.Span{First: sequence, Last: sequence}, Blocks: [][]byte{{byte(sequence)}}})
		if err != nil {
			return err
		}
	}
	return nil
}

// delayedGroup is a network whose addresses are member indexes. Range 0 has the slice [1, 3] pending.
type delayedGroup struct {
	peer.Network
	delaysMs     [][]time.Duration
	requestCount atomic.Int64
}

func (g *delayedGroup) Replica(address string) peer.Replica {
	member, _ := strconv.Atoi(address)
	return delayedReplica{delaysMs: g.delaysMs[member], requestCount: &g.requestCount}
}

type readCost struct{ durationMs, requestCount int64 }

func (g *delayedGroup) makeState() *cluster.State {
	state := cluster.NewState(1, 1)
	state.Journals[1], state.Ranges[0] = &cluster.Journal{ID: 1, Group: "a"}, state.Ranges[0].Transfer(1, 0).Transfer(2, 3)
	for member := range g.delaysMs {
		id := cluster.ReplicaID{Group: "a", Member: member}
		state.Replicas[id] = &cluster.Replica{ID: id, GroupSize: len(g.delaysMs), Address: strconv.Itoa(member)}
	}
	return state
}

func (g *delayedGroup) measureRead(t *testing.T, reader *SliceReader, visitDuration time.Duration) readCost {
	state, start := g.makeState(), time.Now()
	var sequences []byte
	last, err := reader.Read(t.Context(), state, state.Ranges[0], 1<<20, func(response *pb.ReadSliceResponse) bool {
		time.Sleep(visitDuration)
		sequences = append(sequences, response.Blocks[0]...)
		return true
	})
	require.NoError(t, err)
	require.EqualValues(t, 3, last)
	require.Equal(t, []byte{1, 2, 3}, sequences)
	return readCost{time.Since(start).Milliseconds(), g.requestCount.Swap(0)}
}

func TestSliceReadDoesNotWaitForOneSlowReplica(t *testing.T) {
	fast, slow := []time.Duration{1, 1, 1}, []time.Duration{300, 300, 300}
	for name, test := range map[string]struct {
		delaysMs                      [][]time.Duration
		visitDuration                 time.Duration
		expectedFirst, expectedSecond readCost
	}{
		"healthy":                    {[][]time.Duration{fast, fast, fast}, 0, readCost{3, 1}, readCost{3, 1}},
		"slow visitor":               {[][]time.Duration{fast, fast, fast}, time.Second, readCost{3003, 1}, readCost{3003, 1}},
		"slow from the start":        {[][]time.Duration{slow, fast, fast}, 0, readCost{43, 2}, readCost{3, 1}},
		"slow after one response":    {[][]time.Duration{{1, 300, 300}, fast, fast}, 0, readCost{43, 2}, readCost{3, 1}},
		"only the slow one is whole": {[][]time.Duration{slow, {1, 1}, {}}, 0, readCost{342, 4}, readCost{342, 4}},
		"all slow":                   {[][]time.Duration{{70, 70, 70}, slow, slow}, 0, readCost{210, 2}, readCost{210, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				group := &delayedGroup{delaysMs: test.delaysMs}
				reader := NewSliceReader(Client{Scheduler: task.System, Network: group})
				require.Equal(t, test.expectedFirst, group.measureRead(t, reader, test.visitDuration))
				require.Equal(t, test.expectedSecond, group.measureRead(t, reader, test.visitDuration))
			})
		})
	}
}

func TestReadPrefersTheReplicasOfItsSite(t *testing.T) {
	state := (&delayedGroup{delaysMs: make([][]time.Duration, 3)}).makeState()
	members := state.ListMembers("a")
	members[0].Location, members[1].Location, members[2].Location = "far/rack/a", "near/rack/b", "near/rack/c"
	reader := NewSliceReader(Client{Scheduler: task.System, Site: "near"})
	require.Equal(t, []*cluster.Replica{members[1], members[2], members[0]}, reader.orderMembers(members, 0))
	require.Equal(t, []*cluster.Replica{members[2], members[1], members[0]}, reader.orderMembers(members, 2))
}
