package tableimport

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/importer"
	"github.com/phasordb/phasordb/series"
)

// Tick is the unit of the times of .NET, which count from 0001-01-01.
const Tick = 100 * time.Nanosecond

const (
	// A number is taken for a Unix time if it is in the years 1990 to 2100 in one
	// of epochUnits. These intervals are disjoint.
	minEpochSeconds, maxEpochSeconds = 631152000, 4102444800
	// The Unix epoch in ticks, and in the seconds since 1904 of LabVIEW.
	unixEpochTicks       = 621355968000000000
	unixEpochSeconds1904 = 2082844800
	// gpsEpochSeconds is the Unix time of 1980-01-06.
	gpsEpochSeconds = 315964800
)

var (
	epochUnits         = []time.Duration{time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}
	groupedTimePattern = regexp.MustCompile(`^\d{1,3}((,\d{3})+(\.\d+)?|(\.\d{3})+(,\d+)?|(['\pZ]\d{3})+([.,]\d+)?)$`)
)

// normalizeNumericTime removes thousands separators, and makes the decimal mark a
// point. A single comma or point is a decimal mark, because a Unix time has several groups.
func normalizeNumericTime(cell string) string {
	separator := findGroupSeparator(cell)
	if separator != "" && strings.Count(cell, separator) > 1 && groupedTimePattern.MatchString(cell) {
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

// approximateSeconds returns the length of cell units, or 0 if cell is not a number.
func approximateSeconds(cell string, unit time.Duration) float64 {
	if number, ok := textformat.ParseFloat(normalizeNumericTime(cell)); ok {
		return number * unit.Seconds()
	}
	return 0
}

func isPlausible(unixSeconds float64) bool {
	return unixSeconds >= minEpochSeconds && unixSeconds < maxEpochSeconds
}

// detectEpochUnit returns the unit in which cell is a plausible time since origin, in Unix nanoseconds, or 0.
func detectEpochUnit(cell string, origin int64) time.Duration {
	for _, unit := range epochUnits {
		if isPlausible(time.Duration(origin).Seconds() + approximateSeconds(cell, unit)) {
			return unit
		}
	}
	return 0
}

// isTickCount reports whether cell is a time between 1990 and now in .NET ticks. As Unix
// nanoseconds, all such numbers are within a few months of the start of 1990.
func isTickCount(cell string) bool {
	seconds := approximateSeconds(cell, Tick) - unixEpochTicks*Tick.Seconds()
	return isPlausible(seconds) && !importer.IsFuture(time.Unix(int64(seconds), 0))
}

func isAbsoluteNumber(cell string) bool { return detectEpochUnit(cell, 0) != 0 || isTickCount(cell) }

// detectScale sets the unit and the origin of the numeric times in the column called name.
func (p *timeParser) detectScale(name string, first row, options Options) error {
	cell := first.cell(p.index)
	var headerUnit time.Duration
	if match := timeNamePattern.FindStringSubmatch(name); match != nil {
		headerUnit = textformat.Units[strings.ToLower(match[1]+match[2])]
		headerUnit = cmp.Or(headerUnit, findFractionUnit(match[1]))
	}
	if options.TimeOrigin != nil {
		p.origin = *options.TimeOrigin
	}
	switch {
	case options.TimeUnit != 0:
		p.unit = options.TimeUnit
	case options.TimeOrigin != nil:
		p.unit = headerUnit
		if p.unit == 0 && p.origin <= 0 { // After a recent origin, every unit gives a plausible time.
			p.unit = detectEpochUnit(cell, p.origin)
		}
	case headerUnit == 0 && isTickCount(cell):
		p.unit = Tick
	default:
		p.unit = detectEpochUnit(cell, 0)
		if headerUnit != 0 && p.unit != 0 && p.unit != headerUnit {
			return fmt.Errorf("line %d: %q is not a Unix time in the unit of column %q; pass --time-origin, or --time-unit",
				first.line, cell, name)
		}
		seconds := approximateSeconds(cell, p.unit)
		if instant := time.Unix(int64(seconds), 0).UTC(); importer.IsFuture(instant) && isPlausible(seconds-unixEpochSeconds1904) {
			return fmt.Errorf("line %d: as a Unix time, %q is in the future, on %s; pass --time-origin with 1904-01-01 "+
				"(LabVIEW), 1900-01-01 (NTP) or 1970-01-01", first.line, cell, instant.Format(time.DateOnly))
		}
	}
	if p.unit == 0 {
		return fmt.Errorf("line %d: the unit or the origin of the time %q is unknown; pass --time-unit, and --time-origin "+
			"unless it is 1970-01-01 (spreadsheet serial dates: --time-unit d --time-origin 1899-12-30)", first.line, cell)
	}
	if seconds := approximateSeconds(cell, p.unit); options.TimeOrigin == nil && strings.Contains(strings.ToLower(name), "gps") &&
		!importer.IsFuture(time.Unix(int64(seconds)+gpsEpochSeconds, 0)) {
		return fmt.Errorf("line %d: %q in column %q can count from 1970 or from 1980; pass --time-origin with 1970-01-01, "+
			"or with 1980-01-05T23:59:42Z for GPS time with 18 leap seconds", first.line, cell, name)
	}
	p.isTicks = p.unit == Tick && options.TimeOrigin == nil
	if options.TimeUnit == 0 && p.origin <= 0 {
		p.detectedUnit = p.detectUnit(cell)
	}
	return nil
}

// detectUnit returns the unit that the size of cell suggests, or 0.
func (p *timeParser) detectUnit(cell string) time.Duration {
	if p.origin == 0 && isTickCount(cell) {
		return Tick
	}
	return detectEpochUnit(cell, p.origin)
}

// hasOtherUnit reports whether cell, which gave timestamp, has another unit than the first row.
// A finer unit overflows. A coarser one, and ticks as nanoseconds, give a time before 1991.
func (p *timeParser) hasOtherUnit(cell string, timestamp int64) bool {
	const startOf1991 = 662688000 * time.Second
	if p.detectedUnit == 0 || timestamp >= int64(startOf1991) {
		return false
	}
	unit := p.detectUnit(cell)
	return unit != 0 && unit != p.detectedUnit && unit != p.unit
}

func (p *timeParser) parseNumber(cell string) (int64, error) {
	separator := findGroupSeparator(cell)
	if p.decimalMark != "" && separator != p.decimalMark && strings.ContainsAny(separator, ",.") &&
		strings.Count(cell, separator) == 1 && groupedPatterns[p.decimalMark].MatchString(cell) {
		return 0, fmt.Errorf("the time %q is ambiguous, because the decimal mark is %q; "+
			"remove the thousands separators, or pass --decimal-mark", cell, p.decimalMark)
	}
	offset, ok := p.parseOffset(normalizeNumericTime(cell))
	if !ok && isValue(cell) && strings.ContainsAny(cell, "eE") {
		return 0, fmt.Errorf("the time %q has an exponent, so it has probably lost digits; save it as text", cell)
	}
	if !ok || (p.origin+offset < p.origin) != (offset < 0) {
		return 0, fmt.Errorf("%.64q is not a time in units of %v between the years 1678 and 2261", cell, p.unit)
	}
	if p.hasOtherUnit(cell, p.origin+offset) {
		return 0, fmt.Errorf("the time %.64q seems to have another unit than the first row, which counts in %v; "+
			"import such rows separately, or pass --time-unit", cell, p.unit)
	}
	return p.origin + offset, nil
}

// parseOffset returns the nanoseconds from p.origin to the time number.
func (p *timeParser) parseOffset(number string) (int64, bool) {
	if !p.isTicks {
		return textformat.ParseScaled(number, int64(p.unit))
	}
	ticks, ok := textformat.ParseScaled(number, 1)
	isInRange := ticks > unixEpochTicks+series.MinTime/int64(Tick) && ticks < unixEpochTicks+series.EndOfTime/int64(Tick)
	return (ticks - unixEpochTicks) * int64(Tick), ok && isInRange
}
