// Package model specifies what the clients of one stream may observe. It knows
// only their calls and the results, in the order in which they occurred.
//
// A retry is a new write. So until a write is acknowledged, it can take effect
// again, after a write of another producer or an unacknowledged one of its own.
package model

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
)

// TimeCount is the number of timestamps. It is small, so that writes often overwrite each other.
const TimeCount = 48

// AllTimes is the Mutation.Times of the deletion of a stream.
const AllTimes = 1<<TimeCount - 1

// never is the Moment of an event that has not occurred.
const never Moment = math.MaxInt

// Content is the value of a stream at each timestamp, or zero for no point.
type Content [TimeCount]uint32

// Mutation sets the timestamps in the bit set Times to Value, which is unique, or zero for a deletion.
type Mutation struct {
	Times uint64
	Value uint32
}

// Apply is the specification of a mutation.
func (c *Content) Apply(mutation Mutation) {
	for times := mutation.Times; times != 0; times &= times - 1 {
		c[bits.TrailingZeros64(times)] = mutation.Value
	}
}

// Moment orders the events of a Stream.
type Moment int

// Outcome is what a producer learns about a write.
type Outcome int

// The outcomes.
const (
	Acknowledged Outcome = iota
	MayBeStored
	NotStored
)

// Write is a mutation that a producer has submitted.
type Write struct {
	mutation                    Mutation
	producer                    int
	submittedAt, acknowledgedAt Moment
	// observedAt is the end of the first read that returned its value.
	observedAt  Moment
	isNotStored bool
}

// Stream is the history of a stream.
type Stream struct {
	clock  Moment
	writes []*Write // In the order of submission.
}

// NewStream returns the history of an empty stream.
func NewStream() *Stream {
	initial := &Write{mutation: Mutation{Times: AllTimes}, producer: -1}
	return &Stream{writes: []*Write{initial}}
}

func (s *Stream) advanceClock() Moment {
	s.clock++
	return s.clock
}

// SubmitWrite records the call of a write.
func (s *Stream) SubmitWrite(producer int, mutation Mutation) *Write {
	write := &Write{mutation: mutation, producer: producer, acknowledgedAt: never, observedAt: never}
	write.submittedAt = s.advanceClock()
	s.writes = append(s.writes, write)
	return write
}

// CompleteWrite records the result of a write. It fails if an earlier read contradicts that.
func (s *Stream) CompleteWrite(write *Write, outcome Outcome) error {
	if outcome == Acknowledged {
		write.acknowledgedAt = s.advanceClock()
	}
	write.isNotStored = outcome == NotStored
	if write.isNotStored && write.observedAt != never {
		return fmt.Errorf("the write of value=%d was reported as not stored, but a read has returned it", write.mutation.Value)
	}
	return nil
}

// BeginRead records the call of a read.
func (s *Stream) BeginRead() Moment { return s.advanceClock() }

// CompleteRead records the result of a read. It fails if no permitted order of the writes gives actual.
func (s *Stream) CompleteRead(startedAt Moment, actual Content) error {
	timesByValue := map[uint32]uint64{}
	for time, value := range actual {
		timesByValue[value] |= 1 << time
	}
	var explainedTimes uint64
	endedAt := s.advanceClock()
	for index, write := range s.writes {
		matchingTimes := timesByValue[write.mutation.Value] & write.mutation.Times
		if matchingTimes == 0 || write.isNotStored {
			continue
		}
		explainedTimes |= s.removeOverwritten(matchingTimes, index, startedAt, &actual)
		if write.mutation.Value != 0 {
			write.observedAt = min(write.observedAt, endedAt)
		}
	}
	if explainedTimes == AllTimes {
		return nil
	}
	time := bits.TrailingZeros64(^explainedTimes)
	return fmt.Errorf("time=%d has value=%d, which is overwritten or was never stored; the content is %v",
		time, actual[time], actual)
}

// removeOverwritten returns those of times at which a read can still see the write with the given index.
func (s *Stream) removeOverwritten(times uint64, index int, readStart Moment, actual *Content) uint64 {
	earlier := s.writes[index]
	for _, later := range s.writes[index+1:] {
		if times&later.mutation.Times == 0 {
			continue
		}
		isAcknowledged := later.acknowledgedAt < readStart
		isApplied := isAcknowledged || later.observedAt < readStart || actual.showsMutation(later.mutation)
		followsInTime := isApplied && earlier.acknowledgedAt < later.submittedAt
		followsInProducer := isAcknowledged && earlier.producer == later.producer
		if followsInTime || followsInProducer {
			times &^= later.mutation.Times
		}
	}
	return times
}

func (c *Content) showsMutation(mutation Mutation) bool {
	return mutation.Value != 0 && slices.Contains(c[:], mutation.Value)
}
