package publisher

import (
	"fmt"
	"io"
	"math"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/series"
)

// parseChannels takes streams such as "VA.magnitude,unit=kV".
func parseChannels(directory string, descriptions ...string) streamGroup {
	group := streamGroup{directory: directory}
	for _, description := range descriptions {
		parts, tags := strings.Split(description, ","), map[string]string{}
		for _, tag := range parts[1:] {
			key, value, _ := strings.Cut(tag, "=")
			tags[key] = value
		}
		group.channels = append(group.channels, newStream(directory+parts[0], tags))
	}
	return group
}

func buildConfig(t *testing.T, groups ...streamGroup) (*layout, *c37118.Config) {
	l, err := buildLayout(&Output{Rate: 50}, groups)
	require.NoError(t, err)
	config, err := c37118.ParseConfig(c37118.TypeConfig2, l.configBodies[c37118.TypeConfig2])
	require.NoError(t, err)
	return l, config
}

// encodeValues returns the decoded first frame, whose columns have stored.
func encodeValues(l *layout, config *c37118.Config, stored ...float64) []float64 {
	buffer := newFrameBuffer(l, 0, 1)
	for index, value := range stored {
		buffer.storeValue(buffer.findSlot(0), index, value)
	}
	return config.AppendValues(nil, buffer.takeFrame(nil)[14:])
}

func TestPhasorIsSentInPrimaryVoltsOrAmperes(t *testing.T) {
	for magnitude, expected := range map[string]string{
		"X.magnitude,unit=mA":                        "true [2.5 -0.1745]",
		"X.magnitude,unit=µA":                        "true [0.0025 -0.1745]",
		"X.magnitude,unit=MV":                        "false [2.5e+09 -0.1745]",
		"X.magnitude,unit=kV L-N":                    "false [2.5e+06 -0.1745]",
		"X.magnitude,unit=Amps":                      "true [2500 -0.1745]",
		"X.magnitude,quantity=current":               "true [2500 -0.1745]",
		"Line 4 IA.magnitude":                        "true [2500 -0.1745]",
		"BusVoltage.magnitude":                       "false [2500 -0.1745]",
		"X.magnitude,unit=V,side=secondary,ratio=2":  "false [5000 -0.1745]",
		"X.magnitude,unit=A,scale=-2,kind=magnitude": "true [5000 2.967]",
	} {
		name, _, _ := strings.Cut(magnitude, ".")
		l, config := buildConfig(t, parseChannels("a/", magnitude, name+".angle,unit=deg"))
		require.Len(t, config.Stations[0].Phasors, 1, magnitude)
		actual := fmt.Sprintf("%v %.4g", config.Stations[0].Phasors[0].IsCurrent, encodeValues(l, config, 2500, 350)[1:3])
		assert.Equal(t, expected, actual, magnitude)
	}
	_, err := buildLayout(&Output{Rate: 50}, []streamGroup{parseChannels("a/", "V.real,side=secondary", "V.imaginary")})
	assert.ErrorContains(t, err, "expected a positive ratio")
}

func TestPairOfAnotherUnitIsNoPhasor(t *testing.T) {
	for _, pair := range [][]string{
		{"S.magnitude,unit=kVA", "S.angle,unit=deg"}, {"V.magnitude,unit=pu", "V.angle,unit=deg"}, {"V.magnitude,unit=Vpeak", "V.angle,unit=deg"},
		{"L1_MAG", "L1_ANG,unit=deg"}, {"V.real,unit=kV", "V.imaginary"}, {"X.real,unit=V", "X.imaginary,unit=A"},
	} {
		l, config := buildConfig(t, parseChannels("a/", pair...))
		assert.Empty(t, config.Stations[0].Phasors, pair)
		assert.Equal(t, []float64{2500, 350}, encodeValues(l, config, 2500, 350)[3:], pair)
	}
}

func TestAngleWithinItsRangeKeepsItsBits(t *testing.T) {
	l, config := buildConfig(t, parseChannels("a/", "V.magnitude", "V.angle,unit=rad"))
	for _, expected := range []float32{math.Pi, -math.Pi, 1e-30} {
		assert.Equal(t, float64(expected), encodeValues(l, config, 1, float64(expected))[2])
	}
}

func TestValueBeyondFloat32IsAbsent(t *testing.T) {
	l, config := buildConfig(t, parseChannels("a/", "energy"))
	assert.Equal(t, "[32768 NaN NaN NaN]", fmt.Sprint(encodeValues(l, config, 1e300)))
}

func TestDigitalWordBeyond16BitsIsAbsent(t *testing.T) {
	l, config := buildConfig(t, parseChannels("a/", "breakers,kind=digital"))
	for stored, expected := range map[float64]string{0xFFFF: "[0 NaN NaN 65535]", -1: "[0 NaN NaN 65535]", 0xA30001: "[32768 NaN NaN 0]", -32769: "[32768 NaN NaN 0]"} {
		assert.Equal(t, expected, fmt.Sprint(encodeValues(l, config, stored)), stored)
	}
}

