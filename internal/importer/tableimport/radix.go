package tableimport

import (
	"fmt"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

// AllWords is the name in Options.Radixes for all columns with a name such as "Status" or "Digital 1".
const AllWords = "*"

const (
	// ambiguousRadix marks a column whose sample is valid in both radixes. Its
	// cells are accepted only while both give the same value.
	ambiguousRadix = -1
	// presumedDecimal marks a column of status words whose sample does not show a radix.
	// Its cells are accepted unless they have the form of a hexadecimal word, such as 0800, 2048 or 21e0.
	// It applies to names such as "Quality", which often have small decimal numbers.
	presumedDecimal = -2
	// unknownWordRadix is ambiguousRadix for a bit field. It also accepts the words that can only be decimal, such as 32768.
	unknownWordRadix = -3
)

var (
	// Exporters print status and digital words with 4 or 8 hexadecimal digits.
	wordPattern   = regexp.MustCompile(`^(?:[[:xdigit:]]{4}){1,2}$`)
	digitsPattern = regexp.MustCompile(`^[[:xdigit:]]{1,8}$`)
	// A 16-bit word has 5 digits, or a fraction, only in decimal. But 20000 or 10800 is as likely a 32-bit word in hexadecimal.
	decimalWordPattern = regexp.MustCompile(`^(?:[1-6]\d\d(?:[1-9]\d|0[1-9])|\d+[.,]\d+)$`)
	wordNamePattern    = regexp.MustCompile(`(?i)(?:^|\PL)(?:stat|dig)(?:$|\PL)|status|digital|flag|quality|word`)
	hexNamePattern     = regexp.MustCompile(`(?i)(?:^|\PL)hex(?:adecimal)?(?:$|\PL)`)
)

// selectRadix returns the radix of the cells of column that lack the prefix 0x.
func (l *layout) selectRadix(column Column) int {
	isNamed, hasHexName := wordNamePattern.MatchString(column.Name), hexNamePattern.MatchString(column.Name)
	switch {
	case l.radixes[column.Name] != 0:
		return l.radixes[column.Name]
	case l.isExport || column.isNumeric:
		return 10
	case (isNamed || hasHexName) && l.radixes[AllWords] != 0:
		return l.radixes[AllWords]
	}
	letters := "abcdfABCDF" // E is also an exponent, but not in a status word.
	if isNamed || hasHexName {
		letters += "eE"
	}
	isPadded, hasOnlyWords, hasOnlyDigits, hasLeadingZero, hasLetter, hasDecimalWord, hasLongWord := true, true, true, false, false, false, false
	for _, row := range l.sample.data {
		if cell := row.cell(column.index); !isMissing(cell) {
			hasOnlyDigits = hasOnlyDigits && digitsPattern.MatchString(cell)
			isPadded = isPadded && wordPattern.MatchString(cell)
			hasOnlyWords = hasOnlyWords && (cell == "0" || wordPattern.MatchString(cell))
			hasLeadingZero = hasLeadingZero || len(cell) > 1 && cell[0] == '0'
			hasLetter = hasLetter || strings.ContainsAny(cell, letters)
			hasDecimalWord = hasDecimalWord || decimalWordPattern.MatchString(cell)
			hasLongWord = hasLongWord || len(cell) == 8 && wordPattern.MatchString(cell)
		}
	}
	isStreamName := strings.Contains(column.Name, "/")
	switch {
	case hasOnlyDigits && hasHexName && (l.resemblesExport || isStreamName) && !hasLetter && !hasLeadingZero:
		return ambiguousRadix // An export is decimal whatever the names of its streams.
	case hasOnlyDigits && hasHexName, hasOnlyWords && isNamed && hasLetter:
		return 16
	case isPadded && hasLeadingZero && !hasLetter:
		return ambiguousRadix
	case !isNamed, l.resemblesExport && isStreamName, hasDecimalWord && !hasLetter && !hasLongWord:
		return 10
	default:
		return selectUnknownRadix(column.Name)
	}
}

// selectUnknownRadix returns the radix of words whose cells show none. Those of a bit field can be hexadecimal without padding, as 800 can.
func selectUnknownRadix(name string) int {
	if textformat.IsBitFieldName(path.Base(name)) {
		return unknownWordRadix
	}
	return presumedDecimal
}

func hasHexadecimalPrefix(cell string) bool {
	return strings.HasPrefix(cell, "0x") || strings.HasPrefix(cell, "0X")
}

func parseHexadecimal(cell string) (float64, bool) {
	word, err := strconv.ParseUint(strings.TrimPrefix(strings.ToLower(cell), "0x"), 16, 53)
	return float64(word), err == nil
}

// resemblesHexadecimal reports whether a decimal number has a leading zero, the letter E, or the length of a word.
func resemblesHexadecimal(cell string) bool {
	return len(cell) > 1 && digitsPattern.MatchString(cell) && (cell[0] == '0' || strings.ContainsAny(cell, "eE") || wordPattern.MatchString(cell))
}

// parseCell is parseValue in the radix of the column. It returns an error if the value depends on an unknown radix.
func (c *Column) parseCell(cell, decimalMark string) (value float64, ok bool, err error) {
	if c.radix == 16 {
		value, ok = parseHexadecimal(cell)
		return value, ok, nil
	}
	value, ok = parseValue(cell, decimalMark)
	isUnknownWord := c.radix == unknownWordRadix && ok && len(cell) > 1 && !decimalWordPattern.MatchString(cell)
	if c.radix == ambiguousRadix || isUnknownWord || c.radix == presumedDecimal && ok && resemblesHexadecimal(cell) {
		if word, isWord := parseHexadecimal(cell); isWord && (!ok || word != value) {
			return 0, false, fmt.Errorf("%q may be a hexadecimal word; pass --radix %q or --radix %q, with %s as the name for all status and digital words",
				cell, c.Name+"=16", c.Name+"=10", AllWords)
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
