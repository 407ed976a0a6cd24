package quantity

import (
	"cmp"
	"go/token"
	"maps"
	"math"
	"math/cmplx"
	"regexp"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/storage/angle"
)

// function is a function of the expression language. Its arguments are all phasors or all real.
type function struct {
	usage          string
	argumentCounts []int
	takesPhasors   bool
	build          func(arguments []term) (term, error)
}

var functions = map[string]function{
	"deg":               {"ANGLE", []int{1}, false, newAngleConversion("deg")},
	"rad":               {"ANGLE", []int{1}, false, newAngleConversion("rad")},
	"angle_difference":  {"ANGLE, REFERENCE", []int{2}, false, buildAngleDifference},
	"unwrap":            {"ANGLE", []int{1}, false, buildUnwrap},
	"per_unit":          {"VALUE[, BASE]", []int{1, 2}, false, buildPerUnit},
	"phasor":            {"MAGNITUDE, ANGLE", []int{2}, false, buildPolar},
	"rectangular":       {"REAL, IMAGINARY", []int{2}, false, buildRectangular},
	"magnitude":         {"PHASOR", []int{1}, true, buildMagnitude},
	"angle":             {"PHASOR", []int{1}, true, buildAngle},
	"real_power":        {"VOLTAGE, CURRENT", []int{2}, true, newPower("W", func(power complex128) float64 { return real(power) })},
	"reactive_power":    {"VOLTAGE, CURRENT", []int{2}, true, newPower("var", func(power complex128) float64 { return imag(power) })},
	"apparent_power":    {"VOLTAGE, CURRENT", []int{2}, true, newPower("VA", cmplx.Abs)},
	"zero_sequence":     {"A, B, C", []int{3}, true, newSequenceComponent(0)},
	"positive_sequence": {"A, B, C", []int{3}, true, newSequenceComponent(1)},
	"negative_sequence": {"A, B, C", []int{3}, true, newSequenceComponent(2)},
}

var operators = map[token.Token]func(left, right float64) float64{
	token.ADD: func(left, right float64) float64 { return left + right },
	token.SUB: func(left, right float64) float64 { return left - right },
	token.MUL: func(left, right float64) float64 { return left * right },
	token.QUO: func(left, right float64) float64 { return left / right },
}

var (
	electricalUnitPattern = regexp.MustCompile(`^([uµmkKMG]?)(?i:(v|a)(?:olts?|mps?|mperes?)? ?(?:rms)?)$`)
	prefixFactors         = map[string]float64{"u": 1e-6, "µ": 1e-6, "m": 1e-3, "": 1, "k": 1e3, "K": 1e3, "M": 1e6, "G": 1e9}
)

// unifyOperands converts operands to a common side, and returns a term with that side, their unit, and no kernel.
func unifyOperands(operands []term) (result term, err error) {
	if result.side, err = unifySides(operands); err != nil {
		return result, err
	}
	for _, operand := range operands {
		err = cmp.Or(err, result.mergeUnit(operand))
	}
	return result, err
}

func isSameUnit(left, right string) bool {
	if fullTurn := angle.FindFullTurn(left); fullTurn != 0 {
		return fullTurn == angle.FindFullTurn(right)
	}
	leftBase, leftFactor := splitUnit(left)
	rightBase, rightFactor := splitUnit(right)
	return leftBase == rightBase && leftFactor == rightFactor
}

// splitUnit returns "V" and 1000 for "kV". A unit of neither voltage nor current is its own base.
func splitUnit(unit string) (base string, factor float64) {
	match := electricalUnitPattern.FindStringSubmatch(unit)
	if match == nil {
		return unit, 1
	}
	return strings.ToUpper(match[2]), prefixFactors[match[1]]
}

