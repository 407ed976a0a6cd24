package tableimport

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// These patterns match the result of normalizeName.
var (
	hourNamePattern         = regexp.MustCompile(`^(?:hour(?:ofday|ending|beginning|utc)?|hh)$`)
	minuteNamePattern       = regexp.MustCompile(`^(?:min(?:ute)?|mm)$`)
	compactClockNamePattern = regexp.MustCompile(`^(?:time|hhmm(?:ss)?)$`)
	secondFractionPattern   = regexp.MustCompile(`^(?:frac(?:tion(?:al)?)?(?:of)?|sub)sec(?:ond)?s?(?:[muµμn]s)?$`)
)

// checkUnusedTimeParts refuses a column of values whose name and numbers show a part of the time that the time column lacks.
// checkTimeParts finds such a column only if times repeat.
func (l *layout) checkUnusedTimeParts(options Options) error {
	if options.IsWide || l.isExport {
		return nil
	}
	for _, column := range l.values {
		parser := l.times[column.parserIndex]
		var advice string
		switch {
		case l.sample.containsTimeOfDay(column) && parser.hasOnlyDates(l.sample):
			advice = "the time of day of the dates; if so, replace it with a column of times such as 13:30"
		case secondFractionPattern.MatchString(normalizeName(column.Name)) && parser.subsecond == nil &&
			l.sample.findMaxInteger(column.index) > 0 && parser.hasWholeSeconds(parser.parseRows(l.sample.data)):
			advice = fmt.Sprintf("the fractions of the seconds; if so, pass --subsecond %q with its whole range, "+
				"which for FRACSEC is 0 to TIME_BASE - 1", column.Name+"=FIRST..LAST")
		default:
			continue
		}
		alternative := "pass --wide"
		if len(l.keys) > 0 { // --wide disables keys.
			alternative = "rename it"
		}
		return fmt.Errorf("column %q can have %s; otherwise %s, or pass --exclude %[1]q", column.Name, advice, alternative)
	}
	return nil
}

// containsTimeOfDay reports whether column has the name and the range of hours, or of times such as 1330, and some time is not midnight.
func (s sample) containsTimeOfDay(column Column) bool {
	name := normalizeName(column.Name)
	if compactClockNamePattern.MatchString(name) {
		maximum := s.findMaxInteger(column.index)
		return maximum > 0 && maximum <= 240000
	}
	precedesMinutes := minuteNamePattern.MatchString(normalizeName(s.header.cell(column.index + 1)))
	if isHour := hourNamePattern.MatchString(name) || name == "hr" && precedesMinutes; !isHour {
		return false
	}
	maxHour := s.findMaxInteger(column.index)
	return maxHour > 0 && maxHour <= 24 || maxHour == 0 && precedesMinutes && s.findMaxInteger(column.index+1) > 0
}

// findMaxInteger returns the largest number in the column at index, or -1 if it has no number, or one that is negative or not an integer.
func (s sample) findMaxInteger(index int) int64 {
	maximum := int64(-1)
	for _, row := range s.data {
		if cell := row.cell(index); isValue(cell) {
			number, isInteger := parseInteger(cell)
			if !isInteger || number < 0 {
				return -1
			}
			maximum = max(maximum, number)
		}
	}
	return maximum
}

// hasOnlyDates reports whether all times of sample are midnight, in a column that is called "Date" or has no time of day.
func (p *timeParser) hasOnlyDates(sample sample) bool {
	lacksClock := p.unit == 0 && !strings.Contains(sample.findFirstCell(p.index), ":")
	if p.clockIndex >= 0 || !lacksClock && normalizeName(sample.header.cell(p.index)) != "date" {
		return false
	}
	return !slices.ContainsFunc(p.parseRows(sample.data), func(row timedRow) bool {
		hour, minute, second := time.Unix(0, row.time).In(cmp.Or(p.dates.Location, time.UTC)).Clock()
		return hour+minute+second > 0
	})
}

// hasWholeSeconds reports whether no time of rows, other than a compressed leap second, has a fraction.
func (p *timeParser) hasWholeSeconds(rows []timedRow) bool {
	return !slices.ContainsFunc(rows, func(row timedRow) bool {
		return row.time%int64(time.Second) != 0 && !strings.Contains(p.joinDateCells(row.row), ":60")
	})
}
