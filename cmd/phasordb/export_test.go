//go:build e2e

package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

const exportStartTime = int64(1706702400e9)

// In a file of another program, each of these names or values would affect the detection of the layout.
var (
	exportedNames = []string{
		"Status (hex)", "STAT", "RealTime/P", "RealTime/Q", "time2", "t", "Date", "DeviceID", "pmu/id", "BusID", "Milliseconds", "ms",
		"SampleNumber", "Value", "Unit", "Time zone", "17", "2024-01-31", "=a", "'=b", `"A" phase`, "a;b;c|d", "#x", "V [kV]",
		"__index_level_0__",
	}
	// COMTRADE changes these names.
	quotedNames = []string{"a,b", " padded ", "padded", "\ufffd"}

	exportedTags = []map[string]string{
		nil, {"unit": "kV"}, {"unit": "V", "scale": "600"}, {"kind": "analog", "scale": "-0.5", "offset": "3"},
		{"unit": "rad", "angle_offset": "0.25"}, {"unit": "A", "side": "secondary", "ratio": "120"}, {"unit": "A", "side": "secondary"},
	}
	exportedValues = [][]float64{
		{0, 2048, 8000}, {0, 1, 2}, {101, 205}, {7e8, 7.1e8}, {49.951, 1.234}, {1e-30, 1.7e18, math.Inf(-1), math.Copysign(0, -1)},
	}
)

func writeRuns(t *testing.T, connection *client.Client, runs ...client.Run) {
	t.Helper()
	writer := connection.NewWriter(client.WriterOptions{})
	defer writer.Close()
	ack, err := writer.Write(t.Context(), runs...)
	require.NoError(t, err)
	require.NoError(t, ack.Wait(t.Context()))
}

// computePrimaryValue returns NaN for a secondary value without a ratio.
func computePrimaryValue(value float64, tags map[string]string) float64 {
	parseTag := func(key string, defaultValue float64) float64 {
		if number, err := strconv.ParseFloat(tags[key], 64); err == nil {
			return number
		}
		return defaultValue
	}
	value = value*parseTag("scale", 1) + parseTag("offset", 0) - parseTag("angle_offset", 0)
	if tags["side"] == "secondary" {
		value *= parseTag("ratio", math.NaN())
	}
	return value
}

func generateRun(random *rand.Rand, stream series.Stream, startTime int64, period time.Duration) client.Run {
	run, values := client.Run{Stream: stream}, exportedValues[random.IntN(len(exportedValues))]
	for index := range 12 {
		if index == 0 || random.IntN(8) > 0 {
			run.Points.Times = append(run.Points.Times, startTime+int64(index)*int64(period))
			run.Points.Values = append(run.Points.Values, values[index%len(values)])
		}
	}
	return run
}

func TestImportOfAnyExportGivesTheSamePointsAndQuantities(t *testing.T) {
	runner := commandRunner{clustertest.Start(t, localcluster.Config{NodeCount: 1}), t.TempDir()}
	connection, random := runner.cluster.ConnectClient(t.Context()), rand.New(rand.NewPCG(1, 2))
	extensions := []string{".csv", ".parquet", ".arrows", ".cfg", ".cff"}
	for round := range 60 {
		extension, prefix := extensions[round%len(extensions)], fmt.Sprint("copy", round)
		isCOMTRADE, names := extension == ".cfg" || extension == ".cff", exportedNames
		if !isCOMTRADE {
			names = slices.Concat(names, quotedNames)
		}
		startTime := int64(random.IntN(2))*exportStartTime + int64(round)*int64(time.Minute)
		period := []time.Duration{time.Second, time.Second / 30}[random.IntN(2)]
		arguments := []string{
			"export", "-o", "file" + extension, "--time-format", []string{"ns", "rfc3339"}[random.IntN(2)],
			"--time-unit", "ns", "--start", fmt.Sprint(startTime), "--end", fmt.Sprint(startTime + int64(time.Minute)),
		}
		var runs []client.Run
		for _, index := range random.Perm(len(names))[:1+random.IntN(8)] {
			stream := series.Named(names[index])
			stream.Tags = exportedTags[index%len(exportedTags)]
			runs, arguments = append(runs, generateRun(random, stream, startTime, period)), append(arguments, stream.Name)
		}
		writeRuns(t, connection, runs...)
		runner.runCommand(t, arguments...)
		runner.runCommand(t, "import", "file"+extension, "--prefix", prefix)
		for _, run := range runs {
			requireCopy(t, connection, run, series.Named(prefix+"/"+run.Stream.Name), isCOMTRADE)
		}
	}
}

