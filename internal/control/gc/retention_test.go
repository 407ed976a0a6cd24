//go:build e2e

package gc_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/storage/objectstore/backends"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// The devices have 120 frames a second in the first deviceSeconds of each of these hours before the test. The rules keep the points of the last.
var deviceAges = []time.Duration{72 * time.Hour, 6 * time.Hour, 2 * time.Hour}

const deviceSeconds = 300

// writeDevice returns the streams status, magnitude and angle.
func (c *testCluster) writeDevice(prefix string, hour time.Time) []series.Stream {
	streams := []series.Stream{series.Named(prefix + "status"), series.Named(prefix + "magnitude"), series.Named(prefix + "angle")}
	streams[2].Tags = map[string]string{"unit": "deg"}
	random := rand.New(rand.NewPCG(1, 2))
	for index, stream := range streams {
		var points series.Points
		for _, age := range deviceAges {
			for frame := range int64(120 * deviceSeconds) {
				value := []float64{0, 7200 + 50*random.Float64(), math.Mod(float64(frame)*0.31+random.Float64(), 360) - 180}[index]
				if isFlagged := frame%5000 < 200 || frame%777 == 0; isFlagged && index == 0 {
					value = 0x8000
				} else if index > 0 && frame%1001 == 0 {
					value = math.NaN()
				}
				points.Times, points.Values = append(points.Times, hour.Add(-age).UnixNano()+frame*1e9/120), append(points.Values, float64(float32(value)))
			}
		}
		c.requireNoError(c.writeRun(c.t.Context(), []series.Stream{stream}, points))
	}
	return streams
}

func (c *testCluster) getURL(query string) string {
	return strings.Split(c.URL(), ",")[0] + "/v1/" + query
}

