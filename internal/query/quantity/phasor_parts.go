package quantity

import (
	"cmp"
	"regexp"

	"github.com/phasordb/phasordb/series"
)

var (
	// PartPattern matches the name of a part of a phasor. The groups are the phasor, and then a magnitude, an angle, a real part and an imaginary part.
	PartPattern = regexp.MustCompile(`(?i)^(.*?)[._ ]?(?:(mag|magnitude)|(ang|angle)|(real)|(imaginary))$`)
	// unitQualifierPattern matches an end of a unit that does not change its size, as in "kV L-N".
	unitQualifierPattern = regexp.MustCompile(`(?i)([ _(]*(rms|ac|l-?[lng]|ph)\)?)* *$`)
	// These patterns match names such as "IA", "Line 4 I1" and "BusVoltage".
	currentNamePattern = regexp.MustCompile(`(?i)current|(^|[^a-z])i([abcnrst]|l?\d|pos|neg)?([^a-z]|$)`)
	voltageNamePattern = regexp.MustCompile(`(?i)volt|(^|[^a-z])[vu]([abcnrst]{1,2}|l?\d|pos|neg)?([^a-z]|$)`)
)

// ParseElectricalUnit returns the size of unit in volts or amperes, or false for a unit of anything else.
func ParseElectricalUnit(unit string) (factor float64, isCurrent, isElectrical bool) {
	base, factor := splitUnit(unitQualifierPattern.ReplaceAllString(unit, ""))
	return factor, base == "A", base == "A" || base == "V"
}

// FindPartUnit is ParseElectricalUnit for a part of the phasor name. Without a unit, its tag quantity or else name must show what it is.
func FindPartUnit(name string, part series.Stream) (factor float64, isCurrent, isElectrical bool) {
	if unit := part.Tags["unit"]; unit != "" {
		return ParseElectricalUnit(unit)
	}
	name = cmp.Or(part.Tags["quantity"], name)
	isCurrent = currentNamePattern.MatchString(name)
	return 1, isCurrent, isCurrent != voltageNamePattern.MatchString(name)
}

// isElectricalChannel reports whether stream has volts or amperes, or is a part of a phasor for which FindPartUnit can assume those.
func isElectricalChannel(stream series.Stream) bool {
	if unit := stream.Tags["unit"]; unit != "" {
		_, _, isElectrical := ParseElectricalUnit(unit)
		return isElectrical
	}
	match := PartPattern.FindStringSubmatch(stream.BaseName())
	if match == nil {
		return false
	}
	name := cmp.Or(stream.Tags["quantity"], match[1])
	return currentNamePattern.MatchString(name) || voltageNamePattern.MatchString(name)
}

// isNamedAsRectangularPart is true for names such as "VA_REAL", as well as for those of FindOtherPart.
func isNamedAsRectangularPart(stream series.Stream) bool {
	match := PartPattern.FindStringSubmatch(stream.BaseName())
	return match != nil && match[4]+match[5] != ""
}
