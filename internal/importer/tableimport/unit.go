package tableimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/series"
)

const unitTerm = `(?:(?i:(?:[gmkµμu]|giga|mega|kilo|milli|micro)?[ -]?(?:(?:v|a|w|va|var|(?:volt|amp|ampere|watt)s?)(?:-?h|rms|ac|dc|pk|peak|pp|ll|ln)?|` +
	`w(?:s|p|e|th)|vp|vas|vars|s|hz|hertz|Ω|pa|siemens|(?:ohm|sec|second|deg|degree|rad|radian|gon|turn|cycle|bar|joule)s?)|` +
	`p\.?u\.?|per[ -]?unit|percent|% ?(?:rh|thd)?|‰|[°º][cf]?|deg ?[cfk]|grad|celsius|fahrenheit|kelvin|℃|rpm|pp[mb]|psi[ag]?|(?:in|mm)hg|db[a-z]?|lux|` +
	`mins|minutes?|hours?|hrs?|days|counts|samples|knots?|[km]ph|ft|inch(?:es)?|gpm|lbs?|hp|(?:k|mm)?btu|bytes|[kmg]?bps|usd|eur|gbp)|` +
	`[$€£]|[kcmµμu]?m|[kM]?[JK]|[kM]?N·?m|[kM]N|h|ns|hPa|k?g|[mµμun][HFT]|m?l|mL)(?:[²³23]|\^[23])?`

var (
	bracketsPattern    = regexp.MustCompile(`\[[^\[\]]+\]|\([^()]+\)`)
	bracketPairPattern = regexp.MustCompile(`(` + bracketsPattern.String() + `)[ _]*(` + bracketsPattern.String() + `)$`)
	knownUnitPattern   = regexp.MustCompile(`(?i)^(?:[gmkµμu]?(?:v|a|w|va|var|hz|ohm|Ω|s|volt|amp|watt|deg|degree|rad|radian)` +
		`(?:s|h|rms|/s|/sec)?|p\.?u\.?|%|°[cf]?)$`)
	angularUnitPattern = regexp.MustCompile(`(?i)(?:^|\PL)(?:milli|micro|[mµμu])?(?:deg|degree|rad|radian|gon|turn|cycle)s?(?:\PL|$)|°|^p\.?u\.?$`)
	// angleSuffixPattern matches a name whose word "Ang" cannot belong to the name of a station.
	angleSuffixPattern = regexp.MustCompile(`(?i)ang(?:le)?\PL*$`)
	// unitOrLabelPattern matches the units that also name a phase or a signal type, as VA does a voltage angle.
	unitOrLabelPattern = regexp.MustCompile(`(?i)^(?:[asvw]|va)$`)
	// spelledUnitPattern matches the words for the symbols of knownUnitPattern.
	spelledUnitPattern  = regexp.MustCompile(`(?i)^(?:percent|deg[cf]|per unit)|` + prefixedUnitPattern.String())
	prefixedUnitPattern = regexp.MustCompile(`(?i)^(?:giga|mega|kilo|milli|micro)[ -]?(?:amp|volt|watt|var|hertz|ohm|(?:va|hz|[avw])h?\b)`)
	// anyUnitPattern matches a unit, a quotient or product of units, and a unit with a qualifier as in "kV L-L".
	// Other text in brackets is a label or a data type.
	anyUnitPattern = regexp.MustCompile(`^(?:[1tL]/min|(?:[1tL]/)?` + unitTerm + `(?:[/·*.](?:min|` + unitTerm + `))*)\.?(?:[ _,].*)?$`)
	// dependentUnitPattern matches "NAME\nTEXT" if TEXT is a unit only for such a name. Otherwise it is a phase or a statistic.
	dependentUnitPattern = regexp.MustCompile(`(?i:temp).*\n[CF]$|(?i:(?:time|duration|interval|period|delay).*\nmin)$`)
	phaseLabelPattern    = regexp.MustCompile(`^[ASVW](?i:[ _]phase)$`)
	// labelPattern matches text such as "Bus 1", "Phase A", "L1" or "2".
	labelPattern = regexp.MustCompile(`^(?:(\pL{3,}) .*|L?\d+|-)$`)
)

