package node

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

type constantStateReader struct{ state *cluster.State }

func (r constantStateReader) Snapshot() *cluster.State { return r.state }

func (r constantStateReader) Watch() (*cluster.State, <-chan struct{}) { return r.state, nil }

func (r constantStateReader) ReadState(context.Context) (*cluster.State, error) { return r.state, nil }

func TestGroupIsAnnouncedAgainAfterACanceledDrain(t *testing.T) {
	state, objects := cluster.NewState(7, 1), memory.New()
	state.Settings.FormerNames = formernames.None
	member := &cluster.Replica{ID: cluster.ReplicaID{Group: "a"}, GroupSize: 1, Address: "host:1", DiskID: 1, Revision: 2, Draining: true}
	announced := state.Clone()
	announced.Replicas[member.ID], announced.Revision = &cluster.Replica{ID: member.ID, GroupSize: 1, Revision: 1}, 1
	state.Replicas[member.ID], state.Revision = member, 2
	require.NoError(t, checkpoint.Save(t.Context(), objects, state))
	n := &Node{scheduler: task.System, objects: storeset.New(task.System, constantStateReader{state}, "", storeset.Config{Objects: objects}), addresses: new(addressRecorder), announcedGroup: "a", announcedState: announced}
	n.configStore = struct{ ConfigStore }{} // A complete state needs no read.
	n.rootSaver = newRootSaver(n)
	n.identity = storeidentity.Dependencies{
		Scheduler: task.System, ConfigStore: constantStateReader{state}, Stores: n.objects,
		NewPresenceCheck: func(objects objectstore.Store) storeidentity.PresenceCheck { return tree.NewPresenceCheck(objects) },
	}
	steps, err := cluster.SetGroupDraining("a", false)(state)
	require.NoError(t, err)
	*member = *steps[0].Replica
	member.Revision, state.Revision = 3, 3
	require.NoError(t, n.announceGroup(t.Context(), state, "a"))
	require.Equal(t, state.Revision, readSavedRevision(t, objects))
}

func readSavedRevision(t *testing.T, objects objectstore.Store) int64 {
	entries, err := checkpoint.List(t.Context(), objects)
	require.NoError(t, err)
	newest, isFound := checkpoint.FindNewest(entries)
	require.True(t, isFound)
	return newest.Version.Revision
}

func TestSealedNodeRejoinsWithoutACheckpointAfterTheRestartOfAReplica(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		f.commitStep(f.makeReplicaRestart())
		require.NoError(t, f.checkRejoinWithoutCheckpoint())
	})
}

func TestSealedNodeRejoinsWithoutACheckpointAfterAnUnobservedRestartOfAReplica(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.checkRejoinWithoutCheckpoint(f.makeReplicaRestart()))
	})
}

func TestSealedNodeJoinsADrainingGroupInAnObjectStoreOutage(t *testing.T) {
	for name, test := range map[string]struct {
		refusesPuts, isDrained bool
		expectedGroups         []string
	}{
		"Outage":            {refusesPuts: true, expectedGroups: []string{"a"}},
		"NoOutage":          {expectedGroups: []string{"b"}},
		"OutageAfterADrain": {refusesPuts: true, isDrained: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithNode(t, func(t *testing.T, f *fixture) {
				f.refusesPuts.Store(test.refusesPuts)
				f.commitStep(cluster.Step{Replica: &cluster.Replica{ID: cluster.ReplicaID{Group: "b"}, GroupSize: 1}})
				_, err := f.configStore.Update(t.Context(), cluster.SetGroupDraining("a", true))
				require.NoError(t, err)
				sealed := *f.configStore.Snapshot().Journals[f.journalID]
				sealed.State = cluster.Sealed
				if test.isDrained {
					f.commitStep(cluster.Step{DeleteJournal: &sealed})
				} else {
					f.commitStep(cluster.Step{Journal: &sealed})
				}
				time.Sleep(5 * time.Second)
				var actualGroups []string
				for _, journal := range f.configStore.Snapshot().ListOpenJournals() {
					actualGroups = append(actualGroups, journal.Group)
				}
				f.refusesPuts.Store(false)
				time.Sleep(5 * time.Second)
				require.Equal(t, test.expectedGroups, actualGroups)
				require.Len(t, f.configStore.Snapshot().ListOpenJournals(), 1)
			})
		})
	}
}

func (f *fixture) makeReplicaRestart() cluster.Step {
	return cluster.Step{Replica: new(*f.configStore.Snapshot().ListReplicas()[0])}
}

// checkRejoinWithoutCheckpoint commits steps together with the deletion of the node's journal.
func (f *fixture) checkRejoinWithoutCheckpoint(steps ...cluster.Step) error {
	previous := f.configStore.Snapshot()
	steps = append(steps, cluster.Step{DeleteJournal: previous.Journals[f.journalID]})
	require.NoError(f.t, f.configStore.Commit(f.t.Context(), nil, steps))
	time.Sleep(time.Second)
	state := f.configStore.Snapshot()
	require.Len(f.t, state.ListOpenJournals(), 1)
	require.False(f.t, state.IsOpen(f.journalID))
	if savedRevision := readSavedRevision(f.t, f.node.objects); savedRevision > previous.Revision {
		return fmt.Errorf("the node saved a checkpoint of revision %d, expected none after %d", savedRevision, previous.Revision)
	}
	return nil
}
