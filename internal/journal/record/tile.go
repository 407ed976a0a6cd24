package record

import "slices"

// A tile has at most maxTileColumns, and unless it has one column, at most maxTilePoints, which fit in the L2 cache.
const (
	maxTileColumns = 64
	maxTilePoints  = 16 << 10
)

// tile is adjacent columns of a uniform layout, decoded. Reading one column across all
// blocks would cost a cache miss for each block, which a tile pays once for all of its columns.
type tile struct {
	layoutID   uint64
	start, end int // The indexes of the columns.
	times      []int64
	values     []float64 // Column by column.
}

// getColumn returns the points of a column of layout. They are valid until the next call.
func (t *tile) getColumn(layout *Steps, index int) (times []int64, values []float64) {
	if t.layoutID != layout.id || len(t.times) != layout.frameCount {
		t.layoutID, t.start, t.end, t.times = layout.id, 0, 0, t.times[:0]
		for stepIndex := range layout.steps {
			t.times = append(t.times, layout.steps[stepIndex].block.Times...)
		}
	}
	if index < t.start || index >= t.end {
		t.decodeColumns(layout, index)
	}
	return t.times, t.values[(index-t.start)*layout.frameCount:][:layout.frameCount]
}

// decodeColumns decodes further columns after start only if the caller reads all columns in order.
func (t *tile) decodeColumns(layout *Steps, start int) {
	count := 1
	if start == t.end && layout.definedCount == layout.columnCount {
		count = min(max(maxTilePoints/layout.frameCount, 1), maxTileColumns, layout.columnCount-start)
	}
	t.start, t.end = start, start+count
	t.values = slices.Grow(t.values[:0], count*layout.frameCount)[:count*layout.frameCount]
	values := t.values
	for index := range layout.steps {
		block := &layout.steps[index].block
		block.DecodeColumns(values, layout.frameCount, t.start, t.end)
		values = values[len(block.Times):]
	}
}