func requireAngle(operand term) (fullTurn float64, _ error) {
	if fullTurn = angle.FindFullTurn(operand.unit); fullTurn != 0 {
		return fullTurn, nil
	}
	name := "an angle"
	if operand.input != nil {
		name = operand.input.stream.Name
	}
	return 0, invalidf("%s has the unit %q, expected deg or rad; set its tag unit, or state a missing unit with deg() or rad()", name, operand.unit)
}

// buildOperation applies operator to two operands.
func buildOperation(operator token.Token, operands []term) (result term, err error) {
	apply, left, right := operators[operator], &operands[0], &operands[1]
	switch {
	case left.constant != nil && right.constant != nil:
		return newConstant(apply(*left.constant, *right.constant)), nil
	case operator == token.ADD || operator == token.SUB:
		result, err = unifyOperands(operands)
		result.summands = slices.Concat(left.summands, right.summands)
	case right.constant != nil:
		result = describeScaled(operator, *left, *right)
	case left.constant != nil && operator == token.MUL:
		result = describeScaled(operator, *right, *left)
	default:
		// The ratio cancels in a quotient of like values, even if it is unknown.
		if operator == token.MUL || left.side != right.side || !isSameUnit(left.unit, right.unit) {
			err = convertToPrimary(operands)
		}
		result.setUnit(multiplyUnits(operator, *left, *right))
	}
	result.computeReals = combineKernels(left.computeReals, right.computeReals, apply)
	result.angleRange = combineAngleRanges(operator, *left, *right)
	result.isUnwrapped = left.isUnwrapped || right.isUnwrapped
	return result, err
}

// describeScaled returns the product or the quotient of operand and a number, without a kernel.
func describeScaled(operator token.Token, operand, number term) term {
	if math.Abs(*number.constant) == 1 {
		return term{unit: operand.unit, derived: operand.derived, side: operand.side, summands: operand.summands}
	}
	result := term{side: operand.side}
	result.setUnit(multiplyUnits(operator, operand, number))
	return result
}

func newAngleConversion(unit string) func([]term) (term, error) {
	return func(arguments []term) (term, error) {
		operand := arguments[0]
		if operand.unit != "" {
			return convertAngle(operand, unit)
		}
		if operand.derived != nil && len(operand.derived.listCommonScales(parseUnit(unit))) == 0 {
			return term{}, invalidf("the argument has the unit %q; apply %s() to the angle before it is multiplied", operand.derived.name, unit)
		}
		operand.unit, operand.derived = unit, nil
		operand.side = side{}
		for _, summand := range operand.summands {
			summand.fullTurn = angle.FindFullTurn(unit)
			summand.hasStatedUnit = true
		}
		return operand, nil
	}
}

func convertAngle(operand term, unit string) (term, error) {
	fullTurn, err := requireAngle(operand)
	factor := angle.FindFullTurn(unit) / fullTurn
	convert := func(value float64) float64 { return value * factor }
	operand.angleRange.shift *= factor
	return term{unit: unit, isUnwrapped: operand.isUnwrapped, angleRange: operand.angleRange, computeReals: mapKernel(operand.computeReals, convert)}, err
}

func buildAngleDifference(arguments []term) (term, error) {
	operand := arguments[0]
	fullTurn, err := requireAngle(operand)
	if err != nil {
		return term{}, err
	}
	reference, err := convertAngle(arguments[1], operand.unit)
	subtract := func(left, right float64) float64 { return angle.Wrap(left-right, fullTurn) }
	return term{unit: operand.unit, computeReals: combineKernels(operand.computeReals, reference.computeReals, subtract)}, err
}

func buildPerUnit(arguments []term) (term, error) {
	base, err := findBase(arguments)
	divide := func(value float64) float64 { return value / base }
	return term{unit: "pu", computeReals: mapKernel(arguments[0].computeReals, divide)}, err
}

func findBase(arguments []term) (float64, error) {
	if len(arguments) == 1 && arguments[0].input != nil {
		return ParseNominal(arguments[0].input.stream)
	}
	if len(arguments) == 1 || arguments[1].constant == nil || !isValidBase(*arguments[1].constant) {
		return 0, invalidf("expected a positive number as BASE, or a stream with the tag nominal as VALUE")
	}
	return *arguments[1].constant, nil
}

