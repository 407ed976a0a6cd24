package quantity

import (
	"cmp"
	"fmt"
	"go/token"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/series"
)

// scaleTolerance accepts a rounded conversion factor, such as 57.3 for 180/π.
const scaleTolerance = 0.01

// maxPlainFactor is the largest factor or divisor that is assumed to include no conversion of a prefix.
const maxPlainFactor = 100

var (
	prefixedUnitPattern = regexp.MustCompile(`^([uµmkKMG]?)(?i:(w|var|va)|(wh|varh|hz|hz/s|s|ohms?))$`)

	voltageDimension = dimension{"V": 1}
	currentDimension = dimension{"A": 1}
	powerDimension   = dimension{"V": 1, "A": 1}
	angleDimension   = dimension{"turn": 1}
)

// dimension has the exponent of each base unit. None is 0.
type dimension map[string]int

// derivedUnit follows a unit through products and quotients, including those whose result gets no tag unit.
type derivedUnit struct {
	name      string
	dimension dimension
	// scale is the size of the unit in base units, such as 1000 for kV.
	scale float64
	// factor is the absolute value of the product of the numbers by which the expression has multiplied the value.
	factor float64
	// prefixFactor is the product of those numbers that are powers of 1000.
	prefixFactor float64
	// isComposite says that name is only for messages.
	isComposite bool
}

// parseUnit returns a dimensionless unit for "".
func parseUnit(name string) derivedUnit {
	base, scale := splitUnit(name)
	unit := derivedUnit{name: cmp.Or(name, "1"), dimension: dimension{base: 1}, scale: scale, factor: 1, prefixFactor: 1}
	if fullTurn := angle.FindFullTurn(name); fullTurn != 0 {
		unit.dimension, unit.scale = angleDimension, 1/fullTurn
	} else if name == "" || name == "pu" {
		unit.dimension = nil
	} else if match := prefixedUnitPattern.FindStringSubmatch(name); match != nil {
		unit.dimension, unit.scale = powerDimension, prefixFactors[match[1]]
		if match[3] != "" {
			unit.dimension = dimension{strings.ToLower(match[3]): 1}
		}
	}
	return unit
}

func isSameScale(left, right float64) bool { return math.Abs(left/right-1) <= scaleTolerance }

func isPowerOf1000(number float64) bool {
	exponent := math.Log10(number) / 3
	return math.Round(exponent) != 0 && math.Abs(exponent-math.Round(exponent)) < 1e-9
}

// isAmbiguous reports whether factor could include a conversion to another unit, as in "kV" * 1000 or "kV" * 577.35.
func (u derivedUnit) isAmbiguous() bool {
	if maps.Equal(u.dimension, angleDimension) { // The factor is nearer to the conversion than to 1.
		return math.Abs(math.Log(u.factor/u.getAngleConversion())) < math.Abs(math.Log(u.factor))
	}
	return len(u.listScales()) > 1 || u.factor > maxPlainFactor || u.factor < 1.0/maxPlainFactor
}

// getAngleConversion returns the factor from radians to degrees, or the reverse if u is degrees.
func (u derivedUnit) getAngleConversion() float64 {
	return u.scale * u.scale * angle.DegreesPerTurn * angle.RadiansPerTurn
}

// listScales returns the scales that the value can have.
func (u derivedUnit) listScales() []float64 {
	switch isAngle := maps.Equal(u.dimension, angleDimension); {
	case isAngle && isSameScale(u.getAngleConversion(), u.factor), !isAngle && isPowerOf1000(u.factor):
		return []float64{u.scale, u.scale / u.factor}
	case !isAngle && isPowerOf1000(u.prefixFactor):
		return []float64{u.scale, u.scale / u.prefixFactor}
	default:
		return []float64{u.scale}
	}
}

// listCommonScales returns the scales at which u and other are the same unit.
func (u derivedUnit) listCommonScales(other derivedUnit) []float64 {
	return slices.DeleteFunc(u.listScales(), func(scale float64) bool {
		return !maps.Equal(u.dimension, other.dimension) ||
			!slices.ContainsFunc(other.listScales(), func(otherScale float64) bool { return isSameScale(scale, otherScale) })
	})
}

func (t *term) hasUnit() bool { return t.unit != "" || t.derived != nil }

func (t *term) getUnit() derivedUnit {
	if t.derived != nil {
		return *t.derived
	}
	return parseUnit(t.unit)
}

