package quantity

import (
	"math/cmplx"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// computedPhasor is a call of rectangular() with a computed argument. Its inputs are resampled separately,
// so a scan fails at a row that the rotation of the phasor would distort.
type computedPhasor struct {
	computeReal, computeImaginary kernel[float64]
	// The arguments read the inputs [firstInput, endInput) of the quantity.
	firstInput, endInput int
	// hasUnwrap says that an argument has state, so that it cannot also be computed at the stored times.
	hasUnwrap bool
}

// listCheckedPhasors omits the phasors that are computed only from the parts of other phasors, whose rotation is followed.
func (q *Quantity) listCheckedPhasors() []computedPhasor {
	return slices.DeleteFunc(slices.Clone(q.computedPhasors), func(phasor computedPhasor) bool {
		return !slices.ContainsFunc(q.inputs[phasor.firstInput:phasor.endInput], func(part *input) bool { return !part.hasOtherPart() })
	})
}

// rotationCheck is the state of a computedPhasor during a scan.
type rotationCheck struct {
	computedPhasor
	table         *inputTable
	quantityIndex int
	trajectory    trajectory
}

func (c *rotationCheck) extendTrajectory(rows series.Rows, nextRowTime int64) {
	inputs := c.table.selectColumns(rows, c.quantityIndex)
	columns := make([][]float64, len(inputs))
	c.trajectory.addRows(rows.Times, inputs[c.firstInput:c.endInput], nextRowTime, func(values []float64) complex128 {
		for index := range columns { // The kernel of a constant takes its length from a column that can be outside the arguments.
			position := min(max(index-c.firstInput, 0), len(values)-1)
			columns[index] = values[position : position+1]
		}
		return complex(c.computeReal(columns)[0], c.computeImaginary(columns)[0])
	})
}

func (c *rotationCheck) checkLastRow(rows series.Rows, queues []*sampleQueue) error {
	q, row := c.table.quantities[c.quantityIndex], len(rows.Times)-1
	var use filterUse
	isInterpolated := false
	for _, input := range q.inputs[c.firstInput:c.endInput] {
		column := c.table.indexes[input.getColumnKey()]
		source := queues[column].findSample(rows.Times[row])
		use.addSample(source)
		isInterpolated = isInterpolated || source == nil && rows.Columns[column].Present[row]
	}
	if (use.isFiltered || isInterpolated) && c.trajectory.selectForm(rows.Times[row], use, false, cmplx.NaN(), cmplx.NaN()) == resampledNone &&
		q.hasInputs(c.table.selectColumns(rows, c.quantityIndex), row) {
		return invalidf("quantity %.64q computes the parts of a phasor that rotates too fast for rate; "+
			"pass two streams to rectangular() and compute with its result, or pass interpolation=previous", q.Stream.Name)
	}
	return nil
}
