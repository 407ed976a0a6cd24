package rules

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"

	"github.com/phasordb/phasordb/series"
)

var discardingLogger = slog.New(slog.DiscardHandler)

func loadText(t *testing.T, text string) ([]Rule, error) {
	path := filepath.Join(t.TempDir(), "rules.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadRules(path)
}

func TestInvalidRules(t *testing.T) {
	const start = "[[rule]]\nname = 'r'\nexpression = '\"a\"'\n"
	for text, expected := range map[string]string{
		"":                                      "no [[rule]]",
		start:                                   "exactly one of store, below and above",
		start + "below = 1\nabove = 2":          "exactly one of",
		start + "store = 'b'\nfor = '1s'":       "store excludes",
		start + "store = 'b'\nstart = 'now-1d'": "a fixed time",
		start + "store = '{prefix}b'":           "neither without it",
		start + "store = 'b'\nfor_each = {}":    "neither prefixes nor tags",
		start + "below = 1\nfor_each = { prefixes = [''] }":  "must both have",
		start + "below = 1\nclear = 0.5":                     "clear=0.5",
		start + "below = nan":                                "finite",
		start + "below = 'low'":                              "4| below",
		start + "below = 1\nfor = 'long'":                    `for="long"`,
		start + "below = 1\ntolerance = '1s'":                `tolerance="1s"`,
		start + "below = 1\nwebhook = 'ftp://host'":          "webhook is not",
		start + "below = 1\n" + start + "below = 2":          "rule 2 (name=\"r\"): an earlier rule",
		"[[rule]]\nname = 'r'\nexpression = 'unwrap(\"a\")'": "unwrap",
	} {
		_, err := loadText(t, text)
		assert.ErrorContains(t, err, expected)
	}
}

func TestStreamNameStaysTextInExpression(t *testing.T) {
	rules, err := loadText(t, "[[rule]]\nname = 'r'\nexpression = '\"{stream}\" - \"{prefix}unwrapped\"'\nabove = 1\nfor_each = { prefixes = [''] }")
	require.NoError(t, err)
	output, expression, _ := rules[0].expandTemplates(series.Named(`a" + "{stream}::b`))
	assert.Equal(t, `a" + "{stream}::b/alarms/r`, output)
	assert.Equal(t, `"a\" + \"{stream}::b" - "a\" + \"{stream}::unwrapped"`, expression)
}

func TestAlarmState(t *testing.T) {
	const flagged, absent = -1, -2
	rule := &Rule{Below: new(5.0), Clear: new(7.0), delay: 2 * time.Second}
	for name, test := range map[string]struct {
		values   []float64 // One each second.
		expected string
	}{
		"hysteresis":         {[]float64{4, 4, 4, 6, 4, 4, 4, 7}, "[3 8]"},
		"too short":          {[]float64{4, 4, 5, 4, 4}, "[]"},
		"flag interrupts":    {[]float64{4, flagged, 4, 4, 4}, "[5]"},
		"NaN interrupts":     {[]float64{4, math.NaN(), 4, 4, 4}, "[5]"},
		"flag clears no one": {[]float64{4, 4, 4, flagged, math.NaN(), 9}, "[3 6]"},
		"lost frame":         {[]float64{4, absent, 4}, "[3]"},
		"gap":                {slices.Concat([]float64{4}, slices.Repeat([]float64{absent}, 10), []float64{4, 4, 4}), "[14]"},
	} {
		for _, batchSize := range []int{1, 2, 100} {
			var state alarmState
			actual, sampleTime := []int64{}, int64(0)
			for batch := range slices.Chunk(test.values, batchSize) {
				var samples series.Points
				var flaggedTimes []int64
				for _, value := range batch {
					if sampleTime += 1e9; value == flagged {
						flaggedTimes = append(flaggedTimes, sampleTime)
					} else if value != absent {
						samples.Times, samples.Values = append(samples.Times, sampleTime), append(samples.Values, value)
					}
				}
				var transitions []transition
				state, transitions = state.applySamples(rule, samples, flaggedTimes)
				for _, change := range transitions {
					actual = append(actual, change.Time/1e9)
				}
			}
			assert.Equal(t, test.expected, fmt.Sprint(actual), "%s in batches of %d", name, batchSize)
		}
	}
}

func TestFlaggedTimesEqualTheFlaggedWords(t *testing.T) {
	const step = int64(maxFlaggedStep)
	random := rand.New(rand.NewPCG(3, 4))
	var words series.Points
	var expected [400]bool
	for index := range int64(len(expected)) {
		if kind := random.IntN(4); kind > 0 { // The others have no word.
			expected[index] = kind > 1
			words.Times, words.Values = append(words.Times, index*step), append(words.Values, []float64{1: 0, 0x8000, 0x2000}[kind])
		}
	}
	var flagged flaggedTimes
	for _, start := range random.Perm(len(words.Times)) {
		flagged.addWords(words.Slice(start, min(start+5, len(words.Times))), 0)
	}
	for index, isFlagged := range expected {
		require.Equal(t, isFlagged, flagged.contains(int64(index)*step), "index=%d", index)
	}
	flagged.addWords(series.Points{}, int64(len(expected))*step)
	require.Empty(t, flagged)
}

func TestIntervalSetCoversWhatWasAdded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var set intervalSet
	var isPending [1000]bool
	for range 2000 {
		start := random.Int64N(990)
		end, isAdded := start+1+random.Int64N(5), random.IntN(3) > 0
		if interval := (series.Interval{Start: start * 1e9, End: end * 1e9}); isAdded {
			set.add(interval)
		} else {
			set.remove(interval)
		}
		for second := start; second < end; second++ {
			isPending[second] = isAdded
		}
		isCovered := make([]bool, len(isPending))
		for index, element := range set {
			require.True(t, index == 0 || set[index-1].End < element.Start)
			for second := element.Start / 1e9; second < element.End/1e9; second++ {
				isCovered[second] = true
			}
		}
		for second := range isPending {
			require.False(t, isPending[second] && !isCovered[second])
		}
	}
	set.add(series.AllTime)
	assert.Equal(t, intervalSet{series.AllTime}, set)
}

