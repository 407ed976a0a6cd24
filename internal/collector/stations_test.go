package collector

import (
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

func newTestRegistry(destination Destination) *stationRegistry {
	return &stationRegistry{catalog: destination, logger: slog.New(slog.DiscardHandler), owners: map[string]string{}}
}

func assignFirstNames(t *testing.T, config *c37118.Config) []string {
	names, err := newTestRegistry(newFakeDestination()).assignNames(t.Context(), "site", config.Stations)
	require.NoError(t, err)
	return names
}

// encodeStations returns a configuration of stations called PMU, and a frame in which each magnitude is the IDCODE.
func encodeStations(second int, idCodes []uint16) []byte {
	config, frame := buildConfig(1, "VA"), c37118.Frame{IDCode: testIDCode, Seconds: uint32(firstSecond + second)}
	config.Stations = slices.Repeat(config.Stations, len(idCodes))
	for index, idCode := range idCodes {
		config.Stations[index].IDCode = idCode
		frame.Body = c37118test.Pack(frame.Body, []uint16{0, idCode, 0, 0, 0})
	}
	return frame.AppendTo(encodeConfigFrames(c37118.TypeConfig2, testIDCode, config))
}

func TestStationsWithOneNameKeepTheirStreams(t *testing.T) {
	for name, test := range map[string]struct{ restarts, losesSpool, isWriteOnly bool }{
		"one process":                  {},
		"other collectors":             {restarts: true, losesSpool: true},
		"restarts without read access": {restarts: true, isWriteOnly: true},
	} {
		t.Run(name, func(t *testing.T) {
			server, device := listenTCP(t)
			disk, destination := memfs.New(), newFakeDestination()
			destination.isWriteOnly = test.isWriteOnly
			var h *harness
			for index, idCodes := range [][]uint16{{12}, {11}, {11, 12}, {12, 11}, {13, 11}, {13}, {13, 11, 12}} {
				if test.losesSpool {
					disk = memfs.New()
				}
				if index == 0 || test.restarts {
					h = startCollector(t, disk, func(options *Options) { options.Destination = destination }, device)
					server.accept()
				}
				server.send(encodeStations(index, idCodes))
				waitUntil(t, "the frame is stored", func() bool { return len(destination.getPoints("site/time_quality")) > index })
				if test.restarts {
					require.NoError(t, h.stop())
				}
			}
			for station, expected := range map[string][]float64{
				"PMU": {12, 12, 12, 12}, "PMU#2": {11, 11, 11, 11, 11}, "PMU#3": {13, 13, 13},
			} {
				points := destination.getPoints("site/" + station + "/VA.magnitude")
				require.Equal(t, expected, slices.Collect(maps.Values(points)), station)
			}
		})
	}
}

func TestStationsWithEqualIDCodesOrNumberedNamesGetDistinctNames(t *testing.T) {
	config := new(c37118.Config)
	numbered := []string{"A#2", "A#3", "A#4", "A#5", "A#6", "A#7"}
	for _, name := range append(numbered, "A", "A", "A#2") {
		config.Stations = append(config.Stations, c37118.Station{Name: name})
	}
	require.Equal(t, append(numbered, "A", "A#8", "A#2#2"), assignFirstNames(t, config))
}
