package importfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/importer/tableimport"
)

const (
	recordConfig = "north,relay,1999\n2,1A,1D\n1,IA,A,,kA,0.5,1,0,-32767,32767,1,1,P\n1,TRIP,,,0\n50\n1\n1000,3\n" +
		"01/02/2024,12:00:00.000000\n01/02/2024,12:00:00.001000\nASCII\n1\n"
	asciiSamples = "1,0,10,0\n2,1000,99999,1\n3,2000,-4,1\n"
	recordPoints = "north/relay/IA 0:6 2:-1 north/relay/TRIP 0:0 1:1 2:1"
)

func editConfig(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(recordConfig) }

func combineRecord(config, samples string) string {
	return "--- file type: CFG ---\n" + config + "--- file type: DAT ---\n" + samples
}

// encodeSamples returns asciiSamples in the binary format whose marker of a missing value is marker.
func encodeSamples[Value int16 | int32 | float32](t testing.TB, marker Value) string {
	var data bytes.Buffer
	require.NoError(t, binary.Write(&data, binary.LittleEndian, []struct {
		Number, Timestamp uint32
		Analog            Value
		Digitals          uint16
	}{{1, 0, 10, 0}, {2, 1000, marker, 1}, {3, math.MaxUint32, -4, 1}}))
	return data.String()
}

func TestEveryFormOfARecordGivesTheSamePoints(t *testing.T) {
	utf16Config, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(recordConfig)
	require.NoError(t, err)
	binaryConfig, binarySamples := editConfig("ASCII", "binary"), encodeSamples[int16](t, math.MinInt16)
	for name, files := range map[string][]string{
		"1999": {"a.cfg", recordConfig, "a.dat", asciiSamples},
		"1991": {
			"a.cfg", editConfig(",1999", "", ",1,1,P", "", ",,,0", ",0", "01/02/2024", "02/01/24", "ASCII\n1\n", "ASCII\n\x1a"),
			"a.dat", strings.Replace(asciiSamples, "99999", "999999", 1) + "\x1a",
		},
		"2013 with a time code": {
			"a.cfg", editConfig("1999", "2013", "12:00:00", "06:30:00") + "-5h30,x\nB,0\n",
			"a.dat", strings.Replace(asciiSamples, "99999", "", 1),
		},
		"nanosecond timestamps": {
			"a.cfg", editConfig("1999", "2013", "1\n1000,3", "0\n0,3", ".000000", ".000000000", "ASCII\n1", "ASCII\n1000"), "a.dat", asciiSamples,
		},
		"path of the data file":    {"a.dat", asciiSamples, "a.CFG", editConfig("\n", " \r\n", ",", ", ")},
		"UTF-16":                   {"a.cfg", utf16Config, "a.DAT", "\ufeff" + asciiSamples},
		"carriage returns":         {"a.cfg", editConfig("\n", "\r"), "a.dat", strings.ReplaceAll(asciiSamples, "\n", "\r")},
		"BINARY with padding":      {"a.cfg", binaryConfig, "a.dat", binarySamples + strings.Repeat("\x1a", 92)},
		"BINARY32":                 {"a.cfg", editConfig("ASCII", "BINARY32"), "a.dat", encodeSamples[int32](t, math.MinInt32)},
		"FLOAT32":                  {"a.cfg", editConfig("ASCII", "FLOAT32"), "a.dat", encodeSamples[float32](t, -math.MaxFloat32)},
		"spaces in the time":       {"a.cfg", editConfig("12:00:00", "12 : 00:00"), "a.dat", asciiSamples},
		"sections without a colon": {"a", strings.ReplaceAll(combineRecord(recordConfig, asciiSamples), "type:", "type")},
		"combined": {"a", "--- file type: CFG ---\r\n" + binaryConfig + "--- file type: HDR ---\r\nA fault.\r\n" +
			"--- file type: DAT BINARY: 36 ---\r\n" + binarySamples + "\r\n"},
	} {
		result, err := importFiles(t, Options{}, files...)
		require.NoError(t, err, name)
		require.Equal(t, recordPoints, result.formatPoints(), name)
		require.Empty(t, result.Warnings, name)
		require.Contains(t, result.Notes, "the trigger is at 2024-02-01T12:00:00.001000000Z", name)
	}
}

