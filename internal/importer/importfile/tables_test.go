package importfile

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/importer/tableimport"
	"github.com/phasordb/phasordb/series"
)

var exportedSchema = table.Schema{Columns: []table.Column{
	{Name: "a/voltage", Unit: "kV"}, {Name: "a/trip", BitNames: []string{""}}, {Name: "a/word", BitNames: []string{9: "OPEN", 15: ""}},
}}

// buildRows returns rows of exportedSchema at 120 Hz. The second one has no voltage.
func buildRows(rowCount int) series.Rows {
	rows := series.Rows{Columns: make([]series.Cells, 3)}
	for row := range rowCount {
		rows.Times = append(rows.Times, noon+123+int64(row)*1e9/120)
		for index, value := range []float64{float64(row) / 4, float64(row % 2), float64(row << 9 % 65536)} {
			cells, isPresent := &rows.Columns[index], row != 1 || index != 0
			if !isPresent {
				value = math.NaN()
			}
			cells.Values, cells.Present = append(cells.Values, value), append(cells.Present, isPresent)
		}
	}
	return rows
}

func exportTable(t testing.TB, format string, schema table.Schema, rows series.Rows) string {
	var file strings.Builder
	writer := table.Formats[format].NewWriter(&file, schema)
	defer writer.Release()
	require.NoError(t, writer.Write(t.Context(), rows))
	require.NoError(t, writer.Finish())
	return file.String()
}

func TestImportRestoresAnExportAndRejectsATruncatedOne(t *testing.T) {
	for format, rowCount := range map[string]int{"arrow": 70_000, "parquet": 70_000, "comtrade": 400} {
		rows := buildRows(rowCount)
		file := exportTable(t, format, exportedSchema, rows)
		result, err := importFiles(t, Options{}, "file", file)
		require.NoError(t, err, format)
		require.Empty(t, result.Warnings, format)
		for index, column := range exportedSchema.Columns {
			var expected series.Points
			for row, timestamp := range rows.Times {
				if cells := rows.Columns[index]; cells.IsPresent(row) {
					expected.Times, expected.Values = append(expected.Times, timestamp), append(expected.Values, cells.Values[row])
				}
			}
			require.Equal(t, expected, result.runs[column.Name].Points, "%s: %s", format, column.Name)
			require.Equal(t, column.Unit, result.runs[column.Name].Unit, "%s: %s", format, column.Name)
		}
		if format == "comtrade" {
			require.Equal(t, result.runs["a/trip"].Points, result.runs["a/word/OPEN"].Points)
			require.Equal(t, "boolean", result.runs["a/trip"].Kind)
		}
		_, err = importFiles(t, Options{}, "file", file[:len(file)-50])
		require.Error(t, err, format)
	}
}

func TestParquetDeviceThatStartsAfterTheFirstBatchGetsItsOwnStreams(t *testing.T) {
	type reading struct {
		Time   int64   `parquet:"time,timestamp(millisecond)"`
		Device string  `parquet:"device,dict"`
		Power  int32   `parquet:"power,decimal(2:9)"`
		Status uint32  `parquet:"status"`
		Trace  []int32 `parquet:"trace,list"`
	}
	const northRowCount = 60_000
	var rows []reading
	for index := range int64(northRowCount) {
		rows = append(rows, reading{Time: noon/1e6 + index, Device: "north", Power: int32(index), Status: uint32(8000 + index%2)})
	}
	rows = append(rows, reading{Time: noon / 1e6, Device: "south"}, reading{noon / 1e6, "south", -125, math.MaxUint32, []int32{1}})
	var file strings.Builder
	require.NoError(t, parquet.Write(&file, rows, parquet.MaxRowsPerRowGroup(25_000)))
	result, err := importFiles(t, Options{}, "file", file.String())
	require.NoError(t, err)
	require.EqualValues(t, 2*(northRowCount+1), result.Points)
	require.Equal(t, series.Points{Times: []int64{noon, noon}, Values: []float64{0, -1.25}}, result.runs["south/power"].Points)
	require.Equal(t, []float64{0, math.MaxUint32}, result.runs["south/status"].Points.Values)
	require.Regexp(t, `"trace" was not imported.* replaced 2 values`, strings.Join(result.Warnings, " "))
}

