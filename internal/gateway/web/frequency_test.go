//go:build e2e

package web_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// recordPlots makes the global variable plotted the samples of the last plot that the page draws.
func (b *tab) recordPlots() {
	b.Helper()
	b.requireValue(`import("./assets/panel.js").then(({ Panel: { prototype } }) => {
		const { draw } = prototype;
		prototype.draw = function (view, traces) {
			window.plotted = [...traces.values()].flatMap(({ samples }) => samples);
			draw.call(this, view, traces);
		};
	})`, "")
}

const listPlottedMedians = `[...new Set(plotted.map(({ mean }) => mean).filter(Number.isFinite).map((mean) => Number(mean.toFixed(6))))]`

func TestFrequencyOfMixedSensors(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	connection := connectClient(t, cluster.URL(), client.Options{})
	page := openTab(t, cluster.URL())
	for name, check := range map[string]func(*tab, *client.Client){
		"LateSensors":         checkLateSensors,
		"OutageOfMostSensors": checkOutageOfMostSensors,
		"MixedRates":          checkMixedRates,
		"FrequencyBounds":     checkFrequencyBounds,
	} {
		t.Run(name, func(t *testing.T) {
			subtestPage := *page
			subtestPage.T = t
			subtestPage.perform(chromedp.Navigate(cluster.URL()))
			subtestPage.recordPlots()
			check(&subtestPage, connection)
		})
	}
}

// The points are an hour in the future, so their newest frames count as on their way however slow the host is.
func checkLateSensors(page *tab, connection *client.Client) {
	origin := time.Now().Add(time.Hour).UnixNano()
	for _, test := range []struct {
		lateCount int
		delay     time.Duration
	}{{9, 500 * time.Millisecond}, {9, 20 * time.Second}, {2, 2 * time.Second}} {
		prefix := fmt.Sprintf("late/%d-%v/", test.lateCount, test.delay)
		late := sensorStream{name: prefix + "late", rate: 30, origin: origin, end: time.Minute - test.delay, level: 60.004, lossPeriod: 500}
		prompt := sensorStream{name: prefix + "prompt", rate: 120, origin: origin, end: time.Minute, level: 59.5}
		writeSensors(page.T, connection, append(listFrequencies(test.lateCount, late), listFrequencies(1, prompt)...)...)
		if test.lateCount == 2 { // Most sensors are prompt, but they have another median.
			prompt.name, prompt.level = prefix+"low", 59.6
			writeSensors(page.T, connection, listFrequencies(1, prompt)...)
			prompt.name, prompt.level = prefix+"normal", 60.004
			writeSensors(page.T, connection, listFrequencies(1, prompt)...)
		}
		page.openFragment("explorer")
		page.waitForText("#welcome", "Select")
		page.openFragment(fmt.Sprintf("frequency?prefix=%s&start=%d&end=%d", prefix, origin, origin+int64(time.Minute)))
		page.waitForValue(`document.querySelector("#frequency:not([hidden]).loaded [name=prefix]")?.value`, "^"+prefix+"$")
		page.requireValue(listPlottedMedians, `^60\.004$`)
		page.waitForText("#frequency-tiles strong", `^60\.004 Hz\n0\.504 Hz\n59\.5 Hz\n`)
	}
}

func checkOutageOfMostSensors(page *tab, connection *client.Client) {
	most := sensorStream{name: "outage/a", rate: 30, end: time.Minute, level: 60, getDeviation: deviateDuring(absentValue, 20*time.Second, 20*time.Second)}
	writeSensors(page.T, connection, append(listFrequencies(3, most), listFrequencies(1, sensorStream{name: "outage/b", rate: 120, end: time.Minute, level: 59.5})...)...)
	page.openFragment("frequency?prefix=outage/" + formatBounds(0, time.Minute))
	page.waitForText("#frequency .warnings", "The shaded windows have no median")
	page.requireValue(listPlottedMedians, "^60$")
	page.waitForGapShade(0.5, true)
}

