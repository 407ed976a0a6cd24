package tableimport

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/importer"
)

const (
	cleanFile = "time,a,b\n2024-01-31 12:00:00.5,1234.5,-2\n2024-01-31 12:00:01,0.25,1\n"
	noon      = int64(1706702400e9)
	// The points of cleanFile, with times in milliseconds after noon.
	cleanPoints = "a 500:1234.5 1000:0.25 b 500:-2 1000:1 "
)

// readStreams returns each stream's name and points, in the order of their first rows.
func readStreams(text string, options Options) (string, importer.Summary, error) {
	source, err := NewCSVReader(strings.NewReader(text), options)
	if err != nil {
		return "", importer.Summary{}, err
	}
	reader := importer.New(source, nil)
	var streams [][]byte
	indexes := map[string]int{}
	for {
		runs, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return string(slices.Concat(streams...)), reader.Summarize(), nil
		} else if err != nil {
			return "", importer.Summary{}, err
		}
		for _, run := range runs {
			if _, exists := indexes[run.Name]; !exists {
				indexes[run.Name] = len(streams)
				streams = append(streams, []byte(run.Name+" "))
			}
			stream := &streams[indexes[run.Name]]
			for offset, timestamp := range run.Points.Times {
				*stream = fmt.Appendf(*stream, "%v:%v ", float64(timestamp-noon)/1e6, run.Points.Values[offset])
			}
		}
	}
}

func readAll(text string, options Options) (string, error) {
	streams, _, err := readStreams(text, options)
	return streams, err
}

// expandFile converts a compact notation to a file: | ends a line, and @ followed by seconds is a time after noon.
func expandFile(text string) string {
	return strings.NewReplacer("|", "\n", "@", "2024-01-31 12:00:0").Replace(text) + "\n"
}

// checkPoints reads the result of expandFile(text).
func checkPoints(t *testing.T, text string, options Options, expected string) {
	t.Helper()
	if actual, err := readAll(expandFile(text), options); err != nil || strings.TrimSpace(actual) != expected {
		t.Errorf("file %.200q: actual %.200q, %v, expected %q", text, actual, err, expected)
	}
}

// checkError reads the result of expandFile(text).
func checkError(t *testing.T, text string, options Options, expected string) {
	t.Helper()
	if actual, err := readAll(expandFile(text), options); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("file %.200q: actual %.200q, %v, expected an error with %q", text, actual, err, expected)
	}
}

func editCleanFile(replacements ...string) string {
	return strings.NewReplacer(replacements...).Replace(cleanFile)
}

func withTimes(first, second string) string {
	return editCleanFile("2024-01-31 12:00:00.5", first, "2024-01-31 12:00:01", second)
}

func TestVariantsOfAFileGiveTheSamePoints(t *testing.T) {
	utf16File, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(editCleanFile(",", "\t"))
	origin := noon
	for name, variant := range map[string]struct {
		text    string
		options Options
	}{
		"clean":               {text: cleanFile},
		"byte order mark":     {text: "\ufeff" + editCleanFile("\n", "\r\n")},
		"UTF-16":              {text: utf16File},
		"carriage returns":    {text: editCleanFile("\n", "\r")},
		"decimal commas":      {text: editCleanFile(",", ";", "1234.5", "1.234,5", ".", ",")},
		"thousands commas":    {text: editCleanFile("1234.5", `"1,234.5"`, "-2", "\u22122")},
		"separator hint":      {text: "sep=|\n" + editCleanFile(",", "|")},
		"padding":             {text: editCleanFile(",", " , ", "\n", ",\n\n,,\n")},
		"titles":              {text: "Report,,\n# Exported, today\nRate,30\nStart,2024-01-01\n" + cleanFile},
		"units row":           {text: editCleanFile("b\n", "b\nUTC,V,A\n")},
		"commented header":    {text: "# " + cleanFile},
		"unnamed time":        {text: editCleanFile("time", "")},
		"text column":         {text: editCleanFile("b\n", "b,note\n", "\n", ",ok\n")},
		"row numbers":         {text: ",time,a,b\n0,2024-01-31 12:00:00.5,1234.5,-2\n1,2024-01-31 12:00:01,0.25,0x1\n"},
		"time last":           {text: "a,b,when\n1234.5,-2,2024-01-31T13:00:00.5+01:00\n0.25,TRUE,2024-01-31T12:00:01Z\n"},
		"date and clock":      {text: editCleanFile("time", "Date,Time", "2024-01-31 ", "1/31/2024,")},
		"day first":           {text: editCleanFile("2024-01-31", "31/01/2024")},
		"Unix seconds":        {text: withTimes("1706702400.5", "1706702401")},
		"Unix nanoseconds":    {text: withTimes("1706702400500000000", "1706702401000000000")},
		"grouped seconds":     {text: withTimes(`"1,706,702,400.5"`, `"1,706,702,401"`)},
		"grouped by points":   {text: withTimes("1.706.702.400.500", "1.706.702.401.000")},
		"grouped by spaces":   {text: withTimes("1 706 702 400.5", "1\u202f706\u202f702\u202f401")},
		"relative seconds":    {withTimes("0.5", "1"), Options{TimeUnit: time.Second, TimeOrigin: &origin}},
		"local time":          {editCleanFile(" 12:", " 14:"), Options{Location: time.FixedZone("", 7200)}},
		"single quotes":       {text: "'time','a','b'\n'2024-01-31 12:00:00.5','1,234.5','-2'\n'2024-01-31 12:00:01',0.25,1\n"},
		"single-quoted times": {text: withTimes("'2024-01-31 12:00:00.5'", "'2024-01-31 12:00:01'")},
		"text markers":        {text: withTimes("'2024-01-31 12:00:00.5", `="2024-01-31 12:00:01"`)},
		"quoted formulas":     {text: withTimes(`"=""1706702400.5"""`, `"=""1706702401"""`)},
		"skipped total row":   {cleanFile + "Total,1,2\n", Options{SkipInvalid: true}},
	} {
		if actual, err := readAll(variant.text, variant.options); err != nil || actual != cleanPoints {
			t.Errorf("%s: actual %q, %v, expected %q", name, actual, err, cleanPoints)
		}
	}
}

