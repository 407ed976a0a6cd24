//go:build e2e

package web_test

import (
	"testing"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestQuantityIsPlottedLinkedAndExported(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	var times []int64
	var angles []float64
	for index := range int64(10_000) {
		times = append(times, firstTime+index*int64(time.Second))
		angles = append(angles, float64(index%360))
	}
	writePoints(t, connectClient(t, cluster.URL(), client.Options{}), series.Named("site/phase"), times, angles)

	page := openTab(t, cluster.Processes(localcluster.RoleNode)[0].HTTPURL)
	page.waitForText("#search-summary", "^1 stream$")
	page.enterText("#quantity", `unwrap("site/phase")`)
	page.waitForText("#explorer-error", "expected deg or rad")
	page.enterText("#quantity", `drift=unwrap(deg("site/phase"))`)
	page.waitForText(".legend .name", "^drift$")
	const readout = `min 0 .* max 9,?999 .* 10,000 points`
	page.waitForText(".readout", readout)

	linked := openTab(t, page.waitForValue("location.href", "quantity=drift.*start="))
	linked.waitForText(".readout", readout)
	linked.click("#zoom-in")
	linked.click("#zoom-in")
	linked.waitForText("#resolution", "single points$")
	linked.waitForCSVExport(`(?s)^time,drift\n.*Z,360\n`) // Unwrapping starts again in each view.
}

func TestPlotOfAQuantityHasItsWarnings(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	connection := connectClient(t, cluster.URL(), client.Options{})
	times, values := []int64{firstTime, firstTime + 1e8, firstTime + 2e8}, []float64{100, 0, 100}
	for name, pointCount := range map[string]int{"pmu/V": 3, "pmu/status": 1, "dense/V": 3, "sparse/V": 1} {
		writePoints(t, connection, series.Named(name), times[:pointCount], values[:pointCount])
	}
	page := openTab(t, cluster.Processes(localcluster.RoleNode)[0].HTTPURL+
		`/#explorer?stream=pmu/V&quantity=3*"pmu/V"&quantity="dense/V"-"sparse/V"&start=2020-09-13T12:26:39Z&end=2020-09-13T12:26:41Z`)
	page.waitForText("#plot-warning", `^The result may include flagged samples: [^.]*\. [^.]* omits 2 times at which only some of its streams have a point\.$`)
	openTab(t, cluster.Processes(localcluster.RoleNode)[0].HTTPURL+`/#explorer?quantity=3*"pmu/V"&start=2020-09-13T12:26:39Z&end=2020-09-13T12:26:41Z`).
		waitForText("#plot-warning", "pmu/status has no status words for at least 2")
}
