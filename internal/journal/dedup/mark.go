// Package dedup records which mutations of each producer a range has, so that one that is sent again takes effect only once.
//
// A producer numbers its mutations, and a range receives them in that order. A mark is the last mutation of one producer in
// one range, so the range has a mutation if and only if the mark has reached it. A producer is a Writer or an HTTP client.
//
// Invariant: a mutation that the range has is never reported as NotStored. Once its mark may have been evicted, it is Unknown.
package dedup

import (
	"cmp"
	"math"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// MaxRequestNumber is the highest valid number of an HTTP request.
const MaxRequestNumber = math.MaxInt64

// Mark identifies a mutation.
type Mark struct {
	// Number is that of the mutation for a Writer, and that of the request for an HTTP client.
	Producer, Number uint64
	// Index and Digest are those of a pb.RequestMark. Both are 0 for a Writer.
	Index, Digest uint32
	// Position orders the evictions of a Table, and is not before that of a Writer's mutation.
	// In the argument of a lookup, it is before all transmissions of a Writer's mutation.
	Position cluster.Position
}

// MakeRequestMark converts message.
func MakeRequestMark(message *pb.RequestMark) Mark {
	return Mark{Producer: message.Producer, Number: message.Number, Index: message.Index, Digest: message.Digest}
}

// IsRequest reports whether the producer is an HTTP client.
func (m Mark) IsRequest() bool { return m.Index != 0 }

func (m Mark) hasSingleRequest() bool { return m.IsRequest() && m.Digest == 0 }

// Outcome is what marks say about a mutation.
type Outcome int

// The values of Outcome. Only a mutation that is NotStored may be journaled.
const (
	NotStored Outcome = iota
	Stored
	Unknown
)

// FindOutcome requires that m is the newest mark of the producer of mutation.
func (m Mark) FindOutcome(mutation Mark) Outcome {
	isSameRequest := m.hasSingleRequest() && mutation.hasSingleRequest() || (m.Number == mutation.Number && m.Digest == mutation.Digest)
	switch {
	case isSameRequest && m.Index >= mutation.Index:
		return Stored
	case isSameRequest, m.Number < mutation.Number:
		return NotStored
	case m.IsRequest():
		return Unknown // The client may have given up the earlier request, so the range need not have it.
	default:
		return Stored
	}
}

// Combine returns the mark that covers m and other, which have one producer.
func (m Mark) Combine(other Mark) Mark {
	if m.hasSingleRequest() && other.hasSingleRequest() {
		m.Number, other.Number = max(m.Number, other.Number), max(m.Number, other.Number)
	}
	if cmp.Or(cmp.Compare(m.Number, other.Number), cmp.Compare(m.Index, other.Index), comparePositions(m.Position, other.Position)) < 0 {
		return other
	}
	return m
}

// compareProducers puts Writers before HTTP clients, whose IDs are independent.
func compareProducers(a, b Mark) int {
	return cmp.Or(cmp.Compare(min(a.Index, 1), min(b.Index, 1)), cmp.Compare(a.Producer, b.Producer))
}

func comparePositions(a, b cluster.Position) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Sequence, b.Sequence))
}

func selectLater(a, b cluster.Position) cluster.Position {
	if a.Before(b) {
		return b
	}
	return a
}
