//go:build e2e

package web_test

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// sensorStream describes generated points. Its times are offsets from origin, which is firstTime by default.
type sensorStream struct {
	name       string
	tags       map[string]string
	rate       int64
	origin     int64
	start, end time.Duration
	level      float64
	// lossPeriod is the distance in frames of scattered single losses, or 0 for none.
	lossPeriod int64
	// getDeviation is added to level. absentValue omits the frame.
	getDeviation func(offset time.Duration) float64
}

func writeSensors(t *testing.T, connection *client.Client, sensors ...sensorStream) {
	t.Helper()
	for sensorIndex, sensor := range sensors {
		if sensor.origin == 0 {
			sensor.origin = firstTime
		}
		var points series.Points
		for frame := int64(0); ; frame++ {
			offset, deviation := sensor.start+time.Duration(frame*int64(time.Second)/sensor.rate), 0.0
			if offset >= sensor.end {
				break
			}
			if sensor.getDeviation != nil {
				deviation = sensor.getDeviation(offset)
			}
			isLost := sensor.lossPeriod > 0 && (frame+int64(7*sensorIndex))%sensor.lossPeriod == sensor.lossPeriod/2
			if !isLost && deviation != absentValue {
				points.Times, points.Values = append(points.Times, sensor.origin+int64(offset)), append(points.Values, sensor.level+deviation)
			}
		}
		stream := series.Named(sensor.name)
		stream.Tags = sensor.tags
		writePoints(t, connection, stream, points.Times, points.Values)
	}
}

// listFrequencies returns count copies of template, each of which is the frequency of another sensor.
func listFrequencies(count int, template sensorStream) (sensors []sensorStream) {
	for index := range count {
		sensor := template
		sensor.name, sensor.tags = fmt.Sprintf("%s%d/frequency", template.name, index), map[string]string{"unit": "Hz"}
		sensors = append(sensors, sensor)
	}
	return sensors
}

// deviateDuring returns a sensorStream.getDeviation that is deviation for duration after each of starts.
func deviateDuring(deviation float64, duration time.Duration, starts ...time.Duration) func(time.Duration) float64 {
	return func(offset time.Duration) float64 {
		for _, start := range starts {
			if offset >= start && offset < start+duration {
				return deviation
			}
		}
		return 0
	}
}

func formatBounds(start, end time.Duration) string {
	return fmt.Sprintf("&start=%d&end=%d", firstTime+start, firstTime+end)
}

// waitForGapShade waits until the first plot has, or lacks, a strong gray shade within 3 pixels of a fraction of its width.
func (b *tab) waitForGapShade(fraction float64, expected bool) {
	b.Helper()
	x, _ := b.locateInPlot(fraction)
	b.waitForValue(fmt.Sprintf(`canvas = document.querySelector("canvas"), origin = canvas.getBoundingClientRect(),
		top_ = document.querySelector(".u-over").getBoundingClientRect().top - origin.top,
		canvas.getContext("2d").getImageData(%f - origin.left - 3, top_ + 2, 7, 8).data
			.some((red, index, data) => index %% 4 === 0 && red < 200 && data[index + 3] > 50)`, x), fmt.Sprint(expected))
}

func TestPageWithMixedSensors(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	connection := connectClient(t, cluster.URL(), client.Options{})
	page := openTab(t, cluster.URL(), chromedp.WindowSize(1280, 800))
	for name, check := range map[string]func(*tab, *client.Client){
		"GapAmongLosses":   checkGapAmongLosses,
		"SingleLostFrame":  checkSingleLostFrame,
		"ChangedPoints":    checkChangedPoints,
		"UncheckedQuality": checkUncheckedQuality,
		"FutureQuality":    checkFutureQuality,
		"TimesOfProblems":  checkTimesOfProblems,
		"PowerOfTwoLines":  checkPowerOfTwoLines,
		"LongChannelNames": checkLongChannelNames,
		"ChosenEvent":      checkChosenEvent,
		"NewEvents":        checkNewEvents,
		"SwitchedOffLine":  checkSwitchedOffLine,
		"EventThresholds":  checkEventThresholds,
		"PartialLinks":     checkPartialLinks,
		"Messages":         checkMessages,
	} {
		t.Run(name, func(t *testing.T) {
			subtestPage := *page
			subtestPage.T = t
			subtestPage.perform(chromedp.Navigate(cluster.URL()))
			check(&subtestPage, connection)
		})
	}
}

