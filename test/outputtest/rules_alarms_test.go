//go:build e2e

package outputtest

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

func formatAlarm(name, expression string, receiver *webhook, keys string) string {
	return fmt.Sprintf("[[rule]]\nname = %q\nexpression = '%s'\nwebhook = %q\n%s\n", name, expression, receiver.URL, keys)
}

func formatDerivedStream(name, expression, output, keys string) string {
	return fmt.Sprintf("[[rule]]\nname = %q\nexpression = '%s'\nstore = %q\n%s\n", name, expression, output, keys)
}

func (f *fixture) testNewStatusStream(t *testing.T) {
	frequency, receiver := newStream("alarm/appearing/frequency"), startWebhook(t)
	f.writePoints(t, frequency, []int64{1}, 60)
	f.startCommand(t, "rules", writeFile(t, formatAlarm("appearing", `"alarm/appearing/frequency"`, receiver, "below = 59"))).waitForLog(t, "evaluating alarms")
	f.writePoints(t, newStream("alarm/appearing/status"), []int64{1}, 0)
	time.Sleep(time.Second) // Streams have no order among them.
	times := []int64{time.Now().UnixNano()}
	f.writePoints(t, newStream("alarm/appearing/status"), times, 0)
	f.writePoints(t, frequency, times, 58)
	receiver.waitForEvents(t, "raised 58")
}

// The event and the newest sample are over a second apart, so the derived streams get the latter first.
func (f *fixture) testAlarmOnDerivedStreamAfterADowntime(t *testing.T) {
	const deviceCount = 40
	const forEach = `for_each = { prefixes = ["alarm/downtime/"], tags = { unit = "Hz" } }`
	writeAll := func(times []int64, values ...float64) {
		for device := range deviceCount {
			f.writePoints(t, newStream(fmt.Sprintf("alarm/downtime/%d/f", device), "unit", "Hz"), times, values...)
		}
	}
	writeAll([]int64{1}, 60)
	receiver := startWebhook(t)
	path := writeFile(t, formatDerivedStream("first", `"{prefix}f" - 60`, "{prefix}first", forEach)+
		formatDerivedStream("second", `"{prefix}first" * 2`, "{prefix}second", forEach)+
		formatAlarm("third", `"{prefix}second"`, receiver, forEach+"\nbelow = -1"))
	rules := f.startCommand(t, "rules", path)
	rules.waitForLog(t, "evaluating alarms")
	rules.waitForLog(t, "computing derived streams")
	for round := range 3 {
		rules.terminate(t)
		start := time.Now().UnixNano()
		writeAll([]int64{start, start + 1e6}, 58, 60)
		time.Sleep(time.Until(time.Unix(0, start).Add(1500 * time.Millisecond)))
		writeAll([]int64{time.Now().UnixNano()}, 60)
		rules = f.startCommand(t, "rules", path)
		require.Eventually(t, func() bool { return len(receiver.listEvents()) == 2*deviceCount*(round+1) }, waitTimeout, pollInterval)
	}
}

func (f *fixture) testAlarmOnPairedStream(t *testing.T) {
	const offset = int64(300 * time.Microsecond)
	writeFrames := func(start int64, values ...float64) {
		for index, device := range []string{"alarm/paired/a/", "alarm/paired/b/"} {
			times := []int64{start + int64(index)*offset, start + 1e7 + int64(index)*offset}
			f.writePoints(t, newStream(device+"status"), times, 0, 0)
			f.writePoints(t, newStream(device+"value"), times, values[index], 0)
		}
	}
	writeFrames(1, 0, 0)
	receiver := startWebhook(t)
	f.startCommand(t, "rules", writeFile(t,
		formatDerivedStream("pair", `"alarm/paired/a/value" - "alarm/paired/b/value"`, "alarm/paired/difference", `tolerance = "1ms"`)+
			formatAlarm("paired", `"alarm/paired/difference"`, receiver, "above = 1"))).waitForLog(t, "evaluating alarms")
	writeFrames(time.Now().UnixNano(), 5, 2)
	receiver.waitForEvents(t, "raised 3", "cleared 0")
}

