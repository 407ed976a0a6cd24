package source

import (
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/query/joinrule"
	"github.com/phasordb/phasordb/series"
)

func (i *joinInput) getHead() joinrule.Head {
	switch unread := i.getUnreadTimes(); len(unread) {
	case 0:
		return joinrule.Head{First: series.EndOfTime, Second: series.EndOfTime}
	case 1:
		return joinrule.Head{First: unread[0], Second: series.EndOfTime}
	default:
		return joinrule.Head{First: unread[0], Second: unread[1]}
	}
}

// appendAlignedRows copies whole columns, if the next rowCount times of all streams are equal.
func (j *joiner) appendAlignedRows(rowCount int) bool {
	var times []int64
	for _, input := range j.inputs {
		unread := input.getUnreadTimes()
		if len(unread) < rowCount || times != nil && !slices.Equal(times, unread[:rowCount]) {
			return false
		}
		times = unread[:rowCount]
	}
	j.rows.Times = append(j.rows.Times, times...)
	present := slices.Repeat([]bool{true}, rowCount)
	for index := range j.inputs {
		input, cells := &j.inputs[index], &j.rows.Columns[index]
		cells.Values, cells.Present = append(cells.Values, input.points.Values[input.next:][:rowCount]...), append(cells.Present, present...)
		input.next += rowCount
	}
	return true
}

func appendAbsentCells(cells series.Cells, count int) series.Cells {
	for range count {
		cells.Values = append(cells.Values, math.NaN())
	}
	cells.Present = append(cells.Present, make([]bool, count)...)
	return cells
}

func (j *joiner) appendRows(rowCount int) {
	rowTime := series.EndOfTime
	for index := range j.rule.Heads {
		j.rows.Columns[index] = appendAbsentCells(j.rows.Columns[index], rowCount)
		j.rule.Heads[index] = j.inputs[index].getHead()
		rowTime = min(rowTime, j.rule.Heads[index].First)
	}
	for range rowCount {
		rowIndex, rowEnd := len(j.rows.Times), rowTime+1
		j.rows.Times = append(j.rows.Times, rowTime)
		if j.rule.Tolerance > 0 {
			rowEnd = j.rule.FindRowEnd(rowTime)
		}
		rowTime = series.EndOfTime
		for index, head := range j.rule.Heads {
			if head.First < rowEnd {
				input, cells := &j.inputs[index], &j.rows.Columns[index]
				cells.Values[rowIndex], cells.Present[rowIndex] = input.points.Values[input.next], true
				input.next++
				head = input.getHead()
				j.rule.Heads[index] = head
			}
			rowTime = min(rowTime, head.First)
		}
	}
}
