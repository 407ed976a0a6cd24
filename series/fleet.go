package series

import "time"

// Event is a set of excursions that overlap in time, directly or through others.
type Event struct {
	// Interval starts at the first point of its excursions, and ends 1 ns after the last.
	Interval
	Streams []EventStream
}

// EventStream is the part of one stream in an Event. Its Excursion combines all that the stream has in the event.
type EventStream struct {
	Stream Stream
	Excursion
	// Nominal is the value of which the threshold was a fraction, or 1.
	Nominal float64
	// Depth is the distance of Extreme from Nominal, as a fraction of that. With an absolute threshold, it is
	// the distance from the threshold, as a fraction of that unless it is 0.
	Depth float64
}

// Base is the value of each stream of which a threshold is a fraction.
type Base int

// The bases.
const (
	BaseOne        Base = iota // The threshold is absolute.
	BaseNominalTag             // The tag "nominal".
	BaseMedian                 // The median level in the interval.
)

// EventSearch describes a search for events.
type EventSearch struct {
	Threshold Threshold
	Base      Base
	// OrdersByOnset orders the streams of an event by their first points, instead of from the deepest.
	OrdersByOnset bool
}

// Aggregate summarizes the finite values of several streams at one time, or in one window.
//
// The statistics of angles are taken along the shortest arc that contains them all. Min and Max are its ends, so Min can exceed Max.
type Aggregate struct {
	Time  int64
	Count uint64
	// The Median of a window is that of the means of its streams.
	Min, Mean, Median, Max float64
	// Spread is the distance from Min to Max.
	Spread float64
}

// QualityState is the main problem of a stream.
type QualityState string

// The states.
const (
	QualityStopped   QualityState = "stopped"
	QualityGaps      QualityState = "gaps"
	QualityFlagged   QualityState = "flagged"
	QualityNonFinite QualityState = "non_finite"
)

// QualityCheck describes a search for streams with problems.
type QualityCheck struct {
	// Rate is the expected number of points per second. With 0, each stream has it in its tag "rate".
	Rate float64
	// StoppedAfter is the time without a point, at the end of the interval, from which a stream
	// has stopped. With 0, it is 10 sample periods, and at least 5 s.
	StoppedAfter time.Duration
}

// QualityReport describes a stream that has a problem in an interval.
type QualityReport struct {
	Stream Stream
	State  QualityState
	// LastTime is that of the last point before the end of the interval, or nil.
	LastTime *int64
	// CompletenessReport lists no gaps. It is zero if the rate of the stream is unknown.
	CompletenessReport
	// LostFraction is the part of the expected points that is missing, flagged or not finite.
	LostFraction float64
}
