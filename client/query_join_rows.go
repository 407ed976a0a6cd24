package client

import (
	"math"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// joinHead is the times of the next two points of a stream. Those that do not exist are series.EndOfTime.
type joinHead struct{ first, second int64 }

func (i *joinInput) getHead() joinHead {
	switch unread := i.getUnreadTimes(); len(unread) {
	case 0:
		return joinHead{series.EndOfTime, series.EndOfTime}
	case 1:
		return joinHead{unread[0], series.EndOfTime}
	default:
		return joinHead{unread[0], unread[1]}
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
	for index := range j.heads {
		j.rows.Columns[index] = appendAbsentCells(j.rows.Columns[index], rowCount)
		j.heads[index] = j.inputs[index].getHead()
		rowTime = min(rowTime, j.heads[index].first)
	}
	for range rowCount {
		rowIndex, rowEnd := len(j.rows.Times), rowTime+1
		j.rows.Times = append(j.rows.Times, rowTime)
		if j.tolerance > 0 {
			rowEnd = j.findRowEnd(rowTime)
		}
		rowTime = series.EndOfTime
		for index, head := range j.heads {
			if head.first < rowEnd {
				input, cells := &j.inputs[index], &j.rows.Columns[index]
				cells.Values[rowIndex], cells.Present[rowIndex] = input.points.Values[input.next], true
				input.next++
				head = input.getHead()
				j.heads[index] = head
			}
			rowTime = min(rowTime, head.first)
		}
	}
}

// findRowEnd returns the exclusive end of the row that starts at rowTime. The
// row must end between the two times of findConflict, and does so at the largest
// distance between consecutive points, or the last of several equal ones.
func (j *joiner) findRowEnd(rowTime int64) int64 {
	earlier, later := j.findConflict(rowTime)
	if later == series.EndOfTime {
		return later
	}
	j.times = j.times[:0]
	last := earlier
	for _, head := range j.heads {
		if head.first > earlier && head.first < later {
			j.times = append(j.times, head.first)
			last = max(last, head.first)
		}
	}
	if uint64(later-last) >= uint64(last-earlier) { // The last distance is the largest, so no sort is needed.
		return later
	}
	j.times = append(j.times, later)
	slices.Sort(j.times)
	rowEnd, previous, maxDistance := later, earlier, uint64(0)
	for _, current := range j.times {
		if distance := uint64(current - previous); distance >= maxDistance {
			rowEnd, maxDistance = current, distance
		}
		previous = current
	}
	return rowEnd
}

// findConflict returns the time of the first point that cannot be in the row at
// rowTime, and that of the last earlier point with which it cannot share a row:
// one of the same stream, or beyond the tolerance. If all remaining points fit
// in the row, later is series.EndOfTime.
func (j *joiner) findConflict(rowTime int64) (earlier, later int64) {
	earlier, later = rowTime, series.EndOfTime
	for _, head := range j.heads {
		if uint64(head.first-rowTime) > j.tolerance {
			later = min(later, head.first)
		} else {
			later = min(later, head.second)
		}
	}
	for _, head := range j.heads {
		if head.first < later && (head.second == later || uint64(later-head.first) > j.tolerance) {
			earlier = max(earlier, head.first)
		}
	}
	return earlier, later
}
