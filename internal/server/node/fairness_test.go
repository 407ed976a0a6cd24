package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

func (p *producer) writeBlock(pointCount int) {
	mutation := journaltest.MakeConstantPoints(journaltest.MakeRegularTimes(1000, pointCount), 1)
	mutation.Layout = 1
	p.input <- &pb.WriteRequest{Mutations: []*pb.Mutation{mutation}}
	synctest.Wait()
}

func (f *fixture) connectTwoProducers() (first, second *producer) {
	return f.connectProducer(1, 1), f.connectWithHello(&pb.WriteHello{Producer: 2, Generation: 1}, 1)
}

func TestLightProducerOvertakesTheBacklogOfAGreedyOne(t *testing.T) {
	const blockCount, blockPoints = 10, 100_000
	runWithNode(t, func(t *testing.T, f *fixture) {
		light, greedy := f.connectTwoProducers()
		f.journal.setBehavior(journalBehavior{isSilent: true})
		for range blockCount {
			greedy.writeBlock(blockPoints)
		}
		light.writePoint(1)
		status, err := f.node.GetNodeStatus(t.Context(), &pb.GetNodeStatusRequest{})
		require.NoError(t, err)
		require.EqualValues(t, blockPoints+1, status.AcceptedPointCount)

		f.journal.setBehavior(journalBehavior{})
		time.Sleep(time.Second)
		require.Equal(t, 1, light.getDurableCount())
		require.Equal(t, blockCount, greedy.getDurableCount())
		require.False(t, greedy.isClosed())
	})
}

func TestLastJournalSpaceIsReservedForTheLightProducer(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		light, greedy := f.connectTwoProducers()
		light.writePoint(1)
		greedy.writeBlock(100_000)
		time.Sleep(2 * time.Second)
		f.journal.setBehavior(journalBehavior{isFull: true, freeBytes: 100})
		greedy.writePoint(2)
		light.writePoint(3)
		time.Sleep(2 * time.Second)
		require.Equal(t, 2, light.getDurableCount())
		require.Equal(t, 1, greedy.getDurableCount())
		require.Equal(t, series.CodeJournalFull, greedy.getRefusalCode())
	})
}

func TestRequestsThatArriveWithAnInvalidOneShareARecord(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		p := f.connectProducer(1, 1)
		f.journal.setBehavior(journalBehavior{isFull: true})
		for timestamp := range int64(4) {
			p.writePoint(timestamp)
		}
		p.input <- &pb.WriteRequest{Mutations: []*pb.Mutation{{Layout: 2}}}
		p.writePoint(4)
		f.journal.setBehavior(journalBehavior{})
		require.Equal(t, series.CodeInvalid, p.getRefusalCode())
		require.Equal(t, 4, p.getDurableCount())
		require.EqualValues(t, 2, f.journal.getLastSequence())
		f.requireTimes(0, 1, 2, 3)
	})
}

func TestLatePointsOfABackfillLeaveBufferSpaceToTheLightProducer(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		light, greedy := f.connectTwoProducers()
		light.writePoint(1)
		greedy.writeBlock(2048)
		time.Sleep(2 * time.Second)
		inc := f.node.current.Load()
		_, err := f.configStore.Update(t.Context(), func(state *cluster.State) (steps []cluster.Step, _ error) {
			for _, member := range state.ListReplicas() {
				rebuilding := *member
				rebuilding.Rebuilding = true
				steps = append(steps, cluster.Step{Replica: &rebuilding})
			}
			return steps, nil
		})
		require.NoError(t, err)
		f.configStore.refusesUpdates.Store(true) // No flush can free space, and without a majority no spill can.
		defer f.configStore.refusesUpdates.Store(false)
		for range 60 {
			greedy.writeBlock(2048) // Each block overlaps the previous one.
		}
		time.Sleep(2 * time.Second)
		inc.buffers.ApplyQueued()
		require.Less(t, inc.buffers.SizeBytes(), inc.buffers.LimitBytes())
		require.Equal(t, series.CodeOverloaded, greedy.getRefusalCode())
		light.writePoint(2)
		require.Equal(t, 2, light.getDurableCount())
	})
}
