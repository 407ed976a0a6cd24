//go:build e2e

package gc_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
)

func TestSalvageOutlastsCollectionAndImports(t *testing.T) {
	ctx, c := t.Context(), startCluster(t)
	c.streams[0].Tags = map[string]string{"unit": "V", "scale": "600"}
	for index := range int64(4) {
		c.requireNoError(c.writeRun(ctx, c.streams[:1], makeRun(index*runPoints, runPoints)))
		c.waitUntilCompact(uint64(index+1) * runPoints)
	}
	listObjects := func(hasLeaves bool) (paths []string) {
		all, err := filepath.Glob(filepath.Join(c.objectDirectory, strings.Repeat("[0-9a-f]", 16), "*"))
		c.requireNoError(err)
		for _, path := range all {
			if info, err := os.Stat(path); err == nil && info.Size() > runPoints == hasLeaves {
				paths = append(paths, path)
			}
		}
		return paths
	}
	for _, path := range listObjects(false) { // They have the tree's edge and both copies of the catalog.
		c.requireNoError(os.Remove(path))
	}
	c.requireNoError(c.writeRun(ctx, c.streams[:1], makeRun(4*runPoints, 1)))
	c.waitUntilFlushed(true)
	output, err := c.runCommand("verify", "--range", fmt.Sprint(series.RangeOf(c.ids[0], c.client.RangeCount())), "--drop-damaged")
	require.NoError(t, err, output)
	c.requireNoError(c.checkPoints(ctx, c.ids[:1], series.AllTime, makeRun(4*runPoints, 1)))
	prefix := regexp.MustCompile(`salvage/\S+`).FindString(output)
	require.NotEmpty(t, prefix, output)

	// A new garbage collector starts a sweep, which finds the leaves that the repair gave up.
	for _, apply := range []func(string) error{c.Kill, c.Restart} {
		for _, process := range c.Processes(localcluster.RoleNode) {
			c.requireNoError(apply(process.Name))
		}
	}
	readyContext, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	c.requireNoError(c.WaitUntilReady(readyContext))
	require.Eventually(t, func() bool { return len(listObjects(true)) == 0 }, waitTimeout, waitTimeout/600)
	files, err := filepath.Glob(filepath.Join(c.objectDirectory, prefix, "*.parquet"))
	c.requireNoError(err)
	c.requireOutput(fmt.Sprintf("stored %d points", 4*runPoints+1), "import", files...) // With the deferred point.
	c.requireNoError(c.checkPoints(ctx, c.ids[:1], series.AllTime, makeRun(0, 4*runPoints+1)))
}