func checkGapAmongLosses(page *tab, connection *client.Client) {
	const end = 2 * time.Hour
	// The gap is shorter than a window, and about 1% of the other frames are lost.
	getDeviation := func(offset time.Duration) float64 {
		frame := uint32(offset / (time.Second / 30))
		if (offset >= time.Hour && offset < time.Hour+2*time.Second) || frame*frame*2654435761>>22 < 8 {
			return absentValue
		}
		return float64(frame % 7)
	}
	writeSensors(page.T, connection, sensorStream{name: "losses", rate: 30, end: end, getDeviation: getDeviation})
	for name, selection := range map[string]string{"losses": "stream=losses", "double": `quantity=double=2*"losses"`} {
		page.openFragment("explorer?" + selection + formatBounds(0, end))
		page.waitForText("#explorer .legend .name", "^"+name+"$")
		page.waitForText("#explorer .readout", "with gaps in")
		page.waitForGapShade(0.5, true)
		page.waitForGapShade(0.25, false)
	}
}

func checkSingleLostFrame(page *tab, connection *client.Client) {
	const lossTime = 5 * time.Minute
	writeSensors(page.T, connection, sensorStream{
		name: "single", tags: map[string]string{"rate": "30"}, rate: 30, end: 2 * lossTime, level: 60, getDeviation: deviateDuring(absentValue, 1, lossTime),
	})
	for margin, expected := range map[time.Duration]string{lossTime: "17,999 points, with gaps in 1 window$", 20 * time.Second: "1,199 points$"} {
		page.openFragment("explorer?stream=single" + formatBounds(lossTime-margin, lossTime+margin))
		page.waitForText("#explorer .readout", expected)
		page.waitForGapShade(0.5, true)
		page.waitForGapShade(0.25, false)
	}
}

func checkChangedPoints(page *tab, connection *client.Client) {
	const name = "changed/0/frequency"
	writeSensors(page.T, connection, listFrequencies(1, sensorStream{name: "changed/", rate: 10, end: 10 * time.Second, level: 60})...)
	page.shortenRefreshDelays()
	page.openFragment("explorer?stream=" + name + formatBounds(0, 10*time.Second))
	page.waitForText("#explorer .readout", "max 60 .* 100 points$")
	writePoints(page.T, connection, series.Named(name), []int64{firstTime + int64(5*time.Second)}, []float64{61})
	page.requireValue(fmt.Sprintf(`fetch("v1/points?stream=%s%s", {method: "DELETE"}).then(({ ok }) => ok)`, name, formatBounds(0, time.Second)), "true")
	page.waitForText("#explorer .readout", "max 61 .* 90 points$")

	page.openFragment("frequency?prefix=changed/" + formatBounds(0, 10*time.Second))
	page.waitForText("#frequency-tiles strong", "\n61 Hz$")
	writePoints(page.T, connection, series.Named(name), []int64{firstTime + int64(5*time.Second)}, []float64{62})
	page.waitForText("#frequency-tiles strong", "\n62 Hz$")
}

// shortenRefreshDelays limits the timers of loads, whose delays grow with the duration of their queries on a slow host.
func (b *tab) shortenRefreshDelays() {
	b.Helper()
	b.requireValue(`originalSetTimeout = setTimeout,
		setTimeout = (callback, delayMs) => originalSetTimeout(callback, /#(re)?load\(/.test(callback) ? Math.min(delayMs, 100) : delayMs)`, "")
}

func checkUncheckedQuality(page *tab, connection *client.Client) {
	writeFrames(page.T, connection, "unrated/a/frequency", map[string]string{"unit": "Hz"}, 0, nil)
	writeFrames(page.T, connection, "unrated/a/status", nil, 0x8000, nil)
	writeFrames(page.T, connection, "unrated/b/frequency", map[string]string{"unit": "Hz", "rate": "10"}, 60, nil)
	page.openFragment("quality?prefix=unrated/a" + frameBounds)
	page.waitForText("#quality-tiles strong", "^0(\nNot checked){3}$")
	page.waitForText("#quality .warnings", "fill in “Frames each second”$")
	page.openFragment("quality?prefix=unrated/" + frameBounds)
	page.waitForText("#quality-tiles strong", "^0(\nAt least 0){3}$")
	page.waitForText("#quality-list", "not checked in 1 stream")
	page.enterText("#quality [name=rate]", "10")
	page.waitForText("#quality-tiles strong", "^0\n0\n1\n0$")
}

