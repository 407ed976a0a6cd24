//go:build e2e

package etcdmember

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/clustertest/proxy"
)

const (
	// testElectionTimeout keeps Raft's own elections, and those by the load of the machine, out of the tests.
	testElectionTimeout = 3 * time.Second
	testReadTimeout     = testElectionTimeout / readTimeoutDivisor
)

// testMember is an embedded member with injected faults.
type testMember struct {
	client *clientv3.Client
	// proxy delays its Raft messages, which it sends on connections that it has accepted.
	proxy     *proxy.TCP
	syncDelay atomic.Int64
	// isExitReported makes it take its leader for exited.
	isExitReported chan struct{}
	reachVoters    func(context.Context) bool
}

func newTestMember(t *testing.T) *testMember {
	return &testMember{proxy: proxy.ListenTCP(t), isExitReported: make(chan struct{})}
}

func (m *testMember) isDeposed() bool {
	status, err := m.client.Status(m.client.Ctx(), m.client.Endpoints()[0])
	return err == nil && status.Leader != status.Header.MemberId
}

// startTestMembers returns three members, the leader first.
func startTestMembers(t *testing.T, electionTimeout time.Duration) []*testMember {
	members := []*testMember{newTestMember(t), newTestMember(t), newTestMember(t)}
	configs := makeConfigs(t, "a", "b", "c")
	for index := range configs {
		config, member := &configs[index], members[index]
		config.Peers[config.Name] = member.proxy.Address()
		member.proxy.ForwardTo(config.PeerListen)
		config.ElectionTimeout, config.diskMeter = electionTimeout, newDelayedMeter(&member.syncDelay)
		config.OnStart = func(reachVoters func(context.Context) bool) { member.reachVoters = reachVoters }
		config.waitForExit = func(ctx context.Context, _ string) bool { return task.System.Wait(ctx, member.isExitReported) }
	}
	var starts errgroup.Group
	for _, config := range configs {
		starts.Go(func() error { return startMember(t, config) })
	}
	require.NoError(t, starts.Wait())
	for index, member := range members {
		var err error
		member.client, err = clientv3.New(clientv3.Config{Endpoints: []string{configs[index].ClientListen}, Logger: zap.NewNop()})
		require.NoError(t, err)
		t.Cleanup(func() {
			member.proxy.SetResponseDelay(0)
			_ = member.client.Close()
		})
	}
	leaderIndex := waitForLeader(t, configs, func(int) bool { return true })
	members[0], members[leaderIndex] = members[leaderIndex], members[0]
	return members
}

func TestLeaderWhoseMessagesAreLateIsReplacedUnlessAllDisksAreSlow(t *testing.T) {
	members := startTestMembers(t, testElectionTimeout)
	setSyncDelays := func(delay time.Duration) {
		for _, member := range members {
			member.syncDelay.Store(int64(delay))
		}
	}
	setSyncDelays(testReadTimeout)
	members[0].proxy.SetResponseDelay(testReadTimeout * 6 / 10) // A read needs two of its messages.
	require.Never(t, members[0].isDeposed, 2*testReadTimeout, retryDelay)
	setSyncDelays(0)
	require.Eventually(t, members[0].isDeposed, 45*time.Second, retryDelay)
}

// The coordinators seal a node once reachVoters returns true, and a takeover also needs a commit.
func TestVotersWithHungDisksAreNoMajority(t *testing.T) {
	t.Parallel()
	members := startTestMembers(t, testElectionTimeout)
	isReached := func() bool { return members[0].reachVoters(t.Context()) }
	for _, member := range members[1:] {
		member.syncDelay.Store(int64(slowRequestTimeout))
	}
	require.Eventually(t, func() bool { return !isReached() }, 45*time.Second, retryDelay)
	members[1].syncDelay.Store(0)
	require.Eventually(t, isReached, 45*time.Second, retryDelay)
}

func TestExitOfTheLeaderNeedsTheAgreementOfAMajority(t *testing.T) {
	members := startTestMembers(t, testElectionTimeout)
	require.Eventually(t, func() bool { return members[1].reachVoters(t.Context()) }, 45*time.Second, retryDelay)
	// That extends its read timeout, so that it does not agree because the machine's load has delayed a read.
	members[2].syncDelay.Store(int64(testReadTimeout))
	close(members[1].isExitReported)
	require.Never(t, members[0].isDeposed, testReadTimeout, retryDelay)
	members[2].syncDelay.Store(0)
	close(members[2].isExitReported)
	require.Eventually(t, members[0].isDeposed, 45*time.Second, retryDelay)
}

func TestMembersThatAreAllSlowerThanTheElectionTimeoutCommit(t *testing.T) {
	const electionTimeout = 100 * time.Millisecond
	members := startTestMembers(t, electionTimeout)
	for _, member := range members {
		member.syncDelay.Store(int64(10 * electionTimeout))
	}
	// Until now, the load of the machine could start an election, which would drop the first proposal.
	for _, member := range members {
		require.Eventually(t, func() bool {
			_, err := member.client.Get(newRequestContext(t.Context()), "key")
			return err == nil
		}, time.Minute, retryDelay)
	}
	for _, member := range members {
		member.proxy.SetResponseDelay(3 * electionTimeout)
	}
	for range 3 {
		_, err := members[0].client.Put(t.Context(), "key", "")
		require.NoError(t, err)
	}
}
