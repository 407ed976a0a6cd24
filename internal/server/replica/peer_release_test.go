package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
)

// saveNewerCheckpoint gives peer a checkpoint that the mirror lacks, in which the journal is deleted and its range has epoch.
func saveNewerCheckpoint(g *testGroup, peer testReplica, epoch uint64) {
	newer := g.Snapshot().Clone()
	newer.Revision++
	newer.Ranges[0] = &cluster.Range{Epoch: epoch, Owner: journalID + 1, Flushed: cluster.Position{Epoch: epoch}}
	delete(newer.Journals, journalID)
	require.NoError(g.t, peer.checkpoints.save(newer))
	time.Sleep(peerReleaseInterval + mirrorTimeout + time.Second)
}

func TestPeerCheckpointFreesAndSealsADeletedJournal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, replicas := startGroup(t)
		r := replicas[0]
		require.NoError(t, g.storeRecord(r))
		saveNewerCheckpoint(g, replicas[1], 2)
		require.Zero(t, r.store.GetStatus().Usage.UsedBytes)
		open := &pb.AppendRequest_Open{Journal: journalID, Revision: g.Snapshot().Journals[journalID].CreateRevision, Group: "a"}
		_, err := r.store.OpenSession(open, nil)
		require.ErrorIs(t, err, store.ErrSealed)
	})
}

func TestReplicaStopsIfTheMirrorDoesNotSucceedAPeerCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, replicas := startGroup(t)
		saveNewerCheckpoint(g, replicas[1], 2)
		require.Empty(t, replicas[0].result)
		g.commit(cluster.BeginSeal(journalID))
		require.Len(t, replicas[0].result, 1)
		require.ErrorIs(t, <-replicas[0].result, errOtherHistory)
	})
}

func TestPeerCheckpointOfAnotherHistoryFreesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, replicas := startGroup(t)
		require.NoError(t, g.storeRecord(replicas[0]))
		saveNewerCheckpoint(g, replicas[1], 0)
		require.NotZero(t, replicas[0].store.GetStatus().Usage.UsedBytes)
		require.Empty(t, replicas[0].result)
	})
}
