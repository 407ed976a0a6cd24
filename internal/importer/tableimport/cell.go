package tableimport

import (
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

var (
	missingMarkers = []string{"", "-", "na", "n/a", "#n/a", "null", "none"}
	// C libraries print a sign and a payload with NaN, and older ones on Windows print 1.#IND and 1.#INF.
	nanPattern      = regexp.MustCompile(`(?i)^[-+]?(?:[qs]?nan[qs]?(?:\(\w*\))?|1[.,]#(?:[qs]nan|ind)0*)$`)
	infinityPattern = regexp.MustCompile(`(?i)^([-+]?)(?:1[.,]#inf0*|∞)$`)
	// Digits in groups of three, by the decimal mark of the file.
	groupedPatterns = map[string]*regexp.Regexp{
		".": regexp.MustCompile(`^[-+]?[1-9]\d{0,2}([,'\pZ]\d{3})+(\.\d+)?$`),
		",": regexp.MustCompile(`^[-+]?[1-9]\d{0,2}([.'\pZ]\d{3})+(,\d+)?$`),
	}
)

func isMissing(cell string) bool { return slices.Contains(missingMarkers, strings.ToLower(cell)) }

func isBoolean(cell string) bool {
	return strings.EqualFold(cell, "true") || strings.EqualFold(cell, "false")
}

// parseValue parses a trimmed cell as a number with decimalMark, a Boolean, or
// a hexadecimal status word.
func parseValue(cell, decimalMark string) (float64, bool) {
	if value, ok := parseDecimal(cell, decimalMark); ok {
		return value, true
	}
	switch {
	case strings.EqualFold(cell, "false"):
		return 0, true
	case strings.EqualFold(cell, "true"):
		return 1, true
	case hasHexadecimalPrefix(cell):
		return parseHexadecimal(cell)
	}
	cell = strings.Replace(cell, "\u2212", "-", 1) // The typographic minus sign.
	if nanPattern.MatchString(cell) {
		return textformat.QuietNaN, true
	}
	if match := infinityPattern.FindStringSubmatch(cell); match != nil {
		cell = match[1] + "inf"
	}
	if match := groupedPatterns[decimalMark].FindStringSubmatch(cell); match != nil {
		cell = strings.ReplaceAll(cell, strings.TrimRight(match[1], "0123456789"), "")
	}
	return parseDecimal(cell, decimalMark)
}

func parseDecimal(cell, decimalMark string) (float64, bool) {
	if cell == "" || cell == "False" || cell == "True" { // Frequent, and a failed ParseFloat allocates.
		return 0, false
	}
	if decimalMark == "," {
		if strings.Contains(cell, ".") {
			return 0, false
		}
		cell = strings.Replace(cell, ",", ".", 1)
	}
	value, ok := textformat.ParseFloat(cell)
	if math.IsNaN(value) {
		value = textformat.QuietNaN
	}
	return value, ok
}

// trimZeroFraction converts 4.0 to 4. pandas writes integers like that in a column with a missing value.
// Three zeros are kept, because they can be thousands.
func trimZeroFraction(cell string) string {
	mark := len(strings.TrimRight(cell, "0")) - 1
	if mark < 1 || cell[mark] != '.' && cell[mark] != ',' || len(cell)-mark == len(",000") {
		return cell
	}
	if _, isInteger := textformat.ParseInt(cell[:mark]); isInteger {
		return cell[:mark]
	}
	return cell
}

func parseInteger(cell string) (int64, bool) { return textformat.ParseInt(trimZeroFraction(cell)) }

// isValue reports whether cell is a value with either decimal mark.
func isValue(cell string) bool {
	_, withPoint := parseValue(cell, ".")
	_, withComma := parseValue(cell, ",")
	return withPoint || withComma
}
