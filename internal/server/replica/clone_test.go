package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

// startClone starts a copy of the disk of original with the same configuration, and returns the error of that start.
func (g *testGroup) startClone(original testReplica, receivesAddress bool) error {
	directory, err := original.disk.Clone().Open()
	require.NoError(g.t, err)
	clone := New(Dependencies{Scheduler: task.System, Network: g, ConfigStore: g, Directory: directory}, original.config)
	if receivesAddress {
		g.replicas.Store(original.config.Address, clone)
	}
	defer time.Sleep(time.Second)
	return clone.openStore(g.t.Context())
}

func TestCloneDoesNotStartWhileTheOriginalAnswersAtItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, replicas := startGroup(t)
		require.ErrorIs(t, g.startClone(replicas[0], false), cluster.ErrCloned)
		require.Empty(t, replicas[0].result)
	})
}

func TestCloneThatHasTheAddressStopsTheOriginal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &testGroup{t: t, state: cluster.NewState(1, 1)}
		original := g.startReplica(0, "0")
		require.NoError(t, g.startClone(original, true))
		require.NotEmpty(t, original.result, "both processes serve")
		require.ErrorIs(t, <-original.result, cluster.ErrCloned)
	})
}

func TestProcessThatMissedTheStartOfItsCloneDoesNotVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, replicas := startGroup(t)
		state := g.Snapshot()
		target := protocol.MakeTarget(state, replicas[0].config.ID)
		request := &pb.SealRequest{Journal: journalID, Revision: state.Journals[journalID].CreateRevision, Target: target}
		_, err := replicas[0].Seal(t.Context(), request)
		require.NoError(t, err)
		target.StartToken++
		_, err = replicas[0].Seal(t.Context(), request)
		require.ErrorContains(t, err, cluster.ErrCloned.Error())
	})
}

func TestStoppedCloneIsRebuiltAtAnotherAddress(t *testing.T) {
	for name, announceClone := range map[string]func(*testGroup, []testReplica){
		"the mirror shows the clone": func(g *testGroup, replicas []testReplica) {
			require.NoError(g.t, g.startClone(replicas[0], true))
		},
		"a peer's checkpoint shows the clone": func(g *testGroup, replicas []testReplica) {
			newer, id := g.Snapshot().Clone(), replicas[0].config.ID
			newer.Revision++
			newer.Replicas[id] = newer.Replicas[id].OutdateCopies()
			require.NoError(g.t, replicas[1].checkpoints.save(newer))
			time.Sleep(peerReleaseInterval + mirrorTimeout + time.Second)
			require.Len(g.t, replicas[0].result, 1)
			g.commit(func(*cluster.State) ([]cluster.Step, error) {
				return []cluster.Step{{Replica: newer.Replicas[id]}}, nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, replicas := startGroup(t)
				announceClone(g, replicas)
				require.ErrorIs(t, <-replicas[0].result, cluster.ErrCloned)

				directory, err := replicas[0].disk.Clone().Open()
				require.NoError(t, err)
				config := replicas[0].config
				config.Address = "moved"
				moved := New(Dependencies{Scheduler: task.System, Network: g, ConfigStore: g, Directory: directory}, config)
				g.replicas.Store(config.Address, moved)
				require.NoError(t, moved.openStore(t.Context()))
				require.True(t, g.Snapshot().Replicas[config.ID].Rebuilding)
			})
		})
	}
}

func TestMovedCopyIsRebuiltOnlyIfItsOriginalHasStartedSince(t *testing.T) {
	for _, isOutdated := range []bool{false, true} {
		g, original := &testGroup{t: t, state: cluster.NewState(1, 1)}, memfs.New()
		for _, id := range []cluster.ReplicaID{{Group: "a", Member: 1}, {Group: "a", Member: 2}} {
			g.state.Replicas[id] = &cluster.Replica{ID: id, GroupSize: 3}
		}
		require.NoError(t, g.openDisk(original))
		directory, err := original.Clone().Open()
		require.NoError(t, err)
		if isOutdated {
			require.NoError(t, g.openDisk(original))
		}
		config := firstMember
		config.Address = "moved"
		require.NoError(t, New(Dependencies{Scheduler: task.System, Network: g, ConfigStore: g, Directory: directory}, config).openStore(t.Context()))
		require.Equal(t, isOutdated, g.Snapshot().Replicas[config.ID].Rebuilding)
	}
}