func TestIrregularRecordsAreReadOrExplained(t *testing.T) {
	type tableOptions = tableimport.Options
	for _, test := range []struct {
		config, samples string
		options         tableOptions
		expected        string
	}{
		{editConfig("1\n1000,3", "2\n1000,2\n100,3"), "1,,0,0\n2,,0,0\n3,,0,1\n", tableOptions{}, "TRIP 0:0 1:0 11:1"},
		{recordConfig, "65535,,0,0\n0,,0,0\n1,,0,1\n", tableOptions{}, "TRIP 0:0 1:0 2:1"},
		{recordConfig, "1,,0,0\n3,,0,1\n", tableOptions{}, "TRIP 0:0 2:1"},
		{editConfig("1\n1000,3", "0\n0,2", "12:00:00.001000", "13:20:00.000000"), "1,0,1,0\n2,505032704,2,0\n", tableOptions{}, "overflowed during a gap"},
		{editConfig("TRIP", "IA"), asciiSamples, tableOptions{}, "IA#1 0:6 2:-1 north/relay/IA#2 0:0"},
		{editConfig("1000,3", "100,3"), asciiSamples, tableOptions{}, "sample 2 contradicts the sample rate"},
		{editConfig("1\n1000,3", "0\n0,2"), "1,0,1,0\n2,0,2,0\n", tableOptions{}, "1 rows repeat earlier times and replaced 2 values"},
		{editConfig("1\n1000,3", "0\n0,1"), "1,,1,0\n", tableOptions{}, "neither a timestamp nor a sample rate"},
		{editConfig("1\n1000,3", "0\n0,2"), "1,9,1,0\n2,8,2,0\n", tableOptions{}, "sample 2: the data does not match the configuration: the timestamp 8 follows 9"},
		{editConfig("1\n1000,3", "2\n1000,2\n1000,4"), "1,0,0,0\n2,1000,0,0\n3,3000000,0,1\n4,3001000,0,1\n", tableOptions{}, "TRIP 0:0 1:0 3000:1 3001:1\n"},
		{editConfig("1999", "2013", "32767", "99999"), asciiSamples, tableOptions{}, "IA 0:6 1:50000.5 2:-1"},
		{editConfig("32767", "99999"), asciiSamples, tableOptions{}, recordPoints},
		{recordConfig, "0,,0,0\n1,,0,0\n2,,0,1\n", tableOptions{}, "TRIP 0:0 1:0 2:1\n"},
		{recordConfig, "1,0,10,0\n", tableOptions{}, "truncated after 1 of 3 samples (--skip-invalid"},
		{recordConfig, asciiSamples + "4,3000,1,1\n", tableOptions{}, "in a record of 3 samples"},
		{recordConfig, "1,0,x,0\n", tableOptions{}, `field 3 is "x"`},
		{recordConfig, "1,0,x,0\n2,1000,2,1\n", tableOptions{SkipInvalid: true}, "IA 1:2 north/relay/TRIP 1:1"},
		{editConfig("ASCII", "BINARY"), encodeSamples[int32](t, 0), tableOptions{}, "does not match the configuration"},
		{editConfig("ASCII", "BINARY"), encodeSamples[int16](t, 0)[:30], tableOptions{}, "ends after 6 of the 12 bytes"},
		{editConfig("0.5", "0,5"), asciiSamples, tableOptions{}, "line 3 of the COMTRADE configuration: an analog channel has 14"},
		{editConfig("north", "s\xfcd"), asciiSamples, tableOptions{}, "--encoding"},
		{editConfig("north", "s\xfcd"), asciiSamples, tableOptions{Encoding: "latin1"}, "süd/relay/IA 0:6"},
		{editConfig("01/02", "01/31"), asciiSamples, tableOptions{}, "--date-order"},
		{editConfig("01/02", "02/01"), asciiSamples, tableOptions{DateOrder: textformat.MonthFirst}, recordPoints},
		{editConfig("12:00:00", "13:00:00"), asciiSamples, tableOptions{Location: time.FixedZone("", 3600)}, recordPoints},
		{recordConfig, asciiSamples, tableOptions{Exclude: []string{"IA", "TRIP"}}, "no channel to import"},
	} {
		result, err := importFiles(t, Options{Table: test.options}, "a.cfg", test.config, "a.dat", test.samples)
		require.Contains(t, describeOutcome(result, err), test.expected)
	}
	_, err := importFiles(t, Options{}, "a.cfg", recordConfig)
	require.ErrorContains(t, err, ".dat file")
	_, err = importFiles(t, Options{}, "a.dat", asciiSamples)
	require.ErrorContains(t, err, ".cfg file")
	_, err = importFiles(t, Options{}, "a.cff", "[CFG]\n"+recordConfig)
	require.ErrorContains(t, err, "a combined COMTRADE file must start")
}

