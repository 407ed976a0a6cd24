package table

import (
	"encoding/binary"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/phasordb/phasordb/series"
)

// encodeCOMTRADE returns the lines of the configuration from the first channel on, and the data.
func encodeCOMTRADE(t *testing.T, columns []Column, batches ...series.Rows) (lines []string, data string) {
	t.Helper()
	file := string(encodeTable(t, "comtrade", Schema{Columns: columns}, batches...))
	configuration, section, _ := strings.Cut(file, "--- file type: DAT FLOAT32: ")
	size, data, _ := strings.Cut(section, " ---\r\n")
	if size != strconv.Itoa(len(data)) {
		t.Fatalf("the data section declares %q bytes, expected %d", size, len(data))
	}
	return strings.Split(configuration, "\r\n")[3:], data
}

func TestCOMTRADETimesAreMultiplesOfTheMicrosecondBase(t *testing.T) {
	for duration, expectedMultiplier := range map[time.Duration]float64{
		time.Second: 0.001, 10 * time.Second: 0.01, time.Hour: 1, 30 * 24 * time.Hour: 1000,
	} {
		rows := series.Rows{
			Times:   []int64{firstTime, firstTime + int64(duration)},
			Columns: []series.Cells{{Values: []float64{1, 2}}},
		}
		lines, data := encodeCOMTRADE(t, []Column{{Name: "a,b", Unit: "V"}}, rows)
		const start = "11/01/2017,07:29:17.366666"
		multiplier := strconv.FormatFloat(expectedMultiplier, 'f', -1, 64)
		expected := []string{"1,a;b,,,V,1,0,0,1,2,1,1,P", "0", start, start, "FLOAT32", multiplier}
		lines = slices.Delete(lines, 2, 4) // The sample rate.
		if !slices.Equal(lines[:len(expected)], expected) {
			t.Errorf("duration %v: the configuration is %q, expected %q", duration, lines, expected)
		}
		var records [2]struct {
			Number, Timestamp uint32
			Value             float32
		}
		if err := binary.Read(strings.NewReader(data), binary.LittleEndian, &records); err != nil {
			t.Fatal(err)
		}
		tick := int64(math.Round(expectedMultiplier * 1000))
		for index, record := range records {
			timeError := firstTime/1000*1000 + int64(record.Timestamp)*tick - rows.Times[index]
			if int(record.Number) != index+1 || int(record.Value) != index+1 || 2*max(timeError, -timeError) > tick {
				t.Errorf("duration %v: record %d is %+v, with an error of %d ns", duration, index+1, record, timeError)
			}
		}
	}
}

func TestCOMTRADELineFrequencyIsThatOfTheStreams(t *testing.T) {
	rows := series.Rows{Times: []int64{firstTime}, Columns: []series.Cells{{Values: []float64{49.98}}, {Values: []float64{60.2}}}}
	for _, test := range []struct {
		columns  []Column
		expected string
	}{
		{[]Column{{Name: "a"}, {Name: "b"}}, "0"},
		{[]Column{{Name: "a", NominalFrequency: 16.7}, {Name: "b"}}, "16.7"},
		{[]Column{{Name: "a", Unit: "Hz"}, {Name: "b"}}, "50"},
		{[]Column{{Name: "a"}, {Name: "north/Frequency"}}, "60"},
		{[]Column{{Name: "a", NominalFrequency: 50}, {Name: "b", NominalFrequency: 60}}, "0"},
	} {
		if lines, _ := encodeCOMTRADE(t, test.columns, rows); lines[2] != test.expected {
			t.Errorf("columns %+v have the line frequency %q, expected %q", test.columns, lines[2], test.expected)
		}
	}
}

func TestCOMTRADEChannelIDsStayDistinct(t *testing.T) {
	suffix := strings.Repeat("x", maxChannelIDLength)
	lines, _ := encodeCOMTRADE(t, []Column{
		{Name: "a;b"}, {Name: "a,b"}, {Name: "north" + suffix}, {Name: "south" + suffix}, {Name: suffix + "y"}, {Name: suffix + "y"},
	})
	excerpts := suffix[:32] + "..." + suffix[:37]
	for index, expected := range []string{"a;b", "a;b_2", "north" + excerpts, "south" + excerpts, suffix[1:] + "y", suffix[3:] + "y_2"} {
		if actual := strings.Split(lines[index], ",")[1]; actual != expected {
			t.Errorf("channel %d has the ID %q, expected %q", index+1, actual, expected)
		}
	}
}

