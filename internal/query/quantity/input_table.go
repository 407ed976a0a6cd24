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
	// pairing is the last scan of the table, if that has a Tolerance.
	pairing *pairedScan
}

// columnKey separates a column from which samples are excluded from one of the same stream that keeps them.
type columnKey struct {
	id         series.StreamID
	isFiltered bool
}

func (i *input) getColumnKey() columnKey {
	return columnKey{i.stream.ID, i.hasStatus() && i.status.ID != i.stream.ID}
}

// alignment records how the points of the inputs of one quantity were paired.
type alignment struct {
	hasPoint bool
	// unpairedCount covers countedInterval, which lacks the margins of a resampling.
	unpairedCount   uint64
	countedInterval series.Interval
	// extents has one element for each input. It is complete only without hasPoint.
	extents []series.Interval
}

func newAlignment(q *Quantity, countedInterval series.Interval) alignment {
	extents := slices.Repeat([]series.Interval{{Start: series.EndOfTime, End: series.MinTime}}, len(q.inputs))
	return alignment{countedInterval: countedInterval, extents: extents}
}

func newInputTable(quantities []*Quantity, countedInterval series.Interval) *inputTable {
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
		t.alignments = append(t.alignments, newAlignment(q, countedInterval))
	}
	return t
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
		if hasAnyInput && rowTime >= a.countedInterval.Start && rowTime < a.countedInterval.End {
			a.unpairedCount++
		}
	}
}

// checkAlignment ends a scan. It returns an error if a quantity has no point although its inputs cover a common interval.
func (t *inputTable) checkAlignment() error {
	for index, q := range t.quantities {
		recorded := t.alignments[index]
		if q.HasSeveralStreams() { // A stored stream has no state, so its parts can be scanned concurrently.
			q.unpairedCount = recorded.unpairedCount
		}
		if !recorded.hasPoint && recorded.hasOverlap(q) {
			return invalidf("the streams of quantity %.64q have no time in common; pass a tolerance that pairs their samples", q.Stream.Name)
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

// HasSeveralStreams reports whether a scan of q can leave points unpaired.
func (q *Quantity) HasSeveralStreams() bool {
	return slices.ContainsFunc(q.inputs, func(other *input) bool { return other.stream.ID != q.inputs[0].stream.ID })
}

// ListWarnings reports the points that the last complete scan of q could not use.
func (q *Quantity) ListWarnings() []series.Warning {
	return Omissions{q.unpairedCount, q.unfilteredCount}.ListWarnings(q.Stream.Name)
}

// Omissions counts the rows that scans of one quantity have omitted.
type Omissions struct{ unpairedCount, unfilteredCount uint64 }

// Add adds the counts of the last complete scan of q.
func (o *Omissions) Add(q *Quantity) {
	o.unpairedCount, o.unfilteredCount = o.unpairedCount+q.unpairedCount, o.unfilteredCount+q.unfilteredCount
}

// ListWarnings describes o for the quantity called name.
func (o Omissions) ListWarnings(name string) (warnings []series.Warning) {
	if o.unfilteredCount > 0 {
		message := fmt.Sprintf("%.64q omits %d rows, because interpolation=lowpass needs regular samples, at least as fast as rate, for %d periods on each side; "+
			"interpolation=mean does not", name, o.unfilteredCount, filterRadius)
		warnings = append(warnings, series.Warning{Code: series.WarningLostFrames, Name: name, Count: o.unfilteredCount, Message: message})
	}
	if o.unpairedCount > 0 {
		message := fmt.Sprintf("%.64q omits %d times at which only some of its streams have a point; "+
			"if their timestamps differ, pass a larger tolerance", name, o.unpairedCount)
		warnings = append(warnings, series.Warning{Code: series.WarningUnpairedPoints, Name: name, Count: o.unpairedCount, Message: message})
	}
	return warnings
}

// CountInputStreams returns the number of distinct streams that quantities read, apart from their status streams.
func CountInputStreams(quantities []*Quantity) int {
	isInput := map[series.StreamID]bool{}
	for _, q := range quantities {
		for _, input := range q.inputs {
			isInput[input.stream.ID] = true
		}
	}
	return len(isInput)
}
