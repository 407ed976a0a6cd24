package restore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// inventoryNetwork has a replica at each address in inventories.
type inventoryNetwork struct {
	peer.Network
	inventories map[string]*pb.DiskInventory
}

func (n inventoryNetwork) Replica(address string) peer.Replica {
	return inventoryReplica{inventory: n.inventories[address]}
}

type inventoryReplica struct {
	peer.Replica
	inventory *pb.DiskInventory
}

func (r inventoryReplica) InspectDisk(context.Context, *pb.InspectDiskRequest) (*pb.DiskInventory, error) {
	if r.inventory == nil {
		return nil, series.Errorf(series.CodeUnavailable, "connection refused")
	}
	return r.inventory, nil
}

func TestDrainedGroupIsInspectedOnlyIfNoOtherReplicaAnswers(t *testing.T) {
	drained := cluster.ReplicaID{Group: "drained"}
	for name, test := range map[string]struct{ running, expected []cluster.ReplicaID }{
		"used group answers": {[]cluster.ReplicaID{getReplicaID(0), drained}, []cluster.ReplicaID{getReplicaID(0)}},
		"used group is lost": {[]cluster.ReplicaID{drained}, []cluster.ReplicaID{drained}},
		"opened copy":        {},
	} {
		synctest.Test(t, func(t *testing.T) {
			base, _ := newTestCluster()
			base.Replicas[drained] = &cluster.Replica{ID: drained, GroupSize: 1, Address: drained.String(), DiskID: 9, Draining: true}
			inventories := map[string]*pb.DiskInventory{}
			for _, id := range test.running {
				inventories[id.String()] = &pb.DiskInventory{Group: id.Group, DiskId: base.Replicas[id].DiskID, Checkpoint: configstore.EncodeCheckpoint(base)}
			}
			r := &restorer{scheduler: task.System, network: inventoryNetwork{inventories: inventories},
				clusterID: base.ClusterID, config: Config{ReplicaTimeout: time.Second}}
			r.offerState(candidate{state: base, source: "the object store"})
			answers := r.inspectReplicas(t.Context(), 1)
			var actual []cluster.ReplicaID
			for id := range chooseDisks(base, answers) {
				actual = append(actual, id)
			}
			require.Equal(t, test.expected, actual, name)
			state, _ := planState(base, answers, 1, placeholder)
			require.Equal(t, len(test.running) > 0, state.IsGroupDrained(drained.Group), name)
		})
	}
}