func checkMixedRates(page *tab, connection *client.Client) {
	const end = 8 * time.Second
	create := func(name string, count int, rate int64, start time.Duration, level float64) []sensorStream {
		return listFrequencies(count, sensorStream{name: "rates/" + name, rate: rate, start: start, end: end, level: level})
	}
	for prefix, groups := range map[string][][]sensorStream{
		"majority/": {create("majority/a", 9, 30, 0, 60.004), create("majority/b", 1, 120, 0, 59.9)},
		"minority/": {create("minority/a", 2, 10, 0, 60.004), create("minority/b", 1, 120, 0, 60.004), create("minority/c", 2, 50, 0, 59.9)},
		"phases/": {
			create("phases/a", 1, 10, 0, 60.1), create("phases/b", 1, 10, 33*time.Millisecond, 60.004), create("phases/c", 1, 10, 66*time.Millisecond, 59.9),
		},
	} {
		for _, group := range groups {
			writeSensors(page.T, connection, group...)
		}
		page.openFragment("frequency?prefix=rates/" + prefix + formatBounds(0, end))
		page.waitForValue(`document.querySelector("#frequency.loaded [name=prefix]")?.value`, prefix+"$")
		page.requireValue(listPlottedMedians, `^60\.004$`)
		page.requireValue(`plotted.length > 50 && plotted.slice(1, -1).every(({ mean }) => mean > 0)`, "true")
	}
}

// All sensors oscillate together by 0.1 Hz, and are 0.01 Hz apart. They have a dip on each side of the view.
func checkFrequencyBounds(page *tab, connection *client.Client) {
	const start, end = 2 * time.Second, 10 * time.Minute
	for index, rate := range []int64{30, 60} {
		writeSensors(page.T, connection, listFrequencies(1, sensorStream{
			name: fmt.Sprint("bounds/", rate), rate: rate, end: end + time.Minute, level: 60 + 0.01*float64(index), lossPeriod: 1000,
			getDeviation: func(offset time.Duration) float64 {
				if offset < start || offset >= end {
					return -1
				}
				return 0.05 * math.Sin(offset.Seconds())
			},
		})...)
	}
	page.openFragment("frequency?prefix=bounds/" + formatBounds(start, end))
	page.waitForText("#frequency-tiles strong", `\n0\.0(0[89]|1)\d* Hz\n59\.95 Hz\n60\.06 Hz$`)
	page.waitForText("#frequency .summary", "from 2020-09-13 12:26:42 to 2020-09-13 12:36:40 UTC")
}

func TestFrequencyOmitsDerivedStreams(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	connection := connectClient(t, cluster.URL(), client.Options{})
	for prefix, kind := range map[string]string{"collected/": "frequency", "imported/": ""} {
		measured, derived := series.Named(prefix+"f"), series.Named(prefix+"deviation")
		measured.Tags, derived.Tags = map[string]string{"unit": "Hz"}, map[string]string{"unit": "Hz", "rule": "deviation"}
		if kind != "" {
			measured.Tags["kind"] = kind
		}
		writePoints(t, connection, measured, []int64{firstTime}, []float64{50})
		writePoints(t, connection, derived, []int64{firstTime}, []float64{2})
	}
	for fields, expected := range map[string]string{
		"prefix=collected/":                       `(?s)omits 1 stream that a rule.*Latest median\s+50 Hz`,
		"prefix=imported/":                        `(?s)includes 1 stream that a rule.*Latest median\s+26 Hz`,
		"prefix=collected/&tags=rule%3Ddeviation": `(?s)Latest median\s+2 Hz`,
	} {
		openTab(t, cluster.URL()+"/#frequency?start=2020-09-13T12:26:39Z&end=2020-09-13T12:26:41Z&"+fields).waitForText("#frequency", expected)
	}
}
