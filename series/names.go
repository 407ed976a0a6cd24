package series

import (
	"encoding/binary"
	"strings"

	"github.com/google/uuid"
)

const (
	// KeySeparator ends the placement key of a name, as in "north::pmu1/VA.magnitude".
	KeySeparator = "::"
	// idSuffixBytes is the length of "@" and a UUID.
	idSuffixBytes = 1 + 36
)

// nameNamespace is the UUIDv5 namespace of stream names. Stored data depends on it.
var nameNamespace = uuid.MustParse("6f1d5c0e-8a47-4b52-9c3e-70686173726f")

// KeyedIDVersion is the UUID version of the ID of a name with a placement key.
const KeyedIDVersion = 8

// IDFromName returns the ID of the stream called name. Stored data depends on this function.
//
//   - NAME@UUID has that UUID.
//   - KEY::REST has a UUID of version 8. All names with one key are in one range.
//   - Any other name has its LiteralID.
func IDFromName(name string) StreamID {
	if _, id, hasID := CutIDSuffix(name); hasID {
		return id
	}
	if key, _, hasKey := strings.Cut(name, KeySeparator); hasKey {
		return deriveKeyedID(key, LiteralID(name))
	}
	return LiteralID(name)
}

// LiteralID returns the UUIDv5 of the whole name. Releases up to 0.4.0 used it for every name.
func LiteralID(name string) StreamID {
	return uuid.NewSHA1(nameNamespace, []byte(name))
}

// IsPlainName reports whether name has neither a placement key nor the suffix @UUID.
func IsPlainName(name string) bool {
	_, _, hasID := CutIDSuffix(name)
	return !hasID && !strings.Contains(name, KeySeparator)
}

// CutIDSuffix splits a name of the form NAME@UUID. For any other, it returns name and false.
func CutIDSuffix(name string) (baseName string, id StreamID, hasID bool) {
	length := len(name) - idSuffixBytes
	if length <= 0 || name[length] != '@' {
		return name, uuid.Nil, false
	}
	id, err := uuid.Parse(name[length+1:])
	if err != nil {
		return name, uuid.Nil, false
	}
	return name[:length], id, true
}

// Named returns the stream that name identifies.
func Named(name string) Stream {
	return Stream{ID: IDFromName(name), Name: name}
}

// BaseName returns the name of s without a suffix that states its ID.
func (s Stream) BaseName() string {
	if baseName, id, hasID := CutIDSuffix(s.Name); hasID && id == s.ID {
		return baseName
	}
	return s.Name
}

// HasOwnID reports whether the ID of s is not derived from its BaseName. A further suffix states an ID, and derives none.
func (s Stream) HasOwnID() bool {
	baseName := s.BaseName()
	_, _, hasFurtherSuffix := CutIDSuffix(baseName)
	return hasFurtherSuffix || IDFromName(baseName) != s.ID
}

// WithCanonicalName returns s with the name under which it is listed: NAME@UUID if it HasOwnID, or else
// its BaseName. IDFromName of that name is s.ID. A stream whose name is unknown, and so empty or its ID, keeps that.
func (s Stream) WithCanonicalName() Stream {
	if s.Name = s.BaseName(); s.Name != "" && s.HasOwnID() && s.Name != s.ID.String() {
		s.Name += "@" + s.ID.String()
	}
	return s
}

// deriveKeyedID returns the first UUID of version 8 that starts as literalID, and whose hash in RangeOf
// has the first 32 bits of the hash of key, and then bits of literalID. So RangeOf has no special case,
// and an ID that was stored before placement keys existed cannot be mistaken for a keyed one.
func deriveKeyedID(key string, literalID StreamID) StreamID {
	id := literalID
	id[6] = 0x80 | id[6]&0x0F
	keyID := LiteralID(key)
	keyBits := uint64(binary.BigEndian.Uint32(keyID[:])) << 32
	for nameBits := binary.BigEndian.Uint32(literalID[12:]); ; nameBits++ { // One in four has the variant bits of a UUID.
		binary.LittleEndian.PutUint64(id[8:], solveLastLane(binary.LittleEndian.Uint64(id[:]), keyBits|uint64(nameBits)))
		if id.Variant() == uuid.RFC4122 {
			return id
		}
	}
}
