package tableimport

import (
	"strings"
	"testing"
)

func TestSummaryCountsThePointsThatExistAndWarns(t *testing.T) {
	for _, test := range []struct {
		text       string
		pointCount int64
		warning    string
	}{
		{"t,a|@2,1|@0,2|@1,3", 3, ""},
		{"t,a,b|@0,1,|@0,,2", 2, ""},
		{"t,a|@0,1|@1,2|@0,3|@1,4|@2,5", 3, "2 rows repeat earlier times and replaced 2 values, the earliest at 2024-01-31T12:00:00.0"},
		{"t,a,b|@0,1,2|@1,3,4|@1,5,6", 4, "1 rows repeat earlier times and replaced 2 values"},
		{"t,Tag,Value|@0,a,1|@0,b,2|@0,a,3", 2, "1 rows repeat"},
		{"t,a,Received|@0,1,@5", 1, `column "Received" also contains times`},
		{"t,a,Clock|@0,1,12:00:05", 1, `column "Clock" also contains times`},
		{"t,a,note|@0,1,ok", 1, `column "note" contains text`},
		{"t,a|2200-01-01,1", 1, "in the future"},
	} {
		_, summary, err := readStreams(expandFile(test.text), Options{})
		warnings := strings.Join(summary.Warnings, "\n")
		hasExpectedWarning := strings.Contains(warnings, test.warning) && (test.warning != "" || warnings == "")
		if err != nil || summary.Points != test.pointCount || !hasExpectedWarning {
			t.Errorf("file %q gave %+v, %v, expected %d points and the warning %q",
				test.text, summary, err, test.pointCount, test.warning)
		}
	}
}
