//go:build e2e

package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

const readStart = `document.querySelector("#start").value`

func TestFaultAnalysisAt1280Pixels(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	connection := connectClient(t, cluster.URL(), client.Options{})
	page := openTab(t, cluster.URL(), chromedp.WindowSize(1280, 800))
	for name, check := range map[string]func(*tab, *client.Client){
		"WordSearch":       checkWordSearch,
		"MinimumAndEvents": checkMinimumAndEvents,
		"RecordedSags":     checkRecordedSags,
		"ShallowSags":      checkShallowSagsOfTwoStreams,
		"FlaggedZeros":     checkFlaggedZeros,
		"Angles":           checkAnglesAndFailingQuantity,
		"ManyLegends":      checkManyLegends,
		"MissingMeans":     checkMissingMeans,
		"SuddenChange":     checkSuddenChange,
		"SeparatePlots":    checkSeparatePlots,
		"TypedBounds":      checkTypedBounds,
		"BrowserClock":     checkBrowserClock,
	} {
		t.Run(name, func(t *testing.T) {
			subtestPage := *page
			subtestPage.T = t
			subtestPage.perform(chromedp.Navigate(cluster.URL()))
			check(&subtestPage, connection)
		})
	}
	t.Run("FailedExport", func(t *testing.T) { checkFailedExport(t, connection, cluster.URL()) })
}

// showStreams returns when the tab has loaded all points of the streams.
func (b *tab) showStreams(names ...string) {
	b.Helper()
	b.waitForValue(fmt.Sprintf(`location.hash = "explorer?%s"`, url.Values{"stream": names}.Encode()), "")
	b.waitForText(".readout", `^min .* at 2020`)
}

func checkWordSearch(page *tab, connection *client.Client) {
	for _, device := range []string{"pmu-1", "pmu-2"} {
		for channel, tags := range map[string]map[string]string{
			"FREQ": {"kind": "frequency", "unit": "Hz"},
			"VA":   {"nominal_frequency": "60", "unit": "V"},
		} {
			stream := series.Named("search/" + device + "." + channel)
			stream.Tags = tags
			writePoints(page.T, connection, stream, []int64{firstTime}, []float64{1})
		}
	}
	for _, test := range []struct{ text, expected string }{
		{"frequency", "pmu-1.FREQ\npmu-2.FREQ"},
		{"pmu-1 freq", "pmu-1.FREQ"},
		{"Hz", "pmu-1.FREQ\npmu-2.FREQ"},
		{"pmu-1 pmu-2", ""},
		{"PMU-2 tag:unit=V search", "pmu-2.VA"},
	} {
		page.enterText("#search", test.text)
		page.waitForText("#search-results .name", "^"+test.expected+"$")
	}
}

func checkMinimumAndEvents(page *tab, connection *client.Client) {
	values := map[time.Duration]float64{10*time.Minute + 70*time.Millisecond: 80, 15 * time.Minute: 121}
	for offset := 5 * time.Minute; offset < 5*time.Minute+20*time.Second; offset += samplePeriod {
		values[offset] = 100 // This event is longer than its view.
	}
	writeSamples(page.T, connection, "events", 0, 20*time.Minute, values)
	page.showStreams("events")
	page.waitForText(".readout", `^min 80 at 2020-09-13 12:36:40\.070000001 `)
	for _, expected := range []string{"12:31:39.000000001", "12:31:59.000000001", "12:36:39.070000001", "12:41:39.000000001"} {
		page.click(".show-event")
		page.waitForValue(readStart, expected)
	}
	page.click(".show-event")
	page.waitForText("#explorer-error", "^No event after 2020-09-13 12:41:41")
	page.click(".show-data")
	page.waitForText(".readout", "120,000 points$")
	page.click(".show-event")
	page.waitForValue(readStart, "12:31:39.000000001")
}

