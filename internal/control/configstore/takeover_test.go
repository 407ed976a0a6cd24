package configstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/placement"
)

func TestOnlyAMuchCloserMemberRepeatsARunningReadOfRoots(t *testing.T) {
	m := &mirror{roundTrips: make([]cluster.RoundTripMeter, 4)}
	for index, roundTrip := range []time.Duration{40 * time.Millisecond, 38 * time.Millisecond, 2 * time.Millisecond, time.Millisecond} {
		m.roundTrips[index].Record(time.Now(), roundTrip)
	}
	var actual []bool
	for index := range m.roundTrips {
		actual = append(actual, m.scheduleRootRead(index, 7) == 0)
	}
	require.Equal(t, []bool{true, false, true, false}, actual)
	require.Zero(t, m.scheduleRootRead(0, 8))
}

func TestTransfersToOneOwnerKeepTheirOwnEpochsAndSlices(t *testing.T) {
	state := cluster.NewState(1, 5)
	state.Journals[1], state.Journals[2] = &cluster.Journal{ID: 1}, &cluster.Journal{ID: 2}
	var steps []cluster.Step
	for index, epoch := range []uint64{3, 3, 4, 4, 4} {
		r := &cluster.Range{Index: uint32(index), Owner: 1, Epoch: epoch}
		if index >= 3 {
			r.Pending = []cluster.Slice{{Journal: 9, Epoch: uint64(index - 1), End: 5}}
		}
		state.Ranges[index] = r
		steps = append(steps, cluster.Step{Range: r.Transfer(2, 100)})
	}
	operations := batchSteps(state, steps)[0].operations
	require.NoError(t, applyTransfers(state, &mvccpb.KeyValue{Value: []byte(operations[len(operations)-1].Value), CreateRevision: 2}))
	for index, step := range steps {
		require.Equal(t, step.Range.Epoch, state.Ranges[index].Epoch, "range %d", index)
		require.Equal(t, step.Range.Pending, state.Ranges[index].Pending, "range %d", index)
	}
}

// BenchmarkSiteTakeover times the steps between the seals of 32 nodes and the routes of their 16,384 ranges.
func BenchmarkSiteTakeover(b *testing.B) {
	const siteNodeCount, rangeCount = 32, 16384
	state := cluster.NewState(1, rangeCount)
	for id := cluster.JournalID(1); id <= 2*siteNodeCount; id++ {
		state.Journals[id] = &cluster.Journal{ID: id, Node: id.String(), Revision: 1}
		if id <= siteNodeCount {
			state.Journals[id].State, state.Journals[id].End = cluster.Sealed, 1000
		}
	}
	for index, r := range state.Ranges {
		state.Ranges[index] = r.Transfer(cluster.JournalID(index%siteNodeCount+1), 0)
	}
	planner := placement.Planner{PointsPerSecond: make([]float32, rangeCount)}
	for index := range planner.PointsPerSecond {
		planner.PointsPerSecond[index] = float32(120 * (index * index % 7))
	}
	steps := planner.Reassign(state, time.Second)
	require.Len(b, steps, rangeCount)
	b.Run("plan", func(b *testing.B) {
		for b.Loop() {
			planner.Reassign(state, time.Second)
		}
	})
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			batchSteps(state, steps)
		}
	})
	b.Run("apply", func(b *testing.B) {
		batches := batchSteps(state, steps)
		for b.Loop() {
			next := state.Clone()
			for _, batch := range batches {
				put := batch.operations[len(batch.operations)-1]
				require.NoError(b, applyTransfers(next, &mvccpb.KeyValue{Value: []byte(put.Value), CreateRevision: 2}))
			}
		}
	})
}
