//go:build e2e

package outputtest

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

func (f *fixture) writePoints(t testing.TB, stream series.Stream, times []int64, values ...float64) {
	ack, err := f.writer.Write(t.Context(), client.Run{Stream: stream, Points: series.Points{Times: times, Values: values}})
	require.NoError(t, err)
	require.NoError(t, ack.Wait(t.Context()))
}

func (f *fixture) queryQuantity(t testing.TB, expression string, tolerance time.Duration) (points series.Points, _ error) {
	result, err := f.connection.NewExecutor().ScanPoints(t.Context(), &query.Plan{Quantities: []string{expression}, Bounds: query.Bounds{Interval: series.AllTime}, Tolerance: tolerance})
	if err != nil {
		return points, err
	}
	for part, err := range result.Parts {
		if err != nil {
			return points, err
		}
		points.Times, points.Values = append(points.Times, part.Data.Times...), append(points.Values, part.Data.Values...)
	}
	return points, nil
}

func (f *fixture) waitUntilEqual(t *testing.T, name, expression string, tolerance time.Duration) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		expected, err := f.queryQuantity(t, expression, tolerance)
		require.NoError(c, err)
		require.NotEmpty(c, expected.Times)
		actual, err := f.connection.Raw(t.Context(), series.IDFromName(name), series.AllTime)
		require.NoError(c, err)
		require.True(c, slices.Equal(expected.Times, actual.Times) && slices.Equal(expected.Values, actual.Values),
			"%s has %d points, which differ from the %d of %s", name, len(actual.Times), len(expected.Times), expression)
	}, waitTimeout, pollInterval)
}

const derivedRules = `
[[rule]]
name = "doubled"
for_each = { prefixes = ["derived/"], tags = { unit = "V" } }
expression = '"{prefix}P" * 2'
store = "{prefix}doubled"

[[rule]]
name = "power"
for_each = { prefixes = ["derived/"], tags = { unit = "V" } }
expression = 'real_power("{prefix}V", "{prefix}I")'
store = "{prefix}P"

[[rule]]
name = "paired"
expression = '"derived/a::V.magnitude" - "derived/shifted"'
tolerance = "1ms"
store = "derived/difference"
`

func (f *fixture) testDerivedStreams(t *testing.T) {
	const period, historyCount = 10_000_000, 70_000 // The history of a device needs several jobs.
	seed := rand.Uint64()
	t.Log("seed", seed)
	random, start := rand.New(rand.NewPCG(seed, 0)), time.Now().Add(-time.Hour).UnixNano()
	var inputs []series.Stream
	writeRandomPoints := func(stream series.Stream, first, count int) {
		times, values := make([]int64, count), make([]float64, count)
		for index := range times {
			times[index], values[index] = start+int64(first+index)*period, random.Float64()
			if strings.HasSuffix(stream.Name, "status") {
				values[index] = float64(random.IntN(5) / 4 << 15)
			} else if strings.HasSuffix(stream.Name, "shifted") {
				times[index] += 333
			}
		}
		f.writePoints(t, stream, times, values...)
	}
	addDevice := func(prefix string, count int) {
		for _, stream := range []series.Stream{newStream(prefix + "status"), newStream(prefix+"V.magnitude", "unit", "V"), newStream(prefix+"V.angle", "unit", "rad"),
			newStream(prefix+"I.magnitude", "unit", "A"), newStream(prefix+"I.angle", "unit", "rad")} {
			inputs = append(inputs, stream)
			writeRandomPoints(stream, 0, count)
		}
	}
	mutateInputs := func() {
		for range 30 {
			stream, first, count := inputs[random.IntN(len(inputs))], random.IntN(1500)-250, 1+random.IntN(600)
			if random.IntN(4) > 0 {
				writeRandomPoints(stream, first, count)
				continue
			}
			_, err := f.writer.DeleteInterval(t.Context(), stream, series.Interval{Start: start + int64(first)*period, End: start + int64(first+count/4)*period})
			require.NoError(t, err)
		}
		require.NoError(t, f.writer.Flush(t.Context()))
	}
	prefixes := []string{"derived/a::", "derived/b/"}
	waitUntilAllEqual := func() {
		t.Helper()
		for _, prefix := range prefixes {
			power := fmt.Sprintf(`real_power("%sV", "%[1]sI")`, prefix)
			f.waitUntilEqual(t, prefix+"P", power, 0)
			f.waitUntilEqual(t, prefix+"doubled", power+" * 2", 0)
		}
		f.waitUntilEqual(t, "derived/difference", `"derived/a::V.magnitude" - "derived/shifted"`, time.Millisecond)
	}
	addDevice(prefixes[0], historyCount)
	addDevice(prefixes[1], 1000)
	inputs = append(inputs, newStream("derived/shifted"))
	writeRandomPoints(inputs[len(inputs)-1], 0, historyCount)
	path := writeFile(t, derivedRules)
	rules := f.startCommand(t, "rules", path)
	waitUntilAllEqual()

	t.Log("late data and deletions, also in a derived stream")
	mutateInputs()
	_, err := f.writer.DeleteInterval(t.Context(), series.Named("derived/b/P"), series.AllTime)
	require.NoError(t, err)
	mutateInputs()
	waitUntilAllEqual()

	t.Log("appended data, which needs no query, with corrections and deletions in it")
	for first := historyCount; first < historyCount+400; first += 20 {
		for _, index := range random.Perm(len(inputs)) {
			writeRandomPoints(inputs[index], first, 20)
		}
		if stream, offset := inputs[random.IntN(len(inputs))], first-random.IntN(50); first%80 == 0 {
			writeRandomPoints(stream, offset, 5)
		} else if first%80 == 40 {
			_, err := f.writer.DeleteInterval(t.Context(), stream, series.Interval{Start: start + int64(offset)*period, End: start + int64(offset+5)*period})
			require.NoError(t, err)
		}
		time.Sleep(pollInterval)
	}
	waitUntilAllEqual()

	t.Log("a crash, and changes and a new device before the restart")
	mutateInputs()
	rules.kill()
	prefixes = append(prefixes, "derived/c::")
	addDevice(prefixes[2], 1000)
	mutateInputs()
	rules = f.startCommand(t, "rules", path)
	waitUntilAllEqual()

	t.Log("a takeover, and a changed calibration")
	f.killOwner(t, "derived/a::status")
	mutateInputs()
	require.NoError(t, f.connection.UpdateTags(t.Context(), []series.StreamID{series.IDFromName("derived/b/I.magnitude")}, map[string]string{"scale": "3"}))
	require.NoError(t, rules.Process.Signal(syscall.SIGHUP))
	waitUntilAllEqual()

	t.Log("the loss of the state")
	rules.terminate(t)
	require.NoError(t, os.RemoveAll(path+".state"))
	inputs = inputs[:len(inputs)-5]
	mutateInputs()
	_, err = f.writer.DeleteInterval(t.Context(), series.Named("derived/b/V.angle"), series.Interval{Start: series.MinTime, End: start + 100*period})
	require.NoError(t, err)
	require.NoError(t, f.writer.Flush(t.Context()))
	rules = f.startCommand(t, "rules", path)
	waitUntilAllEqual()

	t.Log("the deletion of an input stream while the rules are stopped")
	rules.terminate(t)
	ack, err := f.writer.DeleteStream(t.Context(), series.Named("derived/c::V.magnitude"))
	require.NoError(t, err)
	require.NoError(t, ack.Wait(t.Context()))
	f.startCommand(t, "rules", path)
	require.Eventually(t, func() bool {
		_, hasPoints, err := f.connection.Extent(t.Context(), []series.StreamID{series.IDFromName("derived/c::P"), series.IDFromName("derived/c::doubled")})
		return err == nil && !hasPoints
	}, waitTimeout, pollInterval)
}

