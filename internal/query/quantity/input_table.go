package quantity

import (
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// inputTable describes the join of the streams that quantities read.
type inputTable struct {
	quantities []*Quantity
	// ids and inputs have one element for each column. The input of a column that is only a status is nil.
	ids      []series.StreamID
	inputs   []*input
	indexes  map[columnKey]int
	isStatus map[series.StreamID]bool
	// alignments has one element for each quantity.
	alignments []alignment

	// The remaining fields are set by addDerivedColumns. Derived columns follow those of ids: first those of pairs, then the references.
	pairs         []*rectangularPair
	pairsByColumn map[int]*rectangularPair
	// referenceColumns has the column of the reference of each call of unwrap().
	referenceColumns map[*unwrapCall]int
}

// columnKey gives a stream one column for each unit that expressions state for it, because that affects its resampling.
// A column from which samples are excluded is also separate from one that keeps them, as is one for each phasor of which it is a part.
type columnKey struct {
	id          series.StreamID
	fullTurn    float64
	isFiltered  bool
	otherPart   series.StreamID
	isImaginary bool
}

func (i *input) getColumnKey() columnKey {
	return columnKey{i.stream.ID, i.fullTurn, i.hasStatus() && i.status.ID != i.stream.ID, i.otherPart.ID, i.isImaginary}
}

// alignment records how the points of the inputs of one quantity were paired.
type alignment struct {
	hasPoint      bool
	unpairedCount uint64
	// extents has one element for each input. It is complete only without hasPoint.
	extents []series.Interval
}

func newInputTable(quantities []*Quantity) *inputTable {
	t := &inputTable{quantities: quantities, indexes: map[columnKey]int{}, isStatus: map[series.StreamID]bool{}}
	for _, q := range quantities {
		for _, input := range q.inputs {
			index := t.addColumn(input.getColumnKey())
			t.inputs[index] = input
			if input.hasStatus() {
				t.addColumn(columnKey{id: input.status.ID})
				t.isStatus[input.status.ID] = true
			}
		}
		extents := slices.Repeat([]series.Interval{{Start: series.EndOfTime, End: series.MinTime}}, len(q.inputs))
		t.alignments = append(t.alignments, alignment{extents: extents})
	}
	return t
}

// addDerivedColumns adds the columns that resampling computes from the stored rows.
func (t *inputTable) addDerivedColumns(resampling *Resampling) {
	t.pairsByColumn, t.referenceColumns = map[int]*rectangularPair{}, map[*unwrapCall]int{}
	for _, q := range t.quantities {
		for _, input := range q.inputs {
			if !resampling.HoldsPrevious {
				t.addPair(input)
			}
		}
	}
	column := len(t.ids)
	for _, pair := range t.pairs {
		pair.magnitudeColumn = column
		column += 2
	}
	for _, q := range t.quantities {
		for _, call := range q.unwrapCalls {
			t.referenceColumns[call] = column
			column++
		}
	}
}

// selectReferences returns the column of each call of unwrap() in a quantity, or nil without resampling.
func (t *inputTable) selectReferences(rows series.Rows, quantityIndex int) (columns []series.Cells) {
	for _, call := range t.quantities[quantityIndex].unwrapCalls {
		if column, exists := t.referenceColumns[call]; exists {
			columns = append(columns, rows.Columns[column])
		}
	}
	return columns
}

func (t *inputTable) addColumn(key columnKey) (index int) {
	if _, exists := t.indexes[key]; !exists {
		t.indexes[key] = len(t.ids)
		t.ids, t.inputs = append(t.ids, key.id), append(t.inputs, nil)
	}
	return t.indexes[key]
}

// selectColumns returns the column of each input of a quantity.
func (t *inputTable) selectColumns(rows series.Rows, quantityIndex int) (columns []series.Cells) {
	for _, input := range t.quantities[quantityIndex].inputs {
		columns = append(columns, rows.Columns[t.indexes[input.getColumnKey()]])
	}
	return columns
}

func (t *inputTable) recordAlignment(rows series.Rows) {
	for index, q := range t.quantities {
		if q.HasSeveralStreams() {
			t.alignments[index].addRows(q, rows.Times, t.selectColumns(rows, index))
		}
	}
}

// addRows takes the columns of the inputs of q, before any sample is excluded.
func (a *alignment) addRows(q *Quantity, times []int64, columns []series.Cells) {
	for row, rowTime := range times {
		if q.hasInputs(columns, row) {
			a.hasPoint = true
			continue
		}
		hasAnyInput := false
		for index, cells := range columns {
			if cells.Present[row] {
				hasAnyInput = true
				a.extents[index] = series.Interval{Start: min(a.extents[index].Start, rowTime), End: rowTime + 1}
			}
		}
		if hasAnyInput {
			a.unpairedCount++
		}
	}
}

// checkAlignment ends a scan. It returns an error if a quantity has no point although its inputs cover a common interval.
func (t *inputTable) checkAlignment() error {
	for index, q := range t.quantities {
		recorded := t.alignments[index]
		q.unpairedCount = recorded.unpairedCount
		if !recorded.hasPoint && recorded.hasOverlap(q) {
			return invalidf("the streams of quantity %.64q have no time in common; pass a larger tolerance, or resample them with rate", q.Stream.Name)
		}
	}
	return nil
}

// hasOverlap reports whether q would have a point if each input had one at every time of its extent.
func (a *alignment) hasOverlap(q *Quantity) bool {
	columns := make([]series.Cells, len(a.extents))
	return slices.ContainsFunc(a.extents, func(candidate series.Interval) bool {
		for index, extent := range a.extents {
			columns[index].Present = append(columns[index].Present[:0], extent.Start <= candidate.Start && candidate.Start < extent.End)
		}
		return q.hasInputs(columns, 0)
	})
}

// recordOmittedRows ends a scan with resampling. queues has one element for each column.
func (t *inputTable) recordOmittedRows(queues []*sampleQueue) {
	for _, q := range t.quantities {
		q.uncertainCount, q.rotatingCount = 0, 0
		for _, input := range q.inputs {
			queue := queues[t.indexes[input.getColumnKey()]]
			q.uncertainCount += queue.omittedCount
			q.rotatingCount += queue.rotatingCount
		}
	}
}

// HasSeveralStreams reports whether a scan of q can leave points unpaired.
func (q *Quantity) HasSeveralStreams() bool {
	return slices.ContainsFunc(q.inputs, func(other *input) bool { return other.stream.ID != q.inputs[0].stream.ID })
}

// ListWarnings reports the points that the last complete scan of q could not use.
func (q *Quantity) ListWarnings() (warnings []series.Warning) {
	if q.uncertainCount > 0 {
		message := fmt.Sprintf("%.64q omits %d resampled values near lost or flagged frames that cannot be estimated; "+
			"interpolation=previous or a query without rate has no filter", q.Stream.Name, q.uncertainCount)
		warnings = append(warnings, series.Warning{Code: series.WarningLostFrames, Name: q.Stream.Name, Count: q.uncertainCount, Message: message})
	}
	if q.rotatingCount > 0 {
		message := fmt.Sprintf("%.64q omits %d resampled values of a phasor that rotates too fast for its parts to be resampled, where it passes near zero, "+
			"has lost frames or a surge near a gap, or its parts have no times in common; use a higher rate or interpolation=previous", q.Stream.Name, q.rotatingCount)
		warnings = append(warnings, series.Warning{Code: series.WarningRotatingPhasor, Name: q.Stream.Name, Count: q.rotatingCount, Message: message})
	}
	if len(warnings) > 0 || q.unpairedCount == 0 {
		return warnings
	}
	message := fmt.Sprintf("%.64q omits %d times at which only some of its streams have a point; "+
		"if their timestamps differ, pass a larger tolerance, or resample them with rate", q.Stream.Name, q.unpairedCount)
	return []series.Warning{{Code: series.WarningUnpairedPoints, Name: q.Stream.Name, Count: q.unpairedCount, Message: message}}
}
