//go:build e2e

// Package compatibilitytest opens the data that released versions stored with the current code.
//
// Each archive in testdata stands for the disks of running clusters, and is never
// regenerated. TestGenerateFixture writes the archive of a new release.
package compatibilitytest

import (
	"context"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestMain(m *testing.M) { clustertest.MainParallel(m) }

const (
	waitTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

// testCluster fails the test on any error.
type testCluster struct {
	*clustertest.Cluster
	t *testing.T
}

// applyToRoles calls a method of the cluster, such as Kill, for each process of each role.
func (c *testCluster) applyToRoles(method func(name string) error, roles ...localcluster.Role) {
	c.t.Helper()
	c.Apply(method, c.ListNames(roles...)...)
}

func (c *testCluster) newTimeoutContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) requireCommandSucceeds(arguments ...string) {
	c.t.Helper()
	_, err := c.RunConfigStoreCommand(c.newTimeoutContext(), arguments...)
	require.NoError(c.t, err)
}

// readDataset returns every stream of the cluster.
func (c *testCluster) readDataset() dataset {
	c.t.Helper()
	connection := c.ConnectClient(c.newTimeoutContext())
	defer connection.Close()
	return c.queryDataset(connection)
}

func (c *testCluster) queryDataset(connection *client.Client) dataset {
	c.t.Helper()
	ctx := c.newTimeoutContext()
	streams, _, err := connection.FindStreams(ctx, series.StreamFilter{}, 0)
	require.NoError(c.t, err)
	result := dataset{}
	for _, stream := range streams {
		points, err := connection.Raw(ctx, stream.ID, series.AllTime)
		require.NoError(c.t, err)
		result.applyWrite(stream, points)
		require.True(c.t, slices.IsSorted(points.Times), "the timestamps of %q are not sorted", stream.Name)
		uniqueCount := len(result[stream.ID].ValueBits)
		require.Equal(c.t, len(points.Times), uniqueCount, "%q has duplicate timestamps", stream.Name)
	}
	return result
}

// requireDataset compares every name, tag, timestamp and value of the cluster with expected.
func (c *testCluster) requireDataset(expected dataset) {
	c.t.Helper()
	c.requireEqualDatasets(expected, c.readDataset())
}

func (c *testCluster) requireEqualDatasets(expected, actual dataset) {
	c.t.Helper()
	require.ElementsMatch(c.t, slices.Collect(maps.Keys(expected)), slices.Collect(maps.Keys(actual)), "stream IDs")
	for id, expectedStream := range expected {
		actualStream := actual[id]
		require.Equal(c.t, series.Stream{ID: id, Name: expectedStream.Name}.WithCanonicalName().Name, actualStream.Name)
		if !maps.Equal(actualStream.Tags, expectedStream.Tags) {
			c.t.Fatalf("%q has tags=%v, expected %v", actualStream.Name, actualStream.Tags, expectedStream.Tags)
		}
		for timestamp, expectedBits := range expectedStream.ValueBits {
			if actualBits, exists := actualStream.ValueBits[timestamp]; !exists || actualBits != expectedBits {
				c.t.Fatalf("%q at time=%d has exists=%t bits=%016x, expected bits=%016x",
					actualStream.Name, timestamp, exists, actualBits, expectedBits)
			}
		}
		if extraCount := len(actualStream.ValueBits) - len(expectedStream.ValueBits); extraCount > 0 {
			c.t.Fatalf("%q has %d unexpected points", actualStream.Name, extraCount)
		}
	}
}

func listFiles(directory, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, pattern)) // The only error is a malformed pattern.
	return paths
}

func waitForFile(t *testing.T, directory, pattern string) {
	t.Helper()
	exists := func() bool { return len(listFiles(directory, pattern)) > 0 }
	require.Eventually(t, exists, waitTimeout, pollInterval, "%s has no file %s", directory, pattern)
}

func (c *testCluster) waitUntilHealthy(role localcluster.Role) {
	c.t.Helper()
	for _, name := range c.ListNames(role) {
		require.Eventually(c.t, func() bool { return c.IsHealthy(name) }, waitTimeout, pollInterval, "%s is not healthy", name)
	}
}
