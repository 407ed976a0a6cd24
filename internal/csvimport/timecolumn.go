package csvimport

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/phasordb/phasordb/internal/textformat"
)

// A number is taken for a Unix time if it is in the years 1990 to 2100 in one
// of epochUnits. These intervals are disjoint.
const minEpochSeconds, maxEpochSeconds = 631152000, 4102444800

var (
	epochUnits      = []time.Duration{time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}
	timeNamePattern = regexp.MustCompile(
		`(?i)^[#_ ]*(?:(?:utc|gmt|unix|epoch|local)[ _-]?)?(?:time ?stamp|time|date[ _/-]?time|date|epoch|ts|t|utc)(?:[ _]*[(\[](.*)[)\]]|[ _](\pL{1,3}))?$`)
	clockPattern       = regexp.MustCompile(`^\d\d?:\d\d`)
	groupedTimePattern = regexp.MustCompile(`^\d{1,3}((,\d{3})+(\.\d+)?|(\.\d{3})+(,\d+)?|(['\pZ]\d{3})+([.,]\d+)?)$`)
	orderedDatePattern = regexp.MustCompile(`^(\d\d?)[-/](\d\d?)[-/]\d{4}`)
)

// normalizeNumericTime removes thousands separators, and makes the decimal mark a
// point. A single comma or point is a decimal mark, because a Unix time has several groups.
func normalizeNumericTime(cell string) string {
	if separator := findGroupSeparator(cell); separator != "" && strings.Count(cell, separator) > 1 && groupedTimePattern.MatchString(cell) {
		cell = strings.ReplaceAll(cell, separator, "")
	}
	return strings.Replace(cell, ",", ".", 1)
}

// findGroupSeparator returns the character after the leading digits of cell if there are one to three, or "".
func findGroupSeparator(cell string) string {
	index := strings.IndexFunc(cell[:min(len(cell), 4)], func(character rune) bool { return character < '0' || character > '9' })
	if index < 1 {
		return ""
	}
	_, size := utf8.DecodeRuneInString(cell[index:])
	return cell[index : index+size]
}

// detectEpochUnit returns the unit in which cell is a plausible Unix time, or 0.
func detectEpochUnit(cell string) time.Duration {
	number, _ := strconv.ParseFloat(normalizeNumericTime(cell), 64)
	for _, unit := range epochUnits {
		if seconds := number * unit.Seconds(); seconds >= minEpochSeconds && seconds < maxEpochSeconds {
			return unit
		}
	}
	return 0
}

func isTimeLike(cell string) bool {
	return textformat.IsDate(cell) || cell != "" && strings.ContainsAny(cell[:1], "-+0123456789") && isValue(cell)
}

// findTimeColumn returns the index of the time column in the sample rows. In
// order of preference, it is the column called name, a column with a usual
// name, a column of dates, or a column of Unix times.
func findTimeColumn(rows []row, name string) (int, error) {
	width := 0
	for _, row := range rows {
		width = max(width, len(row.cells))
	}
	hasName := timeNamePattern.MatchString
	if name != "" {
		hasName = func(cell string) bool { return strings.EqualFold(cell, name) }
	}
	var namedAbsolute, named, dated, epochs []int
	for index := range width {
		var isNamed bool
		var timeCount, dateCount, epochCount int
		for _, row := range rows {
			cell := row.cell(index)
			if !isTimeLike(cell) {
				isNamed = isNamed || timeCount < 3 && hasName(cell) // Up to two values may be in title rows.
				continue
			}
			timeCount++
			if textformat.IsDate(cell) {
				dateCount++
			} else if detectEpochUnit(cell) != 0 {
				epochCount++
			}
		}
		// A date in a title row does not make a time column.
		isMajority := func(count int) bool { return 2*count > timeCount }
		switch {
		case isNamed && isMajority(dateCount+epochCount):
			namedAbsolute = append(namedAbsolute, index)
		case isNamed && timeCount > 0:
			named = append(named, index)
		case isMajority(dateCount):
			dated = append(dated, index)
		case isMajority(epochCount):
			epochs = append(epochs, index)
		}
	}
	if number, err := strconv.Atoi(name); err == nil && number >= 1 && number <= width {
		return number - 1, nil
	}
	if name != "" && len(namedAbsolute)+len(named) == 0 {
		return 0, fmt.Errorf("--time-column %q: no column with that name contains times", name)
	}
	for _, candidates := range [][]int{namedAbsolute, named, dated, epochs} {
		if len(candidates) == 1 {
			return candidates[0], nil
		} else if len(candidates) > 1 {
			return 0, fmt.Errorf("columns %d and %d both contain times; choose one with --time-column", candidates[0]+1, candidates[1]+1)
		}
	}
	return 0, errors.New("no time column: no column contains dates such as 2024-01-31 12:00:00 or Unix times; " +
		"name it with --time-column, or set the field separator with --separator")
}

