package importfile

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/table"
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
func TestKnownIssueCOMTRADEGap(t *testing.T) {
	gap := 80 * time.Minute
	samples := fmt.Sprintf("1,0,1,0\n2,%d,2,0\n", uint32(gap.Microseconds()))
	result, err := importFiles(t, Options{}, "a.cff", combineRecord(editConfig("1\n1000,3", "0\n0,2"), samples))
	require.NoError(t, err)
	expectedfailure.RequireFailure(t, checkEqual("the gap", time.Duration(result.Last-result.First), gap), "the gap is 8m25")
}

func TestKnownIssueCSVWithoutMetadata(t *testing.T) {
	schema := table.Schema{IsJoin: true, Columns: []table.Column{{Name: "VA.magnitude", Tags: map[string]string{"scale": "600"}}}}
	rows := series.Rows{Times: []int64{noon}, Columns: []series.Cells{{Values: []float64{120}}}}
	result, err := importFiles(t, Options{}, "file", exportTable(t, "csv", schema, rows))
	require.NoError(t, err)
	expectedfailure.RequireFailure(t, checkEqual("the scale", result.runs["VA.magnitude"].Tags["scale"], "600"), "the scale is ,")
}
