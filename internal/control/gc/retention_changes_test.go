//go:build e2e

package gc_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// expiryFixture has an hour that is three days old, and whose samples are a second apart.
type expiryFixture struct {
	*testCluster
	hour series.Interval
}

// writeSamples writes one value for each second from the start of the hour on.
func (f *expiryFixture) writeSamples(t *testing.T, stream series.Stream, values ...float64) {
	points := series.Points{Values: values}
	for index := range values {
		points.Times = append(points.Times, f.hour.Start+int64(index)*int64(time.Second))
	}
	require.NoError(t, f.writeRun(t.Context(), []series.Stream{stream}, points))
}

// setRule flushes, and so makes all written points expire in the next pass.
func (f *expiryFixture) setRule(t *testing.T, rule series.RetentionRule) {
	_, err := f.client.PreviewRetentionRule(t.Context(), rule, false)
	require.NoError(t, err)
	require.NoError(t, f.client.SetRetentionRule(t.Context(), rule))
}

func (f *expiryFixture) waitForExpiry(t *testing.T, stream series.Stream) {
	t.Helper()
	require.Eventually(t, func() bool {
		points, err := f.client.Raw(t.Context(), stream.ID, series.AllTime)
		return err == nil && len(points.Times) == 0
	}, waitTimeout, 100*time.Millisecond)
}

func newSummarizingRule(prefix string) series.RetentionRule {
	return series.RetentionRule{Prefix: prefix, RawAge: time.Hour, StatisticsWidth: time.Minute}
}

func TestChangesOfRetention(t *testing.T) {
	start := time.Now().Add(-72 * time.Hour).Truncate(time.Hour)
	f := &expiryFixture{startCluster(t), series.Interval{Start: start.UnixNano(), End: start.Add(time.Hour).UnixNano()}}
	t.Run("RemovalPredictsUnnamedStreams", f.testRemovalPredictsUnnamedStreams)
	t.Run("FlagsAfterAnEarlierRule", f.testFlagsAfterAnEarlierRule)
	t.Run("OpenEndWarns", f.testOpenEndWarns)
	t.Run("GoClientReportsExpiry", f.testGoClientReportsExpiry)
	t.Run("TaggedStatusStreamKeepsWords", f.testTaggedStatusStreamKeepsWords)
	t.Run("MissingWordsWarn", f.testMissingWordsWarn)
	t.Run("MissingWordsAmongOthers", f.testMissingWordsAmongOthers)
	t.Run("MissingWordsOfASparserStream", f.testMissingWordsOfASparserStream)
	t.Run("ShiftedWordsInTheBuffer", f.testShiftedWordsInTheBuffer)
	t.Run("ShiftedWordsOfKeptWindows", f.testShiftedWordsOfKeptWindows)
	t.Run("PartlyDeletedWordsOfAKeptWindow", f.testPartlyDeletedWordsOfAKeptWindow)
	t.Run("KeptStatisticsReportConflicts", f.testKeptStatisticsReportConflicts)
	t.Run("DeletionWithinAKeptWindow", f.testDeletionWithinAKeptWindow)
}

func (f *expiryFixture) testRemovalPredictsUnnamedStreams(t *testing.T) {
	id := series.StreamID{1}
	unnamed := series.Stream{ID: id, Name: id.String()}
	f.writeSamples(t, unnamed, 1, 2)
	f.setRule(t, series.RetentionRule{Prefix: "evidence/"})
	f.setRule(t, series.RetentionRule{RawAge: time.Hour})
	preview, err := f.client.PreviewRetentionRule(t.Context(), series.RetentionRule{Prefix: "evidence/"}, true)
	require.NoError(t, err)
	require.NoError(t, f.client.RemoveRetentionRule(t.Context(), "evidence/"))
	f.waitForExpiry(t, unnamed)
	require.NoError(t, f.client.SetRetention(t.Context(), 0))
	require.EqualValues(t, 2, preview.Total.PointCount)
}

func (f *expiryFixture) testFlagsAfterAnEarlierRule(t *testing.T) {
	status, voltage := series.Named("earlier/status"), series.Named("earlier/V")
	f.writeSamples(t, status, 0)
	f.setRule(t, series.RetentionRule{Prefix: "earlier/", RawAge: time.Hour})
	f.waitForExpiry(t, status)
	f.setRule(t, newSummarizingRule("earlier/"))
	f.writeSamples(t, status, 0, 0x8000, 0)
	f.writeSamples(t, voltage, 7200, 0, 7200)
	f.waitForExpiry(t, voltage)
	_, _, body := f.get("windows?stream=%s&width=1h&start=%d&end=%d", voltage.Name, f.hour.Start, f.hour.End)
	require.Contains(t, body, `"min":[7200]`)
}

