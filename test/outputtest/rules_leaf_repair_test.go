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

var otherRule = formatDerivedStream("other", `"input/other"`, "derived/other", "")

func TestRepairOfALeafKeepsDerivedPoints(t *testing.T) {
	const keptCount, output = 2900, "derived/leaf"
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	input, values := f.writeLeaves(t)
	path := f.findOnlyObject(t)
	f.writePoints(t, newStream("input/other"), []int64{1}, 60)
	rulesPath := writeFile(t, formatDerivedStream("leaf", strconv.Quote(input.Name), output, "")+otherRule)
	rules := f.startCommand(t, "rules", rulesPath)
	f.waitForValues(t, output, values...)
	f.waitForValues(t, "derived/other", 60)

	t.Log("a deletion without a record looks like a repair, and must still reach the derived stream")
	rules.terminate(t)
	require.NoError(t, f.connection.SetUndoPeriod(t.Context(), 0))
	ack, err := f.writer.DeleteInterval(t.Context(), input, series.Interval{Start: keptCount, End: int64(len(values))})
	require.NoError(t, err)
	require.NoError(t, ack.Wait(t.Context()))
	f.flushNodes(t)
	require.NoError(t, f.connection.SetUndoPeriod(t.Context(), 0))
	f.startCommand(t, "rules", rulesPath)
	f.waitForValues(t, output, values[:keptCount]...)

	damageFirstLeaf(t, path)
	f.dropDamage(t, input)
	require.NotEmpty(t, f.getKeptBefore(t, output))
	require.Empty(t, f.getKeptBefore(t, "derived/other"))

	t.Log("the job of a write into the dropped interval compares the points around it")
	f.writePoints(t, input, []int64{0, keptCount - 1}, 59, 59)
	values[0], values[keptCount-1] = 59, 59
	f.waitForValues(t, output, values[:keptCount]...)
}

// The object also has the metadata list of the input's range, so a listing of all streams fails.
func TestRepairOfALostObjectProtectsDerivedPoints(t *testing.T) {
	f := startFixture(t, localcluster.Config{NodeCount: 1, ExtraArgs: map[localcluster.Role][]string{localcluster.RoleNode: {"--cache-size=1"}}})
	input := newStream("input/lost")
	f.writePoints(t, input, []int64{1}, 60)
	f.flushNodes(t)
	path := f.findOnlyObject(t)
	f.writePoints(t, newStream("input/other"), []int64{1}, 60)
	rules := f.startCommand(t, "rules", writeFile(t, formatDerivedStream("lost", strconv.Quote(input.Name), "derived/lost", "")+otherRule))
	f.waitForValues(t, "derived/lost", 60)
	f.waitForValues(t, "derived/other", 60)
	rules.terminate(t)
	require.NoError(t, os.Remove(path))
	_, _, err := f.connection.FindStreams(t.Context(), series.StreamFilter{}, 0)
	require.True(t, series.HasCode(err, series.CodeDataLoss), "err=%v", err)
	f.dropDamage(t, input)
	require.NotEmpty(t, f.getKeptBefore(t, "derived/lost"))
	require.Empty(t, f.getKeptBefore(t, "derived/other"))
}