// findUnit returns the unit in brackets at the end of name, or "". Labels and data types can follow it.
func findUnit(name string) string {
	for strings.ContainsAny(name, ")]") {
		unit := findBracketedUnit(name)
		quantityUnits := listQuantityUnits(name)
		isPhase := unitOrLabelPattern.MatchString(unit) && len(unit) == 1 && unit != "s" && len(quantityUnits) > 0 && !slices.Contains(quantityUnits, strings.ToUpper(unit))
		if unit == "" || isPhase {
			return ""
		} else if isUnitOf(name, unit) {
			return unit
		}
		name = strings.TrimRight(name[:strings.LastIndex(name, unit)-1], " _")
	}
	return ""
}

// isUnitOf reports whether text, which is in the brackets of name, is a unit. An angle without its unit would count as degrees.
func isUnitOf(name, text string) bool {
	return anyUnitPattern.MatchString(text) && !phaseLabelPattern.MatchString(text) ||
		angularUnitPattern.MatchString(text) || dependentUnitPattern.MatchString(name+"\n"+text)
}

// findBracketedUnit returns the text in the brackets of name that has the position of a unit, or "". An angle can have only an angular
// unit, in any brackets, because any other would keep queries from treating it as an angle.
func findBracketedUnit(name string) string {
	bareName := bracketsPattern.ReplaceAllString(name, " ")
	isAngle := angle.InferFullTurn(series.Stream{Name: bareName}) != 0
	if match := bracketPairPattern.FindStringSubmatch(name); match != nil && !isAngle {
		if unit, isLabeled := findLabeledUnit(bareName, match[1], match[2]); isLabeled {
			return unit
		}
	}
	for _, brackets := range slices.Backward(bracketsPattern.FindAllString(name, -1)) {
		text := brackets[1 : len(brackets)-1]
		label := labelPattern.FindStringSubmatch(text)
		isLabel := label != nil && !strings.EqualFold(label[1], "per") && !knownUnitPattern.MatchString(label[1]) ||
			angle.InferFullTurn(series.Stream{Name: text}) != 0
		// A magnitude can have the word "Ang" in the name of its station. A and VA can be phases.
		fitsName := !isAngle || !angleSuffixPattern.MatchString(bareName) &&
			knownUnitPattern.MatchString(text) && (text == "V" || !unitOrLabelPattern.MatchString(text))
		if !isLabel && (isAngle && angularUnitPattern.MatchString(text) || fitsName && strings.HasSuffix(name, brackets)) {
			return text
		}
	}
	return ""
}

// findLabeledUnit reports whether the last two brackets of a name are a unit and a label, as in "[kV] (Bus 1)" and "[kV] (A)".
// The unit is "" if either can be the phase.
func findLabeledUnit(bareName, first, second string) (unit string, isLabeled bool) {
	unit, label := first[1:len(first)-1], second[1:len(second)-1]
	mayBeUnit := knownUnitPattern.MatchString(label)
	firstWord, _, _ := strings.Cut(label, " ")
	isUnit := knownUnitPattern.MatchString(firstWord) && !unitOrLabelPattern.MatchString(firstWord) || spelledUnitPattern.MatchString(label)
	quantityUnits := listQuantityUnits(bareName)
	switch {
	case !knownUnitPattern.MatchString(unit), isUnit, angle.InferFullTurn(series.Stream{Name: label}) != 0:
		return "", false
	case !unitOrLabelPattern.MatchString(unit):
		return unit, true
	case len(quantityUnits) > 0 && !slices.Contains(quantityUnits, strings.ToUpper(unit)):
		return "", false
	case len(quantityUnits) > 0 && labelPattern.MatchString(label):
		return unit, true
	case first[0] == '[' && second[0] == '(':
		if len(quantityUnits) == 0 && mayBeUnit && label != unit {
			return "", true
		}
		return unit, true
	case first[0] == '(' && (second[0] == '[' || unit != "V"):
		return "", false
	case mayBeUnit && label != unit:
		return "", label != "V"
	default:
		return unit, true
	}
}