func (f *expiryFixture) testOpenEndWarns(t *testing.T) {
	voltage := series.Named("retired/V")
	f.writeSamples(t, voltage, 1, 2)
	f.setRule(t, series.RetentionRule{Prefix: "retired/", RawAge: time.Hour})
	f.waitForExpiry(t, voltage)
	for _, query := range []string{"windows?max_windows=10", "aggregate?max_windows=10", "completeness?rate=1"} {
		_, warnings, _ := f.get("%s&stream=%s&start=%d", query, voltage.Name, f.hour.Start)
		require.Contains(t, warnings, "expired", query)
	}
}

func (f *expiryFixture) testGoClientReportsExpiry(t *testing.T) {
	ctx, voltage := t.Context(), series.Named("go/V")
	f.writeSamples(t, voltage, 1, 2)
	f.setRule(t, series.RetentionRule{Prefix: "go/", RawAge: time.Hour})
	f.waitForExpiry(t, voltage)
	ids, threshold := []series.StreamID{voltage.ID}, series.Threshold{Value: 1}
	getError := func(_ any, err error) error { return err }
	listErrors := func(c *client.Client) []error {
		var joinError error
		for _, err := range c.Join(ctx, ids, f.hour, 0) {
			joinError = cmp.Or(joinError, err)
		}
		return []error{joinError, getError(c.Raw(ctx, voltage.ID, f.hour)), getError(c.WithoutFlaggedSamples().Raw(ctx, voltage.ID, f.hour)),
			getError(c.Windows(ctx, voltage.ID, f.hour, time.Minute)), getError(c.Nearest(ctx, ids, f.hour.Start, series.Forward)),
			getError(c.Completeness(ctx, ids, f.hour, 1, 0)), getError(c.Excursions(ctx, ids, f.hour, threshold)), getError(c.Conflicts(ctx, ids, f.hour))}
	}
	for index, err := range listErrors(f.client) {
		require.ErrorContains(t, err, "has expired", "query %d", index)
	}
	require.NoError(t, cmp.Or(listErrors(f.client.WithExpiryObserver(func(series.StreamID, int64) {}))...))
	_, eventWarnings, err := f.client.FindEvents(ctx, ids, f.hour, series.EventSearch{Threshold: threshold})
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(eventWarnings), series.WarningExpired)
	_, qualityWarnings, err := f.client.CheckQuality(ctx, ids, f.hour, series.QualityCheck{})
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(qualityWarnings), series.WarningExpired)
}

func (f *expiryFixture) testTaggedStatusStreamKeepsWords(t *testing.T) {
	words, voltage := series.Named("tagged/quality"), series.Named("tagged/V")
	voltage.Tags = map[string]string{"status_stream": words.Name}
	f.writeSamples(t, words, 0, 0x8000, 0)
	f.writeSamples(t, voltage, 7200, 0, 7200)
	preview, err := f.client.PreviewRetentionRule(t.Context(), newSummarizingRule("tagged/"), false)
	require.NoError(t, err)
	require.EqualValues(t, 1, preview.ExpiringStreamCount)
	f.setRule(t, newSummarizingRule("tagged/"))
	f.waitForExpiry(t, voltage)
	windows, err := f.client.Windows(t.Context(), voltage.ID, f.hour, time.Hour)
	require.NoError(t, err)
	require.EqualValues(t, 2, windows[0].Count)
}

func (f *expiryFixture) testMissingWordsWarn(t *testing.T) {
	for _, prefix := range []string{"words/a/", "words/b::"} {
		status, voltage := series.Named(prefix+"status"), series.Named(prefix+"V")
		requireWarning := func(kind string, expectsWarning bool) {
			t.Helper()
			code, warnings, body := f.get("%s&stream=%s&start=%d&end=%d", kind, voltage.Name, f.hour.Start, f.hour.End)
			require.Equal(t, 200, code, body)
			require.Equal(t, expectsWarning, strings.Contains(warnings, "has no status words"), "%s of %s: %s", kind, voltage.Name, warnings)
		}
		f.writeSamples(t, status, 0)
		f.writeSamples(t, voltage, 7200, 0, 7200)
		for _, kind := range []string{"windows?width=1h", "excursions?below=10", "completeness?rate=1"} {
			requireWarning(kind, true)
		}
		f.writeSamples(t, status, 0, 0x8000, 0)
		f.setRule(t, newSummarizingRule(prefix))
		f.waitForExpiry(t, voltage)
		requireWarning("windows?width=1h", false)
		flaggedTime := f.hour.Start + int64(time.Second)
		ack, err := f.writer.DeleteInterval(t.Context(), status, series.Interval{Start: flaggedTime, End: flaggedTime + 1})
		require.NoError(t, err)
		require.NoError(t, ack.Wait(t.Context()))
		requireWarning("windows?width=1h", true)
	}
}