func buildPolar(arguments []term) (term, error) {
	magnitude := arguments[0]
	radians, err := convertAngle(arguments[1], "rad")
	computePhasors := combineKernels(magnitude.computeReals, radians.computeReals, cmplx.Rect)
	return term{unit: magnitude.unit, derived: magnitude.derived, side: magnitude.side, computePhasors: computePhasors}, err
}

func buildRectangular(arguments []term) (term, error) {
	result, err := unifyOperands(arguments)
	combine := func(realPart, imaginaryPart float64) complex128 { return complex(realPart, imaginaryPart) }
	result.computePhasors = combineKernels(arguments[0].computeReals, arguments[1].computeReals, combine)
	return result, err
}

func buildMagnitude(arguments []term) (term, error) {
	phasor := arguments[0]
	return term{unit: phasor.unit, derived: phasor.derived, side: phasor.side, computeReals: mapKernel(phasor.computePhasors, cmplx.Abs)}, nil
}

func buildAngle(arguments []term) (term, error) {
	return convertAngle(term{unit: "rad", computeReals: mapKernel(arguments[0].computePhasors, cmplx.Phase)}, "deg")
}

// newPower returns the builder of a part of the complex power V·conj(I) of RMS phasors.
// The result is on the primary side. It has unit if the units of both phasors are known.
func newPower(unit string, selectPart func(complex128) float64) func([]term) (term, error) {
	return func(arguments []term) (result term, _ error) {
		if err := convertToPrimary(arguments); err != nil {
			return term{}, err
		}
		voltage, current := arguments[0], arguments[1]
		voltageUnit, currentUnit := voltage.getUnit(), current.getUnit()
		factor, isAmbiguous := 1.0, voltageUnit.isAmbiguous() || currentUnit.isAmbiguous()
		switch {
		case maps.Equal(voltageUnit.dimension, currentDimension) || maps.Equal(currentUnit.dimension, voltageDimension):
			return term{}, invalidf("the arguments have the units %q and %q, expected a voltage and then a current", voltageUnit.name, currentUnit.name)
		case !maps.Equal(voltageUnit.dimension, voltageDimension) || !maps.Equal(currentUnit.dimension, currentDimension),
			isAmbiguous && voltageUnit.scale == 1 && currentUnit.scale == 1: // No prefix can be converted twice.
			result.setUnit(multiplyUnits(token.MUL, voltage, current))
		case isAmbiguous:
			return term{}, invalidf("an argument has a factor that can convert its unit or scale its value; "+
				"%q and %q are converted to %s without it, so omit the factor, or apply it to the result", voltageUnit.name, currentUnit.name, unit)
		default:
			result.unit = unit
			factor = voltageUnit.scale * currentUnit.scale
		}
		result.computeReals = combineKernels(voltage.computePhasors, current.computePhasors, func(voltage, current complex128) float64 {
			return factor * selectPart(voltage*cmplx.Conj(current))
		})
		return result, nil
	}
}

// newSequenceComponent returns the builder of (A + r·B + r²·C)/3, where r is a rotation by order·120°.
func newSequenceComponent(order float64) func([]term) (term, error) {
	rotation := cmplx.Rect(1, order*angle.RadiansPerTurn/3)
	addRotated := func(left, right complex128) complex128 { return left + rotation*right }
	divideByThree := func(sum complex128) complex128 { return complex(real(sum)/3, imag(sum)/3) }
	return func(phases []term) (term, error) {
		result, err := unifyOperands(phases)
		sum := combineKernels(phases[1].computePhasors, phases[2].computePhasors, addRotated)
		sum = combineKernels(phases[0].computePhasors, sum, addRotated)
		result.computePhasors = mapKernel(sum, divideByThree)
		return result, err
	}
}
