package configstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/simulation/memetcd"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

func TestMirrorAppliesNoEventOfANewEtcdWithTheSameClusterID(t *testing.T) {
	for seed := range uint64(20) {
		loop := virtual.NewLoop(seed)
		host := network.New(loop, func() time.Duration { return time.Millisecond }).AddHost()
		host.AddAddress("etcd")
		etcdCluster := memetcd.NewCluster(loop, []string{"etcd"})
		// startHistory runs a new etcd, and a client that creates a cluster and changes it.
		startHistory := func(changeCount int) (server, client *network.Endpoint, store *Store) {
			server, client = host.NewEndpoint(loop.NewProcess("etcd")), host.NewEndpoint(loop.NewProcess("client"))
			etcdCluster.LoseAllDisks(1)
			etcdCluster.StartMember(0, server)
			store, _ = Open(client.Process.GetScheduler(), etcdCluster.NewConnector(client))
			client.Process.Go(func() { changeNewCluster(t, store, changeCount) })
			return server, client, store
		}
		var current *Store
		lostServer, staleClient, stale := startHistory(1)
		// The watch starts again between two polls of the identity.
		loop.Schedule(identityCheckInterval/10, func() {
			lostServer.Close()
			staleClient.Process.Pause(identityCheckInterval / 5)
			_, _, current = startHistory(5)
		})
		loop.Schedule(3*identityCheckInterval, loop.Stop)
		require.NoError(t, loop.Run())
		require.Equal(t, 5*time.Hour, current.Snapshot().Settings.Retention)
		require.Equal(t, time.Hour, stale.Snapshot().Settings.Retention)
		require.True(t, task.TryReceive(stale.Replaced()))
	}
}

func changeNewCluster(t *testing.T, store *Store, changeCount int) {
	assert.NoError(t, store.CreateCluster(t.Context(), 1))
	assert.NoError(t, store.Load(t.Context()))
	for change := range time.Duration(changeCount) {
		_, err := store.Update(t.Context(), cluster.SetRetention((change+1)*time.Hour))
		assert.NoError(t, err)
	}
}
