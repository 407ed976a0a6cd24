package tableimport

import (
	"cmp"
	"fmt"
	"math"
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
	// isRateDetected is set if First and Last are only the extremes of the sample.
	isRateDetected bool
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

// detectSubsecond returns the column that completes times in whole seconds, or nil.
func detectSubsecond(sample sample, parser timeParser, options Options) (*Subsecond, error) {
	if options.Subsecond != nil {
		result := *options.Subsecond
		column, err := sample.findColumn("--subsecond", result.Column)
		result.index = column.index
		return &result, err
	}
	rows := parser.parseRows(sample.data)
	for _, row := range rows {
		isLeapSecond := strings.Contains(parser.joinDateCells(row.row), ":60")
		if row.time%int64(time.Second) != 0 && !isLeapSecond {
			return nil, nil
		}
	}
	for _, column := range sample.listColumns(options.Exclude) {
		if options.IsWide || parser.usesColumn(column.index) {
			continue
		}
		if unit := findFractionUnit(column.Name); unit != 0 {
			result := &Subsecond{Column: column.Name, Last: int64(time.Second/unit) - 1, index: column.index}
			if !result.fitsMostRows(rows) {
				continue
			}
			if !ambiguousFractionPattern.MatchString(normalizeName(column.Name)) || result.ordersRows(rows) {
				return result, nil
			}
			// --wide cannot be combined with --key-column, so the column is then a measurement.
			if len(options.KeyColumns) == 0 && (unit == time.Second || hasMostlyIntegers(column, rows)) {
				return nil, fmt.Errorf("column %q can be a part of the time or a measurement; "+
					"if it divides the second, pass --subsecond %q, and otherwise --wide",
					column.Name, result.formatFlag())
			}
		} else if counterNamePattern.MatchString(normalizeName(column.Name)) {
			if result := detectSampleNumbers(column, rows); result != nil {
				return result, nil
			}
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

// ordersRows reports whether the fractions change within seconds, 9 times in 10 in the same direction.
// It is also true if all rows have the same time and fraction.
func (s *Subsecond) ordersRows(rows []timedRow) bool {
	stepCounts := map[int]int{}
	for index := 1; index < len(rows); index++ {
		previous, previousError := s.parseFraction(rows[index-1].row)
		next, nextError := s.parseFraction(rows[index].row)
		if previousError == nil && nextError == nil && rows[index].time == rows[index-1].time {
			stepCounts[cmp.Compare(next, previous)]++
		}
	}
	increaseCount, decreaseCount := stepCounts[1], stepCounts[-1]
	return increaseCount > 9*decreaseCount || decreaseCount > 9*increaseCount || stepCounts[0] == len(rows)-1
}

// detectSampleNumbers returns the range of a column that counts from 0 or 1 in each second, or nil.
// The rate is known only if the highest number is followed by the lowest in the next second.
func detectSampleNumbers(column Column, rows []timedRow) *Subsecond {
	result := &Subsecond{Column: column.Name, First: math.MaxInt64, index: column.index, isRateDetected: true}
	var numbers, times []int64
	for _, row := range rows {
		if number, ok := parseInteger(row.cell(column.index)); ok {
			numbers, times = append(numbers, number), append(times, row.time)
			result.First, result.Last = min(result.First, number), max(result.Last, number)
		}
	}
	var hasIncrement, hasRestart bool
	for index := 1; index < len(numbers); index++ {
		switch time.Duration(times[index] - times[index-1]) {
		case 0:
			hasIncrement = hasIncrement || numbers[index] == numbers[index-1]+1
		case time.Second:
			hasRestart = hasRestart || numbers[index-1] == result.Last && numbers[index] == result.First
		}
	}
	if !hasIncrement || !hasRestart || result.First < 0 || result.First > 1 {
		return nil
	}
	return result
}