func TestTailEqualsStoredPoints(t *testing.T) {
	const period = int64(100 * time.Millisecond)
	random, stream := rand.New(rand.NewPCG(3, 4)), series.Named("a")
	f := newFeed([]*instance{{rule: &Rule{}, readIDs: []series.StreamID{stream.ID}}}, nil)
	stored, cachedCount := map[int64]float64{}, 0
	for step := range int64(5000) {
		timestamp, value := (step-random.Int64N(40)*int64(random.IntN(10)/9))*period, float64(random.IntN(2))
		change := series.Change{Streams: []series.Stream{stream}, Times: []int64{timestamp}, Values: []float64{value}}
		if stored[timestamp] = value; random.IntN(50) == 0 {
			timestamp -= period
			f.applyChanges([]series.Change{change}, func(int, series.Interval) {})
			change = series.Change{Streams: change.Streams, Kind: series.IntervalDeleted, Interval: series.Interval{Start: timestamp, End: timestamp + 1}}
			delete(stored, timestamp)
		}
		var marked series.Interval
		f.applyChanges([]series.Change{change}, func(_ int, interval series.Interval) { marked = interval })
		require.Equal(t, series.Interval{Start: timestamp, End: timestamp + 1}, marked)
		interval := series.Interval{Start: (step - random.Int64N(30)) * period, End: (step + 1) * period}
		if created := f.newJob(0, interval); created.points != nil {
			cachedCount++
			actual, expected := map[int64]float64{}, map[int64]float64{}
			points := created.getPoints(stream.ID, interval)
			for index, pointTime := range points.Times {
				actual[pointTime] = points.Values[index]
			}
			for pointTime := interval.Start; pointTime < interval.End; pointTime += period {
				if value, exists := stored[pointTime]; exists {
					expected[pointTime] = value
				}
			}
			require.Equal(t, expected, actual)
		}
	}
	assert.Greater(t, cachedCount, 1000)
}

func TestQueueSurvivesReopening(t *testing.T) {
	directory := t.TempDir()
	state, err := OpenState(directory, discardingLogger)
	require.NoError(t, err)
	var events []event
	for index := range 600 {
		events = append(events, event{ID: fmt.Sprint(index), Value: []byte("1")})
	}
	require.NoError(t, state.save(nil, map[string][]event{"webhook/r": events}))
	require.NoError(t, state.removeEvents("webhook/r", 300))
	require.NoError(t, state.Close())
	state, err = OpenState(directory, discardingLogger)
	require.NoError(t, err)
	defer state.Close()
	actual, err := state.peekEvents("webhook/r", 200)
	require.NoError(t, err)
	assert.Equal(t, events[300:500], actual)
}

func TestDamagedState(t *testing.T) {
	path, events := filepath.Join(t.TempDir(), stateFileName), slices.Repeat([]event{{ID: "id", Rule: "r", Value: []byte("59.5")}}, 60)
	state, err := OpenState(filepath.Dir(path), discardingLogger)
	require.NoError(t, err)
	require.NoError(t, state.save(nil, map[string][]event{"webhook/r": events}))
	require.NoError(t, state.save(map[string]any{"alarm": alarmState{SampleTime: 1}}, nil))
	require.NoError(t, state.Close())
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	pageSize := os.Getpagesize()
	damages := map[string][]byte{"value": bytes.ReplaceAll(intact, []byte("59.5"), []byte("19.5")), "bucket": bytes.ReplaceAll(intact, []byte("webhook"), []byte("webhoop"))}
	for start := pageSize; start < len(intact); start += pageSize {
		damages[fmt.Sprint("truncated at ", start)] = intact[:start]
		for _, filler := range []byte{0, 0xA5} {
			damages[fmt.Sprint(filler, " at ", start)] = slices.Concat(intact[:start], bytes.Repeat([]byte{filler}, pageSize), intact[start+pageSize:])
		}
	}
	for name, content := range damages {
		path := filepath.Join(t.TempDir(), stateFileName)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		state, err := OpenState(filepath.Dir(path), discardingLogger)
		require.NoError(t, err, name)
		actual, err := state.peekEvents("webhook/r", 100)
		require.NoError(t, err, name)
		if _, err := os.Stat(path + ".damaged"); err == nil {
			assert.Subset(t, events, actual, name)
		} else {
			assert.Equal(t, events, actual, name)
		}
		require.NoError(t, state.Close())
	}
}

