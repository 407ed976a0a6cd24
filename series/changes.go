package series

// ChangeKind is the type of a Change.
type ChangeKind int

// The kinds of changes.
const (
	PointsWritten ChangeKind = iota
	IntervalDeleted
	StreamDeleted
)

// Change is one mutation of each of Streams.
type Change struct {
	Kind ChangeKind
	// Streams have no tags. A deleted one can lack its name. Changes share this slice, so it must not be modified.
	Streams []Stream
	// With PointsWritten, Values[frame*len(Streams)+column] is the value of Streams[column] at Times[frame].
	// Times is in the order of the writes, so the later of two equal times wins.
	Times  []int64
	Values []float64
	// Interval is what a deletion removes. It is AllTime with StreamDeleted.
	Interval Interval
}

// ChangeBatch is consecutive changes of a subscription.
type ChangeBatch struct {
	Changes []Change
	// Cursor resumes the subscription for a caller that has applied Changes and all earlier ones.
	Cursor string
}
