//go:build e2e

package outputtest

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest/testport"
)

func (f *fixture) waitForValues(t *testing.T, name string, expected ...float64) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		actual, err := f.connection.Raw(t.Context(), series.IDFromName(name), series.AllTime)
		require.NoError(c, err)
		require.Equal(c, expected, append([]float64(nil), actual.Values...))
	}, waitTimeout, pollInterval)
}

func (f *fixture) testExpiredInputs(t *testing.T) {
	const rules = `
[[rule]]
name = "sum"
expression = '"derived/expiring/a" + "derived/kept/b" + 0'
store = "derived/results/sum"

[[rule]]
name = "copy"
expression = '"derived/kept/c"'
store = "derived/results/copy"
`
	a, b, c := newStream("derived/expiring/a", "status_stream", "none"), newStream("derived/kept/b", "kind", "analog"),
		newStream("derived/kept/c", "kind", "analog", "status_stream", "derived/expiring/status")
	old, recent := time.Now().Add(-48*time.Hour).UnixNano(), time.Now().Add(-time.Minute).UnixNano()
	times := []int64{old, old + 2, recent}
	f.writePoints(t, a, times, 1, 2, 3)
	f.writePoints(t, b, times, 10, 20, 30)
	f.writePoints(t, c, times, 5, 0, 6)
	f.writePoints(t, newStream("derived/expiring/status"), times, 0, absentStatus, 0)
	path := writeFile(t, rules)
	running := f.startCommand(t, "rules", path)
	f.waitForValues(t, "derived/results/sum", 11, 22, 33)
	f.waitForValues(t, "derived/results/copy", 5, 6)
	rule := series.RetentionRule{Prefix: "derived/expiring/", RawAge: time.Hour}
	_, err := f.connection.PreviewRetentionRule(t.Context(), rule, false) // This flushes.
	require.NoError(t, err)
	require.NoError(t, f.connection.SetRetentionRule(t.Context(), rule))
	f.waitForValues(t, a.Name, 3)
	f.waitForValues(t, "derived/expiring/status", 0)
	require.NoError(t, f.connection.RemoveRetentionRule(t.Context(), rule.Prefix))

	t.Log("late data in the expired period")
	f.writePoints(t, a, []int64{old + 1}, 4)
	f.writePoints(t, b, []int64{old, old + 1, old + 2}, 10, 40, 20)
	f.waitForValues(t, "derived/results/sum", 11, 44, 22, 33)

	t.Log("changed tags, which must not store the filler whose status word has expired")
	require.NoError(t, f.connection.UpdateTags(t.Context(), []series.StreamID{b.ID, c.ID}, map[string]string{"scale": "10"}))
	require.NoError(t, running.Process.Signal(syscall.SIGHUP))
	f.waitForValues(t, "derived/results/sum", 11, 404, 22, 303)
	f.waitForValues(t, "derived/results/copy", 5, 60)

	t.Log("a changed expression")
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(rules, "+ 0", "+ 1", 1)), 0o600))
	require.NoError(t, running.Process.Signal(syscall.SIGHUP))
	f.waitForValues(t, "derived/results/sum", 11, 405, 22, 304)
}

func (f *fixture) testChangedRatio(t *testing.T) {
	voltage := newStream("derived/ratio/V", "unit", "V", "side", "secondary", "ratio", "10")
	f.writePoints(t, voltage, []int64{1}, 1)
	const rule = "[[rule]]\nname = %q\nexpression = '%s'\nstore = 'derived/ratio/%[1]s'\n"
	content := fmt.Sprintf(rule, "twice", `2 * "derived/ratio/V"`) + fmt.Sprintf(rule, "square", `"derived/ratio/twice" * "derived/ratio/twice"`)
	rules := f.startCommand(t, "rules", writeFile(t, content))
	f.waitForValues(t, "derived/ratio/square", 400)
	for _, change := range []struct {
		side, ratio string
		expected    float64
	}{{"secondary", "20", 1600}, {"", "", 4}} {
		require.NoError(t, f.connection.UpdateTags(t.Context(), []series.StreamID{voltage.ID}, map[string]string{"side": change.side, "ratio": change.ratio}))
		require.NoError(t, rules.Process.Signal(syscall.SIGHUP))
		f.waitForValues(t, "derived/ratio/square", change.expected)
		queried, err := f.queryQuantity(t, `"derived/ratio/twice" * "derived/ratio/twice"`, 0)
		require.NoError(t, err)
		assert.Equal(t, []float64{change.expected}, queried.Values)
	}
}

