package tableimport

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

var (
	// Queries read these tags, and only under these spellings.
	numericQueryKeys = []string{"scale", "offset", "angle_offset", "ratio", "nominal", "nominal_frequency", "rate"}
	textQueryKeys    = []string{"unit", "kind", "quantity", "side", "status_stream", "status_column"}

	// dittoMarks stand for the cell above.
	dittoMarks = []string{`"`, `''`, `""`, `-"-`, "〃", "”", "“", "„", "″"}

	decimalCommaPattern = regexp.MustCompile(`^[-+]?(\d+|[1-9]\d{0,2}([.'\pZ]\d{3})+),\d+([eE][-+]?\d+)?$`)
	pointGroupsPattern  = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(\.\d{3})+$`)
	groupMarkPattern    = regexp.MustCompile(`[.,'\pZ]`)
)

// FindQueryKey returns the tag that queries read and that title spells, as "Nominal Frequency" does, or "".
func FindQueryKey(title string) string {
	for _, key := range slices.Concat(numericQueryKeys, textQueryKeys) {
		if strings.EqualFold(strings.NewReplacer(" ", "_", "-", "_").Replace(title), key) {
			return key
		}
	}
	return ""
}

// checkDittoMarks returns an error if cell is a ditto mark, or the text between two of them, which have the syntax of a quoted cell.
func (t tagTable) checkDittoMarks(cell string) error {
	separator, trimmed := string(t.dialect.separator), strings.TrimSpace(cell)
	hasSeparator := strings.Contains(cell, separator)
	if slices.Contains(dittoMarks, trimmed) || hasSeparator && (strings.Contains(cell, "\n") || strings.Trim(cell, separator+" ") == "") {
		return fmt.Errorf("the cell %.64q is a ditto mark, or the text between two; write out the value instead", cell)
	}
	return nil
}

// parseTagValue returns cell as queries must find it. queryKey is the result of FindQueryKey for its column.
func (t tagTable) parseTagValue(cell, queryKey, decimalMark string) (string, error) {
	_, addressError := netip.ParseAddr(cell)
	hasPointGroups := pointGroupsPattern.MatchString(cell) && addressError != nil
	isCommaNumber, isNumericKey := decimalCommaPattern.MatchString(cell), slices.Contains(numericQueryKeys, queryKey)
	removeGroupMarks := func(mark string) string {
		whole, fraction, hasFraction := strings.Cut(cell, mark)
		if whole = groupMarkPattern.ReplaceAllString(whole, ""); hasFraction {
			return whole + "." + fraction
		}
		return whole
	}
	switch {
	case spreadsheetErrorPattern.MatchString(cell):
		return "", fmt.Errorf("has the spreadsheet error %q; correct or empty that cell", cell)
	case decimalMark == "" && isCommaNumber:
		return "", fmt.Errorf("has %q; pass --decimal-mark with ',' if that is the decimal mark, and otherwise with '.'", cell)
	case decimalMark == "" && hasPointGroups && t.dialect.separator == ';': // That is the separator of the locales in which a point groups thousands.
		return "", fmt.Errorf("has %q; pass --decimal-mark with ',' if that point groups thousands, and otherwise with '.'", cell)
	case decimalMark == "," && (isCommaNumber || hasPointGroups || isNumericKey && groupedPatterns[","].MatchString(cell)):
		return removeGroupMarks(","), nil
	case decimalMark != "," && isNumericKey && groupedPatterns["."].MatchString(cell): // In another column, it can be a list.
		return removeGroupMarks("."), nil
	case queryKey == "side" && (strings.EqualFold(cell, "primary") || strings.EqualFold(cell, "secondary")):
		return strings.ToLower(cell), nil
	default: // A no-break space looks like the space of a filter, which would not match it.
		return strings.ReplaceAll(cell, "\u00a0", " "), nil
	}
}
