package importfile

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/importer"
	"github.com/phasordb/phasordb/series"
)

// A gap of 80 minutes gives the same file as one of 80 minutes less 2^32 microseconds.
func TestCOMTRADEGapIsReadModuloTheTimestampPeriod(t *testing.T) {
	gap := 80 * time.Minute
	samples := fmt.Sprintf("1,0,1,0\n2,%d,2,0\n", uint32(gap.Microseconds()))
	result, err := importFiles(t, Options{}, "a.cff", combineRecord(editConfig("1\n1000,3", "0\n0,2"), samples))
	require.NoError(t, err)
	require.Equal(t, gap-1<<32*time.Microsecond, time.Duration(result.Last-result.First))
}

func TestCSVWithoutMetadataHasTheStoredValues(t *testing.T) {
	schema := table.Schema{IsJoin: true, Columns: []table.Column{{Name: "pmu/VA.magnitude", Tags: map[string]string{"scale": "600"}}}}
	rows := series.Rows{Times: []int64{noon}, Columns: []series.Cells{{Values: []float64{120}}}}
	result, err := importFiles(t, Options{}, "file", exportTable(t, "csv", schema, rows))
	require.NoError(t, err)
	run := result.runs["pmu/VA.magnitude"]
	require.Equal(t, []float64{120}, run.Points.Values)
	require.Empty(t, run.Tags)
	require.True(t, run.HasUnknownOrigin) // So a stream with a calibration refuses it.
	require.Equal(t, importer.ProbableExport, run.Origin)
}
