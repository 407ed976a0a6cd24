// Package ownids records the IDs that users have chosen for their streams, and that another name can derive.
// An owner compares a derived name with the stored one only for those, so no other write waits for stored metadata.
//
// Invariant: a checkpoint has the ID in its Set before such a stream is created or restored.
package ownids

import (
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/series"
)

const (
	// MaxCount bounds a Set to 16 KiB. A larger one contains every derivable ID.
	MaxCount         = 4096
	fingerprintBytes = 4
	literalVersion   = 5

	completeFlag  byte = 1
	saturatedFlag byte = 2
)

// Set is the encoding that docs/internals/names.md specifies. It only grows. The zero value is empty, and not complete.
type Set string

// Empty belongs to a cluster that was created at format version 6 or later.
const Empty = Set(rune(completeFlag))

// IsDerivable reports whether some name may derive id.
func IsDerivable(id series.StreamID) bool {
	return id.Version() == literalVersion || id.Version() == series.KeyedIDVersion
}

// IsDerived reports whether this release or an earlier one derives the ID of stream from its name.
func IsDerived(stream series.Stream) bool {
	if stream.ID.Version() == literalVersion {
		return stream.ID == series.LiteralID(stream.BaseName())
	}
	return stream.ID.Version() == series.KeyedIDVersion && !stream.HasOwnID()
}

// IsUnnamed reports whether stream has only its ID in place of a name.
func IsUnnamed(stream series.Stream) bool {
	const idBytes = 36
	return stream.Name == "" || len(stream.Name) == idBytes && stream.Name == stream.ID.String()
}

// NeedsRecord reports whether a Set must have the ID of stream.
func NeedsRecord(stream series.Stream) bool {
	return IsDerivable(stream.ID) && !IsUnnamed(stream) && !IsDerived(stream)
}

func (s Set) getFlags() byte {
	if s == "" {
		return 0
	}
	return s[0]
}

func (s Set) countFingerprints() int { return max(len(s)-1, 0) / fingerprintBytes }

func (s Set) getFingerprint(index int) string {
	return string(s[1+index*fingerprintBytes:][:fingerprintBytes])
}

// IsComplete reports whether s also has the IDs that were stored before format version 6.
func (s Set) IsComplete() bool { return s.getFlags()&completeFlag != 0 }

// MayContain is true for each added ID, and for about one in a million others if s has MaxCount.
func (s Set) MayContain(id series.StreamID) bool {
	if s.getFlags()&saturatedFlag != 0 {
		return IsDerivable(id)
	}
	if s.countFingerprints() == 0 {
		return false
	}
	expected := makeFingerprint(id)
	_, isFound := sort.Find(s.countFingerprints(), func(index int) int { return strings.Compare(expected, s.getFingerprint(index)) })
	return isFound
}

func makeFingerprint(id series.StreamID) string {
	return string(binary.BigEndian.AppendUint32(nil, uint32(xxhash.Sum64(id[:]))))
}

// Unite returns a set with the IDs and the flags of s and other.
func (s Set) Unite(other Set) Set {
	return encodeSet(s.getFlags()|other.getFlags(), append(s.listFingerprints(), other.listFingerprints()...))
}

// NewSet returns a set that is not complete. ids must be derivable.
func NewSet(ids []series.StreamID) Set {
	fingerprints := make([]string, len(ids))
	for index, id := range ids {
		fingerprints[index] = makeFingerprint(id)
	}
	return encodeSet(0, fingerprints)
}

func (s Set) listFingerprints() (fingerprints []string) {
	for index := range s.countFingerprints() {
		fingerprints = append(fingerprints, s.getFingerprint(index))
	}
	return fingerprints
}

func encodeSet(flags byte, fingerprints []string) Set {
	slices.Sort(fingerprints)
	if fingerprints = slices.Compact(fingerprints); len(fingerprints) > MaxCount || flags&saturatedFlag != 0 {
		flags, fingerprints = flags|saturatedFlag, nil
	}
	return Set([]byte{flags}) + Set(strings.Join(fingerprints, ""))
}
