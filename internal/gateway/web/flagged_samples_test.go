//go:build e2e

package web_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestExportBesideAQuantityHasTheStoredPoints(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	connection := connectClient(t, cluster.URL(), client.Options{})
	const second, skew = int64(time.Second), int64(300 * time.Microsecond)
	writePoints(t, connection, series.Named("north/V"), []int64{firstTime, firstTime + second, firstTime + 2*second}, []float64{7200, 5500, 7200})
	writePoints(t, connection, series.Named("north/status"), []int64{firstTime + second}, []float64{0x2000})
	writePoints(t, connection, series.Named("south/V"), []int64{firstTime + skew}, []float64{7100})

	page := openTab(t, cluster.Processes(localcluster.RoleNode)[0].HTTPURL)
	page.showStreams("north/V", "south/V")
	page.enterText("#quantity", `double=2 * "north/V"`)
	page.waitForText(".readout", "min 14,?400")
	exported := page.waitForCSVExport(`(?s)^time,.*14400\n.*14400\n$`)
	require.Equal(t, `time,north/V,south/V,double
2020-09-13T12:26:40.000000001Z,7200,,14400
2020-09-13T12:26:40.000300001Z,,7100,
2020-09-13T12:26:41.000000001Z,5500,,
2020-09-13T12:26:42.000000001Z,7200,,14400
`, exported)
	page.waitForText("#export-warning", "omitted the 1 samples that north/status flags")
}

func TestMinimumOfAQuantityIsNotAtAFlaggedSample(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	connection := connectClient(t, cluster.URL(), client.Options{})
	var times []int64
	var values []float64
	for index := range int64(20_000) {
		times, values = append(times, firstTime+index*int64(time.Millisecond)), append(values, 7200)
	}
	values[10_000], values[10_001] = 6000, 5500
	writePoints(t, connection, series.Named("a/V"), times, values)
	writePoints(t, connection, series.Named("a/status"), times[10_001:10_002], []float64{0x2000})

	page := openTab(t, cluster.Processes(localcluster.RoleNode)[0].HTTPURL+
		`/#explorer?quantity=2*"a/V"&start=2020-09-13T12:26:40Z&end=2020-09-13T12:36:41Z`)
	actual := page.waitForValue(`document.querySelector(".readout").innerText`, `12:26:50`)
	require.NotContains(t, actual, "12:26:50.001")
}

// waitForShade waits until the first plot has, or lacks, the color of flagged samples at a fraction of its width.
func (b *tab) waitForShade(fraction float64, expected bool) {
	b.Helper()
	x, y := b.locateInPlot(fraction)
	b.waitForValue(fmt.Sprintf(`canvas = document.querySelector("canvas"), origin = canvas.getBoundingClientRect(),
		canvas.getContext("2d").getImageData(%f - origin.left, %f - origin.top - 20, 5, 40).data
			.some((red, index, data) => index %% 4 === 0 && red - data[index + 2] > 120)`, x, y), fmt.Sprint(expected))
}

func TestFlaggedSamplesAreMarked(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	connection := connectClient(t, cluster.URL(), client.Options{})
	var times []int64
	var values, statuses []float64
	for index := range int64(100_000) { // The second quarter has flagged filler.
		value, status := 60.0, 0.0
		if index/25_000 == 1 {
			value, status = 0, 0x8000
		}
		times, values, statuses = append(times, firstTime+index*int64(time.Millisecond)), append(values, value), append(statuses, status)
	}
	writePoints(t, connection, series.Named("a/f"), times, values)
	writePoints(t, connection, series.Named("a/status"), times, statuses)
	writePoints(t, connection, series.Named("a/V A/B"), times, values)
	formatLink := func(name string, start, end int) string {
		return fmt.Sprintf("%s/#explorer?stream=%s&start=%d&end=%d", cluster.Processes(localcluster.RoleNode)[0].HTTPURL, name, times[start], times[end-1]+1)
	}

	for name, test := range map[string]struct {
		start, end        int
		omitted, included string
	}{
		"Windows": {0, 100_000, "75,000 points, without 25,000", "100,000 points, including 25,000"},
		"Points":  {24_900, 25_100, "100 points, without 100", "200 points, including 100"},
	} {
		t.Run(name, func(t *testing.T) {
			page, flaggedFraction := openTab(t, formatLink("a/f", test.start, test.end)), map[string]float64{"Windows": 0.4, "Points": 0.7}[name]
			page.waitForText(".readout", "^min 60 at .* max 60 .* "+test.omitted+" flagged samples$")
			page.waitForShade(flaggedFraction, true)
			page.waitForShade(0.1, false)
			page.waitForLine(flaggedFraction, false)
			page.click("#show-flagged")
			page.waitForText(".readout", "^min 0 at 2020-09-13 12:27:05.* "+test.included+" flagged samples$")
			page.waitForShade(flaggedFraction, true)
			page.waitForValue("location.hash", "flagged=show")
		})
	}
	t.Run("OnlyFlags", func(t *testing.T) {
		page := openTab(t, formatLink("a/f", 30_000, 40_000))
		page.waitForText(".readout", "^0 points, without 10,000 flagged samples$")
		page.waitForShade(0.5, true)
		page.waitForText("#no-points", "^$")
	})
	t.Run("UncertainStatus", func(t *testing.T) {
		openTab(t, formatLink("a/V+A/B", 0, 100_000)).waitForText("#plot-warning", "may include flagged samples of a/V A/B: a/status flags samples")
	})
}