func TestBlankCellsYieldNoPointAndNaNIsStored(t *testing.T) {
	actual, err := readAll(editCleanFile("1234.5", "", "0.25", "nan", "-2", "N/A", ",1\n", ",-inf\n"), Options{})
	if expected := "a 1000:NaN b 1000:-Inf "; err != nil || actual != expected {
		t.Errorf("actual %q, %v, expected %q", actual, err, expected)
	}
}

func TestAmbiguousFilesGetAnErrorThatNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                                    "expected a header",
		"a,b\n1,2\n":                                          "no time column",
		cleanFile[9:]:                                         "line 1: expected a header",
		withTimes("0.5", "1"):                                 "--time-origin",
		cleanFile + "Total,1,2\n":                             `line 4: "Total"`,
		"time;a\n2024-01-31;1,234":                            "--decimal-mark",
		withTimes("1.7067E+18", "1.7067E+18"):                 "exponent",
		withTimes("noon", "2024-01-31 12:00:01"):              `line 2: "noon"`,
		editCleanFile("2024-01-31", "01/02/2024"):             "--date-order",
		editCleanFile("1234.5", "#DIV/0!"):                    `line 2, column "a"`,
		editCleanFile("0.25", "0,25"):                         "line 3: the row has 4 cells",
		editCleanFile("-2", "-2 V", ",1\n", ",1 V\n"):         `"-2 V" is not a number`,
		editCleanFile("-2", "1_0"):                            `"1_0" is not a number`,
		editCleanFile("-2", "1_0", ",1\n", ",2_0\n"):          `"1_0" is not a number`,
		editCleanFile("-2", "‘2’", ",1\n", ",‘1’\n"):          `"‘2’" is not a number`,
		withTimes("`2024-01-31 12:00`", "`2024-01-31 12:01`"): "enclosed in quotes",
		withTimes("[1706702400]", "[1706702401]"):             "enclosed in quotes or brackets",
		editCleanFile(",b", ",a"):                             "both named",
		editCleanFile(",b", ",\xb0C"):                         "--encoding",
		"start,end,a\n2024-01-30,2024-01-31,1":                "--time-column",
		"t,note,a\n2024-01-31,x,1\n2024-01-31,y,2":            "would overwrite",
		cleanFile + strings.Repeat("9", maxRowBytes*2):        "line 4 is longer",
	} {
		if actual, err := readAll(text, Options{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("file %.80q: actual %q, %v, expected an error with %q", text, actual, err, expected)
		}
	}
}

func TestRelativeTimeWithOneThousandsSeparatorIsNotReadAsAFraction(t *testing.T) {
	options := Options{TimeUnit: time.Millisecond, TimeOrigin: new(noon)}
	for text, expected := range map[string]string{
		"t;a\n999;0.5\n1,001;1": `line 3: the time "1,001" is ambiguous`,
		"t;a\n999;0,5\n1.001;1": `line 3: the time "1.001" is ambiguous`,
		"t;a\n0,5;0,5\n1,001;1": "a 0.5:0.5 1.001:1",
		"t;a\n0.5;0.5\n1.001;1": "a 0.5:0.5 1.001:1",
	} {
		if actual, err := readAll(text, options); !strings.Contains(fmt.Sprint(actual, err), expected) {
			t.Errorf("file %q gave %q, %v, expected %q", text, actual, err, expected)
		}
	}
}