type alarmEvent struct {
	ID, Stream, State string
	Time              time.Time
	Value             float64
	receivedAt        time.Time
}

// webhook records the distinct events that it accepts.
type webhook struct {
	*httptest.Server
	isFailing    atomic.Bool
	failureCount atomic.Int64

	mutex  sync.Mutex
	events []alarmEvent
	// withdrawnIDs can have repetitions.
	withdrawnIDs []string
	hasID        map[string]bool
}

func startWebhook(t testing.TB) *webhook {
	w := &webhook{hasID: map[string]bool{}}
	w.Server = httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var body struct{ Alarms, Withdrawn []alarmEvent }
		if err := json.NewDecoder(request.Body).Decode(&body); err != nil || w.isFailing.Load() {
			w.failureCount.Add(1)
			http.Redirect(response, request, "/elsewhere", http.StatusFound)
			return
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for _, event := range body.Withdrawn {
			w.withdrawnIDs = append(w.withdrawnIDs, event.ID)
		}
		for _, event := range body.Alarms {
			if event.receivedAt = time.Now(); !w.hasID[event.ID] {
				w.events, w.hasID[event.ID] = append(w.events, event), true
			}
		}
	}))
	t.Cleanup(w.Close)
	return w
}

func (w *webhook) listEvents() []alarmEvent {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.events)
}

func (w *webhook) isWithdrawn(event alarmEvent) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Contains(w.withdrawnIDs, event.ID)
}

func (w *webhook) waitForEvents(t *testing.T, expected ...string) {
	t.Helper()
	require.Eventually(t, func() bool { return len(w.listEvents()) >= len(expected) }, waitTimeout, pollInterval)
	var actual []string
	for _, event := range w.listEvents() {
		actual = append(actual, fmt.Sprint(event.State, " ", event.Value))
	}
	require.Equal(t, expected, actual)
}

const alarmRules = `
[[rule]]
name = "low"
for_each = { prefixes = ["alarm/"], tags = { unit = "Hz" } }
expression = '"{prefix}frequency"'
below = 59.5
clear = 59.9
for = "2ms"
webhook = %q

[[rule]]
name = "deviation"
expression = '60 - "alarm/pmu/frequency"'
store = "alarm/deviation"

[[rule]]
name = "chained"
expression = '"alarm/deviation"'
above = 1
webhook = %q
`

