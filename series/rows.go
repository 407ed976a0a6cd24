package series

// Rows is a part of a table whose rows are in time order.
type Rows struct {
	Times   []int64
	Columns []Cells
}

// Cells is one column of Rows.
type Cells struct {
	// Values has one element for each row. An absent cell is NaN.
	Values []float64
	// Present is nil if no cell is absent. It distinguishes absent cells from stored NaNs.
	Present []bool
}

// IsPresent reports whether the column has a value in row.
func (c Cells) IsPresent(row int) bool { return c.Present == nil || c.Present[row] }

// Batch has the rows of several streams, one stream after another. The rows of each are in time order, and no cell is absent.
type Batch struct {
	Rows
	Segments []Segment
}

// Segment is the rows of one stream in a Batch. They start at the end of the previous segment.
type Segment struct {
	StreamIndex int
	End         int
	// RepeatsTimes says that the rows have the times of the previous segment. Their own elements of Times are then undefined.
	RepeatsTimes bool
}

// ExtendSegments returns segments in which the further rows up to end belong to the stream with streamIndex.
func ExtendSegments(segments []Segment, streamIndex, end int) []Segment {
	if last := len(segments) - 1; last >= 0 && segments[last].StreamIndex == streamIndex {
		segments = segments[:last]
	}
	return append(segments, Segment{StreamIndex: streamIndex, End: end})
}

// ToRows returns p as one column. It shares memory with p.
func (p Points) ToRows() Rows { return Rows{Times: p.Times, Columns: []Cells{{Values: p.Values}}} }
