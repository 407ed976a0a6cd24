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
		q.computedPhasors = append(q.computedPhasors, computedPhasor{
			computeReal: arguments[0].computeReals, computeImaginary: arguments[1].computeReals, firstInput: firstInput, endInput: len(q.inputs),
			hasUnwrap: slices.ContainsFunc(q.unwrapCalls, func(call *unwrapCall) bool { return call.firstInput >= firstInput }),
		})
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
	}
	for _, q := range quantities {
		if slices.ContainsFunc(q.listCheckedPhasors(), func(phasor computedPhasor) bool { return phasor.hasUnwrap }) {
			return invalidf("quantity %.64q has unwrap() within rectangular(), whose rotation rate cannot check; pass interpolation=previous", q.Stream.Name)
		}
	}
	return nil
}

func (i *input) hasOtherPart() bool { return i.otherPart.ID != series.StreamID{} }

// rectangularPair resamples a phasor both as its parts and as its magnitude and its angle, and selects a form for each row.
// The parts oscillate at the offset from the nominal frequency, so filtering or interpolating them can reduce the magnitude.
// The polar form is distorted near zero.
type rectangularPair struct {
	// columns are those of the real and the imaginary part.
	columns [2]int
	// calibrations convert both parts to the same scale.
	calibrations [2]Calibration
	// magnitudeColumn precedes the column of the angle.
	magnitudeColumn int
	trajectory      trajectory
}

// addPair must follow the addition of the columns of all inputs.
func (t *inputTable) addPair(part *input) {
	key := part.getColumnKey()
	if !part.hasOtherPart() || t.pairsByColumn[t.indexes[key]] != nil {
		return
	}
	otherColumn := t.addColumn(columnKey{key.otherPart, key.fullTurn, key.isFiltered, key.id, !key.isImaginary})
	if t.inputs[otherColumn] == nil { // It is resampled as if the query had selected it, without the samples that part excludes.
		t.inputs[otherColumn] = &input{
			stream: part.otherPart, fullTurn: part.fullTurn, status: part.status, otherPart: part.stream, isImaginary: !part.isImaginary,
		}
	}
	pair := &rectangularPair{
		columns:      [2]int{t.indexes[key], otherColumn},
		calibrations: [2]Calibration{findPartCalibration(part.stream), findPartCalibration(part.otherPart)},
	}
	if part.isImaginary {
		slices.Reverse(pair.columns[:])
		slices.Reverse(pair.calibrations[:])
	}
	t.pairs, t.pairsByColumn[t.indexes[key]] = append(t.pairs, pair), pair
	t.pairsByColumn[otherColumn] = pair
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

func (p *rectangularPair) extendTrajectory(rows series.Rows, nextRowTime int64) {
	parts := []series.Cells{rows.Columns[p.columns[0]], rows.Columns[p.columns[1]]}
	p.trajectory.addRows(rows.Times, parts, nextRowTime, func(values []float64) complex128 {
		return complex(p.calibrations[0].convertValue(values[0]), p.calibrations[1].convertValue(values[1]))
	})
}

// correctLastRow replaces or omits the separately resampled parts in the last of rows if the rotation of the phasor has distorted them.
// It keeps a stored sample, and a value that differs only by rounding.
func (p *rectangularPair) correctLastRow(rows series.Rows, queues []*sampleQueue) {
	row := len(rows.Times) - 1
	var parts [2]float64
	var samples [2]*sample
	var use filterUse
	for part, column := range p.columns {
		parts[part], samples[part] = p.calibrations[part].convertValue(rows.Columns[column].Values[row]), queues[column].findSample(rows.Times[row])
		use.addSample(samples[part])
	}
	magnitudes, angles := rows.Columns[p.magnitudeColumn], rows.Columns[p.magnitudeColumn+1]
	magnitude, hasPolar := magnitudes.Values[row], magnitudes.Present[row] && angles.Present[row]
	phasor := cmplx.Rect(magnitude, angles.Values[row])
	form := p.trajectory.selectForm(rows.Times[row], use, hasPolar, complex(parts[0], parts[1]), phasor)
	if form == resampledRectangular {
		return
	}
	for part, value := range [2]float64{real(phasor), imag(phasor)} {
		cells, calibration, source := rows.Columns[p.columns[part]], p.calibrations[part], samples[part]
		switch {
		case source != nil && !source.isFiltered:
		case form == resampledPolar:
			if source != nil && source.isOmitted {
				queues[p.columns[part]].omittedCount--
			}
			cells.Present[row] = true
			if isEqual := math.Abs(parts[part]-value) <= maxConversionError*magnitude; !isEqual {
				cells.Values[row] = (value - calibration.offset) / calibration.scale
			}
		case cells.Present[row]:
			cells.Values[row], cells.Present[row] = math.NaN(), false
			queues[p.columns[part]].rotatingCount++
		}
	}
}