func TestArrowFileAppliesTheTimeZoneOnlyToTimestampsWithoutOne(t *testing.T) {
	for zone, expected := range map[string]string{"": "f -1000:50.5 v -1000:2", "Asia/Tokyo": "f 0:50.5 v 0:2"} {
		schema := arrow.NewSchema([]arrow.Field{
			{Name: "measured", Type: &arrow.TimestampType{Unit: arrow.Second, TimeZone: zone}},
			{Name: "signal", Type: &arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Int8, ValueType: arrow.BinaryTypes.String}},
			{Name: "value", Type: arrow.PrimitiveTypes.Float32, Nullable: true, Metadata: arrow.NewMetadata([]string{"unit"}, []string{"Hz"})},
			{Name: "__index_level_0__", Type: arrow.PrimitiveTypes.Int64},
		}, nil)
		record, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, strings.NewReader(`[
			{"measured": 1706788800, "signal": "f", "value": 50.5, "__index_level_0__": 4},
			{"measured": 1706788800, "signal": "v", "value": 2, "__index_level_0__": 7},
			{"measured": 1706788801, "signal": "f", "value": null, "__index_level_0__": 9}]`))
		require.NoError(t, err)
		var file strings.Builder
		writer, err := ipc.NewFileWriter(&file, ipc.WithSchema(schema), ipc.WithLZ4())
		require.NoError(t, err)
		require.NoError(t, writer.Write(record))
		require.NoError(t, writer.Close())
		result, err := importFiles(t, Options{Table: tableimport.Options{Location: time.FixedZone("", 1)}}, "file", file.String())
		require.NoError(t, err)
		require.Equal(t, expected, result.formatPoints())
		require.Equal(t, "Hz", result.runs["f"].Unit)
	}
}

func TestOnlyBooleanColumnsGetTheKindBoolean(t *testing.T) {
	var parquetFile strings.Builder
	require.NoError(t, parquet.Write(&parquetFile, []struct {
		Time, Count int64
		Sag         bool
	}{{noon, 1, true}}))
	for _, file := range []string{parquetFile.String(), "Time,Count,Sag\n2024-02-01 12:00,1,True\n"} {
		result, err := importFiles(t, Options{}, "file", file)
		require.Equal(t, "Count 0:1 Sag 0:1\n", describeOutcome(result, err))
		require.Empty(t, result.runs["Count"].Kind)
		require.Equal(t, "boolean", result.runs["Sag"].Kind)
	}
}

func TestWordsGetTheKindOfABitField(t *testing.T) {
	expected := map[string]string{"Digital 1": "digital", "Alarms": "digital", "STAT": "status", "Stator": "", "status/count": "", "Digital gain": ""}
	for _, file := range []string{
		"Time,Digital 1,Alarms,STAT,Stator,status/count,Digital gain\n@,5,0x000F,2,3,4,1.5\n",
		"Time,Signal,Value\n@,Digital 1,5\n@,Alarms,0x000F\n@,STAT,2\n@,Stator,3\n@,status/count,4\n@,Digital gain,1.5\n",
	} {
		result, err := importFiles(t, Options{}, "file", strings.ReplaceAll(file, "@", "2024-02-01 12:00"))
		require.NoError(t, err)
		actual := map[string]string{}
		for name, run := range result.runs {
			actual[name] = run.Kind
		}
		require.Equal(t, expected, actual)
	}
}

func TestTimeZoneAppliesToParquetInt96(t *testing.T) {
	const julianDayOfNoon, nanosecondsOfNoon = 2460342, uint64(12 * time.Hour)
	var file strings.Builder
	require.NoError(t, parquet.Write(&file, []struct {
		Time    deprecated.Int96
		Voltage float64
	}{{deprecated.Int96{uint32(nanosecondsOfNoon % (1 << 32)), uint32(nanosecondsOfNoon >> 32), julianDayOfNoon}, 230}}))
	result, err := importFiles(t, Options{Table: tableimport.Options{Location: time.FixedZone("", 1)}}, "file", file.String())
	require.Equal(t, "Voltage -1000:230\n", describeOutcome(result, err))
}

func TestConcatenatedArrowStreamsAreReadOrRefused(t *testing.T) {
	first, second := exportTable(t, "arrow", exportedSchema, buildRows(3)), exportTable(t, "arrow", exportedSchema, buildRows(5))
	result, err := importFiles(t, Options{}, "file", first+second+first)
	require.NoError(t, err)
	require.EqualValues(t, 11, result.Rows)
	_, err = importFiles(t, Options{}, "file", first+strings.Replace(second, "kV", "mV", 1))
	require.ErrorContains(t, err, "import each as a separate file")
	for _, suffix := range []string{"\n", "time,a\n", "\x00\x00\x00\x00" + second, second[:20]} {
		_, err = importFiles(t, Options{}, "file", first+suffix)
		require.ErrorContains(t, err, "after the end of an Arrow stream")
	}
}

