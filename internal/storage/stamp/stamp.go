// Package stamp defines the logical time of changes. See journal/decisions/subscriptions.md.
//
// Invariant: the stamps of one range never decrease, through any change of its owner and
// with any clocks. Clocks affect only how close the stamps of different nodes are.
package stamp

import (
	"cmp"
	"math"

	"github.com/phasordb/phasordb/internal/pb"
)

// Stamp is a moment on the owner of a range. The zero value precedes all others.
type Stamp struct {
	// EpochSum is the sum of the epochs of all ranges in the owner's view of the cluster. Every
	// transfer and every restore raises it, so a later owner of a range always has a higher one.
	EpochSum uint64
	// Time is about the owner's Unix time in nanoseconds. It rises with each stamp of that owner.
	Time int64
}

// End follows every stamp of a node.
var End = Stamp{EpochSum: math.MaxUint64}

// Compare orders by EpochSum, and then by Time.
func Compare(a, b Stamp) int {
	return cmp.Or(cmp.Compare(a.EpochSum, b.EpochSum), cmp.Compare(a.Time, b.Time))
}

// Min returns the earlier of two stamps.
func Min(a, b Stamp) Stamp {
	if a.Before(b) {
		return a
	}
	return b
}

// Max returns the later of two stamps.
func Max(a, b Stamp) Stamp {
	if a.Before(b) {
		return b
	}
	return a
}

// Before reports whether s precedes other.
func (s Stamp) Before(other Stamp) bool { return Compare(s, other) < 0 }

// IsZero reports whether s is the zero value.
func (s Stamp) IsZero() bool { return s == Stamp{} }

// FromMessage converts message, which may be nil.
func FromMessage(message *pb.Stamp) Stamp {
	return Stamp{EpochSum: message.GetEpochSum(), Time: message.GetTime()}
}

// ToMessage returns nil for the zero value.
func (s Stamp) ToMessage() *pb.Stamp {
	if s.IsZero() {
		return nil
	}
	return &pb.Stamp{EpochSum: s.EpochSum, Time: s.Time}
}
