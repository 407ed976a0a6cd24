package naming

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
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

// FuzzConfig checks that every valid configuration gives a distinct valid stream for each value.
func FuzzConfig(f *testing.F) {
	for _, configType := range []c37118.FrameType{c37118.TypeConfig2, c37118.TypeConfig3} {
		f.Add(byte(configType), c37118test.EncodeConfig(configType, testframes.BuildConfig(1, "VA")))
	}
	f.Fuzz(func(t *testing.T, configType byte, body []byte) {
		config, err := c37118.ParseConfig(c37118.FrameType(configType), body)
		if err != nil {
			return
		}
		names := map[string]bool{}
		for _, stream := range describeStreams(newStream("site", nil), config, assignFirstNames(t, config)) {
			require.NoError(t, stream.Validate())
			names[stream.Name] = true
		}
		require.Len(t, names, 1+len(config.AppendValues(nil, make([]byte, config.DataBytes()))))
	})
}