// testMissingWordsAmongOthers has a sample without a word between two that have one. A future time counts as the last minute, however slow the test is.
func (f *expiryFixture) testMissingWordsAmongOthers(t *testing.T) {
	for name, test := range map[string]struct {
		start       int64
		wordOffsets []int64
	}{"recent": {time.Now().Add(time.Hour).UnixNano(), []int64{0, 2}}, "unpaired": {f.hour.Start, []int64{0, 2, 3}}, "more": {f.hour.Start, []int64{0, 2, 3, 4}}} {
		words := series.Points{Values: make([]float64, len(test.wordOffsets))}
		for _, offset := range test.wordOffsets {
			words.Times = append(words.Times, test.start+offset)
		}
		samples := series.Points{Times: []int64{test.start, test.start + 1, test.start + 2}, Values: []float64{7200, 0, 7200}}
		require.NoError(t, f.writeRun(t.Context(), []series.Stream{series.Named(name + "/status")}, words))
		require.NoError(t, f.writeRun(t.Context(), []series.Stream{series.Named(name + "/V")}, samples))
		code, warnings, body := f.get("windows?width=1h&stream=%s/V&start=%d&end=%d", name, test.start, test.start+5)
		require.Equal(t, 200, code, body)
		require.Contains(t, warnings, "has no status words", name)
	}
}

// writeRegularZeros writes pointCount points that are 20 ms apart.
func (f *expiryFixture) writeRegularZeros(t *testing.T, stream series.Stream, start int64, pointCount int) {
	points := series.Points{Values: make([]float64, pointCount)}
	for index := range pointCount {
		points.Times = append(points.Times, start+int64(index)*int64(20*time.Millisecond))
	}
	require.NoError(t, f.writeRun(t.Context(), []series.Stream{stream}, points))
}

func (f *expiryFixture) fetchWindowWarnings(t *testing.T, stream series.Stream) string {
	code, warnings, body := f.get("windows?width=1h&stream=%s&start=%d&end=%d", stream.Name, f.hour.Start, f.hour.End)
	require.Equal(t, 200, code, body)
	return warnings
}

// Each stream has 100,000 words, and lacks the first 50 samples.
func (f *expiryFixture) testMissingWordsOfASparserStream(t *testing.T) {
	for prefix, expires := range map[string]bool{"sparser/a/": false, "sparser/b::": false, "sparser/c/": true, "sparser/d::": true} {
		status, voltage := series.Named(prefix+"status"), series.Named(prefix+"V")
		f.writeRegularZeros(t, status, f.hour.Start, 100_000)
		f.writeRegularZeros(t, voltage, f.hour.Start+int64(time.Second), 99_950)
		if expires {
			f.setRule(t, newSummarizingRule(prefix))
			f.waitForExpiry(t, voltage)
		}
		require.NotContains(t, f.fetchWindowWarnings(t, voltage), "flagged", prefix)
		deletedTime := f.hour.Start + int64(30*time.Second)
		ack, err := f.writer.DeleteInterval(t.Context(), status, series.Interval{Start: deletedTime, End: deletedTime + 1})
		require.NoError(t, err)
		require.NoError(t, ack.Wait(t.Context()))
		require.Contains(t, f.fetchWindowWarnings(t, voltage), "has no status words for at least 1 ", prefix)
	}
}

func (f *expiryFixture) testShiftedWordsInTheBuffer(t *testing.T) {
	voltage := series.Named("shifted/V")
	f.writeRegularZeros(t, series.Named("shifted/status"), f.hour.Start, 10_000)
	f.writeRegularZeros(t, voltage, f.hour.Start+1, 10_000)
	require.Contains(t, f.fetchWindowWarnings(t, voltage), "has no status words")
}

