package quantity

import (
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

// EvaluatePoints returns what a Reader with series.BadStatusMask and tolerance would scan, if getPoints gave the stored points of each stream.
// It never waits for admission, and so suits thousands of small evaluations. hasUnpairedInputs says that the inputs overlap, but share no time.
func (q *Quantity) EvaluatePoints(getPoints func(series.StreamID) series.Points, tolerance time.Duration) (_ series.Points, hasUnpairedInputs bool) {
	rows, times := series.Rows{Columns: make([]series.Cells, len(q.inputs))}, make([][]int64, len(q.inputs))
	for index, read := range q.inputs {
		points := getPoints(read.stream.ID)
		times[index], rows.Columns[index] = points.Times, series.Cells{Values: points.Values, Present: slices.Repeat([]bool{true}, len(points.Times))}
		if read.hasStatus() && !slices.ContainsFunc(q.inputs, func(other *input) bool { return other.status.ID == read.stream.ID }) {
			excludeFlaggedCells(points.Times, &rows.Columns[index], getPoints(read.status.ID))
		}
	}
	if rows.Times = times[0]; slices.ContainsFunc(times[1:], func(other []int64) bool { return !slices.Equal(other, times[0]) }) {
		queue := newPairingQueue(len(q.inputs), tolerance)
		for index, cells := range rows.Columns {
			queue.addCells(index, times[index], cells, slices.Repeat([]bool{true}, len(times[index])))
		}
		var stored []series.Cells
		rows, stored = queue.takeRows(series.EndOfTime, math.MaxInt)
		paired := newAlignment(q, series.Interval{})
		paired.addRows(q, rows.Times, stored)
		hasUnpairedInputs = !paired.hasPoint && paired.hasOverlap(q)
	}
	result := series.Rows{Times: slices.Clone(rows.Times), Columns: make([]series.Cells, 1)}
	q.evaluateRows(rows.Columns, 0, len(rows.Times), &result.Columns[0])
	result = removeEmptyRows(result)
	return series.Points{Times: result.Times, Values: result.Columns[0].Values}, hasUnpairedInputs
}

// excludeFlaggedCells replaces cells.Values before it changes one.
func excludeFlaggedCells(times []int64, cells *series.Cells, words series.Points) {
	isCloned := false
	for index, word := range words.Values {
		if word == 0 || !series.IsFlagged(word, series.BadStatusMask) {
			continue
		}
		if row, exists := slices.BinarySearch(times, words.Times[index]); exists {
			if !isCloned {
				cells.Values, isCloned = slices.Clone(cells.Values), true
			}
			cells.Values[row], cells.Present[row] = math.NaN(), false
		}
	}
}
