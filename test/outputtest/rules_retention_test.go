//go:build e2e

package outputtest

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

// applyRetention makes the written points of rule expire without the wait for a periodic pass, and removes it again.
func (f *fixture) applyRetention(t *testing.T, rule series.RetentionRule, waitForExpiry func()) {
	t.Helper()
	_, err := f.connection.PreviewRetentionRule(t.Context(), rule, false) // This flushes.
	require.NoError(t, err)
	require.NoError(t, f.connection.SetRetentionRule(t.Context(), rule))
	waitForExpiry()
	require.NoError(t, f.connection.RemoveRetentionRule(t.Context(), rule.Prefix))
}

// waitForMeans takes the mean of each minute that has any sample.
func (f *fixture) waitForMeans(t *testing.T, name string, interval series.Interval, expected ...float64) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		windows, err := f.connection.Windows(t.Context(), series.IDFromName(name), interval, time.Minute)
		require.NoError(c, err)
		var actual []float64
		for _, window := range windows {
			actual = append(actual, window.Mean)
		}
		require.Equal(c, expected, actual, name)
	}, waitTimeout, pollInterval)
}

// testKeptWindows changes the rules and the inputs of derived streams that have only statistics of two minutes.
func (f *fixture) testKeptWindows(t *testing.T) {
	const prefix, second, minute = "derived/windows/", int64(time.Second), int64(time.Minute)
	start := time.Now().Add(-48 * time.Hour).Truncate(time.Hour).UnixNano()
	times, hour := []int64{start, start + 30*second, start + minute, start + minute + 30*second}, series.Interval{Start: start, End: start + 60*minute}
	getInput := func(name string) series.Stream { return newStream(prefix+"in/"+name, "status_stream", "none") }
	names, content := []string{"factor", "replaced", "corrected", "thinned", "unchanged", "expired", "orphan"}, ""
	for _, name := range names {
		f.writePoints(t, getInput(name), times, 1, 2, 3, 4)
		content += fmt.Sprintf("[[rule]]\nname = %q\nexpression = '2 * %q'\nstore = '%sout/%[1]s'\n", name, getInput(name).Name, prefix)
	}
	f.writePoints(t, getInput("successor"), times[2:], 5, 6)
	path := writeFile(t, content)
	rules := f.startCommand(t, "rules", path)
	for _, name := range names {
		f.waitForValues(t, prefix+"out/"+name, 2, 4, 6, 8)
	}
	rules.terminate(t)
	expireOutputs := func() {
		f.applyRetention(t, series.RetentionRule{Prefix: prefix + "out/", RawAge: time.Hour, StatisticsWidth: time.Minute}, func() {
			for _, name := range names {
				f.waitForValues(t, prefix+"out/"+name)
			}
		})
	}
	expireOutputs()
	f.applyRetention(t, series.RetentionRule{Prefix: getInput("expired").Name, RawAge: time.Hour}, func() { f.waitForValues(t, getInput("expired").Name) })
	keptBefore := map[string]string{"rule_kept_before": time.Unix(0, start+second).UTC().Format(time.RFC3339)}
	require.NoError(t, f.connection.UpdateTags(t.Context(), []series.StreamID{series.IDFromName(prefix + "out/orphan")}, keptBefore))
	ack, err := f.writer.DeleteStream(t.Context(), getInput("orphan"))
	require.NoError(t, err)
	require.NoError(t, ack.Wait(t.Context()))

	var replacements []string
	for name, factor := range map[string]string{"factor": "4", "unchanged": "2.0", "expired": "4"} {
		replacements = append(replacements, fmt.Sprintf("2 * %q", getInput(name).Name), fmt.Sprintf("%s * %q", factor, getInput(name).Name))
	}
	content = strings.NewReplacer(append(replacements, getInput("replaced").Name, getInput("successor").Name)...).Replace(content)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	rules = f.startCommand(t, "rules", path)
	rules.waitForLog(t, `derived streams with a backlog","count":0`)
	f.writePoints(t, getInput("corrected"), times[3:], 9)
	ack, err = f.writer.DeleteInterval(t.Context(), getInput("thinned"), series.Interval{Start: times[1], End: times[1] + 1})
	require.NoError(t, err)
	require.NoError(t, ack.Wait(t.Context()))
	for name, rewritten := range map[string][]float64{"factor": {4, 8, 12, 16}, "replaced": {10, 12}, "corrected": {6, 18}, "thinned": {2}, "unchanged": nil} {
		f.waitForValues(t, prefix+"out/"+name, rewritten...)
	}
	rules.terminate(t)
	expireOutputs()
	for name, means := range map[string][]float64{
		"factor": {6, 14}, "replaced": {11}, "corrected": {3, 12}, "thinned": {2, 7}, "unchanged": {3, 7}, "expired": {3, 7}, "orphan": {3},
	} {
		f.waitForMeans(t, prefix+"out/"+name, hour, means...)
	}
}
