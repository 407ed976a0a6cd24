package textformat

import (
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
)

const noon = int64(1706702400e9) // 2024-01-31T12:00:00Z

func TestParseTimeAcceptsEachDocumentedForm(t *testing.T) {
	for text, expected := range map[string]int64{
		"1484119757366666653":            1484119757366666653,
		"-5":                             -5,
		"2024-01-31T12:00:00.000000001Z": noon + 1,
		"2024-01-31t12:00:00z":           noon,
		"2024-01-31T17:30:00+05:30":      noon,
		"2024-01-31T17:30:00 05:30":      noon,
		"2024-01-31 12:00":               noon,
		"2024-01-31 12:00:00":            noon,
		"2024-01-31":                     noon - 12*3600e9,
		"31 Jan 2024 1:00:00 pm":         noon + 3600e9,
		"now":                            noon,
		"now-1h30m":                      noon - 5400e9,
		"now 1d":                         noon + 86400e9,
		"-0.5s":                          noon - 5e8,
	} {
		if actual, err := ParseTime(text, time.Unix(0, noon)); err != nil || actual != expected {
			t.Errorf("ParseTime(%q) = %d, %v, expected %d", text, actual, err, expected)
		}
	}
}

func TestParseTimeRejectsInexactAndAmbiguousText(t *testing.T) {
	for _, text := range []string{
		"", "1.7e18", "1706702400.5", "9223372036854775808", "01/02/2024", "2024-02-30", "2300-01-01",
		"2024-01-31 12:00:00 EST", "now-", "now+290y", "now-5x", "now-6M", "-6M", "NOW-1y6M", "5m",
	} {
		if actual, err := ParseTime(text, time.Unix(0, noon)); err == nil {
			t.Errorf("ParseTime(%q) = %d, expected an error", text, actual)
		}
	}
}

func TestDateParserRejectsLocalTimesAtDaylightSavingChanges(t *testing.T) {
	location, err := time.LoadLocation("America/New_York")
	if err != nil {
		t.Fatal(err)
	}
	parser := DateParser{Location: location}
	for _, text := range []string{"2024-01-31 07:00:00", "2024-01-31 12:00:00Z"} {
		if actual, err := parser.Parse(text); err != nil || actual != noon {
			t.Errorf("Parse(%q) = %d, %v, expected %d", text, actual, err, noon)
		}
	}
	for _, text := range []string{"2024-03-10 02:30:00", "2024-11-03 01:30:00"} {
		if _, err := parser.Parse(text); err == nil || !strings.Contains(err.Error(), "daylight") {
			t.Errorf("Parse(%q) returned %v, expected a daylight saving error", text, err)
		}
	}
}

func TestFormatDurationInvertsParseDuration(t *testing.T) {
	for _, expected := range []string{"730d", "1d", "36h0m0s", "1.5ms", "0s"} {
		duration, err := ParseDuration(expected)
		if actual := FormatDuration(duration); err != nil || actual != expected {
			t.Errorf("FormatDuration(ParseDuration(%q)) = %q, %v, expected the same text", expected, actual, err)
		}
	}
}

func TestParseScaledIsExact(t *testing.T) {
	for text, expected := range map[string]int64{
		"1484119757.366666653": 1484119757366666653, "-0.0000000015": -2, "-9223372036.854775808": math.MinInt64,
	} {
		if actual, ok := ParseScaled(text, 1e9); !ok || actual != expected {
			t.Errorf("ParseScaled(%q) = %d, %t, expected %d", text, actual, ok, expected)
		}
	}
	for _, text := range []string{"9223372036.854775808", "1e5", "1.2.3", "-", "--1"} {
		if actual, ok := ParseScaled(text, 1e9); ok {
			t.Errorf("ParseScaled(%q) = %d, expected a failure", text, actual)
		}
	}
}

func TestFormattedTimesAndValuesRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	patterns := []uint64{0, 1, 1 << 63, math.MaxInt64, math.Float64bits(math.Inf(-1)), math.Float64bits(math.MaxFloat64)}
	for range 10000 {
		patterns = append(patterns, random.Uint64(), math.Float64bits(random.NormFloat64()))
	}
	var parser DateParser
	for _, expected := range patterns {
		text := string(AppendTime(nil, int64(expected)))
		if actual, err := parser.Parse(text); err != nil || actual != int64(expected) {
			t.Fatalf("time %q parsed to %d, %v, expected %d", text, actual, err, int64(expected))
		}
		if value := math.Float64frombits(expected); !math.IsNaN(value) {
			text = string(AppendFloat(nil, value))
			if actual, err := strconv.ParseFloat(text, 64); err != nil || math.Float64bits(actual) != expected {
				t.Fatalf("value %q parsed to %v, %v, expected bits %x", text, actual, err, expected)
			}
		}
	}
}
