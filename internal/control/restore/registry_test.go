package restore

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/test/simulation/memetcd"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

// listRestoredNodes returns the nodes that r registers in an empty registry.
func listRestoredNodes(t *testing.T, r *restorer) (nodes []configstore.Registration) {
	loop := virtual.NewLoop(1)
	simulated := network.New(loop, func() time.Duration { return time.Millisecond })
	memberHost, process := simulated.AddHost(), loop.NewProcess("restore")
	memberHost.AddAddress("etcd")
	members := memetcd.NewCluster(loop, []string{"etcd"})
	members.StartMember(0, memberHost.NewEndpoint(loop.NewProcess("member")))
	connect := members.NewConnector(simulated.AddHost().NewEndpoint(process))
	var err error
	process.Go(func() {
		defer loop.Stop()
		var store *configstore.Store
		if store, err = configstore.Open(process.GetScheduler(), connect); err == nil {
			err = r.registerSavedNodes(context.Background(), store)
		}
		if err == nil {
			nodes, err = store.ListRegisteredNodes(context.Background())
		}
	})
	require.NoError(t, loop.Run())
	require.NoError(t, err)
	return nodes
}

func TestReplacedConfigStoreGetsTheSavedNodesOnlyAfterARollback(t *testing.T) {
	base, _ := newTestCluster()
	objects, expected := memory.New(), []configstore.Registration{{Role: configstore.RoleNode, Name: "down", Address: "host:1"}}
	require.NoError(t, checkpoint.SaveNodes(t.Context(), objects, expected))
	r := &restorer{objects: objects, hasFormerReplica: true, replaced: rollBackFlush(base), result: Result{Base: base}}
	require.Equal(t, expected, listRestoredNodes(t, r))

	r.replaced = base
	require.Empty(t, listRestoredNodes(t, r), "a node that was drained after the last SaveNodes")
}