func TestPhasorWithAQualifiedUnitOrNoneIsScaled(t *testing.T) {
	for magnitude, expected := range map[string]float64{"VA_MAG,unit=kV L-N,scale=2": 6000, "VA_MAG,scale=2": 6} {
		l, config := buildConfig(t, parseChannels("a/", magnitude, "VA_ANG,unit=deg"))
		assert.Equal(t, expected, encodeValues(l, config, 3, 0)[1], magnitude)
	}
}

func TestFrameHasTheNearestSample(t *testing.T) {
	l, config := buildConfig(t, parseChannels("a/", "value"))
	for _, test := range []struct {
		times    []int64
		expected float64
	}{{[]int64{19e6, 20e6, 21e6}, 20e6}, {[]int64{21e6, 19e6}, 19e6}, {[]int64{19e6, 21e6}, 19e6}, {[]int64{20.5e6, 19e6}, 20.5e6}} {
		buffer := newFrameBuffer(l, 1, 1)
		for _, timestamp := range test.times {
			buffer.storeValue(buffer.findSlot(timestamp), 0, float64(timestamp))
		}
		assert.Equal(t, test.expected, config.AppendValues(nil, buffer.takeFrame(nil)[14:])[3], test.times)
	}
	buffer := newFrameBuffer(l, 1, 1)
	buffer.storeValue(buffer.findSlot(19.9e6), 0, 1)
	buffer.removeInterval(0, series.Interval{Start: 19.9e6, End: 20e6})
	assert.Equal(t, "[32768 NaN NaN NaN]", fmt.Sprint(config.AppendValues(nil, buffer.takeFrame(nil)[14:])), "the sample was deleted")
}

func TestNominalFrequencyFollowsTagsValuesAndOtherStations(t *testing.T) {
	observed := parseChannels("b/", "f,unit=Hz")
	observed.observedFrequency = 50
	for _, known := range []streamGroup{observed, parseChannels("b/", "a", "b,nominal_frequency=50.0"), parseChannels("b/", "a,nominal_frequency=50 Hz")} {
		_, config := buildConfig(t, parseChannels("a/", "unknown"), known)
		assert.Equal(t, []float64{50, 50}, []float64{config.Stations[0].NominalFrequency, config.Stations[1].NominalFrequency})
	}
}

func TestFrequencyDeviationIsNoFrequency(t *testing.T) {
	l, _ := buildConfig(t, parseChannels("a/", "FreqDeviation,unit=Hz", "frequency,unit=hz"))
	assert.Equal(t, "a/frequency", l.columns[0].stream.Name)
}

func TestNamesStayDistinctInConfig2(t *testing.T) {
	var groups []streamGroup
	for _, site := range []string{"north", "south", "a-very-long-region-1", "a-very-long-region-2"} {
		groups = append(groups, parseChannels(site+"::pmu/SUBSTATION PMU 1/",
			"LINE_4711_CURRENT_A,station=SUBSTATION PMU 1", "LINE_4711_CURRENT_B", "P#1of2,channel=P", "P#2of2,channel=P"))
	}
	_, config := buildConfig(t, groups...)
	assert.Equal(t, "north::pmu/SUBST", config.Stations[0].Name)
	assert.Equal(t, "south::pmu/SUBST", config.Stations[1].Name)
	assert.NotEqual(t, config.Stations[2].Name, config.Stations[3].Name)
	for index, expected := range []string{"E_4711_CURRENT_A", "E_4711_CURRENT_B", "P#1of2", "P#2of2"} {
		assert.Equal(t, expected, strings.TrimSpace(config.Stations[0].Analogs[index].Name))
	}
}

func TestChangedLayoutIsAnnounced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := History{}
		serveChannel := func(channel string) (changeCount uint16, status float64) {
			l, config := buildConfig(t, parseChannels("a/", channel))
			history.recordLayout("", l)
			return config.Stations[0].ChangeCount, encodeValues(l, config, 1)[0]
		}
		firstCount, _ := serveChannel("VA,channel=V")
		changeCount, status := serveChannel("VA,channel=V")
		assert.Equal(t, firstCount, changeCount)
		assert.Zero(t, status)
		for _, expectedStatus := range []float64{configChangeStatus, configChangeStatus, 0} {
			changeCount, status = serveChannel("VB,channel=V")
			assert.NotEqual(t, firstCount, changeCount)
			assert.Equal(t, expectedStatus, status)
			time.Sleep(announcementDuration / 2)
		}
	})
}

func TestReplayWaitsForASlowReceiver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		frames := make(chan []byte, 1)
		frames <- []byte{1}
		close(frames)
		go func() {
			time.Sleep(time.Hour)
			_, _ = io.ReadFull(near, make([]byte, 1))
		}()
		source := &replaySource{Replay: Replay{Speed: 1}, layout: &layout{rate: 1}}
		assert.NoError(t, source.paceFrames(t.Context(), frames, &receiver{conn: far}))
	})
}
