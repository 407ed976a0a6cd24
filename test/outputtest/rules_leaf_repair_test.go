//go:build e2e

package outputtest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestKnownIssueRepairOfALeafDeletesDerivedPoints(t *testing.T) {
	const pointCount, keptCount, output = 3000, 2900, "derived/leaf"
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	input, times, values := newStream("input/leaf"), make([]int64, pointCount), slices.Repeat([]float64{60}, pointCount)
	for index := range times {
		times[index] = int64(index)
	}
	f.writePoints(t, input, times, values...)
	flushNodes := func() {
		_, err := f.connection.PreviewRetentionRule(t.Context(), series.RetentionRule{Prefix: "input/", RawAge: time.Hour}, false)
		require.NoError(t, err)
	}
	flushNodes()
	paths, err := filepath.Glob(filepath.Join(f.cluster.GetObjectDirectory(), "*", "*-0"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	rulesPath := writeFile(t, formatDerivedStream("leaf", strconv.Quote(input.Name), output, ""))
	rules := f.startCommand(t, "rules", rulesPath)
	f.waitForValues(t, output, values...)

	t.Log("a deletion without a record looks like a repair, and must still reach the derived stream")
	rules.terminate(t)
	require.NoError(t, f.connection.SetUndoPeriod(t.Context(), 0))
	ack, err := f.writer.DeleteInterval(t.Context(), input, series.Interval{Start: keptCount, End: pointCount})
	require.NoError(t, err)
	require.NoError(t, ack.Wait(t.Context()))
	flushNodes()
	require.NoError(t, f.connection.SetUndoPeriod(t.Context(), 0))
	f.startCommand(t, "rules", rulesPath)
	f.waitForValues(t, output, values[:keptCount]...)

	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[treeformat.ObjectHeaderBytes+1] ^= 1
	damagedPath := filepath.Join(t.TempDir(), "object")
	require.NoError(t, os.WriteFile(damagedPath, content, 0o600))
	require.NoError(t, os.Rename(damagedPath, paths[0]))
	verification, err := f.connection.Verify(t.Context(), client.VerifyOptions{Ranges: []uint32{series.RangeOf(input.ID, f.connection.RangeCount())}, DropDamage: true})
	require.NoError(t, err)
	require.Len(t, verification.Damages, 1)
	var loss error
	for deadline := time.Now().Add(waitTimeout); loss == nil && time.Now().Before(deadline); time.Sleep(pollInterval) {
		derived, err := f.connection.Raw(t.Context(), series.IDFromName(output), series.AllTime)
		if require.NoError(t, err); len(derived.Times) < keptCount {
			loss = fmt.Errorf("%d derived points were deleted", keptCount-len(derived.Times))
		}
	}
	expectedfailure.RequireFailure(t, loss, "derived points were deleted")
}
