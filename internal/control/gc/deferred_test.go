//go:build e2e

package gc_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

// invertBit flips a bit of the largest object that pattern matches, at the given fraction of its size.
func (c *testCluster) invertBit(pattern string, fraction float64) {
	c.changeLargestObject(pattern, func(data []byte) { data[int(fraction*float64(len(data)-1))] ^= 1 })
}

func (c *testCluster) changeLargestObject(pattern string, change func(data []byte)) {
	paths, err := filepath.Glob(filepath.Join(c.objectDirectory, pattern))
	c.requireNoError(err)
	var largestPath string
	var largest []byte
	for _, path := range paths {
		if data, err := os.ReadFile(path); err == nil && len(data) > len(largest) { // The collector may delete a small one.
			largestPath, largest = path, data
		}
	}
	change(largest)
	temporaryPath := filepath.Join(c.t.TempDir(), "object")
	c.requireNoError(os.WriteFile(temporaryPath, largest, 0o600))
	c.requireNoError(os.Rename(temporaryPath, largestPath))
}

// waitUntilFlushed waits until no range is replaying or has unflushed writes, and the status reports damage as expected.
func (c *testCluster) waitUntilFlushed(expectsDamage bool) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		status, err := c.client.Status(c.t.Context())
		return err == nil && status.Ranges.Serving == status.Ranges.Total && status.Ranges.Replaying == 0 &&
			!slices.ContainsFunc(status.Nodes, func(node series.NodeStatus) bool { return !node.Reachable || node.UnflushedJournalBytes > 0 }) &&
			slices.ContainsFunc(status.Problems, func(problem series.Problem) bool { return problem.Code == "flush_failing" }) == expectsDamage
	}, waitTimeout, 100*time.Millisecond)
}

func TestDamagedRangeReleasesItsJournalAndFinishesItsReplay(t *testing.T) {
	ctx, c := t.Context(), startCluster(t)
	stored := makeRun(0, 4*runPoints)
	c.requireNoError(c.writeRun(ctx, c.streams[:1], stored))
	c.waitUntilCompact(4 * runPoints)
	c.invertBit("*/*-0", 0.25)
	c.requireNoError(c.writeRun(ctx, c.streams[:1], stored))
	c.waitUntilFlushed(true)

	c.requireNoError(c.writeRun(ctx, c.streams[:1], makeRun(4*runPoints, runPoints)))
	c.killOwnerAndAllButOneNode(c.ids[0])
	c.requireNoError(c.checkPoints(ctx, c.ids[:1], series.Interval{Start: 4 * runPoints, End: series.EndOfTime}, makeRun(4*runPoints, runPoints)))
	c.waitUntilFlushed(true)
	_, err := c.client.CreateSnapshot(ctx, "incomplete", series.SnapshotSelection{})
	require.True(t, series.HasCode(err, series.CodeDataLoss), "error: %v", err)
	c.requireNoError(c.client.SetUndoPeriod(ctx, 0))

	c.requireOutput("dropped 1 damaged parts", "verify", "--range", fmt.Sprint(series.RangeOf(c.ids[0], c.client.RangeCount())), "--drop-damaged")
	c.waitUntilFlushed(false)
	c.waitForVerification(func(result *client.Verification) bool { return result.PointCount == 5*runPoints })
	c.requireNoError(c.checkPoints(ctx, c.ids[:1], series.AllTime, makeRun(0, 5*runPoints)))
}