func (f *fixture) testChangedThreshold(t *testing.T) {
	value, receiver, witness := newStream("alarm/threshold/value"), startWebhook(t), startWebhook(t)
	f.writePoints(t, value, []int64{1}, 60)
	formatRules := func(threshold int) string {
		return formatAlarm("threshold", `"alarm/threshold/value"`, receiver, fmt.Sprintf("below = %d\nfor = '500ms'", threshold)) +
			formatAlarm("witness", `"alarm/threshold/value"`, witness, "below = 59")
	}
	path := writeFile(t, formatRules(59))
	rules := f.startCommand(t, "rules", path)
	rules.waitForLog(t, "evaluating alarms")
	start := time.Now().UnixNano()
	f.writePoints(t, value, []int64{start}, 58)
	witness.waitForEvents(t, "raised 58")
	rules.terminate(t)
	require.NoError(t, os.WriteFile(path, []byte(formatRules(50)), 0o600))
	f.writePoints(t, value, []int64{start + 6e8, start + 12e8}, 49, 48)
	f.startCommand(t, "rules", path)
	receiver.waitForEvents(t, "raised 48")
}

// One device has two streams for one output.
func (f *fixture) testUnsuitableDevices(t *testing.T) {
	names := []string{"alarm/unsuitable/twice/a", "alarm/unsuitable/twice/b", "alarm/unsuitable/good/a"}
	for _, name := range names {
		f.writePoints(t, newStream(name, "unit", "V"), []int64{1}, 1)
	}
	receiver := startWebhook(t)
	rules := f.startCommand(t, "rules", writeFile(t, formatAlarm("unsuitable", `"{stream}"`, receiver,
		"for_each = { prefixes = ['alarm/unsuitable/'], tags = { unit = 'V' } }\nabove = 1\nalarm_stream = '{prefix}alarm'")))
	rules.waitForLog(t, "would get both")
	rules.waitForLog(t, "evaluating alarms")
	for _, name := range names {
		f.writePoints(t, newStream(name), []int64{time.Now().UnixNano()}, 2)
	}
	receiver.waitForEvents(t, "raised 2")
	require.Equal(t, "alarm/unsuitable/good/alarm", receiver.listEvents()[0].Stream)
}

func (f *fixture) testForeignChangesOfADerivedStream(t *testing.T) {
	const expression = `"derived/foreign/a" - "derived/foreign/b"`
	f.writePoints(t, newStream("derived/foreign/a", "unit", "rad"), []int64{1, 3}, 2, 3)
	f.writePoints(t, newStream("derived/foreign/b", "unit", "rad"), []int64{1, 3}, 1, 1)
	rules := f.startCommand(t, "rules", writeFile(t, formatDerivedStream("foreign", expression, "derived/foreign/difference", "")))
	f.waitUntilEqual(t, "derived/foreign/difference", expression, 0)
	f.writePoints(t, newStream("derived/foreign/difference"), []int64{2}, 0)
	f.waitUntilEqual(t, "derived/foreign/difference", expression, 0)
	rules.terminate(t)

	rules = f.startCommand(t, "rules", writeFile(t, formatDerivedStream("foreign", "("+expression+") * 57.3", "derived/foreign/difference", "")))
	rules.waitForLog(t, "correct its tags")
	require.Error(t, rules.Wait())
}

// A collector sends the frames of an outage after its live ones. The token of the second process cannot delete a withdrawn change.
func (f *fixture) testLateSamples(t *testing.T) {
	for token, expected := range map[string][]float64{"rules": {1, 0, 1}, "alarms": {1, 0, 1, 1}} {
		name := "late-" + token
		value, receiver, limited := newStream("alarm/"+name+"/value"), startWebhook(t), *f
		limited.credentialFlags = map[string][]string{"rules": f.credentialFlags[token]}
		f.writePoints(t, value, []int64{1}, 60)
		path := writeFile(t, formatAlarm(name, strconv.Quote(value.Name), receiver, "below = 59"))
		rules := limited.startCommand(t, "rules", path)
		rules.waitForLog(t, "evaluating alarms")
		start := time.Now().UnixNano()
		f.writePoints(t, value, []int64{start + 5e6}, 56)
		receiver.waitForEvents(t, "raised 56")

		t.Log("a whole event, after which the receiver needs the present state again")
		f.writePoints(t, value, []int64{start + 1e6, start + 2e6}, 57, 60)
		receiver.waitForEvents(t, "raised 56", "raised 57", "cleared 60", "raised 56")

		t.Log("the start of the present event, while the rules are stopped")
		rules.terminate(t)
		f.writePoints(t, value, []int64{start + 4e6}, 58)
		limited.startCommand(t, "rules", path)
		receiver.waitForEvents(t, "raised 56", "raised 57", "cleared 60", "raised 56", "raised 58")
		require.True(t, receiver.isWithdrawn(receiver.listEvents()[0]))
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			actual, err := f.connection.Raw(t.Context(), series.IDFromName("alarms/"+name), series.AllTime)
			require.NoError(c, err)
			require.Equal(c, series.Points{Times: []int64{start + 1e6, start + 2e6, start + 4e6, start + 5e6}[:len(expected)], Values: expected}, actual)
		}, waitTimeout, pollInterval)
		f.writePoints(t, value, []int64{time.Now().UnixNano()}, 60)
		f.waitForValues(t, "alarms/"+name, append(expected, 0)...)
	}
}