func (f *fixture) testAlarms(t *testing.T) {
	frequency, status := newStream("alarm/pmu/frequency", "unit", "Hz"), newStream("alarm/pmu/status")
	f.writePoints(t, frequency, []int64{1}, 60)
	f.writePoints(t, status, []int64{1}, 0)
	f.writePoints(t, newStream("alarm/new/frequency", "unit", "Hz"), []int64{1}, 60)
	low, chained := startWebhook(t), startWebhook(t)
	path := writeFile(t, fmt.Sprintf(alarmRules, low.URL, chained.URL))
	rules := f.startCommand(t, "rules", path)
	rules.waitForLog(t, "evaluating alarms")
	var lastTime int64
	writeValues := func(values ...float64) (times []int64) {
		for range values {
			lastTime = max(lastTime+int64(time.Millisecond), time.Now().UnixNano())
			times = append(times, lastTime)
		}
		f.writePoints(t, frequency, times, values...)
		return times
	}
	writeFrames := func(values ...float64) {
		f.writePoints(t, status, writeValues(values...), make([]float64, len(values))...)
	}

	t.Log("filler of a device whose status stream is newer than the plan")
	times := []int64{time.Now().UnixNano(), time.Now().Add(3 * time.Millisecond).UnixNano()}
	f.writePoints(t, newStream("alarm/new/status"), times, 0x8000, 0x8000)
	time.Sleep(time.Second) // Streams have no order among them.
	f.writePoints(t, newStream("alarm/new/frequency"), times, 0, 0)

	t.Log("filler whose status words arrive only after the derived stream has stored it")
	times = writeValues(0, 0, 0, 0)
	require.Eventually(t, func() bool {
		points, err := f.connection.Raw(t.Context(), series.IDFromName("alarm/deviation"), series.AllTime)
		return err == nil && len(points.Times) == 1+len(times)
	}, waitTimeout, pollInterval)
	f.writePoints(t, status, times, 0x8000, 0x4000, 0x2000, 0x8000)
	writeFrames(60, 59.4, 60, 58.5, 58.5, 58.25, 59.75)
	low.waitForEvents(t, "raised 58.25")
	chained.waitForEvents(t, "raised 1.5", "cleared 0.25")

	t.Log("a failing webhook, a crash, and frames before the restart")
	low.isFailing.Store(true)
	writeFrames(60, 58)
	chained.waitForEvents(t, "raised 1.5", "cleared 0.25", "raised 2")
	require.Eventually(t, func() bool { return low.failureCount.Load() > 1 }, waitTimeout, pollInterval)
	rules.kill()
	writeFrames(60, 57, 57, 57)
	low.isFailing.Store(false)
	rules = f.startCommand(t, "rules", path)
	low.waitForEvents(t, "raised 58.25", "cleared 60", "raised 57")
	chained.waitForEvents(t, "raised 1.5", "cleared 0.25", "raised 2", "cleared 0", "raised 3")
	expected := series.Points{Values: []float64{1, 0, 1}}
	for _, event := range low.listEvents() {
		expected.Times = append(expected.Times, event.Time.UnixNano())
	}
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		actual, err := f.connection.Raw(t.Context(), series.IDFromName("alarm/pmu/alarms/low"), series.AllTime)
		require.NoError(c, err)
		require.Equal(c, expected, actual)
	}, waitTimeout, pollInterval)

	t.Log("a raised alarm survives the loss of the state")
	rules.terminate(t)
	require.NoError(t, os.RemoveAll(path+".state"))
	f.startCommand(t, "rules", path).waitForLog(t, "evaluating alarms")
	writeFrames(56, 56, 56, 61)
	low.waitForEvents(t, "raised 58.25", "cleared 60", "raised 57", "cleared 61")
}

func (f *fixture) testRefusedRules(t *testing.T) {
	f.writePoints(t, newStream("refused/a"), []int64{1}, 1)
	f.writePoints(t, newStream("refused/b"), []int64{1}, 2)
	format := func(name, expression string) string {
		return fmt.Sprintf("[[rule]]\nname = %q\nexpression = '%s'\nstore = 'refused/%[1]s'\n", name, expression)
	}
	for content, expected := range map[string]string{
		format("x", `"refused/y"`) + format("y", `"refused/a" + "refused/x"`): `cycle: "refused/x" (rule x) reads "refused/y" (rule y) reads "refused/x"`,
		format("x.magnitude", `magnitude("refused/x")`):                       "cycle",
		format("x", `"refused/a"`) + format("b", `"refused/a"`):               "does not overwrite",
		format("x", `sqrt("refused/a")`):                                      `rule "x", stream "refused/x": invalid: quantity`,
		format("status", `"refused/a"`):                                       "is the output of a rule",
	} {
		rules := f.startCommand(t, "rules", writeFile(t, content))
		require.Error(t, rules.Wait())
		assert.Contains(t, rules.readLog(), expected)
	}
	_, streamCount, err := f.connection.FindStreams(t.Context(), series.StreamFilter{Prefix: "refused/"}, 0)
	require.NoError(t, err)
	assert.Equal(t, 2, streamCount)
}