// The operator's own tags stay: owner is added, and region is corrected.
func (f *fixture) testChangedInputTags(t *testing.T) {
	input := newStream("derived/inherited/V", "unit", "V", "nominal", "100", "rate", "30", "bay", "1", "region", "north")
	f.writePoints(t, input, []int64{1}, 1)
	rules := f.startCommand(t, "rules", writeFile(t, "[[rule]]\nname = 'inherited'\nexpression = '\"derived/inherited/V\"'\nstore = 'derived/inherited/bus'\n"))
	f.waitForValues(t, "derived/inherited/bus", 1)
	outputID := series.IDFromName("derived/inherited/bus")
	require.NoError(t, f.connection.UpdateTags(t.Context(), []series.StreamID{outputID}, map[string]string{"owner": "me", "region": "east"}))
	require.NoError(t, f.connection.UpdateTags(t.Context(), []series.StreamID{input.ID}, map[string]string{"nominal": "50", "rate": "10", "bay": "", "line": "7", "region": "south"}))
	require.NoError(t, rules.Process.Signal(syscall.SIGHUP))
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		streams, err := f.connection.Describe(t.Context(), []series.StreamID{outputID})
		require.NoError(collect, err)
		for key, expected := range map[string]string{"nominal": "50", "rate": "10", "bay": "", "line": "7", "region": "east", "owner": "me"} {
			assert.Equal(collect, expected, streams[0].Tags[key], key)
		}
	}, waitTimeout, pollInterval)
}

// testDuplicateCollectors has two runs, which differ in whether the second of three frames is filler.
func (f *fixture) testDuplicateCollectors(t *testing.T) {
	streams := []series.Stream{newStream("alarm/pair::status"), newStream("alarm/pair::frequency")}
	set, err := f.writer.NewStreamSet(streams)
	require.NoError(t, err)
	_, err = f.writer.CreateStreams(t.Context(), streams...)
	require.NoError(t, err)
	require.NoError(t, f.writer.Flush(t.Context()))
	hook := startWebhook(t)
	const rule = "[[rule]]\nname = %q\nexpression = '\"alarm/pair::frequency\"'\n%s\n"
	content := fmt.Sprintf(rule+rule, "pair-copy", "store = 'alarm/pair::copy'", "pair-low", "below = 59\nwebhook = '"+hook.URL+"'")
	f.startCommand(t, "rules", writeFile(t, content)).waitForLog(t, "evaluating alarms")
	now, runs := time.Now().UnixNano(), []series.RunID{series.MakeRunID(1, 1), series.MakeRunID(2, 2)}
	writeRun := func(run series.RunID, values ...float64) {
		ack, err := set.WriteRun(t.Context(), run, []int64{now, now + 1e6, now + 2e6}, values)
		require.NoError(t, err)
		require.NoError(t, ack.Wait(t.Context()))
	}
	writeRun(runs[1], 0, 58, 0, 57, 0, 60)
	f.waitForValues(t, "alarm/pair::copy", 58, 57, 60)
	writeRun(runs[0], 0, 58, absentStatus, 0, 0, 60)
	f.waitForValues(t, "alarm/pair::copy", 58, 60)
	_, err = f.connection.PreferRun(t.Context(), series.ListIDs(streams), series.AllTime, runs[1])
	require.NoError(t, err)
	f.waitForValues(t, "alarm/pair::copy", 58, 57, 60)
	hook.waitForEvents(t, "raised 58", "cleared 60")
}

func (f *fixture) testMissedAlarms(t *testing.T) {
	var hangingCount atomic.Int64
	hanging := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // The context ends with the connection only after this.
		hangingCount.Add(1)
		<-request.Context().Done()
	}))
	t.Cleanup(hanging.Close)
	input, analog, hook := newStream("alarm/missed/f"), newStream("alarm/retagged/a", "kind", "analog"), startWebhook(t)
	f.writePoints(t, input, []int64{1}, 60)
	f.writePoints(t, analog, []int64{1}, 0)
	const rule = "[[rule]]\nname = %q\nexpression = '%q'\nbelow = 59\nwebhook = %q\n"
	path := writeFile(t, fmt.Sprintf(rule+rule+rule, "hanging", input.Name, hanging.URL, "missed", input.Name, hook.URL, "retagged", analog.Name, hook.URL))
	address := testport.ReserveAddress(t)
	rules := f.startCommand(t, "rules", path, "--metrics-listen", address)
	rules.waitForLog(t, "evaluating alarms")

	t.Log("a hanging webhook of another rule, and a sample whose time is ahead of the correct ones")
	f.writePoints(t, input, []int64{time.Now().UnixNano(), time.Now().Add(9 * time.Second).UnixNano()}, 58, 58)
	hook.waitForEvents(t, "raised 58")
	require.Eventually(t, func() bool { return hangingCount.Load() > 0 }, waitTimeout, pollInterval)
	f.writePoints(t, input, []int64{time.Now().UnixNano()}, 60)
	hook.waitForEvents(t, "raised 58", "cleared 60")
	response, err := http.Get("http://" + address + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	assert.Regexp(t, `phasordb_rules_undelivered_alarms\{queue="webhook/hanging"\} [1-9]`, string(metrics))

	t.Log("a new plan, for a new status stream, although tags have made another rule invalid")
	require.NoError(t, f.connection.UpdateTags(t.Context(), []series.StreamID{analog.ID}, map[string]string{"scale": "unknown"}))
	f.writePoints(t, newStream("alarm/missed/status"), []int64{1}, 0)
	rules.waitForLog(t, "a rule is not running")
	times := []int64{time.Now().UnixNano()}
	f.writePoints(t, newStream("alarm/missed/status"), times, 0)
	f.writePoints(t, input, times, 57)
	hook.waitForEvents(t, "raised 58", "cleared 60", "raised 57")
}