func (c *testCluster) get(format string, arguments ...any) (status int, warnings, body string) {
	response, err := http.Get(c.getURL(fmt.Sprintf(format, arguments...)))
	c.requireNoError(err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	c.requireNoError(err)
	return response.StatusCode, fmt.Sprint(response.Header.Values("Phasordb-Warning"), response.Trailer), string(data)
}

func requireSameWindows(t *testing.T, expected, actual [][]series.Window) {
	t.Helper()
	for stream := range expected {
		require.Len(t, actual[stream], len(expected[stream]))
		for index, a := range actual[stream] {
			b := expected[stream][index]
			require.Equal(t, []any{b.Start, b.Count, b.NonFinite}, []any{a.Start, a.Count, a.NonFinite})
			require.InDeltaSlice(t, []float64{b.Min, b.Max, b.Mean, b.StdDev}, []float64{a.Min, a.Max, a.Mean, a.StdDev}, 1e-7, "stream %d, window %d", stream, index)
		}
	}
}

func TestRetentionRules(t *testing.T) {
	c, ctx, hour := startCluster(t), t.Context(), time.Now().Truncate(time.Hour)
	streams := slices.Concat(c.writeDevice("dist/a/", hour), c.writeDevice("dist/b::", hour))
	ids, exempt := series.ListIDs(streams), series.ListIDs(c.writeDevice("dist/exempt/", hour))
	const periodPoints = 120 * deviceSeconds
	start, end := hour.Add(-deviceAges[0]).UnixNano(), hour.UnixNano()
	readWindows := func(connection *client.Client) (windows [][]series.Window) {
		for _, width := range []time.Duration{time.Second, 7 * time.Second, time.Minute, 72 * time.Hour} {
			for _, view := range []*client.Client{connection, connection.WithFlaggedSamples(), connection.WithArithmeticMeans()} {
				results, err := view.WindowsMany(ctx, ids, series.Interval{Start: start, End: end}, width)
				require.NoError(t, err)
				windows = append(windows, results...)
			}
		}
		return windows
	}
	waitForPoints := func(periodCount uint64) {
		c.waitForVerification(func(result *client.Verification) bool { return result.PointCount == periodCount*periodPoints })
	}
	readCircularMeans := func() (means []float64) {
		for _, name := range []string{"dist/a/angle", "dist/b::angle"} {
			_, warnings, body := c.get("windows?stream=%s&width=1m&mean=circular", name)
			require.NotContains(t, warnings, "expired")
			var result struct{ Mean []float64 }
			require.NoError(t, json.Unmarshal([]byte(body), &result))
			require.Len(t, result.Mean, 15, body)
			means = append(means, result.Mean...)
		}
		return means
	}
	expected, expectedMeans := readWindows(c.client), readCircularMeans()
	rule := []string{"set", "--prefix", "dist/", "--raw", "4h", "--statistics", "1s:10y"}
	c.requireOutput("forever", "retention", "set", "--prefix", "dist/exempt/", "--raw", "forever")

	t.Run("DryRun", func(t *testing.T) {
		output, err := c.runCommand("retention", append(rule, "--dry-run")...)
		require.NoError(t, err)
		require.Contains(t, output, "applies to 6 streams, of which 4 have data that is too old")
		require.Regexp(t, `"dist/b::angle" +72\d\d\d +\d+ kB`, output)
		for _, refused := range [][]string{rule, {"set", "--raw", "4h"}, {"set", "--prefix", "a", "--raw", "0"}, {"remove", "--prefix", "unknown"},
			{"set", "--prefix", "a", "--raw", "1h", "--statistics", "7s:1y"}, {"set", "--prefix", "a", "--raw", "1h", "--statistics", "1s"}} {
			_, err := c.runCommand("retention", refused...)
			require.Error(t, err, refused)
		}
		waitForPoints(27)
	})
	c.requireOutput("", "snapshot", "create", "before")
	c.requireOutput("1s:3650d", "retention", append(rule, "--yes")...)
	waitForPoints(19)

	t.Run("SameWindows", func(t *testing.T) {
		observed := c.client.WithExpiryObserver(func(id series.StreamID, _ int64) { t.Errorf("the windows of %s are incomplete", id) })
		requireSameWindows(t, expected, readWindows(observed))
		require.InDeltaSlice(t, expectedMeans, readCircularMeans(), 1e-7)
		for _, name := range []string{"dist/a/magnitude", "dist/b::magnitude"} {
			status, warnings, body := c.get("windows?stream=%s&max_windows=500&exclude_status=none", name)
			require.Equal(t, http.StatusOK, status, body)
			require.NotContains(t, warnings, "expired")
			var result struct {
				Count     []int
				NonFinite []int `json:"non_finite"`
			}
			require.NoError(t, json.Unmarshal([]byte(body), &result))
			total := 0
			for _, count := range slices.Concat(result.Count, result.NonFinite) {
				total += count
			}
			require.Equal(t, 3*periodPoints, total, body)
		}
	})
	t.Run("NoSilentOmission", func(t *testing.T) {
		for _, name := range []string{"dist/a/", "dist/b::"} {
			for _, query := range []string{"raw?stream=%sangle", "raw?stream=%sangle&format=csv", "batch/raw?prefix=%s&format=arrow", "join?prefix=%s&format=parquet",
				"raw?stream=%sangle&rate=10", "raw?stream=%sangle&run=00000000000000000000000000000000", "completeness?prefix=%s&rate=120",
				"excursions?stream=%smagnitude&above=7249.9", "conflicts?prefix=%s",
				"events?stream=%smagnitude&above=7249.9", "quality?prefix=%s&rate=120",
				`windows?quantity=2*"%smagnitude"&width=1s`, "aggregate?stream=%smagnitude"} {
				query = fmt.Sprintf(query, name)
				status, warnings, body := c.get("%s&start=%d&end=%d", query, start, end)
				require.Equal(t, http.StatusOK, status, "%s: %.300s", query, body)
				require.Contains(t, warnings, "expired", query)
				_, warnings, _ = c.get("%s&start=%d&end=%d", query, hour.Add(-3*time.Hour).UnixNano(), end)
				require.NotContains(t, warnings, "expired", query)
			}
			_, warnings, _ := c.get("completeness?prefix=%s&rate=120", name)
			require.Contains(t, warnings, "expired")
			for parameters, expectsWarning := range map[string]bool{"": true, "&width=1s": false} {
				response, err := http.Post(c.getURL("scans?prefix="+name+parameters), "", nil)
				require.NoError(t, err)
				var scan struct{ Snapshot string }
				require.NoError(t, errors.Join(json.NewDecoder(response.Body).Decode(&scan), response.Body.Close()))
				require.Equal(t, expectsWarning, strings.Contains(response.Header.Get("Phasordb-Warning"), "expired"), parameters)
				require.NoError(t, c.client.DeleteSnapshot(ctx, scan.Snapshot))
			}
			_, warnings, _ = c.get("nearest?stream=%sangle&time=%d", name, start)
			require.Contains(t, warnings, "expired")
			_, warnings, _ = c.get("latest?stream=%sangle", name)
			require.NotContains(t, warnings, "expired")
			for _, refused := range []string{fmt.Sprint("width=500ms&start=", start), fmt.Sprint("width=1s&start=", start+1e8), fmt.Sprint("width=1s&exclude_status=0x8001&start=", start)} {
				status, _, body := c.get("windows?stream=%smagnitude&%s&end=%d", name, refused, end)
				require.Equal(t, http.StatusBadRequest, status, refused)
				require.Contains(t, body, "expired")
			}
		}
	})
	t.Run("ScanRawWarns", func(t *testing.T) {
		var warnings []series.Warning
		for part, err := range c.client.ScanRaw(ctx, ids, series.AllTime) {
			require.NoError(t, err)
			warnings = append(warnings, part.Warnings...)
		}
		require.Len(t, warnings, 1)
		require.Equal(t, []any{series.WarningExpired, uint64(4)}, []any{warnings[0].Code, warnings[0].Count})
	})
	t.Run("ScanExcursionsWarns", func(t *testing.T) {
		var codes []series.WarningCode
		for part, err := range c.client.ScanExcursions(ctx, ids, series.AllTime, series.Threshold{Value: 1e9}) {
			require.NoError(t, err)
			for _, warning := range part.Warnings {
				codes = append(codes, warning.Code)
			}
		}
		require.Contains(t, codes, series.WarningExpired)
	})
	t.Run("SnapshotKeepsPoints", func(t *testing.T) {
		_, warnings, body := c.get("completeness?stream=dist/a/angle&rate=120&snapshot=before&exclude_status=none&start=%d&end=%d", start, end)
		require.NotContains(t, warnings, "expired")
		require.Contains(t, body, fmt.Sprint(3*periodPoints))
		c.requireOutput("", "snapshot", "delete", "before")
		c.waitUntilCompact(19 * periodPoints)
	})
	t.Run("RepeatedWritesCountOnce", func(t *testing.T) {
		c.writeDevice("dist/a/", hour)
		c.requireOutput("", "snapshot", "create", "flushed", "--prefix", "dist/a/") // It flushes the nodes.
		waitForPoints(19)
		requireSameWindows(t, expected, readWindows(c.client))
	})
	t.Run("Backup", func(t *testing.T) {
		destination := localcluster.FileURL(t.TempDir())
		objects, err := backends.Open(ctx, destination)
		require.NoError(t, err)
		for isRewritten := true; isRewritten; { // A compaction can replace the roots that a backup has copied.
			before := c.LoadConfigStore(ctx).Snapshot().Ranges
			c.requireOutput("", "backup-data", destination)
			isRewritten = !slices.EqualFunc(before, c.LoadConfigStore(ctx).Snapshot().Ranges, func(a, b *cluster.Range) bool { return bytes.Equal(a.Root, b.Root) })
			var verification tree.Verification
			for _, record := range before {
				require.NoError(t, tree.NewStore(objects, 0).VerifyRange(ctx, record.Index, record.Root, &verification))
			}
			require.True(t, isRewritten || len(verification.Damages) == 0, "%v", verification.Damages)
		}
	})
	t.Run("Undo", func(t *testing.T) {
		c.requireOutput("", "delete", "dist/a/angle", "--all")
		windows, err := c.client.Windows(ctx, ids[2], series.Interval{Start: start, End: end}, time.Minute)
		require.NoError(t, err)
		require.Empty(t, windows)
		c.requireOutput("", "deletions", "undo", "dist/a/angle")
		requireSameWindows(t, expected, readWindows(c.client))
	})
	t.Run("StatisticsExpire", func(t *testing.T) {
		c.requireOutput("1s:1d", "retention", "set", "--prefix", "dist/", "--raw", "4h", "--statistics", "1s:1d", "--yes")
		waitForPoints(17)
		require.Eventually(t, func() bool {
			windows, err := c.client.WithExpiryObserver(func(series.StreamID, int64) {}).Windows(ctx, ids[1], series.Interval{Start: start, End: end}, time.Hour)
			return err == nil && len(windows) == 2
		}, waitTimeout, 100*time.Millisecond)
		_, warnings, _ := c.get("windows?stream=dist/a/magnitude&width=1h")
		require.Contains(t, warnings, "expired")
		points, err := c.client.Raw(ctx, exempt[1], series.AllTime)
		require.NoError(t, err)
		require.Len(t, points.Times, 3*periodPoints)
	})
	t.Run("UnknownOrExpiredStatus", func(t *testing.T) {
		old := hour.Add(-deviceAges[1]).UnixNano()
		magnitude, status := series.Named("dist/c/magnitude"), series.Named("dist/c/status")
		require.NoError(t, c.writeRun(ctx, []series.Stream{magnitude}, series.Points{Times: []int64{old, old + 1}, Values: []float64{1, 2}}))
		c.requireOutput("", "snapshot", "create", "flushed-again", "--prefix", "dist/c/")
		waitForPoints(17)
		require.NoError(t, c.writeRun(ctx, []series.Stream{status}, series.Points{Times: []int64{old}, Values: []float64{0x8000}}))
		_, err := c.client.Windows(ctx, magnitude.ID, series.Interval{Start: old, End: end}, time.Second)
		require.ErrorContains(t, err, "status words have changed")

		c.requireOutput("", "retention", "set", "--prefix", status.Name, "--raw", "1h", "--yes")
		require.Eventually(t, func() bool {
			_, warnings, _ := c.get("windows?stream=%s&width=1s&start=%d", magnitude.Name, old)
			return strings.Contains(warnings, "expired") && strings.Contains(warnings, status.Name)
		}, waitTimeout, 100*time.Millisecond)
		c.requireOutput("Retention is off", "retention", "off")
	})
}

// The node has the default flush interval, so a correction and a deletion are still buffered when the rule is set.
func TestRuleAfterCorrections(t *testing.T) {
	ctx, start := t.Context(), time.Now().Add(-72*time.Hour).Truncate(24*time.Hour).UnixNano()
	c, nextHour := &testCluster{t: t, Cluster: clustertest.Start(t, localcluster.Config{NodeCount: 1, RangeCount: 2})}, start+int64(time.Hour)
	c.client = c.ConnectClient(ctx)
	c.writer = c.client.NewWriter(client.WriterOptions{RetryTimeout: waitTimeout})
	voltage, status := series.Named("old/V"), series.Named("old/status")
	voltage.Tags = map[string]string{"unit": "V", "scale": "-2"}
	write := func(stream series.Stream, times []int64, values ...float64) {
		require.NoError(t, c.writeRun(ctx, []series.Stream{stream}, series.Points{Times: times, Values: values}))
	}
	write(voltage, []int64{start, start + 1, start + 2, start + 3, nextHour}, 1, 100, 100, 3, 2)
	statusSet, err := c.writer.NewStreamSet([]series.Stream{status})
	require.NoError(t, err)
	runs := []series.RunID{series.MakeRunID(1, 1), series.MakeRunID(2, 2)}
	for index, run := range runs {
		ack, err := statusSet.WriteRun(ctx, run, []int64{start}, []float64{float64(index)})
		require.NoError(t, err)
		require.NoError(t, ack.Wait(ctx))
	}
	c.requireOutput("", "snapshot", "create", "backfill", "--prefix", "old/") // It flushes the nodes.
	write(voltage, []int64{start + 1}, 2)
	c.requireOutput("", "delete", voltage.Name, "--start", fmt.Sprint(start+2), "--end", fmt.Sprint(start+3))
	queries := []string{"windows?stream=old/V&width=1h", "windows?stream=old/V&width=1d", "aggregate?stream=old/V&width=1h"}
	readBodies := func() (bodies []string) {
		for _, query := range queries {
			_, warnings, body := c.get("%s", query)
			require.NotContains(t, warnings, "expired", query)
			bodies = append(bodies, body)
		}
		return bodies
	}
	expected := readBodies()
	require.Contains(t, expected[2], `"min":[-6,-4]`)
	c.requireOutput("", "retention", "set", "--prefix", "old/", "--raw", "1h", "--statistics", "1h:1y", "--yes")
	require.Eventually(t, func() bool {
		points, err := c.client.Raw(ctx, voltage.ID, series.AllTime)
		return err == nil && len(points.Times) == 0
	}, waitTimeout, 100*time.Millisecond)
	require.Equal(t, expected, readBodies())

	_, warnings, _ := c.get("quality?stream=old/V")
	require.Contains(t, warnings, "expired", "the last point has expired")

	_, err = c.client.PreferRun(ctx, []series.StreamID{voltage.ID, status.ID}, series.AllTime, runs[1])
	require.ErrorContains(t, err, "have expired", "only the status stream would change")

	write(status, []int64{nextHour}, 0)
	require.Equal(t, expected, readBodies(), "a late word that flags nothing")
	write(status, []int64{nextHour}, 0x8000)
	_, _, body := c.get("%s", queries[0])
	require.Contains(t, body, "status words have changed")
}

func TestStatusWordsAfterAnExpiry(t *testing.T) {
	const flagged = 0x8000
	c, ctx, start := startCluster(t), t.Context(), time.Now().Add(-72*time.Hour).Truncate(time.Hour).UnixNano()
	absent := math.NaN()
	tests := map[string]struct {
		values, words, lateWords []float64
		expectedCount            uint64 // 0 stands for a refusal.
	}{
		"a flag in a gap":        {[]float64{1, 2, 3}, []float64{0, absent, 0}, []float64{absent, flagged}, 0},
		"a flag replaces a word": {[]float64{1, 2, 3}, []float64{flagged, 0, 0}, []float64{absent, flagged}, 0},
		"a word replaces a flag": {[]float64{1, 2, 3}, []float64{flagged, flagged, 0}, []float64{0}, 0},
		"all words are flags":    {[]float64{1, 2, 3}, []float64{0, 0, 0}, []float64{flagged, flagged, flagged}, 0},
		"a good word in a gap":   {[]float64{1, 2, 3}, []float64{flagged, absent, 0}, []float64{absent, 0}, 2},
		"repeated words":         {[]float64{1, 2, 3}, []float64{flagged, 0, 0}, []float64{flagged, 0, 0}, 2},
		"a flag without a value": {[]float64{1, absent, 3}, []float64{0, flagged, 0}, []float64{0}, 2},
		"a moved flag":           {[]float64{1, 2, 3}, []float64{flagged, 0, 0}, []float64{0, 0, flagged}, 0},
	}
	write := func(name string, values []float64) {
		var points series.Points
		for index, value := range values {
			if !math.IsNaN(value) {
				points.Times, points.Values = append(points.Times, start+int64(index)), append(points.Values, value)
			}
		}
		require.NoError(t, c.writeRun(ctx, []series.Stream{series.Named(name)}, points))
	}
	for name, test := range tests {
		write(name+"/status", test.words)
		write(name+"/V", test.values)
	}
	c.requireOutput("", "retention", "set", "--prefix", "", "--raw", "1h", "--statistics", "1s:1y", "--yes")
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			id := series.IDFromName(name + "/V")
			require.Eventually(t, func() bool {
				points, err := c.client.Raw(ctx, id, series.AllTime)
				return err == nil && len(points.Times) == 0
			}, waitTimeout, 100*time.Millisecond)
			write(name+"/status", test.lateWords)
			windows, err := c.client.Windows(ctx, id, series.Interval{Start: start, End: start + int64(time.Hour)}, time.Minute)
			if test.expectedCount == 0 {
				require.ErrorContains(t, err, "status words have changed")
				return
			}
			require.NoError(t, err)
			require.Equal(t, test.expectedCount, windows[0].Count)
		})
	}
}
