package export

import (
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/query"
)

// A number is a plausible Unix time in a unit if it is between the years 2001 and 2096.
const (
	minPlausibleSeconds = 1_000_000_001
	maxPlausibleSeconds = 4_000_000_000
)

// minDoubtfulTime is the lowest number that can be meant as a year.
const minDoubtfulTime = 1970

var (
	coarseTimeUnits = []string{"s", "ms", "us"}
	numberPattern   = regexp.MustCompile(`^[-+]?\d+(\.\d+)?$`)
)

// convertTime returns the value of a time parameter, with a number converted from time_unit to nanoseconds.
func (r *Request) convertTime(name string) (string, error) {
	text, unit := r.Parameters.Get(name), r.Parameters.Get("time_unit")
	if unit != "" && unit != "ns" && !slices.Contains(coarseTimeUnits, unit) {
		return "", invalidf("time_unit=%.32q, expected s, ms, us or ns", unit)
	}
	if unit == "" || unit == "ns" || !numberPattern.MatchString(text) {
		return text, nil
	}
	nanoseconds, isValid := textformat.ParseScaled(text, int64(textformat.Units[unit]))
	if !isValid {
		return "", invalidf("%s=%.32s with time_unit=%s is outside the years 1678 to 2262", name, text, unit)
	}
	return strconv.FormatInt(nanoseconds, 10), nil
}

// findDoubtfulTime returns the name of a parameter that lacks a time_unit and is in 1970 as nanoseconds, or "".
func (r *Request) findDoubtfulTime() string {
	for _, name := range []string{"start", "end", "time", "trigger"} {
		if isDoubtfulTime(r.Parameters.Get(name)) && r.Parameters.Get("time_unit") == "" {
			return name
		}
	}
	return ""
}

// isDoubtfulTime reports whether text is in 1970 as nanoseconds, as Unix times in coarser units and dates such as 20240131 are.
func isDoubtfulTime(text string) bool {
	number, err := strconv.ParseInt(text, 10, 64)
	return err == nil && number >= minDoubtfulTime && number < query.EndOf1970
}

// checkServerTimes refuses a doubtful time in the parameters with the given names, which refer to the servers' clocks.
func checkServerTimes(parameters url.Values, names ...string) error {
	for _, name := range names {
		if text := parameters.Get(name); isDoubtfulTime(text) {
			return invalidf("%s=%s is in 1970 as Unix nanoseconds; pass nanoseconds, or a date such as 2024-01-31", name, text)
		}
	}
	return nil
}

func (r *Request) describeDoubtfulTime(name string) error {
	text, advice := r.Parameters.Get(name), "a date such as 2024-01-31"
	if unit := guessTimeUnit(text); unit != "" {
		advice = "time_unit=" + unit
	}
	return invalidf("%s=%s is in 1970 as Unix nanoseconds; pass %s, or time_unit=ns to confirm it", name, text, advice)
}

// guessTimeUnit returns the one of coarseTimeUnits in which text is a plausible time, or "".
func guessTimeUnit(text string) string {
	number, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return ""
	}
	for _, unit := range coarseTimeUnits {
		seconds := number / int64(time.Second/textformat.Units[unit])
		if seconds >= minPlausibleSeconds && seconds < maxPlausibleSeconds {
			return unit
		}
	}
	return ""
}