// Each window that has points also has a sag.
func checkRecordedSags(page *tab, connection *client.Client) {
	stream := series.Named("recorder")
	stream.Tags = map[string]string{"unit": "kV"}
	for _, offset := range []time.Duration{0, 365 * day} {
		var points series.Points
		for index := range 100 {
			points.Times = append(points.Times, firstTime+int64(offset+time.Duration(index)*samplePeriod))
			points.Values = append(points.Values, float64(nominalValue+index%2))
		}
		points.Values[50] = 90
		writePoints(page.T, connection, stream, points.Times, points.Values)
	}
	page.showStreams(stream.Name)
	for _, expected := range []string{"2020-09-13 12:26:39.500000001", "2021-09-13 12:26:39.500000001"} {
		page.click(".show-event")
		page.waitForValue(readStart, expected)
	}
}

// Each record has a sag of 3%, and the streams have no unit.
func checkShallowSagsOfTwoStreams(page *tab, connection *client.Client) {
	for _, offset := range []time.Duration{0, 365 * day} {
		for _, name := range []string{"shallow/a", "shallow/b"} {
			sag := map[time.Duration]float64{offset + time.Second/2: 0.97 * nominalValue}
			writeSamples(page.T, connection, name, offset, offset+time.Second, sag)
		}
	}
	page.showStreams("shallow/a", "shallow/b")
	showEvent := func(legendNumber int, expected string) {
		page.click(fmt.Sprintf(".legend:nth-child(%d) .show-event", legendNumber))
		page.waitForText("#event-description", expected)
	}
	showEvent(1, "^shallow/a has a value outside 120 to 120 at 2020")
	showEvent(2, "^shallow/b .* at 2020")
	showEvent(2, "^shallow/b .* at 2021")
	page.enterText("#start", "2019")
	showEvent(2, "^shallow/b .* at 2020")
}

// Over half of the windows have a flagged zero. These must neither be events nor widen the normal range, which would hide the sag.
func checkFlaggedZeros(page *tab, connection *client.Client) {
	values := map[time.Duration]float64{30 * time.Second: 0.97 * nominalValue}
	var statuses series.Points
	for offset := samplePeriod; offset < time.Minute; offset += 10 * samplePeriod {
		values[offset] = 0
		statuses.Times = append(statuses.Times, firstTime+int64(offset))
		statuses.Values = append(statuses.Values, 0x8000)
	}
	writeSamples(page.T, connection, "flagged/V", 0, time.Minute, values)
	writePoints(page.T, connection, series.Named("flagged/status"), statuses.Times, statuses.Values)
	page.showStreams("flagged/V")
	page.waitForText(".readout", `^min 116.4 at 2020-09-13 12:27:10\.000000001 .* 5,400 points, without 600 flagged samples$`)
	page.click(".show-event")
	page.waitForText("#event-description", `at 2020-09-13 12:27:10\.000000001\. The search omits 600 flagged samples\.$`)
	page.click(".show-event")
	page.waitForText("#explorer-error", "^No event after 2020-09-13 12:27:11.* omits 600 flagged samples")
}

func checkAnglesAndFailingQuantity(page *tab, connection *client.Client) {
	times := []int64{firstTime, firstTime + int64(time.Second)}
	writePoints(page.T, connection, series.Named("north/VoltageAng"), times, []float64{170, 170})
	writePoints(page.T, connection, series.Named("south/VoltageAng"), times, []float64{-170, -160})
	writePoints(page.T, connection, series.Named("between"), []int64{firstTime - 5e6, firstTime + 5e6}, []float64{1, 1})
	writePoints(page.T, connection, series.Named("north/status"), times[1:], []float64{0x8000})
	page.enterText("#search", "voltage angle")
	page.waitForText("#search-results .name", "^VoltageAng\nVoltageAng$")
	page.showStreams("north/VoltageAng", "south/VoltageAng")
	page.waitForValue(`[...document.querySelector("#quantity").list.options].map((option) => option.value)`, `unwrap\(deg\("north.*real_power`)
	page.click("#compare-angles")
	page.waitForText(".readout", "min 20 .* max 20 .* 1 point, without 1 flagged sample")
	page.enterText("#quantity", `"north/VoltageAng" * "between"`)
	page.waitForText("#explorer-error", "no time in common. The command")
	page.waitForText(".readout", "(?s)^min 170 .*min 20 ")
}