func TestDamagedStateKeepsIntactEvents(t *testing.T) {
	path := filepath.Join(t.TempDir(), stateFileName)
	state, err := OpenState(filepath.Dir(path), discardingLogger)
	require.NoError(t, err)
	events := []event{{ID: "delivered", Rule: "r", Value: []byte("1")}, {ID: "first", Rule: "r", Value: []byte("2")}, {ID: "damaged", Rule: "r", Value: []byte("3")}, {ID: "last", Rule: "r", Value: []byte("4")}}
	require.NoError(t, state.save(nil, map[string][]event{"webhook/r": events}))
	require.NoError(t, state.removeEvents("webhook/r", 1))
	require.NoError(t, state.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("damaged"), []byte("DAMAGED")), 0o600))
	state, err = OpenState(filepath.Dir(path), discardingLogger)
	require.NoError(t, err)
	defer state.Close()
	actual, err := state.peekEvents("webhook/r", 10)
	require.NoError(t, err)
	assert.Equal(t, []event{events[1], events[3]}, actual)
}

func TestDamagedPageKeepsTheEventsOfOtherPages(t *testing.T) {
	path, pageSize := filepath.Join(t.TempDir(), stateFileName), os.Getpagesize()
	state, err := OpenState(filepath.Dir(path), discardingLogger)
	require.NoError(t, err)
	var events []event
	for index := range pageSize / 25 {
		events = append(events, event{ID: fmt.Sprintf("event-%04d", index), Rule: "r", Value: []byte("1")})
	}
	require.NoError(t, state.save(nil, map[string][]event{"webhook/r": events}))
	require.NoError(t, state.removeEvents("webhook/r", len(events)/2)) // They remain in free pages.
	events = events[len(events)/2:]
	var pageTypes []string
	require.NoError(t, state.database.View(func(transaction *bbolt.Tx) error {
		for {
			page, err := transaction.Page(len(pageTypes))
			if page == nil {
				return err
			}
			pageTypes = append(pageTypes, page.Type)
		}
	}))
	require.NoError(t, state.Close())
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Subset(t, pageTypes, []string{"freelist", "branch", "free"})
	for index, pageType := range pageTypes {
		content := slices.Clone(intact)
		page := content[index*pageSize : (index+1)*pageSize]
		expected := slices.DeleteFunc(slices.Clone(events), func(queued event) bool { return bytes.Contains(page, []byte(queued.ID)) })
		if pageType == "meta" || pageType == "free" {
			continue
		}
		clear(page)
		path := filepath.Join(t.TempDir(), stateFileName)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		state, err := OpenState(filepath.Dir(path), discardingLogger)
		require.NoError(t, err)
		actual, err := state.peekEvents("webhook/r", len(events))
		require.NoError(t, err)
		assert.Equal(t, expected, actual, "page %d (%s)", index, pageType)
		require.NoError(t, state.Close())
	}
}

func TestAlarmWithWrongClock(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	newProgress := func(lastSample, changed time.Time) *alarmProgress {
		return &alarmProgress{alarm: &instance{rule: &Rule{}}, state: alarmState{SampleTime: lastSample.UnixNano()}, changed: intervalSet{{Start: changed.UnixNano(), End: changed.UnixNano() + 1}}}
	}
	taken, _ := newProgress(now.Add(time.Hour), now).takeInterval(now)
	assert.Equal(t, now.UnixNano()+1, taken.End, "after a step back of the clock")

	taiTime := now.Add(37 * time.Second)
	progress := newProgress(now, taiTime)
	_, exists := progress.takeInterval(now)
	assert.False(t, exists)
	taken, _ = progress.takeInterval(taiTime)
	assert.Equal(t, taiTime.UnixNano()+1, taken.End, "a sample that was ahead of the clock")
}

func TestWebhookBodyIsNotAwaited(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // The context ends with the connection only after this.
		response.(http.Flusher).Flush()
		<-request.Context().Done()
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), webhookTimeout-time.Second)
	defer cancel()
	require.NoError(t, postEvents(ctx, server.URL, nil))
	require.NoError(t, ctx.Err())
}
