//go:build e2e

package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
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
