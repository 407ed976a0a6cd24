package configstore

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/expectedfailure"
	"github.com/phasordb/phasordb/test/simulation/memetcd"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

// divergenceFixture is an etcd of three members, and another etcd that can replace the first of them at its address.
type divergenceFixture struct {
	t                 *testing.T
	loop              *virtual.Loop
	hosts             []*network.Host
	members           []*network.Endpoint
	client            *network.Endpoint
	original, foreign *memetcd.Cluster
}

func runDivergenceTest(t *testing.T, test func(*divergenceFixture)) {
	addresses := []string{"etcd-0", "etcd-1", "etcd-2"}
	loop := virtual.NewLoop(1)
	f := &divergenceFixture{t: t, loop: loop, original: memetcd.NewCluster(loop, addresses), foreign: memetcd.NewCluster(loop, addresses[:1])}
	links := network.New(loop, func() time.Duration { return time.Millisecond })
	f.members = make([]*network.Endpoint, len(addresses))
	for index, address := range addresses {
		f.hosts = append(f.hosts, links.AddHost())
		f.hosts[index].AddAddress(address)
		f.startMember(f.original, index)
	}
	f.client = links.AddHost().NewEndpoint(loop.NewProcess("client"))
	isFinished := false
	f.client.Process.Go(func() {
		test(f)
		isFinished = true
		loop.Stop()
	})
	loop.Schedule(10*time.Minute, loop.Stop)
	require.NoError(t, loop.Run())
	require.True(t, isFinished, "a request is blocked")
}

func (f *divergenceFixture) startMember(etcdCluster *memetcd.Cluster, index int) {
	f.members[index] = f.hosts[index].NewEndpoint(f.loop.NewProcess("etcd"))
	etcdCluster.StartMember(index, f.members[index])
}

func (f *divergenceFixture) loadStore(etcdCluster *memetcd.Cluster) *Store {
	store, err := Open(f.client.Process.GetScheduler(), etcdCluster.NewConnector(f.client))
	assert.NoError(f.t, err)
	assert.NoError(f.t, store.CreateCluster(f.t.Context(), 1))
	assert.NoError(f.t, store.Load(f.t.Context()))
	return store
}

func (f *divergenceFixture) setRetention(store *Store, retention time.Duration) {
	_, err := store.Update(f.t.Context(), cluster.SetRetention(retention))
	assert.NoError(f.t, err)
}

func TestOneForeignEndpointIsIgnoredUntilItIsRepaired(t *testing.T) {
	for _, etcdClusterID := range []uint64{1, 2} {
		t.Run(fmt.Sprintf("etcd cluster %d", etcdClusterID), func(t *testing.T) {
			runDivergenceTest(t, func(f *divergenceFixture) {
				running := f.loadStore(f.original)
				f.setRetention(running, time.Hour)
				f.members[0].Close()
				f.foreign.LoseAllDisks(etcdClusterID)
				f.startMember(f.foreign, 0)
				f.loadStore(f.foreign)
				for hours := range time.Duration(30) {
					f.client.Process.Sleep(t.Context(), identityCheckInterval)
					running.pool.preferMember(0)
					f.setRetention(running, (2+hours)*time.Hour)
				}
				assert.False(t, task.TryReceive(running.Replaced()))
				assert.Equal(t, running.ClusterID(), f.loadStore(f.original).ClusterID(), "the cluster that a starting server loads")
				assert.True(t, running.ProbeMembers(t.Context())[0].IsDiverged)

				f.members[0].Close()
				f.startMember(f.original, 0)
				f.client.Process.Sleep(t.Context(), divergenceLifetime)
				assert.False(t, slices.ContainsFunc(running.ProbeMembers(t.Context()), func(report MemberReport) bool { return report.ReadError != nil }))
			})
		})
	}
}

func TestStartingServerSkipsAnEndpointFromBeforeAPromotion(t *testing.T) {
	runDivergenceTest(t, func(f *divergenceFixture) {
		running := f.loadStore(f.original)
		f.foreign.PutKey(clusterKey, encodeClusterConfig(running.Snapshot()))
		assert.NoError(t, running.RecordPromotion(t.Context(), 7))
		f.members[0].Close()
		f.startMember(f.foreign, 0)
		assert.Equal(t, []uint64{7}, f.loadStore(f.original).Snapshot().Promotions)
	})
}

