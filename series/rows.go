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
