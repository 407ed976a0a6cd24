//go:build e2e

package gc_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

func (c *testCluster) requireDamageReport(expected string, arguments ...string) {
	c.t.Helper()
	output, err := c.runCommand("verify", arguments...)
	require.Error(c.t, err, output)
	require.Contains(c.t, output, expected)
}

func TestVerifyCommandNamesDamagedSnapshots(t *testing.T) {
	ctx, c := t.Context(), startCluster(t)
	c.requireNoError(c.writeRun(ctx, c.streams[:1], makeRun(0, 4*runPoints)))
	c.waitUntilCompact(4 * runPoints)
	for name, selection := range map[string]series.SnapshotSelection{"whole": {}, "partial": {Streams: c.ids[:1]}} {
		_, err := c.client.CreateSnapshot(ctx, name, selection)
		c.requireNoError(err)
	}
	c.requireOutput("no damage found", "verify")
	c.invertBit("snapshots/*/*-0", 0.25)
	c.requireDamageReport(`of snapshot "partial"`)
	c.requireNoError(c.client.DeleteSnapshot(ctx, "partial"))

	c.invertBit("*/*-0", 0.25)
	c.requireDamageReport(`of snapshot "whole"`, "--range", fmt.Sprint(series.RangeOf(c.ids[0], c.client.RangeCount())), "--drop-damaged")
	c.requireNoError(c.client.DeleteSnapshot(ctx, "whole"))
	c.requireOutput("no damage found", "verify")
}

func TestDamagedObjectHeader(t *testing.T) {
	c := startCluster(t)
	c.requireNoError(c.writeRun(t.Context(), c.streams[:1], makeRun(0, 4*runPoints)))
	c.waitUntilCompact(4 * runPoints)
	c.invertBit("*/*-0", 0)
	c.requireOutput("repaired 1 missing or damaged objects", "verify")
	c.changeLargestObject("*/*-0", func(data []byte) {
		index, err := treeformat.ParseObjectHeader("", data[:treeformat.ObjectHeaderBytes])
		require.NoError(t, err)
		data[index.GetEnd()-1] ^= 1
	})
	c.requireOutput("repaired 1 missing or damaged objects", "verify")
	output, err := c.runCommand("verify")
	require.NoError(t, err, output)
	require.NotContains(t, output, "repaired")

	c.changeLargestObject("*/*-0", func(data []byte) {
		data[0] ^= 1
		data[len(data)-treeformat.ObjectHeaderBytes] ^= 1
	})
	c.requireDamageReport("the header or the index of object")
	output, err = c.runCommand("backup-data", localcluster.FileURL(t.TempDir()))
	require.NoError(t, err, output)
}

func TestVerifyCommandPrintsEachPartThatItDrops(t *testing.T) {
	const damagedCount = 150
	ctx, c := t.Context(), startCluster(t)
	var streams []series.Stream
	for index := 0; len(streams) < damagedCount; index++ {
		if stream := series.Named(fmt.Sprint("damaged/", index)); series.RangeOf(stream.ID, c.client.RangeCount()) == 0 {
			streams = append(streams, stream)
		}
	}
	c.requireNoError(c.writeRun(ctx, streams, makeRun(0, runPoints)))
	c.waitUntilCompact(damagedCount * runPoints)
	paths, err := filepath.Glob(filepath.Join(c.objectDirectory, strings.Repeat("[0-9a-f]", 16), "*"))
	c.requireNoError(err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		c.requireNoError(err)
		// This reaches a leaf of every stream, and no object that holds only a catalog and nodes.
		for offset := runPoints; offset < len(data) && strings.HasSuffix(path, "-0"); offset += runPoints {
			data[offset] ^= 1
		}
		c.requireNoError(os.WriteFile(path, data, 0o600))
	}
	output, err := c.runCommand("verify", "--range", "0", "--drop-damaged")
	require.NoError(t, err, output)
	for _, stream := range streams {
		require.Contains(t, output, stream.ID.String())
	}
}