func (f *fixture) testReplacedFiller(t *testing.T) {
	input, status, hook := newStream("alarm/replaced::f"), newStream("alarm/replaced::status"), startWebhook(t)
	f.writePoints(t, input, []int64{1}, 60)
	f.writePoints(t, status, []int64{1}, 0)
	rules := f.startCommand(t, "rules", writeFile(t, fmt.Sprintf("[[rule]]\nname = 'replaced'\nexpression = '%q'\nbelow = 59\nwebhook = %q\n", input.Name, hook.URL)))
	rules.waitForLog(t, "evaluating alarms")
	now := time.Now().UnixNano()
	// The first event proves that the alarm has seen the flagged words, because they precede its sample in the same range.
	f.writePoints(t, status, []int64{now, now + 1, now + 2}, 0, absentStatus, absentStatus)
	f.writePoints(t, input, []int64{now, now + 1, now + 2}, 58, 100, 101)
	hook.waitForEvents(t, "raised 58")
	require.NoError(t, rules.Process.Signal(syscall.SIGHUP))
	rules.waitForLog(t, "the file was reloaded")
	f.writePoints(t, status, []int64{now + 1, now + 2, now + 3}, 0, 0, 0)
	f.writePoints(t, input, []int64{now + 3}, 60)
	hook.waitForEvents(t, "raised 58", "cleared 60")
}

func (f *fixture) testReplacedFillerAfterARestart(t *testing.T) {
	input, status, hook := newStream("alarm/restarted::f"), newStream("alarm/restarted::status"), startWebhook(t)
	f.writePoints(t, input, []int64{1}, 60)
	f.writePoints(t, status, []int64{1}, 0)
	path := writeFile(t, fmt.Sprintf("[[rule]]\nname = 'restarted'\nexpression = '%q'\nbelow = 59\nwebhook = %q\n", input.Name, hook.URL))
	rules := f.startCommand(t, "rules", path)
	rules.waitForLog(t, "evaluating alarms")
	now := time.Now().UnixNano()
	f.writePoints(t, status, []int64{now, now + 1}, 0, absentStatus)
	f.writePoints(t, input, []int64{now, now + 1}, 58, 100)
	hook.waitForEvents(t, "raised 58")
	rules.terminate(t)
	f.writePoints(t, status, []int64{now + 1, now + 2}, 0, 0)
	f.writePoints(t, input, []int64{now + 2}, 60)
	f.startCommand(t, "rules", path)
	hook.waitForEvents(t, "raised 58", "cleared 60")
}

func (f *fixture) testRenamedRule(t *testing.T) {
	input, hook := newStream("alarm/renamed/f"), startWebhook(t)
	f.writePoints(t, input, []int64{1}, 60)
	path := writeFile(t, "")
	nameRule := func(name string) {
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "[[rule]]\nname = %q\nexpression = '%q'\nbelow = 59\nwebhook = %q\n", name, input.Name, hook.URL), 0o600))
	}
	nameRule("first")
	rules := f.startCommand(t, "rules", path)
	rules.waitForLog(t, "evaluating alarms")
	hook.isFailing.Store(true)
	f.writePoints(t, input, []int64{time.Now().UnixNano()}, 58)
	f.waitForValues(t, "alarms/first", 1)

	t.Log("a new process has no address for the former name")
	rules.terminate(t)
	nameRule("second")
	rules = f.startCommand(t, "rules", path)
	rules.waitForLog(t, "alarms wait for a rule that is not in the file")

	t.Log("a reload keeps the address")
	rules.waitForLog(t, "evaluating alarms")
	f.writePoints(t, input, []int64{time.Now().UnixNano()}, 57)
	f.waitForValues(t, "alarms/second", 1)
	nameRule("third")
	require.NoError(t, rules.Process.Signal(syscall.SIGHUP))
	rules.waitForLog(t, "the file was reloaded")
	hook.isFailing.Store(false)
	hook.waitForEvents(t, "raised 57")

	nameRule("first")
	require.NoError(t, rules.Process.Signal(syscall.SIGHUP))
	hook.waitForEvents(t, "raised 57", "raised 58")
}
