package tableimport

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

// These patterns match the result of normalizeName.
var (
	fractionNamePatterns = map[time.Duration]*regexp.Regexp{
		time.Second:      regexp.MustCompile(`^(?:frac(?:tion(?:al)?)?(?:of)?(?:s|secs?|seconds?)?|subsec(?:ond)?s?)$`),
		time.Millisecond: regexp.MustCompile(`^(?:time|frac(?:tion)?)?(?:ms|msecs?|milli(?:sec(?:ond)?)?s?(?:ms)?)$`),
		time.Microsecond: regexp.MustCompile(`^(?:time|frac(?:tion)?)?(?:[uµμ]s|[uµμ]secs?|micro(?:sec(?:ond)?)?s?)$`),
		time.Nanosecond:  regexp.MustCompile(`^(?:time|frac(?:tion)?)?(?:ns|nsecs?|nano(?:sec(?:ond)?)?s?)$`),
	}
	// These also name measurements, such as a latency in ms or the power flow "NS".
	ambiguousFractionPattern = regexp.MustCompile(`^(?:[muµμn]s|frac|fraction|fractional)$`)
	counterNamePattern       = regexp.MustCompile(
		`^(?:(?:(?:sub)?sample|smp|frame|seq(?:uence)?|conv)` +
			`(?:n[or]?|num(?:ber)?|index|idx?|count(?:er)?|cnt)?|index|idx|counter)$`)
)

var subsecondFlagPattern = regexp.MustCompile(`^(.*)=(\d{1,9})\.\.(\d{1,9})$`)

// Subsecond describes a column whose numbers, from First to Last, divide each second into equal parts.
type Subsecond struct {
	Column      string
	First, Last int64

	index int
}

// ParseSubsecond parses text of the form COLUMN=FIRST..LAST.
func ParseSubsecond(text string) (*Subsecond, error) {
	if match := subsecondFlagPattern.FindStringSubmatch(text); match != nil {
		first, _ := strconv.ParseInt(match[2], 10, 64)
		last, _ := strconv.ParseInt(match[3], 10, 64)
		if first <= last {
			return &Subsecond{Column: match[1], First: first, Last: last}, nil
		}
	}
	return nil, fmt.Errorf("--subsecond %q: expected COLUMN=FIRST..LAST, such as Sample=1..10 or Milliseconds=0..999", text)
}

// formatFlag is the inverse of ParseSubsecond.
func (s *Subsecond) formatFlag() string { return fmt.Sprintf("%s=%d..%d", s.Column, s.First, s.Last) }

// parseFraction returns the offset of row in its second, rounded to the nearest nanosecond.
func (s *Subsecond) parseFraction(row row) (time.Duration, error) {
	const scale = int64(time.Second)
	cell := row.cell(s.index)
	scaled, ok := textformat.ParseScaled(strings.Replace(cell, ",", ".", 1), scale)
	if !ok || scaled < s.First*scale || scaled >= (s.Last+1)*scale {
		return 0, fmt.Errorf("%.64q in column %q is not a part of a second from %d to %d; pass --subsecond with the range",
			cell, s.Column, s.First, s.Last)
	}
	partCount := s.Last - s.First + 1
	return time.Duration((scaled - s.First*scale + partCount/2) / partCount), nil
}

// detectSubsecond returns the column that completes times in whole seconds, or nil. Its name must state its unit,
// because the first rows of a column of sample numbers do not show the rate of the others.
func detectSubsecond(sample sample, parser timeParser, options Options) (*Subsecond, error) {
	if options.Subsecond != nil {
		result := *options.Subsecond
		column, err := sample.findColumn("--subsecond", result.Column)
		result.index = column.index
		return &result, err
	}
	rows := parser.parseRows(sample.data)
	if !parser.hasWholeSeconds(rows) {
		return nil, nil
	}
	for _, column := range sample.listColumns(options.Exclude) {
		unit := findFractionUnit(column.Name)
		if unit == 0 || options.IsWide || parser.usesColumn(column.index) {
			continue
		}
		result := &Subsecond{Column: column.Name, Last: int64(time.Second/unit) - 1, index: column.index}
		if !result.fitsMostRows(rows) {
			continue
		}
		if !ambiguousFractionPattern.MatchString(normalizeName(column.Name)) || result.ordersRows(rows) {
			return result, nil
		}
		if unit == time.Second || hasMostlyIntegers(column, rows) {
			// --wide cannot be combined with --key-column. If the column is a part of the time, checkTimeParts refuses it.
			if len(options.KeyColumns) > 0 {
				continue
			}
			return nil, fmt.Errorf("column %q can be a part of the time or a measurement; "+
				"if it divides the second, pass --subsecond %q, and otherwise --wide", column.Name, result.formatFlag())
		}
	}
	return nil, nil
}

// findFractionUnit returns the unit of a column whose name denotes a fraction of a second, or 0.
func findFractionUnit(name string) time.Duration {
	if strings.Contains(name, "/") { // A rate, such as "m/s".
		return 0
	}
	name = normalizeName(name)
	for unit, pattern := range fractionNamePatterns {
		if pattern.MatchString(name) {
			return unit
		}
	}
	return 0
}

func (s *Subsecond) fitsMostRows(rows []timedRow) bool {
	validCount := 0
	for _, row := range rows {
		if _, err := s.parseFraction(row.row); err == nil {
			validCount++
		}
	}
	return 2*validCount > len(rows)
}

func hasMostlyIntegers(column Column, rows []timedRow) bool {
	integerCount := 0
	for _, row := range rows {
		if _, isInteger := parseInteger(row.cell(column.index)); isInteger {
			integerCount++
		}
	}
	return 2*integerCount > len(rows)
}

// ordersRows reports whether the fractions increase within some second, and decrease within none.
func (s *Subsecond) ordersRows(rows []timedRow) (hasIncrease bool) {
	for index := 1; index < len(rows); index++ {
		previous, previousError := s.parseFraction(rows[index-1].row)
		next, nextError := s.parseFraction(rows[index].row)
		if previousError == nil && nextError == nil && rows[index].time == rows[index-1].time {
			if next < previous {
				return false
			}
			hasIncrease = hasIncrease || next > previous
		}
	}
	return hasIncrease
}
