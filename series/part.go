package series

// Part is a part of the result of a query on several streams.
type Part[T any] struct {
	// StreamIndex is the index of the stream in the argument of the query.
	StreamIndex int
	Data        T
	// Warnings is set only by a scan that applies status words.
	Warnings []Warning
}
