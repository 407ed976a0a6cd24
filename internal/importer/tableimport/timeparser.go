package tableimport

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

// noTime is the time of a series that is absent from a row. No point can have it.
const noTime = series.EndOfTime

// orderedDatePattern matches the dates that need a textformat.DateOrder, which 31.01.2024 does not.
var orderedDatePattern = regexp.MustCompile(`^(\d\d?)[-/.](\d\d?)(?:[-/]\d{4}|[-/.](\d\d?)(?:$|\D))`)

// timeParser reads the time of a row.
type timeParser struct {
	index     int
	subsecond *Subsecond // May be nil.

	// For dates. Numbers of a local clock also use the zone.
	dates      textformat.DateParser
	clockIndex int    // The column with the time of day that completes a date, or -1.
	zoneIndex  int    // The column with the time zone of each row, or -1.
	zoneCell   string // The cell of that column that gave dates.Location.
	// meridiemIndex is the column with AM or PM for the time of day, or -1.
	meridiemIndex int
	// hasTwelveHourClock is set if that column completes the times. It must otherwise agree with them.
	hasTwelveHourClock bool
	// usesFileZone is set if neither an option nor the times themselves state the zone.
	usesFileZone bool

	// For numbers.
	unit        time.Duration // 0 if the column contains dates.
	origin      int64
	isTicks     bool   // The origin is 0001-01-01, which int64 nanoseconds cannot represent.
	decimalMark string // That of the values, once it is known.
	// detectedUnit is the result of detectUnit for the first row, or 0 if an option states the unit.
	detectedUnit time.Duration
}

// newTimeParser detects the form of the times in column index of the sample.
func newTimeParser(sample sample, index int, options Options) (timeParser, error) {
	parser := timeParser{index: index, clockIndex: -1, zoneIndex: -1, meridiemIndex: -1}
	first := sample.findFirstRow(index)
	var err error
	switch isDate := textformat.IsDate(first.cell(index)); {
	case isDate && (options.TimeUnit != 0 || options.TimeOrigin != nil):
		err = fmt.Errorf("line %d: --time-unit and --time-origin do not apply to the date %q", first.line, first.cell(index))
	case isDate:
		err = parser.detectDateForm(sample, first, options)
	case options.DateOrder != "":
		err = fmt.Errorf("line %d: --date-order does not apply to the numeric time %q", first.line, first.cell(index))
	default:
		if err = parser.detectScale(sample.header.cell(index), first, options); err == nil {
			err = parser.detectNumericZone(sample, options)
		}
	}
	return parser, err
}

func (p *timeParser) detectDateForm(sample sample, first row, options Options) error {
	p.dates = textformat.DateParser{Order: options.DateOrder, Location: options.Location}
	if !strings.Contains(first.cell(p.index), ":") {
		if err := p.selectClockColumn(sample.header, first); err != nil {
			return err
		}
	}
	if p.clockIndex >= 0 && minutesOnlyPattern.MatchString(first.cell(p.clockIndex)) {
		return describeMissingDate(first.line, first.cell(p.clockIndex))
	}
	if err := p.selectMeridiemColumn(sample, first, options); err != nil {
		return err
	}
	if err := p.detectDateOrder(sample.data, first); err != nil {
		return err
	}
	_, err := p.parse(first)
	if options.Location != nil || err == nil && p.dates.HasZone() {
		return nil
	}
	return p.detectZone(sample)
}

// detectDateOrder finds the order that a day above 12 implies. With a two-digit year,
// a first number above 12 can be the day or the year.
func (p *timeParser) detectDateOrder(rows []row, first row) error {
	firstMatch := orderedDatePattern.FindStringSubmatch(first.cell(p.index))
	if p.dates.Order != "" || firstMatch == nil {
		return nil
	}
	hasShortYear := firstMatch[3] != ""
	for _, row := range rows {
		if match := orderedDatePattern.FindStringSubmatch(row.cell(p.index)); match != nil {
			if number, _ := strconv.Atoi(match[1]); number > 12 && !hasShortYear {
				p.dates.Order = textformat.DayFirst
				return nil
			}
			if number, _ := strconv.Atoi(match[2]); number > 12 {
				p.dates.Order = textformat.MonthFirst
				return nil
			}
		}
	}
	flags := "--date-order day-first or --date-order month-first"
	if hasShortYear {
		flags += " or --date-order year-first"
	}
	return fmt.Errorf("line %d: the date %q is ambiguous; pass %s", first.line, first.cell(p.index), flags)
}

// usesColumn reports whether the column at index is a part of the time.
func (p *timeParser) usesColumn(index int) bool {
	isSubsecond := p.subsecond != nil && index == p.subsecond.index
	return index == p.index || index == p.clockIndex || index == p.zoneIndex || index == p.meridiemIndex || isSubsecond
}

func (p *timeParser) parse(row row) (timestamp int64, err error) {
	var fraction time.Duration
	if p.subsecond != nil {
		if fraction, err = p.subsecond.parseFraction(row); err != nil {
			return 0, err
		}
	}
	if err := p.selectRowZone(row); err != nil {
		return 0, err
	}
	if p.unit != 0 {
		if timestamp, err = p.parseNumber(row.cell(p.index)); err != nil {
			return 0, err
		}
		return p.dates.LocalizeTimestamp(timestamp + int64(fraction))
	}
	text := p.joinDateCells(row)
	if p.meridiemIndex >= 0 {
		if text, err = p.applyMeridiem(text, row.cell(p.meridiemIndex)); err != nil {
			return 0, err
		}
	}
	return p.dates.ParseWithFraction(text, fraction)
}

func (p *timeParser) joinDateCells(row row) string {
	if p.clockIndex >= 0 {
		return row.cell(p.index) + " " + row.cell(p.clockIndex)
	}
	return row.cell(p.index)
}

// parseRows returns the rows that have a valid time. An invalid date is slow to reject, so it stops after many of them.
func (p *timeParser) parseRows(rows []row) []timedRow {
	const maxInvalidCount = 200
	result := make([]timedRow, 0, len(rows))
	for index, row := range rows {
		timestamp, err := p.parse(row)
		if err == nil {
			result = append(result, timedRow{row, timestamp})
		} else if index-len(result) >= maxInvalidCount {
			break
		}
	}
	return result
}
