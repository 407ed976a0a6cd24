//go:build e2e

package web_test

import (
	"fmt"
	"math"
	"net/url"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

const (
	framePeriod = 100 * time.Millisecond
	frameCount  = 600
	// frameBounds are those of the frames of writeFrames.
	frameBounds = "&start=2020-09-13T12:26:40Z&end=2020-09-13T12:27:40Z"
	// absentValue marks a frame that writeFrames omits.
	absentValue = math.MaxFloat64
)

// writeFrames writes level, except in the frames that overrides has.
func writeFrames(t *testing.T, connection *client.Client, name string, tags map[string]string, level float64, overrides map[int]float64) {
	t.Helper()
	stream := series.Named(name)
	stream.Tags = tags
	var points series.Points
	for index := range frameCount {
		value, isOverridden := overrides[index]
		if !isOverridden {
			value = level
		}
		if value != absentValue {
			points.Times, points.Values = append(points.Times, firstTime+int64(index)*int64(framePeriod)), append(points.Values, value)
		}
	}
	writePoints(t, connection, stream, points.Times, points.Values)
}

func fillFrames(start, end int, value float64) map[int]float64 {
	overrides := map[int]float64{}
	for index := start; index < end; index++ {
		overrides[index] = value
	}
	return overrides
}

func (b *tab) openFragment(fragment string) {
	b.Helper()
	b.waitForValue(fmt.Sprintf("location.hash = %q", fragment), "")
}

func (b *tab) selectOption(selector, value string) {
	b.Helper()
	b.waitForValue(fmt.Sprintf(`list = document.querySelector(%q), list.value = %q, list.dispatchEvent(new Event("change")), list.value`, selector, value), "^"+value+"$")
}

func TestFleetViews(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	connection := connectClient(t, cluster.URL(), client.Options{})
	page := openTab(t, cluster.URL())
	for name, check := range map[string]func(*tab, *client.Client){
		"Events":        checkEventList,
		"ManySensors":   checkEventOfManySensors,
		"Frequency":     checkFleetFrequency,
		"Quality":       checkQualityList,
		"Devices":       checkDeviceList,
		"Power":         checkPowerDialog,
		"ShortGap":      checkShortGapInADay,
		"StoppedStream": checkStoppedStreamNotice,
	} {
		t.Run(name, func(t *testing.T) {
			subtestPage := *page
			subtestPage.T = t
			subtestPage.perform(chromedp.Navigate(cluster.URL()))
			check(&subtestPage, connection)
		})
	}
}

func checkDeviceList(page *tab, connection *client.Client) {
	require.NoError(page.T, connection.ReportDevices(page.Context(), series.CollectorReport{Name: "host1", Devices: []series.DeviceHealth{
		{Name: "a", State: series.DeviceOK, LastFrame: new(int64(1_600_000_000e9)), Latency: new(int64(30e6))},
		{Name: "<i>b", State: series.DeviceNeverConnected, Detail: "connection refused"},
	}}))
	page.click("#devices-tab")
	page.waitForText("#collector-list tbody tr", `^host1\s+Down\s`)
	page.waitForText("#device-list tbody tr", `(?s)^<i>b\s+Silent\s+all of its collectors are down\s+never.*\na\s+Silent.*2020-09-13 12:26:40.*0 of 1 OK`)
}

func checkEventList(page *tab, connection *client.Client) {
	volts := map[string]string{"unit": "V"}
	// The drop in volts is largest at high, and the relative one at the rectangular phasor of low.
	writeFrames(page.T, connection, "sag/high::VA", volts, 230_000, map[int]float64{100: 184_000, 101: 184_000, 400: 195_500})
	writeFrames(page.T, connection, "sag/high::VB", volts, 230_000, map[int]float64{101: 161_000})
	writeFrames(page.T, connection, "sag/<i>low::VA.real", volts, 60, map[int]float64{101: 24, 102: 30})
	writeFrames(page.T, connection, "sag/<i>low::VA.imaginary", volts, 80, map[int]float64{101: 32, 102: 40})
	writeFrames(page.T, connection, "sag/filler::VA", volts, 100, map[int]float64{101: 0})
	writeFrames(page.T, connection, "sag/filler::status", nil, 0, map[int]float64{101: 0x8000})

	page.click("#events-tab")
	page.waitForText("#events form button", "^Search$")
	page.enterText("#events [name=prefix]", "sag/")
	page.waitForText("#events .summary", "^0 events in 5 streams")
	page.openFragment("events?prefix=sag/" + frameBounds)
	page.waitForText("#event-list tbody tr", `^2020-09-13 12:27:20\s+sag/high\s+15%\s+0\s+1\n2020-09-13 12:26:50\s+sag/<i>low\s+60%\s+200 ms\s+3$`)
	page.waitForText("#events .warnings", "sag/filler::status")
	page.click("#event-list tr:nth-child(2) button")
	const low, high = `sag/<i>low\s+VA.magnitude\s+60%\s+40\s+\+100 ms\s+100 ms`, `sag/high\s+VB\s+30%\s+161000\s+\+0\s+100 ms`
	page.waitForText("#event-sensors tbody tr", `^1\s+`+low+`\n2\s+`+high+`$`)
	page.selectOption("#event-order", "onset")
	page.waitForText("#event-sensors tbody tr", `^1\s+`+high+`\n2\s+`+low+`$`)

	page.click("#event-plot")
	page.waitForText("#explorer .legend .name", `^sag/high::VB\nsag/<i>low::VA.magnitude$`)
	page.waitForText("#explorer .readout", `^min 0\.7 at 2020-09-13 12:26:50\.100000001 .*\nmin 0\.4 at `)
	page.click("#events-tab")
	page.waitForText("#event-title", "^2 sensors at 2020-09-13 12:26:50$")

	for link, expected := range map[string]string{"relative_to=Mean": `^Relative_to="Mean"`, "side=Above": "side=Above, expected"} {
		page.openFragment("events?prefix=sag/&" + link + frameBounds)
		page.waitForText("#events .error", expected)
	}
	page.openFragment("events?prefix=sag/" + frameBounds)
	page.waitForText("#events .summary", "^2 events")
	page.enterText("#events [name=threshold]", "low")
	page.waitForText("#events .error", `^Below="low"`)
	page.waitForValue(`document.querySelector("#event-list").checkVisibility({visibilityProperty: true})`, "^false$")
	page.enterText("#events [name=tags]", "unit=V, kv>=230")
	page.waitForText("#events .error", "^No stream has the prefix")
}

func checkEventOfManySensors(page *tab, connection *client.Client) {
	for index := range 130 {
		writeFrames(page.T, connection, fmt.Sprintf("many/%d/V", index), map[string]string{"unit": "V"}, 1000, map[int]float64{7: float64(100 + index)})
	}
	page.openFragment("events?prefix=many/" + frameBounds)
	page.waitForText("#event-sensors tbody tr:last-child", `^100\s+many/99\s`)
	page.click("#event-sensors .show-more")
	page.waitForText("#event-sensors tbody tr:last-child", `^130\s+many/129\s`)
	page.waitForText("#event-sensors .show-more", "^$")
	page.click("#event-plot")
	page.waitForText("#explorer .legend .name", `^(many/\d+/V\n){15}many/15/V$`)
}

func checkFleetFrequency(page *tab, connection *client.Client) {
	hertz := map[string]string{"unit": "Hz"}
	writeFrames(page.T, connection, "grid/a/frequency", hertz, 59.5, map[int]float64{300: 58.25})
	writeFrames(page.T, connection, "grid/b/frequency", hertz, 60.25, map[int]float64{200: 0})
	writeFrames(page.T, connection, "grid/b/status", nil, 0, map[int]float64{200: 0x8000})
	writeFrames(page.T, connection, "grid/c/frequency", hertz, 60.5, nil)
	page.openFragment("frequency?prefix=grid/" + frameBounds)
	page.waitForText("#frequency-tiles strong", `^60\.25 Hz\n1 Hz\n58\.25 Hz\n60\.5 Hz$`)
	page.waitForText("#frequency .readout", `min 58\.25 .* 1,799 points$`)
	page.waitForLine(0.3, true)

	fromX, y := page.locateInPlot(0.6)
	toX, _ := page.locateInPlot(0.7)
	page.perform(chromedp.DragAndDropXY(fromX, y, toX, y))
	page.waitForText("#frequency-tiles strong", `^60\.25 Hz\n1 Hz\n59\.5 Hz\n60\.5 Hz$`)
	page.waitForValue(`document.querySelector("#frequency [name=start]").value`, `^2020-09-13 12:27:1[56]`)
}

func checkQualityList(page *tab, connection *client.Client) {
	hertz := map[string]string{"unit": "Hz", "rate": "10"}
	writeFrames(page.T, connection, "check/good/frequency", hertz, 60, nil)
	writeFrames(page.T, connection, "check/gaps/frequency", hertz, 60, fillFrames(100, 130, absentValue))
	writeFrames(page.T, connection, "check/flags/frequency", hertz, 60, nil)
	writeFrames(page.T, connection, "check/flags/status", nil, 0, fillFrames(0, 60, 0x8000))
	writeFrames(page.T, connection, "check/stop/frequency", hertz, 60, fillFrames(300, frameCount, absentValue))
	page.openFragment("quality?prefix=check/" + frameBounds)
	page.waitForText("#quality .summary", "^3 of 4 streams had a problem")
	page.waitForText("#quality-list tbody tr", `^check/stop\s+Stopped\s+frequency\s+2020-09-13 12:27:09.900\s+50%[^\n]*\n`+
		`check/flags\s+Flagged\s+frequency\s+[^%]*\s10%\s+0\s+60\s+1\ncheck/gaps\s+Gaps\s+frequency\s+[^%]*\s5%\s+1\s+0\s+1$`)
	page.waitForText("#quality-tiles strong", "^1\n1\n1\n0$")

	page.openFragment("quality?prefix=check/stop/")
	page.waitForText("#quality .summary", "^1 of 1 stream had a problem")
	page.click("#quality-list a")
	page.waitForText("#explorer .readout", " 300 points$")
}

func checkPowerDialog(page *tab, connection *client.Client) {
	for index, phase := range []string{"A", "B", "C"} {
		// The voltages are rectangular, as a collector stores them, and the currents polar, as a file has them.
		writeFrames(page.T, connection, "load/V"+phase+".real", map[string]string{"unit": "V"}, 100, nil)
		writeFrames(page.T, connection, "load/V"+phase+".imaginary", map[string]string{"unit": "V"}, 0, nil)
		writeFrames(page.T, connection, "load/I"+phase+"_MAG", map[string]string{"unit": "A"}, float64(2+2*index), nil)
		writeFrames(page.T, connection, "load/I"+phase+"_ANG", map[string]string{"unit": "deg"}, -60, nil)
	}
	page.openFragment("explorer?stream=load/IB_MAG" + frameBounds)
	page.click(".add-power")
	page.click(`#power-dialog [value="real"]`)
	page.waitForText("#explorer .legend .name", "\nreal power of VA, VB, VC and IA, IB, IC at load$")
	page.waitForText("#explorer .readout", `\nmin 600 .* max 600 `)
	page.click(".add-power")
	page.waitForText("#power-title", "^Power at load$")
	page.selectOption("#power-voltage", "VC")
	page.click(`#power-dialog [value="apparent"]`)
	page.waitForText("#explorer .legend .name", "\napparent power of VC and IC at load$")

	for _, phase := range []string{"A", "B", "C"} {
		writeFrames(page.T, connection, "load/Tie I"+phase+".magnitude", map[string]string{"unit": "A"}, 1, nil)
		writeFrames(page.T, connection, "load/Tie I"+phase+".angle", map[string]string{"unit": "deg"}, 0, nil)
	}
	page.openFragment("explorer?stream=load/Tie+IB.magnitude" + frameBounds)
	page.waitForText("#explorer .legend .name", "^load/Tie IB.magnitude$")
	page.click(".add-power")
	page.click(`#power-dialog [value="real"]`)
	page.waitForText("#explorer .legend .name", "\nreal power of VA, VB, VC and Tie IA, Tie IB, Tie IC at load$")

	writeFrames(page.T, connection, "bus/V_MAG", map[string]string{"unit": "V"}, 1, nil)
	writeFrames(page.T, connection, "bus/V_ANG", map[string]string{"unit": "deg"}, 1, nil)
	page.openFragment("explorer?stream=bus/V_MAG" + frameBounds)
	page.waitForText("#explorer .legend .name", "^bus/V_MAG$")
	page.click(".add-power")
	page.waitForText("#explorer-error", "has no current phasor")
}

func checkShortGapInADay(page *tab, connection *client.Client) {
	var points series.Points
	for second := range int64(86_400) {
		if second < 43_200 || second >= 43_245 {
			points.Times, points.Values = append(points.Times, firstTime+second*int64(time.Second)), append(points.Values, float64(second%7))
		}
	}
	writePoints(page.T, connection, series.Named("day"), points.Times, points.Values)
	page.openFragment("explorer?" + url.Values{"stream": {"day"}, "start": {"2020-09-13T12:26:40Z"}, "end": {"2020-09-14T12:26:40Z"}}.Encode())
	page.waitForText("#explorer .readout", "86,355 points, with gaps in [12] windows?$")
	page.openFragment("explorer?stream=day&start=2020-09-13T13:00:01Z&end=2020-09-13T23:00:01Z")
	page.waitForText("#explorer .readout", "36,000 points$")
}

func checkStoppedStreamNotice(page *tab, connection *client.Client) {
	writeFrames(page.T, connection, "stopped", nil, 1, nil)
	page.openFragment("explorer?stream=stopped")
	page.waitForText("#event-description", "^The live view has no points.* 2020-09-13 12:27:39.900000001.$")
}