// The sensor has points until 30 minutes after the start of the test, which is before the end of the view.
func checkFutureQuality(page *tab, connection *client.Client) {
	origin := time.Now().Add(-time.Minute).UnixNano()
	writeSensors(page.T, connection, sensorStream{
		name: "future/frequency", tags: map[string]string{"unit": "Hz", "rate": "10"}, rate: 10, origin: origin, end: 31 * time.Minute, level: 60,
	})
	page.openFragment(fmt.Sprintf("quality?prefix=future/&start=%d&end=now+1d", origin))
	page.waitForText("#quality .summary", "^0 of 1 stream had a problem")
	page.openFragment("quality?prefix=future/&start=now+1h&end=now+1d")
	page.waitForText("#quality .error", "^The start must be over 5 s ago")
}

func checkTimesOfProblems(page *tab, connection *client.Client) {
	for _, rate := range []int64{30, 120} {
		writeSensors(page.T, connection, sensorStream{
			name: fmt.Sprintf("problems/%d/frequency", rate), tags: map[string]string{"unit": "Hz", "rate": fmt.Sprint(rate)}, rate: rate, end: time.Minute,
			level: 60, getDeviation: deviateDuring(absentValue, 1, time.Duration(rate/3)*time.Second),
		})
	}
	writeFrames(page.T, connection, "problems/flags/frequency", map[string]string{"unit": "Hz", "rate": "10"}, 60, nil)
	writeFrames(page.T, connection, "problems/flags/status", nil, 0, fillFrames(205, 210, 0x8000))
	page.shortenRefreshDelays()
	page.openFragment("quality?prefix=problems/" + frameBounds)
	page.waitForText("#quality-list .time", `^2020-09-13 12:27:00\.[2-5]\d*\n2020-09-13 12:26:49\.966\n2020-09-13 12:27:19\.991$`)
	page.requireValue(`document.querySelector("#quality-list a").focus()`, "")
	writeFrames(page.T, connection, "problems/stopped/frequency", map[string]string{"unit": "Hz", "rate": "10"}, 60, fillFrames(1, frameCount, absentValue))
	page.waitForText("#quality-list tbody tr:first-child", "^problems/stopped")
	page.requireValue("document.activeElement.innerText", "^problems/flags$") // The refresh has kept the focus.

	page.click("#quality-list tr:nth-child(3) .time")
	page.waitForText("#resolution", "single points$")
	page.waitForLine(0.25, true)
	page.waitForLine(0.5, false)
}

func writePhasor(t *testing.T, connection *client.Client, name, unit string, magnitude float64) {
	t.Helper()
	writeSensors(t, connection,
		sensorStream{name: name + ".magnitude", tags: map[string]string{"unit": unit}, rate: 10, end: time.Second, level: magnitude},
		sensorStream{name: name + ".angle", tags: map[string]string{"unit": "deg"}, rate: 10, end: time.Second})
}

func checkPowerOfTwoLines(page *tab, connection *client.Client) {
	for index, phase := range []string{"A", "B", "C"} {
		writePhasor(page.T, connection, "lines/BUS V"+phase, "volts", 100)
		for line := 1; line <= 3; line++ {
			writePhasor(page.T, connection, fmt.Sprintf("lines/LINE%d I%s", line, phase), "amps", float64(10*line+index))
		}
	}
	const readChoices = `["voltage", "current"].map((id) => document.querySelector("#power-" + id).value).join("|")`
	openDialog := func(name string) {
		page.openFragment("explorer?stream=" + url.QueryEscape(name) + frameBounds)
		page.waitForText("#explorer .legend .name", "^"+name+"$")
		page.click(".add-power")
		page.waitForText("#power-title", "^Power at lines$")
	}
	openDialog("lines/LINE2 IB.magnitude")
	page.requireValue(readChoices, `^BUS VA, BUS VB, BUS VC\|LINE2 IA, LINE2 IB, LINE2 IC$`)
	page.requireValue(`document.querySelector("#power-current").length`, "^3$")
	page.selectOption("#power-voltage", "BUS VB")
	page.requireValue(readChoices, `^BUS VB\|LINE2 IB$`)
	page.click(`#power-dialog [value="real"]`)
	page.waitForText("#explorer .readout", `\nmin 2100 `)

	openDialog("lines/BUS VB.magnitude") // No name shows which line is meant.
	page.requireValue(readChoices, `^BUS VA, BUS VB, BUS VC\|$`)
	page.requireValue(`document.querySelector("#power-dialog form").checkValidity()`, "false")

	for line := 1; line <= 3; line++ { // Three lines are no three phases.
		writePhasor(page.T, connection, fmt.Sprintf("lines/LINE%d V", line), "volts", 100)
		writePhasor(page.T, connection, fmt.Sprintf("lines/LINE%d I", line), "amps", 10)
	}
	page.click(`#power-dialog [formnovalidate]`)
	openDialog("lines/LINE2 V.magnitude")
	page.requireValue(readChoices, `^LINE2 V\|LINE2 I$`)
}