// The frames after a backward step of a clock are a later run. Its sample 55 is flagged, and its 54 has a time that the first run flags.
func (f *fixture) testRepeatedTimes(t *testing.T) {
	value, status, receiver := newStream("alarm/repeated/value"), newStream("alarm/repeated/status"), startWebhook(t)
	f.writePoints(t, status, []int64{1}, 0)
	f.writePoints(t, value, []int64{1}, 60)
	f.startCommand(t, "rules", writeFile(t, formatAlarm("repeated", strconv.Quote(value.Name), receiver, "below = 59"))).waitForLog(t, "evaluating alarms")
	start, first, second := time.Now().UnixNano(), series.MakeRunID(1, 1), series.MakeRunID(2, 2)
	writeFrames := func(run series.RunID, start int64, words, values []float64) {
		times := make([]int64, len(values))
		for index := range times {
			times[index] = start + int64(index)
		}
		clustertest.WriteRun(t, f.connection, run, status.Name, times, words)
		clustertest.WriteRun(t, f.connection, run, value.Name, times, values)
	}
	findEvent := func(expected float64) (found alarmEvent) {
		require.Eventually(t, func() bool {
			events := receiver.listEvents()
			index := slices.IndexFunc(events, func(event alarmEvent) bool { return event.Value == expected && event.State == "raised" })
			if index >= 0 {
				found = events[index]
			}
			return index >= 0
		}, waitTimeout, pollInterval, "the sample %v has raised no alarm", expected)
		return found
	}
	writeFrames(first, start, []float64{0, 0, 0, 0, 0, 0, 0x8000}, []float64{60, 60, 60, 60, 58, 60, 0})
	receiver.waitForEvents(t, "raised 58", "cleared 60")
	writeFrames(second, start, []float64{0, 0, 0x8000, 0, 0, 0, 0}, []float64{57, 60, 55, 60, 60, 60, 54})
	repeated := findEvent(57)
	findEvent(54)
	require.False(t, slices.ContainsFunc(receiver.listEvents(), func(event alarmEvent) bool { return event.Value == 55 }), "a flagged sample has raised the alarm")
	require.False(t, receiver.isWithdrawn(findEvent(58)))

	_, err := f.connection.PreferRun(t.Context(), []series.StreamID{value.ID, status.ID}, series.AllTime, first)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return receiver.isWithdrawn(repeated) }, waitTimeout, pollInterval)
}

// The clocks of two devices step back together. Their values differ by 5 in each frame, except by 40 in the last repeated one. One device also has a redundant collector.
func (f *fixture) testCommonClockStep(t *testing.T) {
	const first, second = "alarm/step/a/value", "alarm/step/b/value"
	receiver := startWebhook(t)
	f.writePoints(t, newStream(first), []int64{1}, 5)
	f.writePoints(t, newStream(second), []int64{1}, 0)
	rulesPath := writeFile(t, formatAlarm("step", strconv.Quote(first)+" - "+strconv.Quote(second), receiver, "above = 30"))
	rules := f.startCommand(t, "rules", rulesPath)
	rules.waitForLog(t, "evaluating alarms")
	rules.terminate(t) // It must not see the runs of only one device.
	start := time.Now().UnixNano()
	times := []int64{start, start + 1, start + 2}
	clustertest.WriteRun(t, f.connection, series.MakeRunID(1, 1), first, times, []float64{105, 105, 105})
	clustertest.WriteRun(t, f.connection, series.MakeRunID(2, 2), second, times, []float64{100, 100, 100})
	clustertest.WriteRun(t, f.connection, series.MakeRunID(90, 3), first, times, []float64{105, 105, 105})
	clustertest.WriteRun(t, f.connection, series.MakeRunID(100, 4), first, times, []float64{205, 5, 40})
	clustertest.WriteRun(t, f.connection, series.MakeRunID(101, 5), second, times, []float64{200, 0, 0})
	f.startCommand(t, "rules", rulesPath)
	receiver.waitForEvents(t, "raised 40")
}
