package tableimport

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

var (
	zoneLabelPattern = regexp.MustCompile(`(?i)time[ _]?zone|(?:utc|gmt)[ _]?offset|^tz$`)
	// The forms are UTC+8, +8:00 and +0800, but not -300, which can be minutes.
	zoneOffsetPatterns = []*regexp.Regexp{
		regexp.MustCompile(`(?i)(?:utc|gmt) ?([-+−]) ?(1[0-4]|0?\d)(?::?([0-5]\d))?(?:$|[^\d.,:])`),
		regexp.MustCompile(`(?:^|[ (\[])([-+−])(1[0-4]|0?\d)(?::([0-5]\d))?(?:$|[ )\]])`),
		regexp.MustCompile(`(?:^|[ (\[])([-+−])(1[0-4]|0\d)([0-5]\d)(?:$|[ )\]])`),
	}
	zoneIdentifierPattern = regexp.MustCompile(`[A-Z][A-Za-z]+(?:/[A-Z][\w+-]+)+`)
	utcPattern            = regexp.MustCompile(`(?i)utc|gmt|^z$|(?:^| )[-+]?0+$`)
	// Windows labels a zone with its standard offset, as in "(UTC-05:00) Eastern Time", even during daylight saving.
	windowsZonePattern = regexp.MustCompile(`\((?:UTC|GMT)[-+]\d\d:\d\d\) \pL`)
	// An abbreviation has several meanings, and is also written for times at which daylight saving applies.
	unknownZonePattern = regexp.MustCompile(`(?i:local|eastern|central|mountain|pacific|(?:standard|daylight) time|` +
		`(?:utc|gmt) ?[-+−] ?\d|(?:^|(?:offset|zone)\W+)[-+]?[1-9][\d.:]*$)|` +
		`(?:^|\PL)(?i:[ECMP][SDP]?T|[CEW]ES?T|MES?Z|(?:A[CEKW]?|NZ?|[BHIJK]|SA)[SD]T|MSK|SGT|HKT|BRT)(?:$|\PL)`)
)

// parseZone returns the time zone that text mentions, or nil if it mentions none.
func parseZone(text string) (*time.Location, error) {
	for _, identifier := range zoneIdentifierPattern.FindAllString(text, -1) {
		if location, err := time.LoadLocation(identifier); err == nil { // Date/Time is no zone.
			return location, nil
		}
	}
	for _, pattern := range zoneOffsetPatterns {
		if match := pattern.FindStringSubmatch(text); match != nil && !windowsZonePattern.MatchString(text) {
			hours, _ := strconv.Atoi(match[2])
			minutes, _ := strconv.Atoi(match[3])
			offsetSeconds := hours*3600 + minutes*60
			if match[1] != "+" {
				offsetSeconds = -offsetSeconds
			}
			return time.FixedZone("", offsetSeconds), nil
		}
	}
	if unknownZonePattern.MatchString(text) {
		return nil, describeUnknownZone(text)
	}
	if utcPattern.MatchString(text) {
		return time.UTC, nil
	}
	return nil, nil
}

// parseRequiredZone is parseZone for text that is labeled as a time zone.
func parseRequiredZone(text string) (*time.Location, error) {
	location, err := parseZone(text)
	if location == nil && err == nil {
		err = describeUnknownZone(text)
	}
	return location, err
}

func describeUnknownZone(text string) error {
	return fmt.Errorf("the time zone in %.64q has no certain UTC offset; "+
		"pass --time-zone, for example America/Chicago, UTC-6 or UTC", text)
}

// LoadZone returns the time zone with an IANA name or with an offset such as +08:00 or UTC+8.
func LoadZone(name string) (*time.Location, error) {
	location, err := time.LoadLocation(name)
	if err == nil {
		return location, nil
	}
	if location, _ := parseZone(name); location != nil {
		return location, nil
	}
	return nil, err
}

// detectZone finds the time zone of dates without an offset: in a column of zones, in the cells
// above the times, or in a title such as "Time zone: UTC+8".
func (p *timeParser) detectZone(sample sample) (err error) {
	p.zoneIndex = slices.IndexFunc(sample.header.cells, zoneLabelPattern.MatchString)
	if p.zoneIndex >= 0 && p.zoneIndex != p.index && p.zoneIndex != p.clockIndex {
		return nil
	}
	p.zoneIndex = -1
	for _, row := range slices.Backward(sample.preamble) {
		text, parse := row.cell(p.index), parseZone
		if p.clockIndex >= 0 {
			text += " | " + row.cell(p.clockIndex)
		}
		if row.line < sample.header.line {
			text, parse = strings.TrimSpace(strings.Join(row.cells, " ")), parseRequiredZone
			if !zoneLabelPattern.MatchString(text) {
				continue
			}
		}
		if p.dates.Location, err = parse(text); err != nil {
			return fmt.Errorf("line %d: %w", row.line, err)
		}
		if p.dates.Location != nil {
			break
		}
	}
	return nil
}

// selectRowZone applies the cell of row in the column of zones, if there is one.
func (p *timeParser) selectRowZone(row row) error {
	if p.zoneIndex < 0 || p.dates.Location != nil && row.cell(p.zoneIndex) == p.zoneCell {
		return nil
	}
	location, err := parseRequiredZone(row.cell(p.zoneIndex))
	if err != nil {
		return err
	}
	p.dates.Location, p.zoneCell = location, row.cell(p.zoneIndex)
	return nil
}
