//go:build e2e

package operationstest

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

// findEtcdLeader returns the name of the coordinator that leads, or the empty string.
func (c *testCluster) findEtcdLeader(etcd *clientv3.Client, candidates []string) string {
	for _, name := range candidates {
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		status, err := etcd.Status(ctx, c.EtcdEndpoints()[slices.Index(coordinators, name)])
		if cancel(); err == nil && status.Leader == status.Header.MemberId {
			return name
		}
	}
	return ""
}

func TestExitOfTheEtcdLeaderStartsAnElectionBeforeTheTimeout(t *testing.T) {
	requireEarlyElection(t, localcluster.Config{}, (*testCluster).Kill, "the process of the etcd leader has ended")
}

func TestSilenceOfTheEtcdLeaderStartsAnElectionBeforeTheTimeout(t *testing.T) {
	requireEarlyElection(t, localcluster.Config{}, (*testCluster).Pause, "the etcd leader answers no majority")
}

func TestMembersWithTLSAgreeOnTheSilenceOfTheEtcdLeader(t *testing.T) {
	requireEarlyElection(t, localcluster.Config{Secure: true}, (*testCluster).Pause, "the etcd leader answers no majority")
}

func requireEarlyElection(t *testing.T, config localcluster.Config, injectFault func(*testCluster, string) error, entry string) {
	const (
		electionTimeout = 5 * time.Second
		// A follower campaigns at least ten ticks after the last heartbeat. That heartbeat can
		// precede the exit by one tick, and the first tick can follow it at once.
		earliestElectionByTimeout = electionTimeout * 8 / 10
	)
	arguments := map[localcluster.Role][]string{localcluster.RoleCoordinator: {"--election-timeout=" + electionTimeout.String()}}
	config.NodeCount, config.ExtraArgs = 1, arguments
	c := startCluster(t, config)
	etcd, leader := c.DialEtcd(), ""
	waitUntil(t, "a member leads", func() bool {
		leader = c.findEtcdLeader(etcd, coordinators)
		return leader != ""
	})
	survivors := slices.DeleteFunc(slices.Clone(coordinators), func(name string) bool { return name == leader })
	faultTime := time.Now()
	require.NoError(t, injectFault(c, leader))
	waitUntil(t, "another member leads", func() bool { return c.findEtcdLeader(etcd, survivors) != "" })
	require.Less(t, time.Since(faultTime), earliestElectionByTimeout)
	waitUntil(t, "a survivor logs its campaign", func() bool {
		return c.CountLogEntries(survivors[0], entry)+c.CountLogEntries(survivors[1], entry) > 0
	})
}