func TestServerStopsAtAnotherPromotionWithALowerRevision(t *testing.T) {
	runDivergenceTest(t, func(f *divergenceFixture) {
		running := f.loadStore(f.original)
		other := *running.Snapshot()
		other.Promotions = []uint64{8}
		f.foreign.PutKey(clusterKey, encodeClusterConfig(&other))
		f.setRetention(running, time.Hour)
		assert.NoError(t, running.RecordPromotion(t.Context(), 7))
		f.members[0].Close()
		f.startMember(f.foreign, 0)
		f.client.Process.Sleep(t.Context(), 5*identityCheckInterval)
		assert.True(t, task.TryReceive(running.Replaced()))
	})
}

// putGeneration gives etcdCluster the cluster of state in generation.
func putGeneration(etcdCluster *memetcd.Cluster, state *cluster.State, generation uint64) {
	restored := cluster.NewState(state.ClusterID, len(state.Ranges))
	restored.Generation = generation
	etcdCluster.PutKey(clusterKey, encodeClusterConfig(restored))
}

// The first of three endpoints has been restored, and the other two still serve the former generation.
func TestLaterGenerationOutvotesAnyNumberOfEndpoints(t *testing.T) {
	runDivergenceTest(t, func(f *divergenceFixture) {
		former := f.loadStore(f.original)
		f.foreign.LoseAllDisks(2)
		putGeneration(f.foreign, former.Snapshot(), 1)
		f.members[0].Close()
		f.startMember(f.foreign, 0)
		f.client.Process.Sleep(t.Context(), 5*identityCheckInterval)
		assert.True(t, task.TryReceive(former.Replaced()), "a server of the former generation continues")

		for _, member := range f.members[1:] {
			member.Close()
		}
		restored := f.loadStore(f.original)
		f.startMember(f.original, 1)
		f.startMember(f.original, 2)
		f.client.Process.Sleep(t.Context(), 3*divergenceLifetime)
		assert.EqualValues(t, 1, restored.Snapshot().Generation)
		assert.False(t, task.TryReceive(restored.Replaced()), "a server of the restored generation has stopped")
	})
}

func TestRollbackOfAQuorumIsRefused(t *testing.T) {
	for _, runningCount := range []int{2, 3} {
		runDivergenceTest(t, func(f *divergenceFixture) {
			running := f.loadStore(f.original)
			earlierRevision := running.Snapshot().Revision
			f.setRetention(running, time.Hour)
			for _, member := range f.members {
				member.Close()
			}
			f.original.RollBack(earlierRevision)
			f.original.SkipRevisions(3)
			for index := range runningCount {
				f.startMember(f.original, index)
			}
			f.client.Process.Sleep(t.Context(), 3*identityCheckInterval)
			assert.True(t, task.TryReceive(running.Replaced()), "runningCount=%d", runningCount)
			_, err := running.pool.newHedgedMember(requestHedgeDelay).Commit(t.Context(), etcd.Transaction{})
			assert.ErrorIs(t, err, errDivergedMember)
		})
	}
}

// The revision of the lost change is compacted, so the absent key could also have been deleted.
func TestKnownIssuePartialMirrorMissesACompactedRollback(t *testing.T) {
	runDivergenceTest(t, func(f *divergenceFixture) {
		complete := f.loadStore(f.original)
		partial, err := complete.Redial()
		assert.NoError(t, err)
		partial.LimitMirror()
		assert.NoError(t, partial.Load(t.Context()))
		earlierRevision := complete.Snapshot().Revision
		f.setRetention(complete, time.Hour)
		f.client.Process.Sleep(t.Context(), time.Second)
		for _, member := range f.members {
			member.Close()
		}
		f.original.RollBack(earlierRevision)
		f.original.SkipRevisions(3)
		f.original.PutKey(settingsKey, encodeSettings(&cluster.Settings{}))
		f.original.Compact()
		for index := range f.members {
			f.startMember(f.original, index)
		}
		f.client.Process.Sleep(t.Context(), 5*identityCheckInterval)
		assert.True(t, task.TryReceive(complete.Replaced()), "a complete mirror continues")
		if !task.TryReceive(partial.Replaced()) {
			err = errors.New("the partial mirror continues")
		}
		expectedfailure.RequireFailure(t, err, "the partial mirror continues")
	})
}