func checkLongChannelNames(page *tab, connection *client.Client) {
	var quantities []string
	for _, site := range []string{"north", "south"} {
		sensor := "long/transmission-region-" + site + strings.Repeat("x", 103)
		writePhasor(page.T, connection, sensor+"/V", "V", 100)
		writePhasor(page.T, connection, sensor+"/I", "A", 1)
		quantities = append(quantities, fmt.Sprintf(`real power of VA, VB, VC and IA, IB, IC at %s=real_power("%[1]s/V", "%[1]s/I")`, sensor))
	}
	page.openFragment("explorer?" + url.Values{"quantity": quantities}.Encode() + frameBounds)
	page.waitForText("#explorer .readout", "10 points\n.*10 points$")
	page.click("#export-button")
	page.click(`#export-dialog [value="comtrade"]`)
	page.waitUntil("the download", `\n1,real power[^,]*north[^,]*,.*\n2,real power[^,]*south`, func() (string, error) {
		content, err := os.ReadFile(filepath.Join(page.downloadDirectory, "phasordb.cff"))
		return string(content), err
	})
}

func createVoltage(name string, rate int64, getDeviation func(time.Duration) float64) sensorStream {
	return sensorStream{name: name, tags: map[string]string{"unit": "V"}, rate: rate, end: time.Minute, level: 1000, lossPeriod: 997, getDeviation: getDeviation}
}

func checkChosenEvent(page *tab, connection *client.Client) {
	writeSensors(page.T, connection,
		createVoltage("chosen/early/VA", 30, deviateDuring(-200, time.Second, 10*time.Second, 40*time.Second)),
		createVoltage("chosen/early/VB", 30, nil),
		createVoltage("chosen/deep/VA", 120, deviateDuring(-500, time.Second, 10500*time.Millisecond)))
	page.openFragment("events?prefix=chosen/" + frameBounds)
	page.waitForText("#event-title", "^1 sensor at 2020-09-13 12:27:20$")
	page.click("#event-list tr:nth-child(2) button")
	page.selectOption("#event-order", "onset")
	page.perform(chromedp.Reload())
	page.waitForText("#event-title", "^2 sensors at 2020-09-13 12:26:50$")
	page.waitForText("#event-sensors .link", "^chosen/early\nchosen/deep$")

	page.click("#event-sensors .link") // The plot also has the channel that has not crossed the threshold.
	page.waitForText("#explorer .legend .name", "^chosen/early/VA\nchosen/early/VB$")
	page.waitForText("#explorer .readout", `^min 0\.8 .*\nmin 1 `)
	page.openFragment("events?prefix=chosen/&event=1" + frameBounds)
	page.waitForText("#events .warnings", "^The chosen event is not in this result")
	page.waitForText("#event-title", "^$")
}

func checkNewEvents(page *tab, connection *client.Client) {
	voltage := createVoltage("new/VA", 30, nil)
	voltage.origin, voltage.lossPeriod = time.Now().Add(-2*time.Minute).UnixNano(), 0
	writeSensors(page.T, connection, voltage)
	page.openFragment("events?prefix=new/")
	page.waitForText("#events .summary", "^0 events")
	page.click("#devices-tab")
	page.waitForText("#devices .summary", "^0 devices")
	writePoints(page.T, connection, series.Named(voltage.name), []int64{voltage.origin + int64(10*time.Second)}, []float64{500})
	page.shortenRefreshDelays()
	page.click("#events-tab")
	page.waitForText("#events .summary", "^1 event")
	writePoints(page.T, connection, series.Named(voltage.name), []int64{voltage.origin + int64(20*time.Second)}, []float64{500})
	page.waitForText("#events .summary", "^2 events")
}

