package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

type constantStateReader struct{ state *cluster.State }

func (r constantStateReader) Snapshot() *cluster.State { return r.state }

func (r constantStateReader) ReadState(context.Context) (*cluster.State, error) { return r.state, nil }

func TestGroupIsAnnouncedAgainAfterACanceledDrain(t *testing.T) {
	state, objects := cluster.NewState(7, 1), memory.New()
	member := &cluster.Replica{ID: cluster.ReplicaID{Group: "a"}, GroupSize: 1, Address: "host:1", DiskID: 1, Revision: 2, Draining: true}
	state.Replicas[member.ID], state.Revision = member, 2
	require.NoError(t, checkpoint.Save(t.Context(), objects, state))
	n := &Node{scheduler: task.System, objects: objects, addresses: new(addressRecorder), announcedGroup: "a", announcedRevision: 1}
	n.configStore = struct{ ConfigStore }{} // A complete state needs no read.
	n.identity = storeidentity.Dependencies{
		Scheduler: task.System, ConfigStore: constantStateReader{state}, Objects: objects,
		NewPresenceCheck: func() storeidentity.PresenceCheck { return tree.NewPresenceCheck(objects) },
	}
	member.Draining, member.Revision, state.Revision = false, 3, 3
	require.NoError(t, n.announceGroup(t.Context(), state, "a"))
	savedRevision, err := checkpoint.ReadSavedRevision(t.Context(), objects, state)
	require.NoError(t, err)
	require.Equal(t, state.Revision, savedRevision)
}
