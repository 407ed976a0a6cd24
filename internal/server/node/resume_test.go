package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

func TestNewConnectionAcknowledgesWhatThePreviousOneSentOnceThatCommits(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		first := f.connectWithHello(&pb.WriteHello{Producer: 1, Generation: 1, FirstGeneration: 1}, 1)
		first.writePoint(1)
		f.journal.setBehavior(journalBehavior{isSilent: true})
		first.writePoint(2)
		second := f.connectWithHello(&pb.WriteHello{Producer: 1, Generation: 2, FirstGeneration: 1}, 1)
		require.EqualValues(t, 2, second.lastResponse.Load().GetAcceptedCount())
		require.Equal(t, 1, second.getDurableCount())

		f.journal.setBehavior(journalBehavior{})
		time.Sleep(time.Second)
		require.Equal(t, 2, second.getDurableCount())
		second.writePoint(3)
		require.Equal(t, 3, second.getDurableCount())
		f.requireTimes(1, 2, 3)

		unrelated := f.connectWithHello(&pb.WriteHello{Producer: 1, Generation: 3, FirstGeneration: 2}, 1)
		require.Nil(t, unrelated.lastResponse.Load().AcceptedCount)
		require.Zero(t, unrelated.getDurableCount())
	})
}

func TestEarlyLayoutIsRefusedAfterAWaitAndTheConnectionContinues(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		p := f.connectWithHello(&pb.WriteHello{Producer: 1, Generation: 1, FirstGeneration: 1}, 2)
		require.Empty(t, p.getRefusalCode())
		time.Sleep(time.Second)
		require.Equal(t, series.CodeNotOwner, p.getRefusalCode())
		f.commitStep(cluster.Step{Range: f.getRange().Transfer(f.journalID, 0)})

		layouts := []*pb.Layout{{Id: 1, Columns: []*pb.Column{{Stream: pb.NewStream(testStream), Epoch: 2}}}}
		p.input <- &pb.WriteRequest{Layouts: layouts}
		p.writePoint(1) // It would overtake the retry of a refused write.
		p.input <- &pb.WriteRequest{Layouts: layouts, FollowsRefusal: true}
		p.writePoint(2)
		require.Equal(t, 1, p.getDurableCount())
		f.requireTimes(2)
	})
}
