package collector

import (
	"bytes"
	"encoding/csv"
	"io"
	"maps"
	"math"
	"math/cmplx"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

func readTestData(t testing.TB, name string) []byte {
	root := os.Getenv("PHASORDB_TEST_DATA")
	if root == "" {
		t.Skip("PHASORDB_TEST_DATA is not set")
	}
	content, err := os.ReadFile(filepath.Join(root, "c37118", name))
	require.NoError(t, err)
	return content
}

func TestCapturesMatchValuesDecodedByWireshark(t *testing.T) {
	for name, capture := range map[string]struct{ frameCount, timeBase int }{
		"blue_rectangular": {252, 1<<24 - 1}, "blue_polar": {1501, 1<<24 - 1}, "pmu1_tcp": {1501, 1e6}, "pmu1_udp": {356, 1e6},
		"concentrator_4_stations": {1342, 1e6}, "integer_example": {1, 1e6},
	} {
		t.Run(name, func(t *testing.T) {
			stream := readTestData(t, "streams/"+name+".bin")
			server, device := listenTCP(t)
			device.IDCode = c37118.PeekIDCode(stream)
			h := startCollector(t, memfs.New(), nil, device)
			server.accept()
			go func() { _, _ = io.Copy(io.Discard, server.conn) }()
			for piece := range slices.Chunk(stream, 333) {
				server.send(piece)
			}
			waitUntil(t, "all frames are stored", func() bool { return len(h.destination.getPoints("site/time_quality")) == capture.frameCount })
			if require.NoError(t, h.stop()); h.getCount(source.CorruptBytes) != 0 {
				t.Errorf("%d bytes were discarded, expected 0", h.getCount(source.CorruptBytes))
			}
			times := slices.Sorted(maps.Keys(h.destination.getPoints("site/time_quality")))
			rows, err := csv.NewReader(bytes.NewReader(readTestData(t, "expected/"+name+".csv"))).ReadAll()
			require.NoError(t, err)
			points := map[string]map[int64]float64{}
			for name := range h.destination.points {
				points[name] = h.destination.getPoints(name)
			}
			for _, row := range rows[1:] {
				checkExpectedRow(t, points, times, float64(capture.timeBase), row)
			}
		})
	}
}

// checkExpectedRow compares one phasor of one frame. The columns are frame
// index, SOC, FRACSEC, station, STAT, frequency, ROCOF, phasor index, phasor
// name, magnitude and angle in degrees.
func checkExpectedRow(t *testing.T, points map[string]map[int64]float64, times []int64, timeBase float64, row []string) {
	parseColumn := func(column int) float64 {
		text := row[column]
		if column == 4 {
			text += "p0" // A hexadecimal float needs an exponent.
		}
		value, err := strconv.ParseFloat(text, 64)
		require.NoError(t, err)
		return value
	}
	frameTime := times[int(parseColumn(0))]
	getValue := func(channel string) float64 {
		if value, exists := points["site/"+row[3]+"/"+channel][frameTime]; exists {
			return value
		}
		return math.NaN()
	}
	magnitude, angle := getValue(row[8]+".magnitude"), getValue(row[8]+".angle")
	if math.IsNaN(magnitude) {
		magnitude, angle = cmplx.Polar(complex(getValue(row[8]+".real"), getValue(row[8]+".imaginary")))
	}
	for column, actual := range map[int]float64{
		1: float64(frameTime / 1e9), 2: math.Round(float64(frameTime%1e9) * timeBase / 1e9), 4: getValue("status"),
		5: getValue("frequency"), 6: getValue("rocof"), 9: magnitude, 10: angle * 180 / math.Pi,
	} {
		if expected := parseColumn(column); !(math.Abs(actual-expected) <= 0.001) {
			t.Fatalf("column %d of row %q is %v, expected %v", column, row, actual, expected)
		}
	}
}
