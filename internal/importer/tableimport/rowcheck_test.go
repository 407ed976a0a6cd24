package tableimport

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// formatRows returns rowCount rows for expandFile. format receives a Unix time in seconds.
func formatRows(rowCount int, format string) string {
	var text strings.Builder
	for index := range int64(rowCount) {
		fmt.Fprintf(&text, "|"+format, noon/1e9+index)
	}
	return text.String()
}

func TestQuoteInTextDiscardsNoRow(t *testing.T) {
	for _, note := range []string{`"A" phase`, `"open`, `"`, `"a, b" `, `5" pipe`, `"two|lines"`, `""x`} {
		checkPoints(t, "t,a,note|@0,1,"+note+"|@1,2,|@2,3,\"x\"", Options{}, "a 0:1 1000:2 2000:3")
		checkPoints(t, "note,t,a|"+note+",@0,1|,@1,2|,@2,3", Options{}, "a 0:1 1000:2 2000:3")
	}
	for _, text := range []string{`t,a,note|@0,1,x|@1,2,"|@2,3,"`, `t,note,a|@0,x,1|@1,"y,2|@2,,3|@3,5",4`} {
		checkError(t, text, Options{SkipInvalid: true}, "line 3: a quote starts a cell that contains the following rows")
	}
}

func TestUnclosedQuoteDiscardsNoRowOfLaterChunks(t *testing.T) {
	const rowCount = 300
	rows := formatRows(rowCount, "%d,1,"+strings.Repeat("x", 3*chunkBytes/rowCount))
	for _, index := range []int64{0, 60, 99, 100, 299} {
		start := fmt.Sprint(noon/1e9+index, ",1,")
		_, summary, err := readStreams(expandFile("t,a,note"+strings.Replace(rows, start, start+`"`, 1)), Options{})
		if err != nil || summary.Points != rowCount {
			t.Errorf("a quote in row %d gave %d points, %v, expected %d", index, summary.Points, err, rowCount)
		}
	}
}

func TestLateValueOfAnUnnamedColumnIsRefused(t *testing.T) {
	text := "t,a," + formatRows(2000, "%d,1,") + fmt.Sprint("|", noon/1e9+2000, ",1,")
	checkError(t, text+"5", Options{}, "line 2002: column 3 has values but no name")
	for lastCell, options := range map[string]Options{"5": {Exclude: []string{""}}, "note": {}, "NaN": {}} {
		_, summary, err := readStreams(expandFile(text+lastCell), options)
		require.NoError(t, err)
		require.EqualValues(t, 2001, summary.Points)
	}
}

func TestInfluxFieldsWithDistinctTimesAreNotMerged(t *testing.T) {
	const text = "_time,_value,_field,_measurement|@0,50.1,freq,pmu|@1,50.2,freq,pmu|@2,230.1,volt,pmu|@3,230.2,volt,pmu"
	checkError(t, text, Options{}, `--key-column "_field"`)
	checkPoints(t, text, Options{KeyColumns: []string{"_field"}}, "freq 0:50.1 1000:50.2 volt 2000:230.1 3000:230.2")
	lateField := "_time,_value,_field,_measurement" + formatRows(2000, "%d,50.1,freq,pmu") + fmt.Sprint("|", noon/1e9+2000, ",230.1,volt,pmu")
	checkError(t, lateField, Options{}, `--key-column "_field"`)
}

func TestTruncatedInnerRowIsRefused(t *testing.T) {
	const text = "t,a,b|@0,7200.5,1|@1,72|@2,7200.5,3"
	checkError(t, text, Options{}, "--allow-short-rows")
	checkPoints(t, text, Options{SkipInvalid: true}, "a 0:7200.5 2000:7200.5 b 0:1 2000:3")
	checkPoints(t, text, Options{AllowShortRows: true}, "a 0:7200.5 1000:72 2000:7200.5 b 0:1 2000:3")
	checkPoints(t, "t,a,b|@0,1.5,1|@1,2.5|@2,3.5,3", Options{}, "a 0:1.5 1000:2.5 2000:3.5 b 0:1 2000:3")
	checkPoints(t, "t,a,note|@0,1.25|@1,2,sag|@2,3", Options{}, "a 0:1.25 1000:2 2000:3")
}

func TestVersionColumnDoesNotSelectTheDecimalMark(t *testing.T) {
	for _, text := range []string{
		"t;Firmware;f|@0;2.1;49,950", "t\tFirmware\tf|@0\t2.1\t49,950", `t,Firmware,f|@0,2.1,"49,950"`, "t;f;Firmware|@0;49,950;2.1|@1;49,95;2.1",
		"t;Firmware;f" + formatRows(sampleRowCount, "%d;2.1;50") + "|1706709999;2.1;49,950",
	} {
		checkError(t, text, Options{SkipInvalid: true}, "--decimal-mark")
	}
	checkPoints(t, "t;Firmware;f|@0;2.1;49,950", Options{Exclude: []string{"Firmware"}, DecimalMark: ","}, "f 0:49.95")
	checkPoints(t, `t,a|@0,"1,250"|@1,2.5`, Options{}, "a 0:1250 1000:2.5")
	checkError(t, `t,Firmware,f|@0,2.1,"49,950"|@1,2.2,"49,951"`, Options{}, "--decimal-mark")
	checkError(t, "t;Firmware;P|@0;2.1;1.250|@1;2.1;1.251", Options{}, "--decimal-mark")
	measurements := "t,f,P"
	for index := range maxVersionCount + 1 {
		measurements += fmt.Sprintf(`|@%d,49.%[1]d,"1,210"`, index)
	}
	reader, err := NewCSVReader(strings.NewReader(expandFile(measurements)), Options{})
	require.NoError(t, err)
	batch, err := reader.Read()
	require.NoError(t, err)
	require.EqualValues(t, 1210, batch.Runs[1].Points.Values[0])
	checkPoints(t, "t;a;b|@0;2.5;49.950", Options{}, "a 0:2.5 b 0:49.95")
	checkPoints(t, "t;a;b|@0;2,5;230.000|@1;2,5;0,5", Options{}, "a 0:2.5 1000:2.5 b 0:230000 1000:0.5")
	checkError(t, `t,Phases,f|@0,"1,2",49.950`, Options{}, "--decimal-mark")
}

func TestDecimalMarkThatTheSampleLacksIsNotGuessed(t *testing.T) {
	integers := "t;a" + formatRows(sampleRowCount, "%d;1")
	for _, cell := range []string{"49,950", "49,95", "1.250"} {
		checkError(t, integers+"|1706709999;"+cell, Options{SkipInvalid: true}, "--decimal-mark")
	}
	checkError(t, "t;a|@0;980|@1;1.250", Options{}, "--decimal-mark")
	checkPoints(t, "t;a|@0;980|@1;1.250", Options{DecimalMark: ","}, "a 0:980 1000:1250")
	checkPoints(t, "t;a|@0.5;49.950", Options{}, "a 500:49.95")
	checkPoints(t, "t,a|@0,49.950", Options{}, "a 0:49.95")
}

func TestCommentWithSeparatorsIsIgnored(t *testing.T) {
	checkPoints(t, "t,a|@0,1|# restarted, by hand, at 3|#datatype,long|@1,2", Options{}, "a 0:1 1000:2")
	for _, cell := range []string{"#REF!", "#N/A", "########"} {
		checkError(t, "t,a|@0,1|"+cell+",2", Options{}, "line 3")
	}
}