func TestRecordsOfOtherProgramsAreRead(t *testing.T) {
	for name, expected := range map[string]struct {
		pointCount int64
		stream     string
		firstValue float64
	}{
		"sample_ascii.cfg":   {40 * 8, "SMARTSTATION/IED123/IA", -9.396057},
		"sample_bin.cfg":     {5 * 20, "station/equipment/VA", -9.038626},
		"sample_float32.cff": {301 * 2, "EXAMPLE/example/test/out1", 2.809693},
	} {
		result, err := importPath(t, findTestData(t, "comtrade/"+name), Options{})
		require.NoError(t, err, name)
		require.Equal(t, expected.pointCount, result.Points, name)
		require.InDelta(t, expected.firstValue, result.runs[expected.stream].Points.Values[0], 1e-6, name)
	}
}

// openHistorian numbers samples from 0, states no rate, and lets its microseconds overflow.
// It declares the last number in a .cfg file, and a placeholder in a .cff file.
func TestRecordsInTheFormOfOpenHistorianAreRead(t *testing.T) {
	var asciiData, floatData bytes.Buffer
	for number, value := range []float32{10, 20, float32(math.NaN()), 30, 40, 50} {
		timestamp := uint32(int64(number) * (30 * time.Minute).Microseconds())
		fmt.Fprintf(&asciiData, "%d,%d,%v,0\r\n", number, timestamp, value)
		for _, field := range []any{uint32(number), timestamp, value, uint16(0)} {
			require.NoError(t, binary.Write(&floatData, binary.LittleEndian, field))
		}
	}
	for format, samples := range map[string]string{"ASCII": asciiData.String(), "FLOAT32": floatData.String()} {
		for _, lastSample := range []string{"5", "9999999999"} {
			config := editConfig("1999", "2013", "1\n1000,3", "0\n0,"+lastSample, "ASCII", format) + "0h00,x\n0,0\n\n"
			result, err := importFiles(t, Options{}, "a.cff", combineRecord(config, samples))
			require.Regexp(t, `IA 0:6 1.8e\+06:11 5.4e\+06:16 7.2e\+06:21 9e\+06:26 north.*\n$`, describeOutcome(result, err), format+lastSample)
		}
	}
}

func TestTimestampsOverrideTheRateOnRequest(t *testing.T) {
	result, err := importFiles(t, Options{UseTimestamps: true}, "a.cff", combineRecord(editConfig("1000,3", "100,3"), asciiSamples))
	require.Equal(t, recordPoints+"\n", describeOutcome(result, err))
}

func TestTimesOfAChannelIncludeItsSkew(t *testing.T) {
	result, err := importFiles(t, Options{}, "a.cff", combineRecord(editConfig("0.5,1,0", "0.5,1,800.5"), asciiSamples))
	require.NoError(t, err)
	run := result.runs["north/relay/IA"]
	require.Equal(t, noon+800_500, run.Points.Times[0])
	require.Equal(t, noon, result.First)
	require.EqualValues(t, 800_500, run.Skew)
	require.NotContains(t, run.Tags, "skew_us")
	require.Regexp(t, `channel "IA" has a skew of 800.5 µs \(14.4° at 50 Hz\).* a tolerance of 800.5µs`, describeOutcome(result, err))
	for _, skew := range []string{"1e30", "NaN", "late"} {
		_, err = importFiles(t, Options{}, "a.cff", combineRecord(editConfig("0.5,1,0", "0.5,1,"+skew), asciiSamples))
		require.ErrorContains(t, err, "the skew")
	}
}

func TestTimeZoneDoesNotReplaceATimeCode(t *testing.T) {
	record := combineRecord(editConfig("1999", "2013")+"0,0\n0,0\n", asciiSamples)
	for ignoreTimeCode, expected := range map[bool]int64{false: noon, true: noon - int64(time.Hour)} {
		options := Options{Table: tableimport.Options{Location: time.FixedZone("", 3600)}, IgnoreTimeCode: ignoreTimeCode}
		result, err := importFiles(t, options, "a.cff", record)
		require.NoError(t, err)
		require.Equal(t, expected, result.First)
	}
}

func TestTimestampsOf1999NeedAUnitIfTheStartHasNanoseconds(t *testing.T) {
	record := combineRecord(editConfig("1\n1000,3", "0\n0,3", ".000000", ".0000000"), asciiSamples)
	_, err := importFiles(t, Options{}, "a.cff", record)
	require.ErrorContains(t, err, "--time-unit us")
	for _, unit := range []time.Duration{time.Microsecond, time.Nanosecond} {
		result, err := importFiles(t, Options{Table: tableimport.Options{TimeUnit: unit}}, "a.cff", record)
		require.NoError(t, err)
		require.Equal(t, noon+2000*int64(unit), result.Last)
	}
}