func TestCOMTRADEChannelIDsKeepTheDifferencesOfLongExpressions(t *testing.T) {
	var columns []Column
	var expectedPatterns []string
	filler := strings.Repeat("é", 70)
	for _, region := range []string{"north", "south"} {
		for _, bay := range []string{"bay1", "bay2"} {
			columns = append(columns, Column{Name: "real power " + filler + region + filler + bay + filler + "/pmu", IsComputed: true})
			expectedPatterns = append(expectedPatterns, "^real power .*"+region+".*"+bay+".*/pmu$")
		}
	}
	lines, _ := encodeCOMTRADE(t, columns)
	for index, expected := range expectedPatterns {
		if actual := strings.Split(lines[index], ",")[1]; !regexp.MustCompile(expected).MatchString(actual) || len([]rune(actual)) > maxChannelIDLength {
			t.Errorf("channel %d has the ID %q, expected a match of %q in %d characters", index+1, actual, expected, maxChannelIDLength)
		}
	}
}

func TestCOMTRADEHasASampleRateOnlyIfItReproducesEveryTime(t *testing.T) {
	for name, test := range map[string]struct {
		getOffset func(row int64) int64
		expected  string
	}{
		"120 Hz":             {func(row int64) int64 { return row * 1e9 / 120 }, "1 120,300"},
		"whole microseconds": {func(row int64) int64 { return (row + 1) * 1e6 / 30 * 1000 }, "1 30,300"},
		"4 s":                {func(row int64) int64 { return row * 4e9 }, "1 0.25,300"},
		"one gap":            {func(row int64) int64 { return (row + row/299) * 1e9 / 120 }, "0 0,300"},
	} {
		rows := series.Rows{Columns: []series.Cells{{Values: make([]float64, 300)}}}
		for row := range int64(300) {
			rows.Times = append(rows.Times, firstTime+test.getOffset(row))
		}
		lines, _ := encodeCOMTRADE(t, []Column{{Name: "a"}}, rows)
		if actual := strings.Join(lines[2:4], " "); actual != test.expected {
			t.Errorf("%s: the sample rates are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestCOMTRADEInventsNoDigitalValue(t *testing.T) {
	for _, values := range [][]float64{{math.NaN(), math.NaN()}, {math.NaN(), 1}, {1, math.NaN()}} {
		for _, bitCount := range []int{1, digitalWordBits} {
			lines, data := encodeCOMTRADE(t, []Column{{Name: "breaker", BitNames: make([]string, bitCount)}}, series.Rows{
				Times: []int64{firstTime, firstTime + 1}, Columns: []series.Cells{{Values: values}},
			})
			if !strings.HasPrefix(lines[0], "1,breaker,,,NONE") || len(data) != 2*(recordHeaderBytes+4) {
				t.Errorf("values %v give the configuration %q and %d bytes, expected only an analog channel", values, lines, len(data))
			}
		}
	}
}

func TestCOMTRADEKeepsAnAnalogChannelWhereADigitalOneWouldLoseValues(t *testing.T) {
	var columns []Column
	for _, name := range []string{"complete", "gap", "other"} {
		columns = append(columns, Column{Name: name, BitNames: []string{""}})
	}
	lines, data := encodeCOMTRADE(t, columns, series.Rows{
		Times:   []int64{firstTime, firstTime + 1},
		Columns: []series.Cells{{Values: []float64{1, 0}}, {Values: []float64{1, math.NaN()}}, {Values: []float64{1, 2}}},
	})
	expected := []string{"1,gap,,,NONE,1,0,0,1,1,1,1,P", "2,other,,,NONE,1,0,0,1,2,1,1,P", "1,complete,,,0"}
	if !slices.Equal(lines[:3], expected) {
		t.Errorf("the channels are %q, expected %q", lines[:3], expected)
	}
	if actual, expected := data[16:18]+data[34:], "\x01\x00\x00\x00"; actual != expected {
		t.Errorf("the digital words are %q, expected %q", actual, expected)
	}
}