func TestExactFloatTimesOfParquetAreRead(t *testing.T) {
	type reading struct{ Time, Status float64 }
	var absolute, relative strings.Builder
	require.NoError(t, parquet.Write(&absolute, []reading{{float64(noon/1000 + 1), 8}}))
	require.NoError(t, parquet.Write(&relative, []reading{{5e-7, 8}}))
	require.Equal(t, "Status 0.001:8\n", describeOutcome(importFiles(t, Options{}, "file", absolute.String())))
	options := Options{Table: tableimport.Options{TimeUnit: time.Second, TimeOrigin: new(noon)}}
	require.Equal(t, "Status 0.0005:8\n", describeOutcome(importFiles(t, options, "file", relative.String())))
	for _, options := range []tableimport.Options{{Separator: ';'}, {Radixes: map[string]int{"Status": 16}}} {
		_, err := importFiles(t, Options{Table: options}, "file", absolute.String())
		require.ErrorContains(t, err, "not apply")
	}
}

// formatLateDevice returns a CSV file in which the detection of keys misses the only row of the second device.
func formatLateDevice() string {
	var text strings.Builder
	text.WriteString("t,DeviceID,f\n")
	for index := range int64(4000) {
		device := map[bool]int{false: 4, true: 5}[index == 3000]
		fmt.Fprintf(&text, "%d,%d,0.5%s\n", noon+index, device, strings.Repeat(" ", 2000))
	}
	return text.String()
}

func TestFileWithALateSecondDeviceYieldsNoRow(t *testing.T) {
	result, err := importFiles(t, Options{}, "file", formatLateDevice())
	require.ErrorContains(t, err, `column "DeviceID" changes`)
	require.Empty(t, result.runs)
}

// importPipe imports text from standard input, and checks that no temporary file remains.
func importPipe(t *testing.T, text string) (importResult, error) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	directory, standardInput := t.TempDir(), os.Stdin
	t.Setenv("TMPDIR", directory)
	os.Stdin = reader
	defer func() { os.Stdin, _ = standardInput, reader.Close() }()
	go func() {
		_, _ = writer.WriteString(text)
		_ = writer.Close()
	}()
	result, importError := importPath(t, "-", Options{})
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	return result, importError
}

func TestPipeWithALateSecondDeviceYieldsNoRow(t *testing.T) {
	result, err := importPipe(t, formatLateDevice())
	require.ErrorContains(t, err, `column "DeviceID" changes`)
	require.Empty(t, result.runs)

	result, err = importPipe(t, strings.Replace(formatLateDevice(), ",5,", ",4,", 1))
	require.NoError(t, err)
	require.Len(t, result.runs["f"].Points.Times, 4000)
}

func TestIncompleteArrowExportAndConcatenatedParquetAreRefused(t *testing.T) {
	schema := exportedSchema
	schema.IsJoin = true
	stream, file := exportTable(t, "arrow", schema, buildRows(3)), exportTable(t, "parquet", schema, buildRows(3))
	_, err := importFiles(t, Options{}, "file", stream[:len(stream)-8])
	require.ErrorContains(t, err, "end-of-stream marker")
	_, err = importFiles(t, Options{}, "file", file+file)
	require.ErrorContains(t, err, "concatenated files")
}

func TestCSVExportWithoutItsMetadataIsRestoredOrRefused(t *testing.T) {
	for name, expected := range map[string]string{
		"STAT_hex": "--radix", "pmu/id": "--wide", "Nanoseconds": "--wide", "RealTime/P": "RealTime/P 0:7e+08 1000:7.1e+08 2000:7e+08",
	} {
		values := []float64{7e8, 7.1e8, 7e8}
		if name == "STAT_hex" {
			values = []float64{0, 2048, 32768}
		}
		other := series.Cells{Values: []float64{0.5, 1.5, 2.5}}
		schema := table.Schema{Columns: []table.Column{{Name: "RealTime/F"}, {Name: name}, {Name: "RealTime/Q"}}}
		rows := series.Rows{Times: []int64{noon, noon + 1e9, noon + 2e9}, Columns: []series.Cells{other, {Values: values}, other}}
		require.Contains(t, describeOutcome(importFiles(t, Options{}, "file", exportTable(t, "csv", schema, rows))), expected)
	}
}