func checkSwitchedOffLine(page *tab, connection *client.Client) {
	for _, residual := range []float64{0, 3.5} {
		prefix := fmt.Sprintf("off/%v/substation-with-a-long-name-in-the-northern-region::", residual)
		for _, rate := range []int64{30, 60, 120} {
			writeSensors(page.T, connection,
				createVoltage(fmt.Sprintf("%spmu%d/VA", prefix, rate), rate, deviateDuring(-400, 500*time.Millisecond, 30*time.Second, 50*time.Second)))
		}
		writeSensors(page.T, connection, createVoltage(prefix+"line/VA", 30, deviateDuring(residual-1000, time.Hour, 20*time.Second)))
		page.openFragment("events?prefix=" + prefix + frameBounds)
		page.waitForText("#event-list tbody tr", `^2020-09-13 12:27:30\s+`+prefix+`\S+\s+40%\s+492 ms\s+3\n2020-09-13 12:27:10\s+\S+\s+40%\s+492 ms\s+3`)
		page.waitForText("#event-sensors tbody td:last-child", `^(4\d\d ms\n?){3}$`)
		page.waitForText("#events .warnings, #event-list", "line")
	}
	page.requireValue(`[...document.querySelectorAll("#events .scroller")].some((element) => element.scrollWidth > element.clientWidth)`, "false")
}

func checkEventThresholds(page *tab, connection *client.Client) {
	imported := createVoltage("thresholds/imported/VA", 30, deviateDuring(200, time.Second, 10*time.Second))
	imported.tags = map[string]string{"unit": "Vrms"}
	later := createVoltage("thresholds/later/VA", 30, nil)
	later.origin = firstTime + int64(day)
	writeSensors(page.T, connection, imported, later)
	page.openFragment("events?prefix=thresholds/" + frameBounds)
	page.waitForText("#event-list", "^No selected stream has a valid sample")
	page.waitForText("#events .warnings", "do not select the voltages with unit=Vrms")

	const link = "events?prefix=thresholds/&tags=unit=Vrms" + frameBounds
	page.openFragment(link + "&threshold=90")
	page.waitForText("#events .error", "^The normal value is below 9000% of itself")
	page.openFragment(link + "&side=above&threshold=0.9")
	page.waitForText("#events .error", "^The normal value is above 90% of itself")
	page.openFragment(link + "&side=above")
	page.waitForText("#event-list tbody tr", `^2020-09-13 12:26:50\s+\S+\s+20%`)
	page.selectOption("#event-side", "below")
	page.requireValue(`document.querySelector("#event-threshold").value`, `^0\.9$`)
	page.enterText("#event-threshold", "85%")
	page.waitForText("#event-list", "^No selected stream was below 85% of its median")
}

func checkPartialLinks(page *tab, connection *client.Client) {
	writeFrames(page.T, connection, "partial/frequency", map[string]string{"unit": "Hz"}, 60, nil)
	page.openFragment("explorer?stream=partial/frequency&end=2020-09-13T13:27:00+01:00")
	page.waitForText("#explorer .readout", " 200 points$")
	page.requireValue(readStart, "^2020-09-13 12:22:00$")
	page.openFragment("explorer?stream=partial/frequency&start=now-1w")
	page.waitForText("#resolution", `^7 d`)
	page.openFragment("quality?prefix=partial/&end=2020-09-13T12:27:00Z")
	page.waitForText("#quality .summary", "from 2020-09-13 12:22:00 to 2020-09-13 12:27:00")
}

func checkMessages(page *tab, connection *client.Client) {
	writeFrames(page.T, connection, "messages/angle", map[string]string{"unit": "deg"}, 10, nil)
	writeFrames(page.T, connection, "messages/frequency", map[string]string{"unit": "Hz"}, 60, nil)
	writeFrames(page.T, connection, "messages/status", nil, 0, fillFrames(0, 5, 0x8000))
	page.openFragment("frequency?prefix=messages/" + frameBounds)
	page.waitForText("#frequency .warnings", "messages/status flags[^;]*$")
	page.openFragment("frequency?prefix=messages/&tags=unit=deg" + frameBounds)
	page.waitForText("#frequency .error", "^Angles rotate within a window, so this view cannot summarize them$")
	page.openFragment("events?prefix=messages/&tags=unit=Hz&relative_to=nominal" + frameBounds)
	page.waitForText("#events .error", "or choose “a fraction of the stream's median”$")
	require.NotContains(page, page.waitForValue("document.body.innerText", ""), "exclude_status")
}
