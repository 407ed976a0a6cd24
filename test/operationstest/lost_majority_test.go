//go:build e2e

package operationstest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

func TestGroupWithOnlyEmptyDisksRecoversFromItsRunningNode(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1, Restart: true})
	writes, replicas := startLoad(t, c.URL()), c.ListNames(localcluster.RoleJournal)
	c.Apply(c.Wipe, replicas...)
	c.Apply(c.Restart, replicas...)
	c.waitUntilHealthy(replicas...) // Until a new disk has registered, the state has its complete predecessor.
	c.waitUntilRebuilt(replicas...)
	writes.waitForFrames(20)
	c.destroyCoordinators()
	c.requireCompleteRestore()
	writes.verify()
}

func TestEmptyDisksReplaceAnUnreachableMajorityOnlyAfterAConfirmation(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	startLoad(t, c.URL()).stop()
	replicas := c.ListNames(localcluster.RoleJournal)
	c.Apply(c.Pause, replicas...)
	c.startAdditional("first", replicas[0], nil)
	c.waitUntilHealthy("first")
	c.startAdditional("second", replicas[1], nil)
	c.waitForLogEntry("second", "waiting until the other members are rebuilt")
	require.NoError(t, os.WriteFile(filepath.Join(c.GetProcess("second").DataDirectory, "previous-disk-lost"), nil, 0o600))
	c.waitUntilHealthy("second")
}