func TestStatusWordsAreReadInTheirRadixOrRefused(t *testing.T) {
	for _, test := range []struct {
		name, first, second string
		radix               int
		expected            string
	}{
		{"Status", "0800", "C0E1", 0, "500:2048 1000:49377"},
		{"Status", "A000", "FFFF", 0, "500:40960 1000:65535"},
		{"North Status", "0", "21e0", 0, "500:0 1000:8672"},
		{"STAT", "00E1", "1E00", 0, "500:225 1000:7680"},
		{"Status", "0", "0800", 0, "--radix"},
		{"Status", "0", "8000", 0, "--radix"},
		{"PMU1/STAT", "2000", "2000", 0, "--radix"},
		{"Flags", "12", "1e0", 0, "--radix"},
		{"Power quality", "0.5", "1e-3", 0, "500:0.5 1000:0.001"},
		{"Voltage", "0", "21e3", 0, "500:0 1000:21000"},
		{"b (hex)", "800", "10", 0, "500:2048 1000:16"},
		{"Status", "0000", "0001", 0, "500:0 1000:1"},
		{"Status", "0", "2048", 0, "--radix"},
		{"Status", "0", "2048", 10, "500:0 1000:2048"},
		{"Status", "32768", "2048", 0, "500:32768 1000:2048"},
		{"Status", "20000", "8000", 0, "--radix"},
		{"Quality", "10040", "40000000", 0, "--radix"},
		{"Quality", "192", "0", 0, "500:192 1000:0"},
		{"north/PMU/status", "2048", "2048", 0, "--radix"},
		{"Voltage", "7200", "7201", 0, "500:7200 1000:7201"},
		{"Status", "0800", "0x10", 16, "500:2048 1000:16"},
		{"Status", "0800", "0010", 10, "500:800 1000:10"},
		{"Status", "0000", "0800", 0, `line 3, column "Status": "0800" may be a hexadecimal word; pass --radix "Status=16"`},
		{"PMU1:STAT", "8000", "8000", 0, "--radix"},
		{"b", "0000", "00E1", 0, "--radix"},
		{"b", "0800", "C000", 0, "--radix"},
		{"Status", "800", "C000", 0, "--radix"},
		{"Status", "0", "800", 0, "--radix"},
		{"DigitalInput1", "1", "10", 0, "--radix"},
		{"Status", "0", "20000", 0, "--radix"},
		{"Status", "0", "9", 0, "500:0 1000:9"},
		{"Status", "0", "0x800", 0, "500:0 1000:2048"},
		{"Flagstaff kV", "230", "229", 0, "500:230 1000:229"},
	} {
		options := Options{}
		if test.radix != 0 {
			options.Radixes = map[string]int{test.name: test.radix}
		}
		actual, err := readAll(editCleanFile(",b", ","+test.name, "-2\n", test.first+"\n", ",1\n", ","+test.second+"\n"), options)
		if !strings.Contains(fmt.Sprint(actual, err), test.expected) {
			t.Errorf("%+v: actual %q, %v", test, actual, err)
		}
	}
}

func TestRadixOfAllWords(t *testing.T) {
	options := Options{Radixes: map[string]int{AllWords: 16, "Digital 2": 10}}
	checkPoints(t, "t,Status,Digital 1,Digital 2,V|@0,8000,10,10,7200", options, "Status 0:32768 Digital 1 0:16 Digital 2 0:10 V 0:7200")
	checkPoints(t, "t,Signal,Value|@0,V,7200|@0,STAT,8000", Options{Radixes: map[string]int{AllWords: 16}}, "V 0:7200 STAT 0:32768")
	checkPoints(t, "time,north/STAT|2024-01-31T12:00:00.000000000Z,2048", Options{}, "north/STAT 0:2048") // An export.
}

func TestSingleQuotedKeys(t *testing.T) {
	checkPoints(t, "ts,Station,f|'@0','a, b',1|'@0','O''Hare',2", Options{}, "a, b/f 0:1 O'Hare/f 0:2")
}

