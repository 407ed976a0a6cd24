package operationstest

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/localcluster"
)

// findEtcdLeader returns the name of the coordinator that leads, or the empty string.
func (c *testCluster) findEtcdLeader(candidates []string) string {
	etcd := c.dialEtcd()
	defer etcd.Close()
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
	c := startCluster(t, localcluster.Config{NodeCount: 1,
		ExtraArgs: map[localcluster.Role][]string{localcluster.RoleCoordinator: {"--election-timeout=5s"}}})
	leader := c.findEtcdLeader(coordinators)
	c.apply(c.Kill, leader)
	survivors := slices.DeleteFunc(slices.Clone(coordinators), func(name string) bool { return name == leader })
	waitUntil(t, "another member leads", func() bool { return c.findEtcdLeader(survivors) != "" })
	const entry = "the process of the etcd leader has ended"
	waitUntil(t, "a survivor logs its campaign", func() bool { return c.countLogEntries(survivors[0], entry)+c.countLogEntries(survivors[1], entry) > 0 })
}