// Each stream has as many samples as words. The words of "complete" have the times of the samples.
func (f *expiryFixture) testShiftedWordsOfKeptWindows(t *testing.T) {
	tests := map[string]struct {
		pointCount int
		shift      time.Duration
	}{"complete/short/": {10_000, 0}, "complete/long::": {100_000, 0}, "shifted/short::": {10_000, 1}, "shifted/long/": {100_000, time.Second}}
	for prefix, test := range tests {
		f.writeRegularZeros(t, series.Named("equal/"+prefix+"status"), f.hour.Start+int64(test.shift), test.pointCount)
		f.writeRegularZeros(t, series.Named("equal/"+prefix+"V"), f.hour.Start, test.pointCount)
	}
	f.setRule(t, newSummarizingRule("equal/"))
	for prefix, test := range tests {
		voltage := series.Named("equal/" + prefix + "V")
		f.waitForExpiry(t, voltage)
		warnings := f.fetchWindowWarnings(t, voltage)
		require.Equal(t, test.shift != 0, strings.Contains(warnings, "may include flagged"), "%s: %s", prefix, warnings)
	}
}

func (f *expiryFixture) testPartlyDeletedWordsOfAKeptWindow(t *testing.T) {
	status, voltage := series.Named("partly/status"), series.Named("partly/V")
	f.writeSamples(t, status, 0x8000, 0, 0x8000)
	f.writeSamples(t, voltage, 7200, 7200, 0)
	f.setRule(t, newSummarizingRule("partly/"))
	f.waitForExpiry(t, voltage)
	ack, err := f.writer.DeleteInterval(t.Context(), status, series.Interval{Start: f.hour.Start, End: f.hour.Start + 1})
	require.NoError(t, err)
	require.NoError(t, ack.Wait(t.Context()))
	code, _, body := f.get("windows?width=1h&stream=%s&start=%d&end=%d", voltage.Name, f.hour.Start, f.hour.End)
	require.Equal(t, 400, code, body)
	require.Contains(t, body, "status words have changed")
}

func (f *expiryFixture) testDeletionWithinAKeptWindow(t *testing.T) {
	voltage := series.Named("deleted/V")
	f.writeSamples(t, voltage, make([]float64, 180)...)
	f.setRule(t, newSummarizingRule("deleted/"))
	deleteSeconds := func(start, end time.Duration) error {
		ack, err := f.writer.DeleteInterval(t.Context(), voltage, series.Interval{Start: f.hour.Start + int64(start*time.Second), End: f.hour.Start + int64(end*time.Second)})
		require.NoError(t, err)
		return ack.Wait(t.Context())
	}
	require.ErrorContains(t, deleteSeconds(70, 71), "multiples of 1m0s", "the points are due, or have expired")
	f.waitForExpiry(t, voltage)
	require.NoError(t, f.client.SetRetention(t.Context(), 0))
	for _, refused := range [][2]time.Duration{{70, 71}, {60, 61}, {119, 120}} {
		err := deleteSeconds(refused[0], refused[1])
		require.True(t, series.HasCode(err, series.CodeInvalid), "%d: %v", refused, err)
	}
	require.NoError(t, deleteSeconds(-5, 60))
	windows, err := f.client.Windows(t.Context(), voltage.ID, f.hour, time.Hour)
	require.NoError(t, err)
	require.EqualValues(t, 120, windows[0].Count)
}

// The second of three minutes has a conflict, and the third has two equal versions.
func (f *expiryFixture) testKeptStatisticsReportConflicts(t *testing.T) {
	minute := int64(time.Minute)
	times := []int64{f.hour.Start, f.hour.Start + minute, f.hour.Start + 2*minute}
	for _, prefix := range []string{"conflicting/a/", "conflicting/b::"} {
		voltage := series.Named(prefix + "V")
		clustertest.WriteRun(t, f.client, series.MakeRunID(1, 1), voltage.Name, times, []float64{1, 2, 3})
		clustertest.WriteRun(t, f.client, series.MakeRunID(2, 2), voltage.Name, times[1:], []float64{9, 3})
		f.setRule(t, newSummarizingRule(prefix))
		f.waitForExpiry(t, voltage)
		for interval, expectsWarning := range map[series.Interval]bool{
			f.hour: true, {Start: times[1], End: times[2]}: true, {Start: times[0], End: times[1]}: false, {Start: times[2], End: f.hour.End}: false,
		} {
			for _, query := range []string{"windows?width=1m", "windows?width=1h", "aggregate?width=1m"} {
				code, warnings, body := f.get("%s&stream=%s&start=%d&end=%d", query, voltage.Name, interval.Start, interval.End)
				require.Equal(t, 200, code, body)
				require.Equal(t, expectsWarning, strings.Contains(warnings+body, "conflicting values"), "%s of %s in %v", query, voltage.Name, interval)
			}
		}
	}
}
