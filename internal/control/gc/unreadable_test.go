//go:build e2e

package gc_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
)

func TestRangeWithAnUnreadableObjectDoesNotBlockTheReplayOfOthers(t *testing.T) {
	c := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	stored := makeRun(0, 4*runPoints)
	c.requireNoError(c.writeRun(ctx, c.streams[:1], stored))
	c.waitUntilCompact(4 * runPoints)
	paths, err := filepath.Glob(filepath.Join(c.objectDirectory, "*", "*-0"))
	c.requireNoError(err)
	// A link to itself fails every read with an error that does not mean data loss.
	savedPath := filepath.Join(t.TempDir(), "object")
	c.requireNoError(os.Rename(paths[0], savedPath))
	c.requireNoError(os.Symlink(paths[0], paths[0]))
	stored.Values[1] = 7
	c.requireNoError(c.writeRun(ctx, c.streams, stored.Slice(1, 2)))

	c.killOwnerAndAllButOneNode(c.ids[0])
	otherIDs := slices.DeleteFunc(slices.Clone(c.ids), func(id series.StreamID) bool {
		return series.RangeOf(id, c.client.RangeCount()) == series.RangeOf(c.ids[0], c.client.RangeCount())
	})
	c.requireNoError(c.checkPoints(ctx, otherIDs, series.AllTime, stored.Slice(1, 2)))
	c.requireNoError(os.Rename(savedPath, paths[0]))
	c.requireNoError(c.checkPoints(ctx, c.ids[:1], series.AllTime, stored))
}

// killOwnerAndAllButOneNode makes the range of id share its replay steps with other ranges.
func (c *testCluster) killOwnerAndAllButOneNode(id series.StreamID) {
	owner, survivor := c.client.OwnerOf(id).Node, ""
	for _, process := range c.Processes(localcluster.RoleNode) {
		if process.Name != owner && survivor == "" {
			survivor = process.Name
		} else {
			c.requireNoError(c.Kill(process.Name))
		}
	}
}
