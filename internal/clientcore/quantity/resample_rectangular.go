package quantity

import (
	"cmp"
	"context"
	"math"
	"math/cmplx"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/series"
)

// maxConversionError bounds the rounding error of a conversion to polar form and back, as a fraction of the magnitude.
const maxConversionError = 1e-14

// pairArguments records the arguments of rectangular(), whose inputs start at the index firstInput.
func (q *Quantity) pairArguments(arguments []term, firstInput int) {
	realPart, imaginaryPart := arguments[0].input, arguments[1].input
	switch {
	case realPart != nil && imaginaryPart != nil:
		realPart.otherPart, imaginaryPart.otherPart, imaginaryPart.isImaginary = imaginaryPart.stream, realPart.stream, true
	case arguments[0].constant == nil && arguments[1].constant == nil:
		for _, input := range q.inputs[firstInput:] {
			input.needsOtherPart = true
		}
	}
}

// findOtherParts pairs the inputs that have the names of rectangular parts. That takes precedence over pairArguments.
func findOtherParts(ctx context.Context, source Source, quantities []*Quantity) error {
	var inputs []*input
	var names []string
	for _, q := range quantities {
		inputs = append(inputs, q.inputs...)
	}
	for _, input := range inputs {
		if name := FindOtherPart(input.stream.Name); name != "" {
			names = append(names, name)
		}
	}
	found, err := describeNames(ctx, source, names)
	if err != nil {
		return err
	}
	for _, input := range inputs {
		if other, exists := found[FindOtherPart(input.stream.Name)]; exists {
			input.otherPart, input.isImaginary = other, strings.HasSuffix(input.stream.Name, imaginarySuffix)
		}
		if input.needsOtherPart && !input.hasOtherPart() {
			return invalidf("rate cannot follow the rotation of a phasor whose part is computed from stream %q; "+
				"pass two streams to rectangular() and compute with its result, or pass interpolation=previous", input.stream.Name)
		}
	}
	return nil
}

func (i *input) hasOtherPart() bool { return i.otherPart.ID != series.StreamID{} }

// rectangularPair resamples the parts of a phasor as its magnitude and its angle.
// The parts oscillate at the offset from the nominal frequency, so filtering or interpolating them would reduce the magnitude.
type rectangularPair struct {
	// columns are those of the real and the imaginary part. isResult is false for one that only the pair reads.
	columns  [2]int
	isResult [2]bool
	// calibrations convert both parts to the same scale.
	calibrations [2]Calibration
	// magnitudeColumn precedes the column of the angle.
	magnitudeColumn int
	// unpairedCount is the number of rows that have a part, but no phasor.
	unpairedCount uint64
}

// addPair must follow the addition of the columns of all inputs.
func (t *inputTable) addPair(part *input) {
	key := part.getColumnKey()
	if !part.hasOtherPart() || t.pairsByColumn[t.indexes[key]] != nil {
		return
	}
	otherColumn, isResult := t.indexes[columnKey{key.otherPart, key.fullTurn, key.isFiltered, key.id, !key.isImaginary}]
	if !isResult {
		otherColumn = t.addColumn(columnKey{id: key.otherPart})
	}
	pair := &rectangularPair{
		columns: [2]int{t.indexes[key], otherColumn}, isResult: [2]bool{true, isResult},
		calibrations: [2]Calibration{findPartCalibration(part.stream), findPartCalibration(part.otherPart)},
	}
	if part.isImaginary {
		slices.Reverse(pair.columns[:])
		slices.Reverse(pair.isResult[:])
		slices.Reverse(pair.calibrations[:])
	}
	t.pairs, t.pairsByColumn[t.indexes[key]] = append(t.pairs, pair), pair
	if isResult {
		t.pairsByColumn[otherColumn] = pair
	}
}

// findPartCalibration returns the conversion of stream to primary values in a unit without a prefix.
func findPartCalibration(stream series.Stream) Calibration {
	calibration, err := parseCalibration(stream)
	if err != nil { // An expression has been refused for it, and a read of stored values needs no valid tags.
		calibration = identityCalibration
	}
	factor := parseUnit(stream.Tags["unit"]).scale * cmp.Or(parseSide(stream).ratio, 1)
	return Calibration{scale: calibration.scale * factor, offset: calibration.offset * factor}
}

// convertToPolar returns the phasor in the stored rows that have both parts.
func (p *rectangularPair) convertToPolar(rows series.Rows) (magnitudes, angles series.Cells) {
	realParts, imaginaryParts, count := rows.Columns[p.columns[0]], rows.Columns[p.columns[1]], len(rows.Times)
	magnitudes = series.Cells{Values: make([]float64, count), Present: make([]bool, count)}
	angles = series.Cells{Values: make([]float64, count), Present: magnitudes.Present}
	for row := range count {
		magnitudes.Present[row] = realParts.Present[row] && imaginaryParts.Present[row]
		phasor := complex(p.calibrations[0].convertValue(realParts.Values[row]), p.calibrations[1].convertValue(imaginaryParts.Values[row]))
		magnitudes.Values[row], angles.Values[row] = cmplx.Polar(phasor)
	}
	return magnitudes, angles
}

// replaceParts replaces the separately resampled parts in rows by those of the resampled phasor.
// It keeps a value that differs only by rounding, so that a stored sample and a constant pass exactly.
func (p *rectangularPair) replaceParts(rows series.Rows) {
	magnitudes, angles := rows.Columns[p.magnitudeColumn], rows.Columns[p.magnitudeColumn+1]
	for row, magnitude := range magnitudes.Values {
		phasor, hasPhasor, hasPart := cmplx.Rect(magnitude, angles.Values[row]), magnitudes.Present[row] && angles.Present[row], false
		for part, value := range [2]float64{real(phasor), imag(phasor)} {
			if !p.isResult[part] {
				continue
			}
			cells, calibration := rows.Columns[p.columns[part]], p.calibrations[part]
			hasPart = hasPart || cells.Present[row]
			cells.Present[row] = hasPhasor
			if isEqual := math.Abs(calibration.convertValue(cells.Values[row])-value) <= maxConversionError*magnitude; !isEqual {
				cells.Values[row] = (value - calibration.offset) / calibration.scale
			}
		}
		if hasPart && !hasPhasor {
			p.unpairedCount++
		}
	}
}