// checkUnitAmbiguity fails for a name such as "P [kW] (Mega-Volt Park)", whose last words can be its unit or a label.
func checkUnitAmbiguity(name string) error {
	match := bracketPairPattern.FindStringSubmatch(name)
	if match == nil {
		return nil
	}
	first, second := strings.Trim(match[1], "[]()"), strings.Trim(match[2], "[]()")
	if knownUnitPattern.MatchString(first) && prefixedUnitPattern.MatchString(second) && strings.Contains(second, " ") {
		return fmt.Errorf("the unit of column %q can be %q or %q; remove one of them from its name", name, first, second)
	}
	return nil
}

// listQuantityUnits returns the units of unitOrLabelPattern that fit the quantities in name.
func listQuantityUnits(name string) (units []string) {
	for unit, quantity := range map[string]string{"V": "voltage", "A": "current", "W": "power", "VA": "power"} {
		if strings.Contains(strings.ToLower(name), quantity) {
			units = append(units, unit)
		}
	}
	return units
}

// findUnitBelowHeader returns the unit that a row between the header and the data has in column, or "".
func (s sample) findUnitBelowHeader(column Column) string {
	for _, row := range s.preamble {
		text := strings.Trim(row.cell(column.index), "[]()")
		if row.line <= s.header.line || !knownUnitPattern.MatchString(text) {
			continue
		}
		isLabel := unitOrLabelPattern.MatchString(text) &&
			(angle.InferFullTurn(series.Stream{Name: column.Name}) != 0 || slices.ContainsFunc(row.cells, isSignalLabel))
		if !isLabel {
			return text
		}
	}
	return ""
}

// isSignalLabel reports whether cell shows that its row has phases or signal types.
func isSignalLabel(cell string) bool {
	switch strings.ToUpper(strings.Trim(cell, "[]() ")) {
	case "PHASE", "TYPE", "B", "R", "U", "VB", "VM", "IA", "IM":
		return true
	default:
		return false
	}
}

// selectUnitColumn removes the column with the unit of each value from the texts. Unless the file has keys and
// a column such as "Value", it must start with a known unit, because it can also name a generator.
func (l *layout) selectUnitColumn() {
	offset := slices.IndexFunc(l.texts, func(column Column) bool { return unitNamePattern.MatchString(normalizeName(column.Name)) })
	valueOffset := slices.IndexFunc(l.values, func(column Column) bool { return column.isGeneric || len(l.values) == 1 })
	if offset < 0 || valueOffset < 0 {
		return
	}
	if index := l.texts[offset].index; len(l.keys) > 0 && l.hasGenericColumn() || knownUnitPattern.MatchString(l.sample.findFirstCell(index)) {
		l.unitIndex, l.values[valueOffset].hasUnitColumn = index, true
		l.texts = slices.Delete(l.texts, offset, offset+1)
	}
}

// applyUnit returns an error if cell, which is from the column of units, differs from an earlier one.
func (r *streamRun) applyUnit(cell string) error {
	if cell == r.rowUnit || isMissing(cell) {
		return nil
	}
	if r.rowUnit == "" {
		r.rowUnit = strings.Clone(cell)
	} else if !isSameUnit(cell, r.rowUnit) {
		return fmt.Errorf("the unit of %q is both %.64q and %.64q; convert the values, "+
			"or pass --key-column for each key and for the column of units", r.Name, r.rowUnit, cell)
	}
	return nil
}

// isSameUnit ignores differences of spelling, except that between the prefixes m and M.
func isSameUnit(first, second string) bool {
	normalize := func(unit string) string { return strings.TrimSuffix(norm.NFKC.String(unit), ".") }
	first, second = normalize(first), normalize(second)
	return strings.EqualFold(first, second) && strings.HasPrefix(first, "M") == strings.HasPrefix(second, "M")
}

// checkUnits compares the runs of a chunk with those of earlier chunks.
func (r *Reader) checkUnits(runs []streamRun) error {
	for index := range runs {
		if run := &runs[index]; run.rowUnit != "" {
			if err := run.applyUnit(r.rowUnits[run.Name]); err != nil {
				return err
			}
			r.rowUnits[run.Name] = run.rowUnit
		}
	}
	return nil
}