func TestRepairOfStatusWordsAddsNoFillerToADerivedStream(t *testing.T) {
	const output, flaggedIndex = "derived/flagged", 1
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	input, status, times := newStream("input/pmu/value"), newStream("input/pmu/status"), make([]int64, 3000)
	words, values := make([]float64, len(times)), slices.Repeat([]float64{60}, len(times))
	for index := range times {
		times[index] = int64(index)
	}
	words[flaggedIndex], values[flaggedIndex] = absentStatus, 0
	f.writePoints(t, status, times, words...)
	f.flushNodes(t)
	path := f.findOnlyObject(t)
	f.writePoints(t, input, times, values...)
	f.startCommand(t, "rules", writeFile(t, formatDerivedStream("flagged", strconv.Quote(input.Name), output, "")))
	expected := slices.Delete(values, flaggedIndex, flaggedIndex+1)
	f.waitForValues(t, output, expected...)
	damageFirstLeaf(t, path)
	f.dropDamage(t, status)

	t.Log("the job of a write compares the points around it, and still corrects a stored point without a word")
	f.writePoints(t, input, []int64{0, 2}, 59, 59)
	expected[0], expected[1] = 59, 59
	f.waitForValues(t, output, expected...)

	t.Log("a sample counts again once it has a word")
	f.writePoints(t, status, []int64{flaggedIndex}, 0)
	f.waitForValues(t, output, slices.Insert(expected, flaggedIndex, 0)...)
}

func TestKnownIssueRepairByTheGoClientDeletesDerivedPoints(t *testing.T) {
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	input, values := f.writeLeaves(t)
	path := f.findOnlyObject(t)
	f.startCommand(t, "rules", writeFile(t, formatDerivedStream("leaf", strconv.Quote(input.Name), "derived/leaf", "")))
	f.waitForValues(t, "derived/leaf", values...)
	damageFirstLeaf(t, path)
	verification, err := f.connection.Verify(t.Context(), client.VerifyOptions{Ranges: []uint32{series.RangeOf(input.ID, f.connection.RangeCount())}, DropDamage: true})
	require.NoError(t, err)
	require.Len(t, verification.Damages, 1)
	var loss error
	for deadline := time.Now().Add(waitTimeout); loss == nil && time.Now().Before(deadline); time.Sleep(pollInterval) {
		derived, err := f.connection.Raw(t.Context(), series.IDFromName("derived/leaf"), series.AllTime)
		if require.NoError(t, err); len(derived.Times) < len(values) {
			loss = fmt.Errorf("%d derived points were deleted", len(values)-len(derived.Times))
		}
	}
	expectedfailure.RequireFailure(t, loss, "derived points were deleted")
}

// writeLeaves flushes a point at each time from 0 to 2999.
func (f *fixture) writeLeaves(t *testing.T) (input series.Stream, values []float64) {
	input, values = newStream("input/leaf"), slices.Repeat([]float64{60}, 3000)
	times := make([]int64, len(values))
	for index := range times {
		times[index] = int64(index)
	}
	f.writePoints(t, input, times, values...)
	f.flushNodes(t)
	return input, values
}

func damageFirstLeaf(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[treeformat.ObjectHeaderBytes+1] ^= 1
	damagedPath := filepath.Join(t.TempDir(), "object")
	require.NoError(t, os.WriteFile(damagedPath, content, 0o600))
	require.NoError(t, os.Rename(damagedPath, path))
}

func (f *fixture) flushNodes(t *testing.T) {
	_, err := f.connection.PreviewRetentionRule(t.Context(), series.RetentionRule{Prefix: "input/", RawAge: time.Hour}, false)
	require.NoError(t, err)
}

func (f *fixture) findOnlyObject(t *testing.T) string {
	paths, err := filepath.Glob(filepath.Join(f.cluster.GetObjectDirectory(), "*", "*-0"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	return paths[0]
}

func (f *fixture) dropDamage(t *testing.T, stream series.Stream) {
	output, err := f.cluster.RunCommand(t.Context(), "verify", "--url", f.cluster.URL(), "--drop-damaged", "--range", fmt.Sprint(series.RangeOf(stream.ID, f.connection.RangeCount())))
	require.NoError(t, err)
	require.Regexp(t, `dropped \d damaged parts`, output)
	require.NotContains(t, output, "warning:")
}

func (f *fixture) getKeptBefore(t *testing.T, name string) string {
	streams, err := f.connection.Describe(t.Context(), []series.StreamID{series.IDFromName(name)})
	require.NoError(t, err)
	return streams[0].Tags["rule_kept_before"]
}
