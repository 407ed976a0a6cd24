package textformat

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"
)

// DateOrder says how to read a date such as 01/02/2024.
type DateOrder string

// The date orders. With the zero value, such a date is an error.
const (
	DayFirst   DateOrder = "day-first"
	MonthFirst DateOrder = "month-first"
	YearFirst  DateOrder = "year-first"
)

// LeapSecondCompression is the factor by which a leap second is shortened, to 100 microseconds.
const LeapSecondCompression = 10_000

var (
	datePattern = regexp.MustCompile(
		`^(\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/. ](\d\d?|\pL{3,9})[-/. ]\d{2,4}|\pL{3,9} \d\d?,? \d{4})($|[Tt ,])`)
	unambiguousDateLayouts = []string{
		"2006-1-2", "2006/1/2", "2006.1.2",
		"2 Jan 2006", "2-Jan-2006", "2 January 2006", "Jan 2, 2006", "Jan 2 2006", "January 2, 2006",
		"2 Jan 06", "2-Jan-06",
	}
	orderedDateLayouts = map[DateOrder][]string{
		"":         {"2.1.2006"},
		DayFirst:   {"2/1/2006", "2-1-2006", "2/1/06", "2-1-06", "2.1.06", "2.1.2006"},
		MonthFirst: {"1/2/2006", "1-2-2006", "1/2/06", "1-2-06", "1.2.06", "1.2.2006"},
		YearFirst:  {"06/1/2", "06-1-2", "06.1.2"},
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

// Parse returns the Unix nanoseconds of text. Unix time has no number for a leap second, so 23:59:60 UTC maps to
// the last 100 microseconds of its day, as it does for the frames of a device.
func (p *DateParser) Parse(text string) (int64, error) { return p.ParseWithFraction(text, 0) }

// ParseWithFraction is Parse for a time whose fraction of a second is not part of text.
func (p *DateParser) ParseWithFraction(text string, fraction time.Duration) (int64, error) {
	normalized, isLeapSecond, err := normalizeSeconds(text)
	if err != nil {
		return 0, err
	}
	parsed, ok := p.parseFields(normalized)
	if !ok {
		return 0, fmt.Errorf("%.64q is not a valid date, such as 2024-01-31T12:00:00.5Z", text)
	}
	if !p.hasZone && p.Location != nil && p.Location != time.UTC {
		if parsed, err = localizeTime(parsed, p.Location); err != nil {
			return 0, fmt.Errorf("time %q %w", text, err)
		}
	}
	parsed = parsed.Add(fraction)
	if isLeapSecond {
		midnight := parsed.Round(24 * time.Hour)
		remainder := midnight.Sub(parsed)
		if remainder <= 0 || remainder > time.Second {
			return 0, fmt.Errorf("time %q has the second 60, but a leap second is at 23:59:60 UTC", text)
		}
		parsed = midnight.Add(-remainder / LeapSecondCompression)
	}
	if parsed.Before(earliestTime) || parsed.After(latestTime) {
		return 0, fmt.Errorf("time %q is outside the years 1678 to 2261", text)
	}
	return parsed.UnixNano(), nil
}

// LocalizeTimestamp returns the Unix nanoseconds at which clocks in p.Location show the UTC date and time of wallClock.
func (p *DateParser) LocalizeTimestamp(wallClock int64) (int64, error) {
	if p.Location == nil || p.Location == time.UTC {
		return wallClock, nil
	}
	instant, err := localizeTime(time.Unix(0, wallClock), p.Location)
	if err != nil {
		return 0, fmt.Errorf("time %s %w", time.Unix(0, wallClock).UTC().Format(time.DateTime), err)
	}
	return instant.UnixNano(), nil
}

// HasZone reports whether the last parsed text stated its UTC offset.
func (p *DateParser) HasZone() bool { return p.hasZone }

// normalizeSeconds rewrites the forms that time.Parse rejects: the second 60 becomes 59, and a colon
// before the fraction becomes a point.
func normalizeSeconds(text string) (normalized string, isLeapSecond bool, err error) {
	colon := strings.IndexByte(text, ':')
	start, end := colon+len(":04:"), colon+len(":04:05")
	if colon < 0 || len(text) < end || text[start-1] != ':' {
		return text, false, nil
	}
	if fraction, hasColon := strings.CutPrefix(text[end:], ":"); hasColon {
		if _, digitCount := accumulateDigits(0, fraction, 0); digitCount < 3 {
			return "", false, fmt.Errorf("time %.64q is ambiguous: fewer than 3 digits after the seconds "+
				"can be a fraction, milliseconds or a frame number", text)
		}
		text = text[:end] + "." + fraction
	}
	if text[start:end] == "60" {
		return text[:start] + "59" + text[end:], true, nil
	}
	return text, false, nil
}

// parseFields parses text with the layout of the preceding text, or else finds its layout.
func (p *DateParser) parseFields(text string) (time.Time, bool) {
	if parsed, err := time.Parse(p.layout, text); err == nil && p.layout != "" {
		return parsed, true
	}
	if !IsDate(text) {
		return time.Time{}, false
	}
	upperCase := strings.ToUpper(text)
	for _, date := range slices.Concat(unambiguousDateLayouts, orderedDateLayouts[p.Order]) {
		for _, clock := range clockLayouts {
			for _, zone := range zoneLayouts {
				if parsed, err := time.Parse(date+clock+zone, upperCase); err == nil {
					p.layout, p.hasZone = date+clock+zone, zone != ""
					return parsed, true
				}
			}
		}
	}
	return time.Time{}, false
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
