//go:build e2e

package web_test

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestLinks(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	connection := connectClient(t, cluster.URL(), client.Options{})
	device := "grid/" + strings.Repeat("substation-", 5) + "/pmu/"
	for name, unit := range map[string]string{"a": "V", "b": "A", "c": "Hz", device + "V.magnitude": "V", device + "I.magnitude": "A", device + "angle": "deg"} {
		stream := series.Named(name)
		stream.Tags = map[string]string{"unit": unit}
		writePoints(t, connection, stream, []int64{firstTime, firstTime + int64(time.Second)}, []float64{1, 2})
	}
	pageURL := cluster.Processes(localcluster.RoleNode)[0].HTTPURL + "/#explorer?"
	const bounds = "&start=2020-09-13T12:26:00Z&end=2020-09-13T12:27:00Z"

	t.Run("KeepThePlotsAndTheirColors", func(t *testing.T) {
		const readLegends = `[...document.querySelectorAll(".legend")].map((e) => e.querySelector(".name").innerText + " " + e.querySelector(".swatch").style.background)`
		page := openTab(t, pageURL+`stream=a&quantity=double=2*"b"&stream=c`+bounds)
		page.waitForText(".legend .name", "^a\ndouble\nc$")
		page.click(".remove")
		page.waitForText(".legend .name", "^double\nc$")
		const expected = `^double rgb\(232, 115, 12\),c rgb\(18, 153, 107\)$`
		page.waitForValue(readLegends, expected)
		openTab(t, page.waitForValue("location.href", "id=")).waitForValue(readLegends, expected)
	})
	t.Run("KeepTheStreamsBesideAnInvalidQuantity", func(t *testing.T) {
		page := openTab(t, pageURL+`stream=a&quantity=sine("a")&stream=c`+bounds)
		page.waitForText(".readout", "2 points\n.*2 points$")
		page.waitForText("#explorer-error", `function "sine" is not one of`)
	})
	t.Run("ReportReversedBounds", func(t *testing.T) {
		page := openTab(t, pageURL+"stream=a&start=2020-09-13T12:27:00Z&end=2020-09-13T12:26:00Z")
		page.waitForText(".readout", "2 points$")
		page.waitForText("#explorer-error", "start, 2020-09-13 12:27:00, is not before its end")
	})
	t.Run("ExportAComtradeChannelWithTheFunctionOfItsQuantity", func(t *testing.T) {
		power := strings.ReplaceAll(`real_power(phasor("@V.magnitude", "@angle"), phasor("@I.magnitude", "@angle"))`, "@", device)
		page := openTab(t, pageURL+"quantity="+url.QueryEscape(power)+bounds)
		page.waitForText(".readout", "2 points$")
		page.click("#export-button")
		page.click(`#export-dialog [value="comtrade"]`)
		page.waitUntil("the download", `\n1,real_power\(phasor\("grid/[^,]*\.\.\.[^,]*/pmu/angle"\)\),,,W,`, func() (string, error) {
			content, err := os.ReadFile(filepath.Join(page.downloadDirectory, "phasordb.cff"))
			return string(content), err
		})
	})
}