func checkManyLegends(page *tab, connection *client.Client) {
	var names []string
	for index := range 16 {
		names = append(names, fmt.Sprint("many/", index))
		writeSamples(page.T, connection, names[index], 0, time.Second, nil)
	}
	page.showStreams(names...)
	page.waitForValue(`box = document.querySelector(".plot").getBoundingClientRect(), box.height > 200 && box.bottom < innerHeight`, "true")
}

// The means of an angle are NaN if its windows have too many points.
func checkMissingMeans(page *tab, connection *client.Client) {
	writeSamples(page.T, connection, "meanless", 0, 5*time.Minute, nil)
	page.waitForValue(`parse = JSON.parse, JSON.parse = (text) => parse(text, (key, value) =>
			key === "mean" ? value.map((mean, index) => Math.abs(index / value.length - 0.5) < 0.2 ? "NaN" : mean) : value),
		longestLine = 0, ["moveTo", "lineTo"].forEach((name) => {
			const draw = CanvasRenderingContext2D.prototype[name];
			CanvasRenderingContext2D.prototype[name] = function (x, y) {
				draw.call(this, x, y);
				if (Number.isNaN(y) || this.lineJoin !== "bevel") return;
				if (name === "lineTo") longestLine = Math.max(longestLine, x - this.lastX);
				this.lastX = x;
			};
		})`, "")
	page.showStreams("meanless")
	page.waitForValue("Math.ceil(longestLine)", "^[1-9]$")
}

// The step is much smaller than the drift, so it stays in the normal range.
func checkSuddenChange(page *tab, connection *client.Client) {
	values := map[time.Duration]float64{}
	for offset := time.Duration(0); offset < time.Minute; offset += samplePeriod {
		values[offset] = offset.Seconds()
		if offset >= 10*time.Second {
			values[offset] += 5
		}
	}
	writeSamples(page.T, connection, "drift", 0, time.Minute, values)
	page.showStreams("drift")
	page.click(".show-event")
	page.waitForValue(readStart, "12:26:49.000000001")
}

func checkSeparatePlots(page *tab, connection *client.Client) {
	var names []string
	for index := range 6 {
		name := fmt.Sprintf("unitless/%s%d", strings.Repeat("TerminalVoltageMagnitude_", 1+index), index)
		writeSamples(page.T, connection, name, 0, time.Minute, map[time.Duration]float64{time.Second: -123456.7})
		names = append(names, name)
	}
	page.showStreams(names...)
	const countPanels = `document.querySelectorAll(".panel").length`
	page.waitForValue(countPanels, "^1$")
	page.click("#separate")
	page.perform(chromedp.Reload())
	page.waitForValue(countPanels, "^6$")

	page.enterText("#start", "2020-09-13 12:26:40.000000008")
	page.enterText("#end", "2020-09-13 12:27:40.000000008")
	page.waitForText("#resolution", "^1 min")
	page.waitForText(".readout", " at 2020")
	page.waitForText("#search-results", "Magnitude_5")
	page.waitForValue(`[...document.querySelectorAll(".name, .readout, #bounds input, .toolbar")]
		.filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.outerHTML)`, "^$")

	const ctrlModifier = 2
	x, y := page.locateInPlot(0.5)
	wheel := input.DispatchMouseEventParams{
		Type: input.DispatchMouseEventTypeMouseWheel, X: x, Y: y, Modifiers: ctrlModifier,
		DeltaX: 1, DeltaY: 200, // Chromium requires DeltaX, and the library omits a zero.
	}
	_, err := chromedp.Call(page.ctx, input.DispatchMouseEvent, wheel)
	require.NoError(page, err)
	page.waitForText("#resolution", `^1\.65 min`)
	wheel.Modifiers = 0
	_, err = chromedp.Call(page.ctx, input.DispatchMouseEvent, wheel)
	require.NoError(page, err)
	page.waitForValue(`document.querySelector("#panels").scrollTop`, "^[1-9]")
	page.waitForText("#resolution", `^1\.65 min`)
}

