package textformat

import "strings"

// EscapeCell prefixes an apostrophe to text that a spreadsheet would evaluate
// as a formula.
func EscapeCell(text string) string {
	if isFormula(text) {
		return "'" + text
	}
	return text
}

// UnescapeCell is the inverse of EscapeCell.
func UnescapeCell(text string) string {
	if isFormula(text) {
		return strings.TrimPrefix(text, "'")
	}
	return text
}

func isFormula(text string) bool { return strings.IndexAny(strings.TrimLeft(text, "' "), "=+-@") == 0 }
