package series

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"time"
)

// RunID identifies a run: points that one producer wrote, with at most one value for each stream and time.
// A point of one run never replaces a point of another. Queries prefer the value of the lowest RunID.
// The zero value denotes an ordinary write.
//
// It consists of a signed creation time in Unix nanoseconds and a random number, both big-endian.
type RunID [16]byte

// MakeRunID returns the RunID of a time in Unix nanoseconds and a random nonce. A creationTime
// below 1 counts as 1, so the result is nonzero.
func MakeRunID(creationTime int64, nonce uint64) (id RunID) {
	binary.BigEndian.PutUint64(id[:8], uint64(max(creationTime, 1)))
	binary.BigEndian.PutUint64(id[8:], nonce)
	return id
}

// ParseRunID is the inverse of RunID.String.
func ParseRunID(text string) (id RunID, _ error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(id) {
		return id, Errorf(CodeInvalid, "run ID is %q, expected %d hexadecimal digits", text, 2*len(id))
	}
	return RunID(decoded), nil
}

// MakePreference returns the ID for a copy of id that ranks before lowest, and before all runs that are no such copies.
// Its creation time is negative, so a later preference ranks first.
func (id RunID) MakePreference(now time.Time, lowest RunID) RunID {
	binary.BigEndian.PutUint64(id[:8], uint64(min(-now.UnixNano(), lowest.CreationTime()-1, -1)))
	return id
}

// IsPreference reports whether id is a result of MakePreference. It shares its last 8 bytes with the copied run.
func (id RunID) IsPreference() bool { return id.CreationTime() < 0 }

// String returns 32 hexadecimal digits.
func (id RunID) String() string { return hex.EncodeToString(id[:]) }

// IsZero reports whether id denotes an ordinary write.
func (id RunID) IsZero() bool { return id == RunID{} }

// Compare returns -1, 0 or 1 if id is lower than, equal to or higher than other.
func (id RunID) Compare(other RunID) int {
	if first, second := id.CreationTime(), other.CreationTime(); first != second {
		return cmp.Compare(first, second)
	}
	return cmp.Compare(binary.BigEndian.Uint64(id[8:]), binary.BigEndian.Uint64(other[8:]))
}

// CreationTime returns the time at which the producer opened the run, by its own clock, in Unix nanoseconds.
func (id RunID) CreationTime() int64 { return int64(binary.BigEndian.Uint64(id[:8])) }
