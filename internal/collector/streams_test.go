package collector

import (
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
	"github.com/phasordb/phasordb/internal/platform/wire"
)

func TestAwkwardChannelNamesBecomeDistinctValidStreams(t *testing.T) {
	config := &c37118.Config{DataRate: -4, Stations: []c37118.Station{
		{
			Name: "Bus 1/2\x00junk", IDCode: 3, NominalFrequency: 60, Format: c37118.FormatPolar, Latitude: 37.87, Longitude: float32(math.Inf(1)),
			Phasors:  []c37118.Phasor{{Name: "IA   ", IsCurrent: true}, {Name: "IA"}, {Name: "   "}},
			Analogs:  []c37118.Analog{{Name: "status#2"}, {Name: "status"}, {Name: "T \xb0C\a"}},
			Digitals: [][16]string{{15: "Breaker  "}},
		},
		{Name: "Bus 1/2", Format: c37118.FormatFloatPhasors, Phasors: []c37118.Phasor{{Name: "V", Scale: c37118.Scale{Multiplier: 2.5}}}},
	}}
	streams := describeStreams(newStream("site", map[string]string{"owner": "grid"}), config, assignFirstNames(t, config))
	var actual []string
	for _, stream := range streams {
		require.NoError(t, stream.Validate())
		actual = append(actual, strings.TrimPrefix(stream.Name, "site/Bus 1_2"))
	}
	expected := []string{
		"site/time_quality", "/status", "/IA#2of2.magnitude", "/IA#2of2.angle", "/IA#1of2.magnitude", "/IA#1of2.angle",
		"/phasor3.magnitude", "/phasor3.angle",
		"/frequency", "/rocof", "/status#2", "/status#2#2", "/T _C_", "/digital1", "#2/status", "#2/V.real", "#2/V.imaginary", "#2/frequency", "#2/rocof",
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the names are %q, expected %q", actual, expected)
	}
	expectedTags := map[string]string{
		"owner": "grid", "device": "site", "rate": "0.25", "station": "Bus 1_2", "id_code": "3", "nominal_frequency": "60", "latitude": "37.87",
		"kind": "magnitude", "unit": "A", "channel": "IA", "quantity": "current",
	}
	if !maps.Equal(streams[2].Tags, expectedTags) || streams[3].Tags["unit"] != "rad" || streams[13].Tags["bit15"] != "Breaker" || streams[15].Tags["scale"] != "2.5" {
		t.Errorf("the tags are %v, %v, %v and %v", streams[2].Tags, streams[3].Tags, streams[13].Tags, streams[15].Tags)
	}
}

func TestChannelsWithOneNameNeverShareAStream(t *testing.T) {
	// The factor identifies a channel for the test. Channel 3 is a current.
	factorsByStream := map[string]string{}
	for _, factors := range [][]int32{{2, 3, 4}, {3, 2, 4}, {3, 4}, {4, 3}, {4}} {
		station := c37118.Station{Name: "PMU", Format: c37118.FormatFloatPhasors}
		for _, factor := range factors {
			scale := c37118.Scale{Multiplier: float64(factor)}
			station.Phasors = append(station.Phasors, c37118.Phasor{Name: "LINE", IsCurrent: factor == 3, Scale: scale})
			if factor != 3 {
				station.Analogs = append(station.Analogs, c37118.Analog{Name: "MW", UserFactor: factor})
			}
		}
		for _, stream := range appendStationStreams(nil, "site/PMU/", nil, &station) {
			factor := stream.Tags["scale"] + stream.Tags["user_factor"]
			if expected, exists := factorsByStream[stream.Name]; exists {
				require.Equal(t, expected, factor, stream.Name)
			}
			factorsByStream[stream.Name] = factor
		}
	}
	require.Equal(t, "4", factorsByStream["site/PMU/MW#2of2"])
	require.Equal(t, "3", factorsByStream["site/PMU/LINE#3of3.real"])
}

func TestVersion1SpoolFixtureDecodes(t *testing.T) {
	content, err := os.ReadFile("testdata/version1.spool")
	require.NoError(t, err)
	batches, err := decodeSpoolFile(content)
	require.NoError(t, err)
	device, config, err := decodeSource(batches[0].source)
	require.NoError(t, err)
	times, values := batches[0].decodeFrames(config, nil, nil)
	expected := []float64{5, 1, 4, 0.5, 50.01, 0.02}
	if device.Name != "site" || device.Tags["owner"] != "grid" || !slices.Equal(times, []int64{getFrameTime(1)}) || !slices.Equal(values, expected) {
		t.Fatalf("the fixture has device %+v, times %v and values %v, expected values %v", device, times, values, expected)
	}
}

// FuzzSpoolFile checks that a file with a correct checksum is rejected or gives valid writes.
func FuzzSpoolFile(f *testing.F) {
	for _, frameType := range []c37118.FrameType{c37118.TypeConfig2, c37118.TypeConfig3} {
		next := batch{source: encodeSource(Device{Name: "site"}, frameType, c37118test.EncodeConfig(frameType, buildConfig(1, "VA")))}
		next.appendFrame(1, c37118.Frame{Body: make([]byte, 10)})
		content := encodeSpoolFile(nil, []batch{next})
		f.Add(content[:len(content)-wire.ChecksumBytes])
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		batches, _ := decodeSpoolFile(wire.AppendChecksum(slices.Clone(content), 0))
		for _, next := range batches {
			_, config, err := decodeSource(next.source)
			require.NoError(t, err)
			streams, names := describeStreams(newStream("site", nil), config, assignFirstNames(t, config)), map[string]bool{}
			for _, stream := range streams {
				require.NoError(t, stream.Validate())
				names[stream.Name] = true
			}
			if times, values := next.decodeFrames(config, nil, nil); len(times) != next.frameCount || len(values) != len(times)*len(names) {
				t.Fatalf("%d frames gave %d times and %d values for %d distinct streams", next.frameCount, len(times), len(values), len(names))
			}
		}
	})
}