// setUnit leaves a pure number without a unit, so that it matches any.
func (t *term) setUnit(unit derivedUnit) {
	t.unit, t.derived = "", &unit
	if len(unit.dimension) == 0 && isSameScale(unit.scale, 1) {
		t.derived = nil
	} else if !unit.isComposite && !unit.isAmbiguous() {
		t.unit = unit.name
	}
}

// mergeUnit gives t the unit that it shares with operand, or returns an error. An unknown unit matches any.
func (t *term) mergeUnit(operand term) error {
	if !operand.hasUnit() {
		return nil
	}
	if !t.hasUnit() {
		t.unit, t.derived = operand.unit, operand.derived
		return nil
	}
	own, other := t.getUnit(), operand.getUnit()
	switch scales := own.listCommonScales(other); {
	case len(scales) == 0, t.unit != "" && operand.unit != "" && !isSameUnit(t.unit, operand.unit):
		return invalidf("the operands have the units %q and %q, expected equal units; correct the tag unit, or convert both with per_unit(VALUE, BASE)",
			own.name, other.name)
	case t.unit == operand.unit && own.factor == other.factor && len(scales) == len(own.listScales()):
	case own.isAmbiguous() && other.isAmbiguous() && isSameScale(own.scale, other.scale):
	case t.unit != "" || operand.unit != "":
		t.unit, t.derived = cmp.Or(t.unit, operand.unit), nil
	default:
		t.setUnit(derivedUnit{name: own.name, dimension: own.dimension, scale: scales[0], factor: 1, prefixFactor: 1, isComposite: true})
	}
	return nil
}

// multiplyUnits returns the unit of a product or a quotient.
func multiplyUnits(operator token.Token, left, right term) derivedUnit {
	exponent := 1
	if operator == token.QUO {
		exponent = -1
	}
	result, other := left.getUnit(), right.getUnit()
	if right.constant != nil {
		number := math.Pow(math.Abs(*right.constant), float64(exponent))
		if result.factor *= number; isPowerOf1000(number) {
			result.prefixFactor *= number
		}
		return result
	}
	product := dimension{}
	maps.Copy(product, result.dimension)
	for base, count := range other.dimension {
		if product[base] += exponent * count; product[base] == 0 {
			delete(product, base)
		}
	}
	return derivedUnit{
		name: result.name + operator.String() + other.name, dimension: product, isComposite: true,
		scale: result.scale * math.Pow(other.scale, float64(exponent)), factor: result.factor * math.Pow(other.factor, float64(exponent)),
		prefixFactor: result.prefixFactor * math.Pow(other.prefixFactor, float64(exponent)),
	}
}

// FindCommonUnit returns the unit of quantities, and the period at which they wrap or 0. It fails unless their values are comparable.
func FindCommonUnit(quantities []*Quantity) (unit string, fullTurn float64, _ error) {
	if len(quantities) == 0 {
		return "", 0, nil
	}
	statusIDs := map[series.StreamID]bool{}
	for _, status := range listStatusStreams(quantities...) {
		statusIDs[status.ID] = true
	}
	first := quantities[0]
	common, hasMeasurement := term{unit: first.result.unit, derived: first.result.derived}, first.hasMeasurement(statusIDs)
	for _, q := range quantities[1:] {
		// An angle without a unit counts as degrees. Any other stream without one can be anything.
		isComparable := q.GetFullTurn() == first.GetFullTurn() && (q.result.hasUnit() == first.result.hasUnit() || q.IsAngle())
		isSame := q.result.unit == common.unit && q.result.derived == common.derived
		if !isComparable || !isSame && common.mergeUnit(q.result) != nil {
			return "", 0, invalidf("%.64q has %s and %.64q has %s, or only one is an angle; select streams of one kind, as with tag=unit=%s, or set their tag unit",
				first.Stream.Name, describeUnit(common), q.Stream.Name, describeUnit(q.result), cmp.Or(common.unit, q.result.unit, "V"))
		}
		if q.hasMeasurement(statusIDs) != hasMeasurement {
			return "", 0, invalidf("only one of %.64q and %.64q has status or digital words; select streams of one kind", first.Stream.Name, q.Stream.Name)
		}
		if q.result.side != first.result.side {
			return "", 0, invalidf("%.64q and %.64q differ in the tags side or ratio, so their values are not comparable", first.Stream.Name, q.Stream.Name)
		}
	}
	return common.unit, first.GetFullTurn(), nil
}

func describeUnit(described term) string {
	if !described.hasUnit() {
		return "no unit"
	}
	return fmt.Sprintf("the unit %q", described.getUnit().name)
}