// timeParser reads the time of a row.
type timeParser struct {
	index       int
	clockIndex  int // The column with the time of day that completes a date, or -1.
	dates       textformat.DateParser
	unit        time.Duration // 0 if the column contains dates.
	origin      int64
	decimalMark string // That of the values.
}

// newTimeParser detects the form of the times in column index of the sample rows.
func newTimeParser(header row, rows []row, index int, options Options) (*timeParser, error) {
	parser := &timeParser{index: index, clockIndex: -1, dates: textformat.DateParser{Order: options.DateOrder, Location: options.Location}}
	first := rows[0].cell(index)
	if textformat.IsDate(first) {
		if !strings.Contains(first, ":") {
			parser.clockIndex = slices.IndexFunc(rows[0].cells, func(cell string) bool {
				return clockPattern.MatchString(strings.TrimSpace(cell))
			})
		}
		return parser, parser.detectDateOrder(rows)
	}
	parser.unit = options.TimeUnit
	if options.TimeOrigin != nil {
		parser.origin = *options.TimeOrigin
		if match := timeNamePattern.FindStringSubmatch(header.cell(index)); match != nil && parser.unit == 0 {
			parser.unit = textformat.Units[strings.ToLower(match[1]+match[2])]
		}
	} else if parser.unit == 0 {
		parser.unit = detectEpochUnit(first)
	}
	if parser.unit == 0 {
		return nil, fmt.Errorf("line %d: the unit or the origin of the time %q is unknown; pass --time-unit, and --time-origin "+
			"unless it is 1970-01-01 (spreadsheet serial dates: --time-unit d --time-origin 1899-12-30)", rows[0].line, first)
	}
	return parser, nil
}

func (p *timeParser) detectDateOrder(rows []row) error {
	if p.dates.Order != "" || !orderedDatePattern.MatchString(rows[0].cell(p.index)) {
		return nil
	}
	for _, row := range rows {
		if match := orderedDatePattern.FindStringSubmatch(row.cell(p.index)); match != nil {
			if first, _ := strconv.Atoi(match[1]); first > 12 {
				p.dates.Order = textformat.DayFirst
				return nil
			}
			if second, _ := strconv.Atoi(match[2]); second > 12 {
				p.dates.Order = textformat.MonthFirst
				return nil
			}
		}
	}
	return fmt.Errorf("line %d: the date %q is ambiguous; pass --date-order day-first or --date-order month-first", rows[0].line, rows[0].cell(p.index))
}

func (p *timeParser) parse(row row) (int64, error) {
	cell := row.cell(p.index)
	if p.unit == 0 {
		if p.clockIndex >= 0 {
			cell += " " + row.cell(p.clockIndex)
		}
		return p.dates.Parse(cell)
	}
	if separator := findGroupSeparator(cell); separator != p.decimalMark && strings.ContainsAny(separator, ",.") &&
		strings.Count(cell, separator) == 1 && groupedPatterns[p.decimalMark].MatchString(cell) {
		return 0, fmt.Errorf("the time %q is ambiguous, because the decimal mark is %q; remove the thousands separators, or pass --decimal-mark", cell, p.decimalMark)
	}
	offset, ok := textformat.ParseScaled(normalizeNumericTime(cell), int64(p.unit))
	if !ok && isValue(cell) && strings.ContainsAny(cell, "eE") {
		return 0, fmt.Errorf("the time %q has an exponent, so it has probably lost digits; save it as text", cell)
	}
	if !ok || (p.origin+offset < p.origin) != (offset < 0) {
		return 0, fmt.Errorf("%.64q is not a time in units of %v between the years 1678 and 2261", cell, p.unit)
	}
	return p.origin + offset, nil
}
