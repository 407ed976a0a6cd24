//go:build e2e

package web_test

import (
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
