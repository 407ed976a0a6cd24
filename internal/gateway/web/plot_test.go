//go:build e2e

package web_test

import (
	"fmt"
	"math"
	"net/url"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// The colors of the first two selected streams, as JavaScript arrays.
const (
	firstColor  = "[0x2f, 0x6f, 0xed]"
	secondColor = "[0xe8, 0x73, 0x0c]"
)

const (
	day          = 24 * time.Hour
	samplePeriod = 10 * time.Millisecond
	nominalValue = 120
)

// plotView is a view of the explorer. Its times are offsets from firstTime.
type plotView struct {
	streams    []string
	start, end time.Duration
	// resolution is the expected suffix of the footer.
	resolution string
	// minimum and maximum are the expected extremes in the view, which determine the value axis.
	minimum, maximum float64
}

// plotTab is a tab that shows view.
type plotTab struct {
	*tab
	view plotView
}

// showView returns when the tab has loaded view. The result reports its failures to t.
func (b *tab) showView(t *testing.T, view plotView) plotTab {
	t.Helper()
	page := *b
	page.T = t
	fragment := fmt.Sprintf("explorer?%s&start=%d&end=%d",
		url.Values{"stream": view.streams}.Encode(), firstTime+view.start, firstTime+view.end)
	page.waitForValue(`location.hash = "explorer?live=5m"`, "")
	page.waitForText(".legend", "^$")
	page.waitForValue(fmt.Sprintf("location.hash = %q", fragment), "")
	page.waitForText(".readout", `\d points?$`)
	page.waitForText("#resolution", view.resolution+"$")
	return plotTab{&page, view}
}

// locateValue returns the position of a time and a value, as fractions of the plotting area.
func (v plotView) locateValue(offset time.Duration, value float64) (x, y float64) {
	padding := (v.maximum - v.minimum) / 12
	x = float64(offset-v.start) / float64(v.end-v.start)
	y = (v.maximum + padding - value) / (v.maximum - v.minimum + 2*padding)
	return x, y
}

// waitForHoverText points at a time and a value, matches the legend, and moves the pointer out of the plot.
func (p plotTab) waitForHoverText(offset time.Duration, value float64, expected string) {
	p.Helper()
	const readArea = `document.querySelector(".u-over").getBoundingClientRect().toJSON()`
	area, err := chromedp.Run(p.ctx, chromedp.Evaluate[map[string]float64](readArea))
	require.NoError(p, err)
	x, y := p.view.locateValue(offset, value)
	const mouseMoved = input.DispatchMouseEventTypeMouseMoved
	const isMarkerVisible = `document.querySelector(".hover-marker").checkVisibility()`
	p.perform(chromedp.MouseEvent(mouseMoved, area["left"]+x*area["width"], area["top"]+y*area["height"]))
	p.waitForText(".readout", expected)
	p.waitForValue(isMarkerVisible, "true")
	p.perform(chromedp.MouseEvent(mouseMoved, 0, 0))
	p.waitForValue(isMarkerVisible, "false")
}

// waitForPixel waits until the canvas has, or lacks, a pixel of color within 1 CSS pixel of a time and a value.
func (p plotTab) waitForPixel(offset time.Duration, value float64, color string, expected bool) {
	p.Helper()
	x, y := p.view.locateValue(offset, value)
	script := fmt.Sprintf(`(() => {
		const canvas = document.querySelector("canvas");
		const origin = canvas.getBoundingClientRect();
		const area = document.querySelector(".u-over").getBoundingClientRect();
		const left = Math.round((area.left - origin.left + %f * area.width - 1) * devicePixelRatio);
		const top = Math.round((area.top - origin.top + %f * area.height - 1) * devicePixelRatio);
		const size = Math.round(2 * devicePixelRatio);
		const { data } = canvas.getContext("2d").getImageData(left, top, size, size);
		const hasColor = (index) => %s.every((expected, channel) => Math.abs(data[index + channel] - expected) < 80);
		return data.some((_, index) => index %% 4 === 0 && data[index + 3] > 64 && hasColor(index));
	})()`, x, y, color)
	description := fmt.Sprintf("the presence of color=%s at offset=%v value=%v", color, offset, value)
	p.waitUntil(description, fmt.Sprint(expected), func() (string, error) { return p.evaluate(script) })
}

// writeSamples writes a point for each samplePeriod of [start, end). Its value is in exceptions, or is nominalValue.
func writeSamples(t *testing.T, connection *client.Client, name string, start, end time.Duration,
	exceptions map[time.Duration]float64,
) {
	t.Helper()
	var points series.Points
	for offset := start; offset < end; offset += samplePeriod {
		value, exists := exceptions[offset]
		if !exists {
			value = nominalValue
		}
		points.Times = append(points.Times, firstTime+int64(offset))
		points.Values = append(points.Values, value)
	}
	writePoints(t, connection, series.Named(name), points.Times, points.Values)
}

func TestPlotShowsEveryExtreme(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	connection := connectClient(t, cluster.URL(), client.Options{})
	checks := map[string]func(*testing.T, *client.Client, *tab){
		"IsolatedRecordings":    checkIsolatedRecordings,
		"SinglePoints":          checkSinglePoints,
		"ViewBounds":            checkViewBounds,
		"LargeValueOutsideView": checkLargeValueOutsideView,
		"OverlappingTraces":     checkOverlappingTraces,
	}
	for _, pixelRatio := range []string{"1", "2.5"} {
		t.Run("pixelRatio="+pixelRatio, func(t *testing.T) {
			page := openTab(t, cluster.URL(), chromedp.Flag("force-device-scale-factor", pixelRatio))
			page.waitForValue("devicePixelRatio", "^"+pixelRatio+"$")
			for name, check := range checks {
				t.Run(name, func(t *testing.T) { check(t, connection, page) })
			}
		})
	}
}

// A recorder of events stores a few seconds around each sag, and nothing for weeks.
func checkIsolatedRecordings(t *testing.T, connection *client.Client, page *tab) {
	sags := map[time.Duration]float64{-100 * day: 110, -30 * day: 105, 0: 98.25, 40 * day: 115, 90 * day: 101}
	for resolution, margin := range map[string]time.Duration{"points": time.Second, "windows": 30 * time.Second} {
		name := "recordings/" + resolution
		for offset := range sags {
			writeSamples(t, connection, name, offset-margin, offset+margin, sags)
		}
		for _, span := range []time.Duration{3650 * day, 365 * day, 70 * day, time.Hour, 4 * margin} {
			plot := page.showView(t, plotView{[]string{name}, -span / 2, span / 2, resolution, 98.25, nominalValue})
			for offset, value := range sags {
				if offset.Abs() >= span/2 {
					continue
				}
				plot.waitForPixel(offset, value, firstColor, true)
				plot.waitForPixel(offset, value+1, firstColor, true)
				plot.waitForPixel(offset, value-1, firstColor, false)
			}
			if span > day { // The recording is narrower than a pixel.
				plot.waitForHoverText(0, 98.25, `(^|min )98\.25 .* 2020-`)
			}
		}
	}
}

// These points are within one pixel, and NaNs separate them, so that no line reaches them.
func checkSinglePoints(t *testing.T, connection *client.Client, page *tab) {
	values := map[time.Duration]float64{0: 100, samplePeriod: math.NaN(), 3 * samplePeriod: math.NaN(), 4 * samplePeriod: 130}
	writeSamples(t, connection, "single", 0, 5*samplePeriod, values)
	plot := page.showView(t, plotView{[]string{"single"}, 0, day, "points", 100, 130})
	for value, expected := range map[float64]bool{100: true, 110: false, nominalValue: true, 125: false, 130: true} {
		plot.waitForPixel(0, value, firstColor, expected)
	}
}

// The first and the last point of the view are its extremes, and their outer neighbors exceed them.
func checkViewBounds(t *testing.T, connection *client.Client, page *tab) {
	for _, test := range []struct {
		resolution    string
		end           time.Duration
		expectedCount string
	}{{"points", 15 * time.Second, "1,500"}, {"windows", 10 * time.Minute, "60,000"}} {
		name := "bounds/" + test.resolution
		last := test.end - samplePeriod
		extremes := map[time.Duration]float64{-samplePeriod: 10, 0: 100, last: 130, test.end: 500}
		writeSamples(t, connection, name, -time.Second, test.end+time.Second, extremes)
		plot := page.showView(t, plotView{[]string{name}, 0, test.end, test.resolution, 100, 130})
		plot.waitForText(".readout", "^min 100 .* max 130 [ ·]*"+test.expectedCount+" points$")
		plot.waitForPixel(0, 100, firstColor, true)
		plot.waitForPixel(last, 130, firstColor, true)

		// The plot is drawn in a microtask, before the query for the new view.
		actual, err := plot.evaluate(`document.querySelector("#pan-left").click(), await null,
			document.querySelector(".readout").textContent`)
		require.NoError(t, err)
		require.Equal(t, "…", actual, "the legend has statistics before the view is loaded")
	}
}

// The line towards a point outside the view leaves the plot, and changes neither the axis nor the rest of the line.
func checkLargeValueOutsideView(t *testing.T, connection *client.Client, page *tab) {
	values := map[time.Duration]float64{-samplePeriod: math.MaxFloat64, time.Second: 100}
	writeSamples(t, connection, "outlier", -time.Second, 3*time.Second, values)
	plot := page.showView(t, plotView{[]string{"outlier"}, -samplePeriod / 2, 2 * time.Second, "points", 100, nominalValue})
	plot.waitForPixel(0, nominalValue+1, firstColor, true)
	plot.waitForPixel(time.Second/2, nominalValue, firstColor, true)
	plot.waitForPixel(time.Second, 101, firstColor, true)
}

// The line of the noisy stream fills the area in which the other stream has its extremes.
func checkOverlappingTraces(t *testing.T, connection *client.Client, page *tab) {
	const end = 25 * time.Second
	noise := map[time.Duration]float64{}
	for offset := time.Duration(0); offset < end; offset += 2 * samplePeriod {
		noise[offset] = 90
		noise[offset+samplePeriod] = 140
	}
	extremes := map[time.Duration]float64{7 * time.Second: 100, 16 * time.Second: 130}
	writeSamples(t, connection, "noisy", 0, end, noise)
	writeSamples(t, connection, "steady", 0, end, extremes)
	for color, streams := range map[string][]string{firstColor: {"steady", "noisy"}, secondColor: {"noisy", "steady"}} {
		plot := page.showView(t, plotView{streams, 0, end, "points", 90, 140})
		plot.waitForPixel(time.Second, nominalValue, color, true)
		for offset, value := range extremes {
			plot.waitForPixel(offset, value, color, true)
		}
	}
}
