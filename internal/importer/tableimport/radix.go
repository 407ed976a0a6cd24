package tableimport

import (
	"fmt"
	"math/bits"
	"regexp"
	"strconv"
	"strings"
)

const (
	// ambiguousRadix marks a column whose sample is valid in both radixes. Its
	// cells are accepted only while both give the same value.
	ambiguousRadix = -1
	// presumedDecimal marks a column of status words whose sample is decimal. Its
	// cells are accepted unless they have a form such as 0800, 8000 or 21e0.
	presumedDecimal = -2
)

var (
	// Exporters print status and digital words with 4 or 8 hexadecimal digits.
	wordPattern     = regexp.MustCompile(`^(?:[[:xdigit:]]{4}){1,2}$`)
	digitsPattern   = regexp.MustCompile(`^[[:xdigit:]]{1,8}$`)
	wordNamePattern = regexp.MustCompile(`(?i)(?:^|\PL)(?:stat|dig)(?:$|\PL)|status|digital|flag|quality|word`)
	hexNamePattern  = regexp.MustCompile(`(?i)(?:^|\PL)hex(?:adecimal)?(?:$|\PL)`)
)

// detectRadix returns the radix of the cells of column that lack the prefix 0x.
func detectRadix(column Column, rows []row) int {
	isNamed := wordNamePattern.MatchString(column.Name)
	decimalRadix, letters := 10, "abcdfABCDF" // E is also an exponent, but not in a status word.
	if isNamed {
		decimalRadix, letters = presumedDecimal, "abcdefABCDEF"
	}
	isPadded, hasOnlyWords, hasLeadingZero, hasLetter, cellCount := true, true, false, false, 0
	for _, row := range rows {
		cell := row.cell(column.index)
		if isMissing(cell) {
			continue
		}
		if !digitsPattern.MatchString(cell) {
			return decimalRadix
		}
		cellCount++
		isPadded = isPadded && wordPattern.MatchString(cell)
		hasOnlyWords = hasOnlyWords && (cell == "0" || wordPattern.MatchString(cell))
		hasLeadingZero = hasLeadingZero || cell[0] == '0'
		hasLetter = hasLetter || strings.ContainsAny(cell, letters)
	}
	isExported := strings.Contains(column.Name, "/") // A stream name: export writes a STAT of 0x0800 as 2048.
	switch {
	case hexNamePattern.MatchString(column.Name) || hasOnlyWords && isNamed && hasLetter:
		return 16
	case isPadded && cellCount > 0 && !hasLetter && (isNamed && !isExported || hasLeadingZero):
		return ambiguousRadix
	default:
		return decimalRadix
	}
}

func hasHexadecimalPrefix(cell string) bool {
	return strings.HasPrefix(cell, "0x") || strings.HasPrefix(cell, "0X")
}

func parseHexadecimal(cell string) (float64, bool) {
	word, err := strconv.ParseUint(strings.TrimPrefix(strings.ToLower(cell), "0x"), 16, 53)
	return float64(word), err == nil
}

// resemblesHexadecimal reports whether a decimal number has a leading zero or the letter E, or is a whole word
// that sets fewer flags in hexadecimal, as 8000 does and 2048 does not.
func resemblesHexadecimal(cell string) bool {
	if len(cell) < 2 || !digitsPattern.MatchString(cell) {
		return false
	}
	decimal, _ := strconv.ParseUint(cell, 10, 64)
	word, _ := strconv.ParseUint(cell, 16, 64)
	return cell[0] == '0' || strings.ContainsAny(cell, "eE") || wordPattern.MatchString(cell) && bits.OnesCount64(word) < bits.OnesCount64(decimal)
}

// parseCell is parseValue in the radix of the column. It returns an error if the value depends on an unknown radix.
func (c *Column) parseCell(cell, decimalMark string) (value float64, ok bool, err error) {
	if c.radix == 16 {
		value, ok = parseHexadecimal(cell)
		return value, ok, nil
	}
	value, ok = parseValue(cell, decimalMark)
	if c.radix == ambiguousRadix || c.radix == presumedDecimal && ok && resemblesHexadecimal(cell) {
		if word, isWord := parseHexadecimal(cell); isWord && (!ok || word != value) {
			return 0, false, fmt.Errorf("%q may be a hexadecimal word; pass --radix %q or --radix %q", cell, c.Name+"=16", c.Name+"=10")
		}
	}
	return value, ok, nil
}

// describeInvalidCell returns the error for a cell that parseCell does not accept.
func (c *Column) describeInvalidCell(cell, decimalMark string) error {
	switch {
	case c.radix == 16:
		return fmt.Errorf("%.64q is not a hexadecimal word", cell)
	case digitsPattern.MatchString(cell):
		return fmt.Errorf("%q is not a decimal number; if the column is hexadecimal, pass --radix %q", cell, c.Name+"=16")
	default:
		return fmt.Errorf("%.64q is not a number with the decimal mark %q", cell, decimalMark)
	}
}
