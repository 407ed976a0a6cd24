package quantity

import (
	"math"

	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// unwrapCall is one call of unwrap(). Resampled rows can be several turns apart, so it then counts the turns
// from a reference: its argument at the stored times, which is unwrapped first and resampled afterwards.
type unwrapCall struct {
	computeArgument kernel[float64]
	quantity        *Quantity
	// index is that in quantity.unwrapCalls. The argument reads the inputs [firstInput, endInput).
	index, firstInput, endInput int
	stored, resampled           *unwrapper
	// pending has one row: the latest sample of each input that the reference has not used.
	pending []series.Cells
	// turnOffset is the number of turns by which the reference exceeds the result, or NaN if that is unknown.
	turnOffset float64
}

func buildUnwrap(arguments []term) (term, error) {
	operand := arguments[0]
	fullTurn, err := requireAngle(operand)
	call := &unwrapCall{computeArgument: operand.computeReals, stored: newUnwrapper(fullTurn), resampled: newUnwrapper(fullTurn), turnOffset: math.NaN()}
	return term{unit: operand.unit, isUnwrapped: true, unwrapCall: call, computeReals: call.newKernel()}, err
}

// addUnwrapCall records a call whose argument has added the inputs from the index firstInput.
func (q *Quantity) addUnwrapCall(call *unwrapCall, firstInput int) {
	call.quantity, call.index, call.firstInput, call.endInput = q, len(q.unwrapCalls), firstInput, len(q.inputs)
	q.unwrapCalls = append(q.unwrapCalls, call)
}

// hasNestedUnwrap reports whether one input belongs to the arguments of two calls of unwrap().
func (q *Quantity) hasNestedUnwrap() bool {
	for index := 1; index < len(q.unwrapCalls); index++ {
		if q.unwrapCalls[index].firstInput < q.unwrapCalls[index-1].endInput {
			return true
		}
	}
	return false
}

// newKernel returns the kernel of the call. With resampling, the columns of the references follow those of the inputs.
func (c *unwrapCall) newKernel() kernel[float64] {
	getReferences := func(columns [][]float64) []float64 { return columns[len(c.quantity.inputs)+c.index] }
	computeStored := mapKernel(c.computeArgument, c.stored.unwrapAngle)
	computeResampled := combineKernels(c.computeArgument, getReferences, c.unwrapResampled)
	return func(columns [][]float64) []float64 {
		if len(columns) == len(c.quantity.inputs) {
			return computeStored(columns)
		}
		return computeResampled(columns)
	}
}

// unwrapResampled adds whole turns to value, so that it follows reference. If that is NaN, it follows the previous result.
func (c *unwrapCall) unwrapResampled(value, reference float64) float64 {
	if !summary.IsFinite(value) {
		return value
	}
	offset := math.Round((reference - c.resampled.unwrapAngle(value)) / c.resampled.fullTurn)
	if lostTurns := offset - c.turnOffset; math.IsNaN(lostTurns) {
		c.turnOffset = offset
	} else {
		c.resampled.turnCount += lostTurns
	}
	return value + c.resampled.turnCount*c.resampled.fullTurn
}

// computeReference takes the stored columns of the quantity's inputs. Their times can differ,
// so the result has a value in each row by which every input of the argument has had a new sample.
func (c *unwrapCall) computeReference(inputs []series.Cells) series.Cells {
	if c.pending == nil {
		for range inputs {
			c.pending = append(c.pending, series.Cells{Values: []float64{math.NaN()}, Present: []bool{true}})
		}
		c.clearPending()
	}
	columns := make([][]float64, len(inputs))
	for index, cells := range c.pending {
		columns[index] = cells.Values
	}
	reference := series.Cells{Values: make([]float64, len(inputs[0].Values)), Present: make([]bool, len(inputs[0].Values))}
	for row := range reference.Values {
		for index := c.firstInput; index < c.endInput; index++ {
			if inputs[index].Present[row] {
				c.pending[index].Values[0], c.pending[index].Present[0] = inputs[index].Values[row], true
			}
		}
		if c.quantity.hasInputs(c.pending, 0) {
			reference.Values[row] = c.stored.unwrapAngle(c.computeArgument(columns)[0])
			reference.Present[row] = summary.IsFinite(reference.Values[row])
			c.clearPending()
		}
	}
	return reference
}

func (c *unwrapCall) clearPending() {
	for _, cells := range c.pending[c.firstInput:c.endInput] {
		cells.Values[0], cells.Present[0] = math.NaN(), false
	}
}
