//go:build e2e

package operationstest

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestActionOfTheStatusEndsTheOutageOnceTheOriginalDisksReturn(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	writes, node := startLoad(t, c.URL()), localcluster.NodeName(0)
	writes.stop()
	c.Apply(c.Kill, coordinators...) // No seal precedes the power failure.
	c.Apply(c.Kill, c.ListNames(localcluster.RoleJournal, localcluster.RoleNode)...)
	unmounted := c.ListNames(localcluster.RoleJournal)[:2]
	volumes := map[string]string{}
	for _, name := range unmounted {
		volumes[name] = t.TempDir()
		copyDirectory(t, c.GetProcess(name).DataDirectory, volumes[name])
	}
	c.Apply(c.Wipe, unmounted...)
	c.Apply(c.Restart, c.ListNames()...)
	var status string
	waitUntil(t, "the status reports the lost disks", func() bool {
		status = clustertest.GetPage(c.GetProcess(node).HTTPURL + "/v1/status")
		return strings.Contains(status, "possible_data_loss")
	})
	require.Contains(t, status, "run `phasordb attest ADDRESS` for each replica that has its original disk")

	var addresses []string
	for _, name := range unmounted {
		c.Apply(c.Kill, name)
		require.NoError(t, os.Remove(filepath.Join(volumes[name], "identity")))
		copyDirectory(t, volumes[name], c.GetProcess(name).DataDirectory)
		c.Apply(c.Restart, name)
		c.waitUntilHealthy(name)
		addresses = append(addresses, c.GetProcess(name).Address())
	}
	_, err := c.RunCommand(t.Context(), slices.Concat([]string{"attest"}, addresses)...)
	require.NoError(t, err)
	c.waitUntilReady()
	writes.requireFirstFrames(c.URL(), writes.frameCount.Load())
}
