package batch

import "slices"

// Matrix is a sequence of blocks of one frame each, with the same columns. It
// reads a column across them in one loop. The zero value is empty.
type Matrix struct {
	times       []int64
	rows        [][]byte
	columnCount int
}

// Add appends block and aliases its values, unless it is packed or has several frames.
func (m *Matrix) Add(block *Block) {
	if len(block.Times) == 1 && block.format != formatPacked {
		m.times, m.rows, m.columnCount = append(m.times, block.Times[0]), append(m.rows, block.values), block.columnCount
	}
}

// FrameCount returns the number of blocks.
func (m *Matrix) FrameCount() int { return len(m.rows) }

// AppendColumn appends the points of one column.
func (m *Matrix) AppendColumn(times []int64, values []float64, column int) ([]int64, []float64) {
	start := len(values)
	values = slices.Grow(values, len(m.rows))[:start+len(m.rows)]
	appended, float32RowBytes := values[start:][:len(m.rows)], 4*m.columnCount
	for frame, row := range m.rows {
		appended[frame] = getValue(row, column, len(row) == float32RowBytes)
	}
	return append(times, m.times...), values
}
