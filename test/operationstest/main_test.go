//go:build e2e

// Package operationstest tests the procedures of docs/runbook.md on real processes under load.
package operationstest

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestMain(m *testing.M) { clustertest.MainParallel(m) }

const waitTimeout = time.Minute

// frequentFlushes makes the config store change, and journals and objects get deleted, all the time.
var frequentFlushes = map[localcluster.Role][]string{localcluster.RoleNode: {"--flush-interval", "300ms"}}

// testCluster fails the test on any error of a fault or a restart.
type testCluster struct {
	*clustertest.Cluster
	t *testing.T
}

func startCluster(t *testing.T, config localcluster.Config) *testCluster {
	t.Helper()
	t.Parallel()
	clustertest.ReserveCPUs(t, clustertest.ScaleCPUCount(clustertest.LightLoadCPUCount, config))
	config.CommandPrefix = clustertest.GetUnprivilegedPrefix()
	return &testCluster{clustertest.Start(t, config), t}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %v while waiting until %s", waitTimeout, description)
		}
	}
}

// putKey retries, because an election drops the proposals that are in flight.
func putKey(t *testing.T, etcd clientv3.KV, key, value string) {
	t.Helper()
	waitUntil(t, "etcd stores "+key, func() bool {
		_, err := etcd.Put(t.Context(), key, value)
		return err == nil
	})
}

func (c *testCluster) waitUntilHealthy(names ...string) {
	c.t.Helper()
	for _, name := range names {
		waitUntil(c.t, name+" is healthy", func() bool { return c.IsHealthy(name) })
	}
}

func (c *testCluster) waitUntilReady() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	require.NoError(c.t, c.WaitUntilReady(ctx))
}

func (c *testCluster) waitForLogEntry(name, text string) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("%s logs %q", name, text), func() bool { return c.CountLogEntries(name, text) > 0 })
}

// runCommand runs a phasordb command against the cluster's config store.
func (c *testCluster) runCommand(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	return c.RunConfigStoreCommand(ctx, args...)
}

// copyDirectory replaces target by a copy of source.
func copyDirectory(t *testing.T, source, target string) {
	t.Helper()
	require.NoError(t, os.RemoveAll(target))
	require.NoError(t, os.CopyFS(target, os.DirFS(source)))
}
