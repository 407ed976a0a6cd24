package fencing

import (
	"encoding/base64"
	"encoding/binary"
	"math"
)

// RangeSet is a bitmap with a bit for each of 16,384 ranges. Higher indexes share those bits, so it can contain ranges that were not added.
// A larger one would exceed the 4 KiB that nginx allows for the headers of a reply.
type RangeSet [2048]byte

// AddRange adds rangeID to s.
func (s *RangeSet) AddRange(rangeID uint32) { s[rangeID/8%uint32(len(s))] |= 1 << (rangeID % 8) }

// HasRange reports whether s contains rangeID.
func (s *RangeSet) HasRange(rangeID uint32) bool {
	return s[rangeID/8%uint32(len(s))]&(1<<(rangeID%8)) != 0
}

func (s *RangeSet) intersectsSet(other *RangeSet) bool {
	for index, bits := range s {
		if bits&other[index] != 0 {
			return true
		}
	}
	return false
}

// Remainder is the part of a request that a refused attempt leaves to the next one.
type Remainder struct {
	Ranges RangeSet
	// StartTime is at most that of the request's marks in Ranges.
	StartTime uint64
	// MayBeStored is false if no attempt up to the refused one has stored or will store a mutation in Ranges.
	MayBeStored bool
}

// Encode returns text that needs no escaping in a URL query.
func (r *Remainder) Encode() string {
	encoded, _ := binary.Append(nil, binary.LittleEndian, r) // It fails only for a type without a fixed size.
	return base64.RawURLEncoding.EncodeToString(encoded)
}

// DecodeRemainder reverses Encode. It returns nil if text is malformed.
func DecodeRemainder(text string) *Remainder {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil
	}
	remainder := new(Remainder)
	if size, err := binary.Decode(encoded, binary.LittleEndian, remainder); err != nil || size != len(encoded) || remainder.StartTime > math.MaxInt64 {
		return nil
	}
	return remainder
}