// Rows have a padded cell, so that few of them fill several chunks.
func TestRowsKeepTheirOrderAndLineNumbersAcrossChunks(t *testing.T) {
	const rowCount = 100
	padding := strings.Repeat("x", 3*chunkBytes/rowCount)
	for _, note := range []string{padding, `"` + padding + `"`, "\"a\"\",\n1,2\n" + padding + "\n\""} {
		text, expected := "time,a,note\n", "a "
		for index := range rowCount {
			text += fmt.Sprintf("%d,%d,%s\n", noon+int64(index)*1e6, index, note)
			expected += fmt.Sprintf("%d:%[1]d ", index)
		}
		if actual, err := readAll(text, Options{}); err != nil || actual != expected {
			t.Errorf("note %.20q: actual %q, %v, expected %q", note, actual, err, expected)
		}
		expected = fmt.Sprintf("line %d:", strings.Count(text, "\n")+1)
		if _, err := readAll(text+"Total,1\n", Options{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("note %.20q: actual %v, expected an error with %q", note, err, expected)
		}
	}
}

func TestRowThatOverwritesTheLastOfThePrecedingChunkIsRefused(t *testing.T) {
	padding := strings.Repeat("x", chunkBytes*2/5)
	text := fmt.Sprintf("t,note,a\n2024-01-30,%s,1\n2024-01-31,%[1]s,2\n2024-01-31,y%[1]s,3\n", padding)
	if _, err := readAll(text, Options{}); err == nil || !strings.Contains(err.Error(), "line 4: the time does not advance") {
		t.Errorf("actual %.200v, expected an error about line 4", err)
	}
}

func TestNonFiniteValuesOfCLibrariesAreRead(t *testing.T) {
	for cell, expected := range map[string]string{
		"-nan": "NaN", "+NaN": "NaN", "-nan(ind)": "NaN", "nan(0x8000)": "NaN", "1.#QNAN0": "NaN", "-1.#IND": "NaN",
		"1.#INF00": "+Inf", "-1.#INF": "-Inf", "-∞": "-Inf",
	} {
		checkPoints(t, "t,a|@0,0.5|@1,"+cell, Options{}, "a 0:0.5 1000:"+expected)
	}
}

func TestConcatenatedFilesNeedTheSameHeader(t *testing.T) {
	for _, header := range []string{"Time,Status,b", ",Status,b", "\ufeff\"Time\",Status,b", "Report|Time,Status,b|UTC,-,V"} {
		checkPoints(t, header+"|@0,A000,1|"+header+"|@1,0001,2", Options{}, "Status 0:40960 1000:1 b 0:1 1000:2")
	}
	for _, header := range []string{"Time,b,a", "a,b,Time", "Time,c,d,e"} {
		checkError(t, "Time,a,b|@0,1,2|"+header+"|@1,3,4", Options{SkipInvalid: true}, "line 3: this header differs")
	}
}

func TestLastRowWithoutALineEndIsCheckedForTruncation(t *testing.T) {
	const complete = "t,a,b|@0,50.01,230.1|@1,50.02,230.2|"
	for text, expected := range map[string]string{
		complete + "@2,5":           "line 4: the file is truncated",
		complete + "2024-01":        "line 4: the file is truncated",
		complete + "@2,50.03,23":    `[line 4 has no line end, and its last cell "23" is shorter`,
		complete + "@2,50.03,230.3": "2000:230.3 [] <nil>",
		complete + "@2,5|":          `line 4: the row has 2 of 3 cells, so its last cell "5" may be truncated`,
		"t,a,b|@0,1,2|@1,3|@2,4":    "2000:4 b 0:2 [] <nil>",
	} {
		streams, summary, err := readStreams(strings.TrimSuffix(expandFile(text), "\n"), Options{})
		if actual := fmt.Sprint(streams, summary.Warnings, err); !strings.Contains(actual, expected) {
			t.Errorf("file %q gave %q, expected %q", text, actual, expected)
		}
	}
}

func TestOtherFormatsAreNamed(t *testing.T) {
	checkError(t, "PK\x03\x04", Options{}, "ZIP")
	checkError(t, "t\x00,\x00a\x00", Options{}, "--encoding")
}

func FuzzReader(f *testing.F) {
	f.Add(cleanFile)
	f.Add("sep=;\nDate;Time;a\n1/31/2024;12:00;1,5\n")
	f.Add(expandFile("t,ms,ID,Unit,Value|@0,0,a,V,1|@0,0,b,A,2|t,ms,ID,Unit,Value|@0,500,a,V,3"))
	f.Add(expandFile("Time (UTC+8),a,Time2 (UTC+8),b|@0,1,@1,2|@2,3,,"))
	f.Fuzz(func(t *testing.T, text string) {
		options := Options{DateOrder: textformat.DayFirst}
		expected, err := readAll(text, options)
		if err != nil {
			return
		}
		options.SkipInvalid = true
		if actual, err := readAll(text, options); err != nil || actual != expected {
			t.Errorf("SkipInvalid changed the result of a valid file to %q, %v, expected %q", actual, err, expected)
		}
	})
}
