//go:build e2e

package operationstest

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

// startGroup starts a new journal group, and returns the names of its processes.
func (c *testCluster) startGroup(group string, size int, template string) (names []string) {
	c.t.Helper()
	for member := range size {
		names = append(names, fmt.Sprintf("%s-%d", group, member))
		c.startAdditional(names[member], template, map[string]string{"--group": group, "--member": strconv.Itoa(member), "--group-size": strconv.Itoa(size)})
	}
	c.waitUntilHealthy(names...)
	return names
}

// restartWithCoordinators restarts the named servers in turn, with other values of --peers and --etcd.
func (c *testCluster) restartWithCoordinators(names []string, peers, etcd string) {
	c.t.Helper()
	for _, name := range names {
		if c.GetProcess(name).Role == localcluster.RoleCoordinator {
			require.NoError(c.t, c.SetFlag(name, "--peers", peers))
		} else {
			require.NoError(c.t, c.SetFlag(name, "--etcd", etcd))
		}
		c.Apply(c.Terminate, name)
		c.Apply(c.Restart, name)
		c.waitUntilHealthy(name)
	}
}

func (c *testCluster) requireCommand(args ...string) {
	c.t.Helper()
	output, err := c.runCommand(args...)
	require.NoError(c.t, err, output)
}

// The steps are those of "Change the number of members" in docs/sites.md.
func TestGrowToSixAndShrink(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, RangeCount: 48})
	writes := startLoad(t, c.URL())
	nodes, firstGroup := c.ListNames(localcluster.RoleNode), c.ListNames(localcluster.RoleJournal)
	threePeers, threeEndpoints := c.GetProcess(coordinators[0]).GetFlag("--peers"), strings.Join(c.EtcdEndpoints(), ",")

	added, sixPeers, sixEndpoints := []string{"coordinator-3", "coordinator-4", "coordinator-5"}, threePeers, threeEndpoints
	for _, name := range added {
		peer, err := c.AssignAddress(name, "--peer-listen")
		require.NoError(t, err)
		endpoint, err := c.AssignAddress(name, "--etcd-listen")
		require.NoError(t, err)
		sixPeers, sixEndpoints = sixPeers+","+name+"="+peer, sixEndpoints+","+endpoint
	}
	for _, name := range added {
		c.startAdditional(name, coordinators[0], map[string]string{"--peers": sixPeers})
		c.waitUntilHealthy(name)
	}
	c.restartWithCoordinators(slices.Concat(coordinators, firstGroup, nodes), sixPeers, sixEndpoints)
	six := c.startGroup("six", 6, firstGroup[0])
	c.requireCommand("drain", "--group", "group-0")
	c.Apply(c.Wipe, firstGroup...)
	c.waitUntilNoProblems()
	require.Len(t, c.listVoters(), 6)

	// A site is lost. A host then restarts, and its node stays down.
	site, host := []string{coordinators[0], added[0], six[0], six[3]}, []string{coordinators[1], six[1]}
	c.Apply(c.Kill, site...)
	writes.waitForFrames(20)
	c.Apply(c.Kill, nodes[0], six[1], coordinators[1])
	c.Apply(c.Restart, host...)
	c.waitUntilHealthy(host...)
	writes.waitForFrames(20)
	// An empty disk could have forgotten a promotion, so that coordinator waits for the lost site.
	c.Apply(c.Wipe, coordinators[1])
	c.Apply(c.Restart, coordinators[1])
	c.waitForLogEntry(coordinators[1], "may have been promoted")
	require.False(t, c.IsHealthy(coordinators[1]))
	c.Apply(c.Restart, append(site, nodes[0])...)
	c.waitUntilHealthy(append(site, nodes[0], coordinators[1])...)

	for _, name := range added {
		c.requireCommand("remove", "--coordinator", name)
		c.requireExit(name, "it has been removed")
	}
	c.Apply(c.Restart, added[0])
	c.requireExit(added[0], "it has been removed")
	require.NoError(t, c.SetFlag(firstGroup[0], "--etcd", threeEndpoints))
	c.startGroup("three", 3, firstGroup[0])
	c.requireCommand("drain", "--group", "six")
	c.Apply(c.Wipe, six...)
	c.restartWithCoordinators(slices.Concat(nodes, coordinators), threePeers, threeEndpoints)
	c.waitUntilNoProblems()
	require.ElementsMatch(t, coordinators, slices.Collect(maps.Keys(c.listVoters())))

	// With more than three voters, this takeover would have no quorum.
	c.Apply(c.Kill, coordinators[2], nodes[2])
	writes.verify()
}