func requireCopy(t *testing.T, connection *client.Client, expected client.Run, copied series.Stream, isCOMTRADE bool) {
	t.Helper()
	points, err := connection.Raw(t.Context(), copied.ID, series.AllTime)
	require.NoError(t, err)
	require.Equal(t, expected.Points.Times, points.Times, copied.Name)
	streams, err := connection.Describe(t.Context(), []series.StreamID{copied.ID})
	require.NoError(t, err)
	require.Equal(t, expected.Stream.Tags["unit"], streams[0].Tags["unit"], copied.Name)
	if !isCOMTRADE {
		require.Equal(t, fmt.Sprint(expected.Points.Values, expected.Stream.Tags), fmt.Sprint(points.Values, streams[0].Tags), copied.Name)
		return
	}
	for index, value := range expected.Points.Values {
		expectedValue := computePrimaryValue(float64(float32(value)), expected.Stream.Tags)
		actualValue := computePrimaryValue(points.Values[index], streams[0].Tags)
		require.Equal(t, fmt.Sprintf("%.10g", expectedValue), fmt.Sprintf("%.10g", actualValue), copied.Name)
	}
}

func TestImportOfAnExportKeepsTheStatusStream(t *testing.T) {
	runner := commandRunner{clustertest.Start(t, localcluster.Config{NodeCount: 1}), t.TempDir()}
	connection, stream := runner.cluster.ConnectClient(t.Context()), series.Named("pmu/V")
	stream.Tags = map[string]string{"status_stream": "pdc/flags", "status_column": "Status"}
	points := series.Points{Times: []int64{exportStartTime}, Values: []float64{0}}
	writeRuns(t, connection, client.Run{Stream: stream, Points: points}, client.Run{Stream: series.Named("pdc/flags"), Points: points})
	for _, extension := range []string{"csv", "parquet", "arrows"} {
		runner.runCommand(t, "export", "pmu/V", "pdc/flags", "-o", "file."+extension)
		runner.runCommand(t, "import", "file."+extension, "--prefix", extension)
		streams, err := connection.Describe(t.Context(), []series.StreamID{series.IDFromName(extension + "/pmu/V")})
		require.NoError(t, err)
		require.Equal(t, extension+"/pdc/flags", streams[0].Tags["status_stream"])
		require.Equal(t, "Status", streams[0].Tags["status_column"])
	}

	// The status has been applied to a quantity, and is not in its file.
	runner.runCommand(t, "export", "--quantity", `"pmu/V" * 2`, "-o", "quantity.parquet")
	runner.runCommand(t, "import", "quantity.parquet", "--prefix", "computed")
	streams, err := connection.Describe(t.Context(), []series.StreamID{series.IDFromName(`computed/"pmu/V" * 2`)})
	require.NoError(t, err)
	require.NotContains(t, streams[0].Tags, "status_stream")
	require.NotContains(t, streams[0].Tags, "status_column")
}

func TestTableWithoutAScaleDoesNotEnterAScaledStream(t *testing.T) {
	cluster, path := clustertest.Start(t, localcluster.Config{NodeCount: 1}), filepath.Join(t.TempDir(), "a.csv")
	require.NoError(t, os.WriteFile(path, []byte("Time,V\n2024-01-31T12:00:00Z,72000.5\n"), 0o600))
	for _, step := range [][]string{
		{"stored 1 point", "--tag", "scale=600"}, {"has the tag scale=600"}, {"stored 1 point", "--skip-stream-check"},
	} {
		output, err := cluster.RunCommand(t.Context(), append([]string{"import", path, "--url", cluster.URL()}, step[1:]...)...)
		require.Contains(t, fmt.Sprint(output, err), step[0])
	}
}

func TestCOMTRADERefusesWhatItCannotRepresent(t *testing.T) {
	cluster, path := clustertest.Start(t, localcluster.Config{NodeCount: 1}), filepath.Join(t.TempDir(), "record.cff")
	connection := cluster.ConnectClient(t.Context())
	writeStream := func(name string, value float64, period, length time.Duration, tags map[string]string) {
		stream, times := series.Named(name), []int64{exportStartTime, exportStartTime + int64(period), exportStartTime + int64(length)}
		stream.Tags = tags
		writeRuns(t, connection, client.Run{Stream: stream, Points: series.Points{Times: times, Values: []float64{1, 2, value}}})
	}
	writeStream("large", 1e39, 1, 2, nil)
	writeStream("sparse", 3, time.Second/4800, 240*time.Hour, nil)
	writeStream("VA.real", 3, 1, 2, map[string]string{"angle_offset": "0.5"})
	writeStream("rounded", 3, time.Second/30, 2*time.Hour, nil)
	for _, step := range []struct {
		arguments []string
		expected  string
	}{
		{[]string{"export", "large", "-o", path}, "exceeds the float32"},
		{[]string{"export", "sparse", "-o", path}, "select a shorter interval"},
		{[]string{"export", "VA.real", "-o", path}, "angle_offset"},
		{[]string{"export", "rounded", "-o", path}, ""},
		{[]string{"import", path}, "would duplicate the point"},
		{[]string{"import", path, "--prefix", "copy"}, "stored 3 points"},
		{[]string{"import", path, "--prefix", "copy"}, "stored 3 points"},
	} {
		output, err := cluster.RunCommand(t.Context(), append(step.arguments, "--url", cluster.URL())...)
		require.Contains(t, fmt.Sprint(output, err), step.expected)
	}
}
