//go:build e2e

package gc_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
)

func TestDamagedRangeBlocksOnlyItselfUntilItIsRestoredOrDropped(t *testing.T) {
	t.Run("restored", func(t *testing.T) { testDamagedRange(t, true) })
	t.Run("dropped", func(t *testing.T) { testDamagedRange(t, false) })
}

func testDamagedRange(t *testing.T, isRestored bool) {
	c := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	verify := func() *client.Verification {
		result, err := c.client.Verify(ctx, client.VerifyOptions{})
		c.requireNoError(err)
		return result
	}
	stored := makeRun(0, 4*runPoints)
	c.requireNoError(c.writeRun(ctx, c.streams[:1], stored))
	c.waitUntilCompact(4 * runPoints)
	paths, err := filepath.Glob(filepath.Join(c.objectDirectory, "*", "*-0"))
	c.requireNoError(err)
	toggleDamage := func() {
		data, err := os.ReadFile(paths[0])
		c.requireNoError(err)
		data[len(data)/2] ^= 1
		c.requireNoError(os.WriteFile(paths[0]+".new", data, 0o600))
		c.requireNoError(os.Rename(paths[0]+".new", paths[0]))
	}
	toggleDamage()
	damaged := verify()
	lateTime := damaged.Damages[0].Interval.Start + 1
	stored.Values[lateTime] = 7
	c.requireNoError(c.writeRun(ctx, c.streams[:1], stored.Slice(int(lateTime), int(lateTime)+1)))

	// Every other range receives a stream, so the owner of the damaged range has another one to flush.
	var others []series.Stream
	var otherIDs []series.StreamID
	rangeCount := c.client.RangeCount()
	for name, seen := "s", []uint32{series.RangeOf(c.ids[0], rangeCount)}; len(seen) < rangeCount; name += "s" {
		if stream := series.Named(name); !slices.Contains(seen, series.RangeOf(stream.ID, rangeCount)) {
			others, otherIDs, seen = append(others, stream), append(otherIDs, stream.ID), append(seen, series.RangeOf(stream.ID, rangeCount))
		}
	}
	c.requireNoError(c.writeRun(ctx, others, makeRun(0, 10)))
	for verify().PointCount != damaged.PointCount+uint64(10*len(others)) {
		time.Sleep(100 * time.Millisecond)
	}

	c.requireNoError(c.writeRun(ctx, others, makeRun(10, 10)))
	c.killOwnerAndAllButOneNode(c.ids[0])
	c.requireNoError(c.checkPoints(ctx, otherIDs, series.AllTime, makeRun(0, 20)))

	if lost := damaged.Damages[0]; isRestored {
		toggleDamage()
	} else {
		c.requireOutput("dropped 1 damaged parts", "verify", "--range", fmt.Sprint(lost.Range), "--drop-damaged")
		// The late point was only in the journal, and survives.
		stored.Times = slices.Replace(stored.Times, int(lost.Interval.Start), int(lost.Interval.End), lateTime)
		stored.Values = slices.Replace(stored.Values, int(lost.Interval.Start), int(lost.Interval.End), 7)
	}
	c.requireNoError(c.checkPoints(ctx, c.ids[:1], series.AllTime, stored))
}

func TestNodeWithAnEmptyObjectStoreDoesNotJoinAUsedCluster(t *testing.T) {
	c := startCluster(t)
	process, err := c.Process(localcluster.NodeName(0))
	c.requireNoError(err)
	c.requireNoError(c.Kill(process.Name))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	args := slices.Clone(process.Args[1:])
	args[slices.Index(args, "--object-store")+1] = localcluster.FileURL(t.TempDir())
	output, err := exec.CommandContext(ctx, process.Args[0], args...).CombinedOutput()
	if expected := "has no checkpoint"; err == nil || ctx.Err() != nil || !strings.Contains(string(output), expected) {
		t.Fatalf("node printed %q and returned %v, expected an exit with %q", output, err, expected)
	}
}