func TestColumnWithASlashNamesTheStatusStreamOfItsRow(t *testing.T) {
	for file, expected := range map[string]map[string]string{
		"Time,V A/B,ROCOF [Hz/s],b/V,b/status,Status\n2024-01-31T12:00:00Z,1,2,3,0,0\n":     {"V A/B": "Status"},
		"Time,a::V,b::V,b::status,c/d::V,c/stat,Status\n2024-01-31T12:00:00Z,1,2,0,3,0,0\n": {"a::V": "Status", "c/d::V": "c/stat"},
		"Time,Station,V A/B,STAT\n2024-01-31T12:00:00Z,north,1,0\n2024-01-31T12:00:00Z,south,1,0\n": {
			"north/V A/B": "north/STAT", "south/V A/B": "south/STAT",
		},
		"Time,Signal,Value,Status\n2024-01-31T12:00:00Z,VA,1,0\n2024-01-31T12:00:00Z,V A/B,1,0\n": {
			"VA": "column Status", "V A/B": "column Status",
		},
		"Time,Signal,Value,Status\n2024-01-31T12:00:00Z,bus,1,0\n2024-01-31T12:00:00Z,bus/V,1,0\n": {
			"bus": "column Status", "bus/V": "bus/V/Status",
		},
		"Time,Signal,Value,Status\n2024-01-31T12:00:00Z,bus,1,0\n2024-01-31T12:00:00Z,bus/df/dt,1,0\n": {
			"bus": "column Status", "bus/df/dt": "bus/df/dt/Status",
		},
		"Time,Signal,Value,Status\n2024-01-31T12:00:00Z,VA,1,\n2024-01-31T12:00:00Z,STAT,0,\n2024-01-31T12:00:01Z,STAT,,\n": {
			"VA": "column Status", "STAT": "column Status",
		},
		"Time,Signal,Value,Status\n2024-01-31T12:00:00Z,VA,1,\n2024-01-31T12:00:00Z,STAT,,\n":        {},
		"Time,Signal,Value,Status\n2024-01-31T12:00:00Z,VA,1,\n2024-01-31T12:00:00Z,STAT,n/a,0\n":    {"STAT": "column Status"},
		"Time,V A/B\n2024-01-31T12:00:00Z,1\n":                                                       {},
		"Time,Signal,Value,Status\n2024-01-31T12:00:00Z,VA,1,0\n2024-01-31T12:00:00Z,STAT,32768,0\n": {"VA": "column Status", "STAT": "column Status"},
	} {
		result, err := importFiles(t, Options{}, "file.csv", file)
		require.NoError(t, err)
		actual := map[string]string{}
		for name, run := range result.runs {
			if status := run.Tags["status_stream"]; status != "" {
				actual[name] = status
			} else if column := run.Tags["status_column"]; column != "" {
				actual[name] = "column " + column
			}
		}
		require.Equal(t, expected, actual, file)
	}
}

func TestTextOptionsSkipTypedCells(t *testing.T) {
	var parquetFile, arrowFile strings.Builder
	require.NoError(t, parquet.Write(&parquetFile, []struct {
		Time float64 `parquet:"t"`
		F    int32   `parquet:"f,decimal(3:9)"`
		Stat int32   `parquet:"stat,decimal(0:9)"`
		Text string  `parquet:"text"`
	}{{1.001, 49950, 8000, "10,5"}}))
	schema := arrow.NewSchema([]arrow.Field{
		{Name: "t", Type: arrow.PrimitiveTypes.Float64}, {Name: "f", Type: &arrow.Decimal128Type{Precision: 9, Scale: 3}},
		{Name: "stat", Type: &arrow.Decimal256Type{Precision: 9}}, {Name: "text", Type: arrow.BinaryTypes.String},
	}, nil)
	record, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, strings.NewReader(`[{"t": 1.001, "f": "49.950", "stat": "8000", "text": "10,5"}]`))
	require.NoError(t, err)
	writer := ipc.NewWriter(&arrowFile, ipc.WithSchema(schema))
	require.NoError(t, writer.Write(record))
	require.NoError(t, writer.Close())
	for _, file := range []string{parquetFile.String(), arrowFile.String()} {
		for _, options := range []tableimport.Options{{}, {DecimalMark: ","}, {Radixes: map[string]int{tableimport.AllWords: 16}}} {
			options.TimeUnit, options.TimeOrigin = time.Second, new(noon)
			require.Equal(t, "f 1001:49.95 stat 1001:8000 text 1001:10.5\n", describeOutcome(importFiles(t, Options{Table: options}, "file", file)))
		}
		_, err := importFiles(t, Options{Table: tableimport.Options{TimeUnit: time.Second, Radixes: map[string]int{"stat": 16}}}, "file", file)
		require.ErrorContains(t, err, "whose type is numeric")
	}
}
