package textformat

import (
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"
)

// DateOrder says how to read a date such as 01/02/2024.
type DateOrder string

// The date orders. With the zero value, such a date is an error.
const (
	DayFirst   DateOrder = "day-first"
	MonthFirst DateOrder = "month-first"
)

var (
	datePattern = regexp.MustCompile(
		`^(\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/. ](\d\d?|\pL{3,9})[-/. ]\d{2,4}|\pL{3,9} \d\d?,? \d{4})($|[Tt ,])`)
	unambiguousDateLayouts = []string{
		"2006-1-2", "2006/1/2", "2006.1.2", "2.1.2006",
		"2 Jan 2006", "2-Jan-2006", "2 January 2006", "Jan 2, 2006", "Jan 2 2006", "January 2, 2006",
	}
	orderedDateLayouts = map[DateOrder][]string{
		DayFirst:   {"2/1/2006", "2-1-2006"},
		MonthFirst: {"1/2/2006", "1-2-2006"},
	}
	// time.Parse accepts a fraction after the seconds of any layout.
	clockLayouts = []string{"T15:04:05", " 15:04:05", "T15:04", " 15:04", " 3:04:05 PM", " 3:04 PM", ""}
	zoneLayouts  = []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " UTC", " GMT", " Z0700 UTC"}

	earliestTime = time.Unix(0, math.MinInt64)
	latestTime   = time.Unix(0, math.MaxInt64)
)

// IsDate reports whether text starts with something in the form of a date.
func IsDate(text string) bool { return datePattern.MatchString(text) }

// DateParser parses a date with an optional time of day and UTC offset. It is
// fastest if consecutive texts have the same layout.
type DateParser struct {
	Order DateOrder
	// Location is the time zone of a text without a UTC offset. Nil means UTC.
	Location *time.Location

	layout  string
	hasZone bool
}

// Parse returns the Unix nanoseconds of text.
func (p *DateParser) Parse(text string) (int64, error) {
	parsed, err := time.Parse(p.layout, text)
	if err != nil || p.layout == "" {
		if parsed, err = p.findLayout(text); err != nil {
			return 0, err
		}
	}
	if !p.hasZone && p.Location != nil {
		if parsed, err = localizeTime(parsed, p.Location); err != nil {
			return 0, fmt.Errorf("time %q %w", text, err)
		}
	}
	if parsed.Before(earliestTime) || parsed.After(latestTime) {
		return 0, fmt.Errorf("time %q is outside the years 1678 to 2261", text)
	}
	return parsed.UnixNano(), nil
}

func (p *DateParser) findLayout(text string) (time.Time, error) {
	if IsDate(text) {
		upperCase := strings.ToUpper(text)
		for _, dateLayouts := range [][]string{unambiguousDateLayouts, orderedDateLayouts[p.Order]} {
			for _, date := range dateLayouts {
				for _, clock := range clockLayouts {
					for _, zone := range zoneLayouts {
						if parsed, err := time.Parse(date+clock+zone, upperCase); err == nil {
							p.layout, p.hasZone = date+clock+zone, zone != ""
							return parsed, nil
						}
					}
				}
			}
		}
	}
	return time.Time{}, fmt.Errorf("%.64q is not a valid date with a four-digit year, such as 2024-01-31T12:00:00.5Z", text)
}

// localizeTime returns the instant at which clocks in location show the fields of
// the UTC time wallClock.
func localizeTime(wallClock time.Time, location *time.Location) (time.Time, error) {
	var matches []time.Time
	for _, distance := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wallClock.Add(distance).In(location).Zone()
		candidate := wallClock.Add(-time.Duration(offset) * time.Second)
		if _, actual := candidate.In(location).Zone(); actual == offset {
			matches = append(matches, candidate)
		}
	}
	if len(matches) == 0 || !matches[0].Equal(matches[len(matches)-1]) {
		return time.Time{}, fmt.Errorf("is skipped or repeated by a daylight saving change in %s; add a UTC offset to it", location)
	}
	return matches[0], nil
}

// AppendTime appends Unix nanoseconds as RFC 3339 in UTC, with nine fractional digits.
func AppendTime(buffer []byte, nanoseconds int64) []byte {
	instant := time.Unix(0, nanoseconds).UTC()
	buffer = instant.AppendFormat(buffer, time.RFC3339)
	buffer = append(buffer[:len(buffer)-1], ".000000000Z"...)
	for index, rest := len(buffer)-2, instant.Nanosecond(); rest > 0; index, rest = index-1, rest/10 {
		buffer[index] = byte('0' + rest%10)
	}
	return buffer
}
