package writer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
)

func (f *fixture) changeState(journalState cluster.JournalState, replicaRevision int64) {
	state := f.state.Load().Clone()
	state.Revision = replicaRevision
	state.Journals[9] = &cluster.Journal{ID: 9, Group: "a", State: journalState}
	for id, replica := range state.Replicas {
		next := *replica
		next.Revision = replicaRevision
		state.Replicas[id] = &next
	}
	f.state.Store(state)
}

func (s *mockStream) takeLastHeartbeat() (heartbeat *pb.AppendRequest) {
	synctest.Wait()
	for len(s.requests) > 0 {
		if request := <-s.requests; request.Record == nil {
			heartbeat = request
		}
	}
	return heartbeat
}

// startWithdrawal returns a writer with one record, which is durable on member 1 and on the excluded member 2.
func startWithdrawal(t *testing.T) (f *fixture, withdrawalRound uint64) {
	f = startWriter(t)
	f.changeState(cluster.Open, 1)
	usage := &pb.JournalUsage{}
	for _, address := range []string{"0", "1", "2"} {
		f.getStream(address).respond(&pb.AppendResponse{Usage: usage})
	}
	f.getStream("2").Close()
	exclusions := f.getStream("0").takeLastHeartbeat().Exclusions
	require.Len(t, exclusions, 1)
	require.EqualValues(t, 2, exclusions[0].Member)

	time.Sleep(reconnectDelay + time.Millisecond)
	f.appendMutation()
	f.getStream("2").respond(&pb.AppendResponse{Usage: usage, Durable: 1})
	heartbeat := f.getStream("0").takeLastHeartbeat()
	require.Empty(t, heartbeat.Exclusions)
	f.getStream("1").respond(&pb.AppendResponse{Round: heartbeat.Round, Durable: 1})
	require.Zero(t, f.completedCount.Load())
	return f, heartbeat.Round
}

func TestExcludedMemberCountsOnlyAfterAllOthersHaveConfirmedTheWithdrawal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, withdrawalRound := startWithdrawal(t)
		f.getStream("0").respond(&pb.AppendResponse{Round: withdrawalRound - 1})
		require.Zero(t, f.completedCount.Load())
		f.getStream("0").respond(&pb.AppendResponse{Round: withdrawalRound})
		require.EqualValues(t, 1, f.completedCount.Load())
	})
}

func TestUnconfirmedExclusionIsVoidedOnlyWhileTheJournalIsOpen(t *testing.T) {
	for journalState, expectedCount := range map[cluster.JournalState]int{cluster.Open: 1, cluster.Sealing: 0} {
		synctest.Test(t, func(t *testing.T) {
			f, _ := startWithdrawal(t)
			f.mutex.Lock()
			f.config.UpdateState = func(_ context.Context, decide cluster.Decision) (*cluster.State, error) {
				if steps, _ := decide(f.state.Load()); len(steps) == 1 && steps[0].Replica.ID.Member == 2 {
					f.changeState(journalState, 2)
				}
				return f.state.Load(), nil
			}
			f.mutex.Unlock()
			time.Sleep((maxWithdrawalTicks + 1) * protocol.HeartbeatInterval)
			require.EqualValues(t, 2, f.state.Load().Revision)
			require.EqualValues(t, expectedCount, f.completedCount.Load())
		})
	}
}
