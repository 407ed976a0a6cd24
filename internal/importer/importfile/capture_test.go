package importfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector"
	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
)

// encodeConfig returns the fragmented CFG-3 of a station without channels.
func encodeConfig(idCode uint16) (stream []byte) {
	config := &c37118.Config{TimeBase: 1000, DataRate: 50, Stations: []c37118.Station{{Name: "PMU", IDCode: 1, NominalFrequency: 50}}}
	for _, frame := range c37118test.BuildConfigFrames(c37118.TypeConfig3, idCode, config, 40) {
		stream = frame.AppendTo(stream)
	}
	return stream
}

// encodeFrames returns the data frames with indexes in [start, end), whose frequency is 50 Hz plus their index.
func encodeFrames(idCode uint16, start, end uint32) (stream []byte) {
	for index := start; index < end; index++ {
		body := c37118test.Pack(uint16(0), int16(1000*index), int16(0))
		stream = c37118.Frame{Version: 1, IDCode: idCode, Seconds: uint32(noon / 1e9), Fraction: 20 * index, Body: body}.AppendTo(stream)
	}
	return stream
}

func TestIrregularCapturesAreReadOrExplained(t *testing.T) {
	config, frames := string(encodeConfig(7)), string(encodeFrames(7, 0, 3))
	repeatedTime := c37118.Frame{Version: 1, IDCode: 7, Seconds: uint32(noon / 1e9), Body: c37118test.Pack(uint16(0), int16(-1000), int16(0))}.AppendTo(nil)
	twoDevices := config + string(encodeConfig(8)) + frames + string(encodeFrames(8, 5, 6))
	for _, test := range []struct {
		content  string
		options  collector.CaptureOptions
		expected string
	}{
		{config + frames, collector.CaptureOptions{}, `^pmu-7/PMU/frequency 0:50 20:51 40:52 .*\n$`},
		{frames[5:] + config, collector.CaptureOptions{Prefix: "site/"}, `^PMU/frequency 20:51 40:52 .*\n17 bytes were discarded`},
		{config + frames + frames, collector.CaptureOptions{}, "3 frames repeat earlier times"},
		{config + frames + string(repeatedTime), collector.CaptureOptions{}, `^pmu-7/PMU/frequency 0:50 20:51 40:52 0:49 (?s:.*)all versions are kept`},
		{frames, collector.CaptureOptions{}, "no usable CFG-2 or CFG-3 frame"},
		{twoDevices, collector.CaptureOptions{}, "IDCODEs 7 and 8; import each with --id-code"},
		{twoDevices, collector.CaptureOptions{IDCode: 8}, "^pmu-8/PMU/frequency 100:55 pmu-8"},
		{twoDevices, collector.CaptureOptions{IDCode: 9}, `only the IDCODEs \[7 8\]`},
	} {
		result, err := importFiles(t, Options{Capture: test.options}, "file", test.content)
		require.Regexp(t, test.expected, describeOutcome(result, err))
	}
}

// The importer adds its prefix to the tag, as it does to the names.
func TestChannelsWhoseNamesSuggestAnotherStatusStreamHaveATag(t *testing.T) {
	config := testframes.BuildConfig(1, "R", "S", "BUS::T")
	config.Stations[0].Name = "50Hz"
	content := append(testframes.EncodeConfig(c37118.TypeConfig2, 7, config), testframes.EncodeData(7, config, 0, 0, 3)...)
	for prefix, runPrefix := range map[string]string{"": "pmu-7/50Hz/", "site": "50Hz/", "site::": "50Hz/"} {
		result, err := importFiles(t, Options{Capture: collector.CaptureOptions{Prefix: prefix}}, "file", string(content))
		require.NoError(t, err)
		actual := map[string]string{}
		for name, run := range result.runs {
			if status := run.Tags["status_stream"]; status != "" {
				actual[strings.TrimPrefix(name, runPrefix)] = status
			}
		}
		status := runPrefix + "status"
		require.Equal(t, map[string]string{"S.magnitude": status, "S.angle": status, "BUS::T.magnitude": status, "BUS::T.angle": status}, actual, prefix)
	}
}

func TestRecordedPacketCapturesEqualTheirExtractedFrames(t *testing.T) {
	for _, test := range []struct {
		packets, frames string
		idCode          uint16
		frameCount      int64
	}{
		{"1PMU_TCP", "blue_rectangular", 0, 252}, {"1PMU_UDP", "pmu1_udp", 0, 356}, {"4in1PMU_TCP", "concentrator_4_stations", 0, 1342},
		{"2PMUsInSync_TCP", "blue_polar", 241, 1501}, {"2PMUsInSync_TCP", "pmu1_tcp", 60, 1501},
	} {
		options := Options{Capture: collector.CaptureOptions{IDCode: test.idCode}}
		actual, err := importPath(t, findTestData(t, "c37118/pcap/C37.118_"+test.packets+".pcap"), options)
		require.NoError(t, err, test.frames)
		expected, err := importPath(t, findTestData(t, "c37118/streams/"+test.frames+".bin"), options)
		require.NoError(t, err, test.frames)
		require.Equal(t, test.frameCount, actual.Rows, test.frames)
		require.Equal(t, expected, actual, test.frames)
	}
}
