package summary

import (
	"encoding/binary"
	"math"

	"github.com/phasordb/phasordb/internal/platform/wire"
)

// MinEncodedBytes is a lower bound on the size of an encoded Summary.
const MinEncodedBytes = 3

// The flags in the low bits of the encoded count.
const (
	flagNonFinite = 1 << iota // A NonFinite field is present.
	flagFloat32               // Min and Max have 4 bytes each.
	flagConstant              // Max equals Min and SquaredDeviation is 0; both are omitted.
	flagBits      = iota
)

// These bytes precede the count of conflicts and the digest, from format version 5. No encoded count starts with them.
const (
	conflictsPrefix = 0
	digestPrefix    = 1
)

// Append appends the encoding of s, which must not be empty. First is stored
// as a wrapping difference from previousTime.
func (s *Summary) Append(buffer []byte, previousTime int64) []byte {
	if s.Conflicts > 0 {
		buffer = binary.AppendUvarint(append(buffer, conflictsPrefix), s.Conflicts)
	}
	if s.TimeDigest != 0 {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, digestPrefix), uint64(s.TimeDigest))
	}
	header := s.Count << flagBits
	if s.NonFinite > 0 {
		header |= flagNonFinite
	}
	if float64(float32(s.Min)) == s.Min && float64(float32(s.Max)) == s.Max {
		header |= flagFloat32
	}
	if s.Min == s.Max {
		header |= flagConstant
	}
	buffer = binary.AppendUvarint(buffer, header)
	buffer = binary.AppendUvarint(buffer, uint64(s.First-previousTime))
	buffer = binary.AppendUvarint(buffer, uint64(s.Last-s.First))
	if s.Count > 1 {
		// Regular timestamps leave a difference of one byte.
		buffer = binary.AppendUvarint(buffer, s.MaxGap-s.computeMeanGap())
	}
	if s.NonFinite > 0 {
		buffer = binary.AppendUvarint(buffer, s.NonFinite)
	}
	if s.FiniteCount() == 0 {
		return buffer
	}
	buffer = appendFloat(appendFloat(buffer, s.Sum, 0), s.Min, header)
	if header&flagConstant == 0 {
		buffer = appendFloat(appendFloat(buffer, s.Max, header), s.SquaredDeviation, 0)
	}
	return buffer
}

// Read reads what Append wrote.
func Read(decoder *wire.Decoder, previousTime int64) Summary {
	var conflictCount uint64
	if decoder.SkipByte(conflictsPrefix) {
		conflictCount = decoder.ReadUvarint()
	}
	var digest TimeDigest
	if decoder.SkipByte(digestPrefix) {
		digest = TimeDigest(decoder.ReadUint64())
	}
	header := decoder.ReadUvarint()
	s := Summary{Conflicts: conflictCount, TimeDigest: digest, Count: header >> flagBits, First: previousTime + int64(decoder.ReadUvarint())}
	s.Last = s.First + int64(decoder.ReadUvarint())
	if s.Count > 1 {
		s.MaxGap = s.computeMeanGap() + decoder.ReadUvarint()
	}
	if header&flagNonFinite != 0 {
		s.NonFinite = decoder.ReadUvarint()
	}
	if s.Count == 0 || max(s.NonFinite, s.Conflicts) > s.Count || s.Last < s.First || uint64(s.Last-s.First) < s.Count-1 {
		decoder.Failf("summary is inconsistent: count=%d nonFinite=%d conflicts=%d first=%d last=%d",
			s.Count, s.NonFinite, s.Conflicts, s.First, s.Last)
	}
	if s.FiniteCount() == 0 {
		return s
	}
	s.Sum, s.Min = readFloat(decoder, 0), readFloat(decoder, header)
	s.Max = s.Min
	if header&flagConstant == 0 {
		s.Max, s.SquaredDeviation = readFloat(decoder, header), readFloat(decoder, 0)
	}
	return s
}

func (s *Summary) computeMeanGap() uint64 { return uint64(s.Last-s.First) / (s.Count - 1) }

func appendFloat(buffer []byte, value float64, flags uint64) []byte {
	if flags&flagFloat32 != 0 {
		return binary.LittleEndian.AppendUint32(buffer, math.Float32bits(float32(value)))
	}
	return binary.LittleEndian.AppendUint64(buffer, math.Float64bits(value))
}

func readFloat(decoder *wire.Decoder, flags uint64) float64 {
	if flags&flagFloat32 != 0 {
		return float64(math.Float32frombits(decoder.ReadUint32()))
	}
	return math.Float64frombits(decoder.ReadUint64())
}
