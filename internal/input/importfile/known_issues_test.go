package importfile

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/input/tableimport"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func checkEqual[T comparable](name string, actual, expected T) error {
	if actual != expected {
		return fmt.Errorf("%s is %v, expected %v", name, actual, expected)
	}
	return nil
}

// A gap of 80 minutes gives the same file as one of 80 minutes less 2^32 microseconds.
func TestGapBeyondThePeriodOfTimestampsIsRestored(t *testing.T) {
	gap := 80 * time.Minute
	samples := fmt.Sprintf("1,0,1,0\n2,%d,2,0\n", uint32(gap.Microseconds()))
	result, err := importFiles(t, Options{}, "a.cff", combineRecord(editConfig("1\n1000,3", "0\n0,2"), samples))
	require.NoError(t, err)
	expectedfailure.RequireFailure(t, checkEqual("the gap", time.Duration(result.Last-result.First), gap), "the gap is 8m25")
}

func TestTimesOfAChannelIncludeItsSkew(t *testing.T) {
	result, err := importFiles(t, Options{}, "a.cff", combineRecord(editConfig("0.5,1,0", "0.5,1,800"), asciiSamples))
	require.NoError(t, err)
	delay := time.Duration(result.runs["north/relay/IA"].Points.Times[0] - noon)
	expectedfailure.RequireFailure(t, checkEqual("the delay", delay, 800*time.Microsecond), "the delay is 0s")
}

func TestCSVExportWithoutItsMetadataKeepsItsCalibration(t *testing.T) {
	schema := table.Schema{IsJoin: true, Columns: []table.Column{{Name: "VA.magnitude", Tags: map[string]string{"scale": "600"}}}}
	rows := series.Rows{Times: []int64{noon}, Columns: []series.Cells{{Values: []float64{120}}}}
	result, err := importFiles(t, Options{}, "file", exportTable(t, "csv", schema, rows))
	require.NoError(t, err)
	expectedfailure.RequireFailure(t, checkEqual("the scale", result.runs["VA.magnitude"].Tags["scale"], "600"), "the scale is ,")
}

func TestPipeWithALateSecondDeviceYieldsNoRow(t *testing.T) {
	reader, err := tableimport.NewCSVReader(strings.NewReader(formatLateDevice()), tableimport.Options{})
	require.NoError(t, err)
	batch, _ := reader.Read()
	expectedfailure.RequireFailure(t, checkEqual("the row count", batch.RowCount, 0), "the row count is")
}

func TestVersionColumnDoesNotSelectTheDecimalMark(t *testing.T) {
	_, err := importFiles(t, Options{}, "a.csv", "Time;Firmware;Frequency\n2024-01-31T12:00:00Z;2.1;49,950\n2024-01-31T12:00:01Z;2.1;49,951\n")
	expectedfailure.RequireFailure(t, checkEqual("the refusal", err != nil, true), "the refusal is false")
}

func TestLabelOfAnAngleThatResemblesAUnitIsNoUnit(t *testing.T) {
	for _, label := range []string{"VA", "Colorado", "Oregon"} {
		name := "Angle (" + label + ")"
		result, err := importFiles(t, Options{}, "a.csv", "Time,"+name+"\n2024-01-31T12:00:00Z,179.5\n2024-01-31T12:00:01Z,-179.5\n")
		require.NoError(t, err)
		expectedfailure.RequireFailure(t, checkEqual("the unit", result.runs[name].Unit, ""), "the unit is "+label)
	}
}