func checkTypedBounds(page *tab, _ *client.Client) {
	page.waitForValue("location.hash", "live=")
	for text, expected := range map[string]string{
		"2019":                "2019-01-01 00:00:00",
		"2019-03":             "2019-03-01 00:00:00",
		"1600000000":          "2020-09-13 12:26:40",
		"1600000000.25":       "2020-09-13 12:26:40.250",
		"1600000000001":       "2020-09-13 12:26:40.001",
		"1600000000000001":    "2020-09-13 12:26:40.000001",
		"1600000000000000001": "2020-09-13 12:26:40.000000001",
	} {
		page.enterText("#start", text)
		page.waitForValue(readStart, "^"+expected+"$")
	}
	for text, expected := range map[string]string{"20190301": "^Invalid time", "now-1h30": "^Invalid duration"} {
		page.enterText("#start", text)
		page.waitForText("#explorer-error", expected)
	}
	earliest := time.Now().Add(-90 * time.Minute).Truncate(time.Millisecond)
	page.enterText("#start", "now-1h30m")
	actual, err := time.Parse(time.DateTime, page.waitForValue(readStart, `^\d`))
	require.NoError(page, err)
	require.WithinRange(page, actual, earliest, time.Now().Add(-90*time.Minute))

	// As an integer, this time would be a year in the link.
	const ambiguousTime = "1970-01-01 00:00:00.000002019"
	page.enterText("#start", ambiguousTime)
	page.perform(chromedp.Reload())
	page.waitForValue(readStart, ambiguousTime)
}

func checkBrowserClock(page *tab, connection *client.Client) {
	writePoints(page.T, connection, series.Named("recent"), []int64{time.Now().Add(-time.Minute).UnixNano()}, []float64{7})
	page.waitForValue(`getTime = Date.now, Date.now = () => getTime() + 86_400_000, location.hash = "explorer?stream=recent&live=1h"`, "")
	page.waitForText(".readout", "max 7 .* 1 point$")
}

func checkFailedExport(t *testing.T, connection *client.Client, clusterURL string) {
	target, err := url.Parse(clusterURL)
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(target))
	mux.HandleFunc("/v1/join", func(writer http.ResponseWriter, request *http.Request) {
		if request.FormValue("format") == "arrow" {
			return
		}
		if request.FormValue("format") == "csv" {
			writer.Header().Set("Content-Length", "1000") // The reply breaks off.
			fmt.Fprintln(writer, "time,exported")
			return
		}
		httpreply.WriteRequestError(writer, request, series.Errorf(series.CodeTooLarge, "too many samples"))
	})
	proxy := httptest.NewServer(mux)
	t.Cleanup(proxy.Close)
	writeSamples(t, connection, "exported", 0, time.Second, nil)
	page := openTab(t, proxy.URL+"/#explorer?stream=exported")
	page.waitForText(".readout", "100 points$")
	for format, expected := range map[string]string{"csv": "No reply", "comtrade": "Too many samples"} {
		page.click("#export-button")
		page.click("#export-dialog [value=" + format + "]")
		page.waitForText("#explorer-error", `^The export failed\. `+expected)
	}
	downloads, err := os.ReadDir(page.downloadDirectory)
	require.NoError(t, err)
	require.Empty(t, downloads)
	page.click("#export-button")
	page.click("#export-dialog [value=arrow]")
	page.waitForText("#explorer-error", "^$")
}
