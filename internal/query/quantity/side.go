package quantity

import (
	"slices"
	"strconv"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/series"
)

// side is the side of an instrument transformer on which a value is stated. The zero value is the primary side.
type side struct {
	isSecondary bool
	// ratio converts a secondary value to a primary one. It is 0 if it is unknown.
	ratio float64
}

func parseSide(stream series.Stream) side {
	if stream.Tags["side"] != "secondary" || angle.InferFullTurn(stream) != 0 {
		return side{}
	}
	ratio, ok := textformat.ParseFloat(stream.Tags["ratio"])
	if !ok || !isValidBase(ratio) {
		ratio = 0
	}
	return side{isSecondary: true, ratio: ratio}
}

func (s side) addTags(tags map[string]string) {
	if s.isSecondary {
		tags["side"] = "secondary"
	}
	if s.ratio != 0 {
		tags["ratio"] = strconv.FormatFloat(s.ratio, 'g', -1, 64)
	}
}

// unifySides returns the side that operands share. If they differ, it converts each to the primary side.
// Numbers and angles belong to any side.
func unifySides(operands []term) (side, error) {
	var sides []side
	for _, operand := range operands {
		if operand.constant == nil && angle.FindFullTurn(operand.unit) == 0 {
			sides = append(sides, operand.side)
		}
	}
	if sides = slices.Compact(sides); len(sides) == 1 {
		return sides[0], nil
	}
	return side{}, convertToPrimary(operands)
}

func convertToPrimary(operands []term) error {
	for index := range operands {
		operand := &operands[index]
		ratio := operand.side.ratio
		switch {
		case !operand.side.isSecondary || angle.FindFullTurn(operand.unit) != 0:
		case ratio == 0:
			return invalidf("operand %d has side=secondary, and needs the tag ratio to be converted to the primary side", index+1)
		case operand.computeReals != nil:
			operand.computeReals = mapKernel(operand.computeReals, func(value float64) float64 { return value * ratio })
		default:
			operand.computePhasors = mapKernel(operand.computePhasors, func(value complex128) complex128 { return value * complex(ratio, 0) })
		}
		operand.side = side{}
	}
	return nil
}
