package series

// Conflict describes consecutive times of a stream at which runs have different values.
// It ends where the runs change, where a second passes without a difference, and at each whole hour.
type Conflict struct {
	// Interval extends from the first of those times to just after the last.
	Interval
	// Count is the number of those times. The runs agree at any other time of Interval.
	Count uint64
	// Runs has each run with a value at those times, in the order of preference. Queries return the first.
	Runs []RunID
}
