// Package formernames records the stream names that a release up to 0.4.0 stored, and that now have a syntax:
// KEY::REST and NAME@UUID. Those releases gave them their series.LiteralID, and they keep it.
//
// Invariant: a cluster stores the names of its Record once, after which no such stream is created. It adds only names without a derived stream. So a client
// resolves names from its copy of the Record, and a name never has both a literal and a derived stream.
package formernames

import (
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/platform/statusname"
	"github.com/phasordb/phasordb/series"
)

// Phase is the progress of a cluster's upgrade to format version 5. It only increases.
type Phase byte

// The phases.
const (
	// Unfinalized clusters can still get literal streams, and so have no derived ones.
	Unfinalized Phase = iota
	// Listing clusters get neither kind while a node builds the Record.
	Listing
	// Listed clusters know each of their former names.
	Listed
	// TooMany clusters had more than MaxNameCount former names. They have no placement keys.
	TooMany
)

const (
	// MaxNameCount bounds a Record, which every client receives, to 256 KiB.
	MaxNameCount     = 1 << 15
	headerBytes      = 2
	fingerprintBytes = 8
)

// Record is the encoding that docs/internals/names.md specifies. The zero value is Unfinalized.
type Record string

// The records that have no names.
const (
	// InProgress is sent to clients, and is never stored.
	InProgress = Record(rune(Listing)) + "\x00"
	// None belongs to a cluster that was created at format version 5 or later.
	None = Record(rune(Listed)) + "\x00"
	// Unlisted applies to a snapshot in which any name can be a former one. It is never stored or sent.
	Unlisted = Record(rune(TooMany)) + Record(rune(OwnStatusStreams|InfluxOrganizations|OwnIDs|OwnStatusConfirmed))
)

// IsFormer reports whether stream has the ID that a release up to 0.4.0 derives from its name, and a later one does not.
func IsFormer(stream series.Stream) bool {
	return stream.ID.Version() == 5 && !series.IsPlainName(stream.Name) && stream.ID == series.LiteralID(stream.Name)
}

// Features is a set of the kinds of streams whose names a release up to 0.4.0 treated differently.
type Features byte

// The features.
const (
	// OwnStatusStreams have IDs of their own, and names by which they are found as the status streams of any others.
	// A listed cluster adds this feature, and then OwnStatusConfirmed, before it accepts its first such stream.
	OwnStatusStreams Features = 1 << iota
	// InfluxOrganizations have OrganizationTag, and no organization in their names.
	InfluxOrganizations
	// OwnIDs are not derived from the names of their streams, by which queries found them.
	OwnIDs
	// OwnStatusConfirmed says that no reader can miss OwnStatusStreams: the owner of each range reports it in its replies, or it was part of the listing.
	OwnStatusConfirmed
	// CheckedNames says that every owner compares the name of a mutation with the stored one. Only the routes of format version 6 have it.
	CheckedNames
	// AddedNames says that the record has got the names that the listing of release 0.5.0 has omitted. It makes clients replace their copies.
	AddedNames
)

// OrganizationTag records the InfluxDB organization that has created a stream.
const OrganizationTag = "influx_org"

// FindFeatures takes a stream that a release up to 0.4.0 has stored.
func FindFeatures(stream series.Stream) (features Features) {
	if stream.ID != series.LiteralID(stream.Name) {
		features |= OwnIDs
		if lastPart := stream.Name[strings.LastIndexByte(stream.Name, '/')+1:]; strings.Contains(strings.ToLower(lastPart), "stat") {
			features |= OwnStatusStreams | OwnStatusConfirmed
		}
	}
	if stream.Tags[OrganizationTag] != "" && !strings.HasPrefix(stream.Name, "org=") {
		features |= InfluxOrganizations
	}
	return features
}

// IsOwnStatusStream reports whether only a search of all ranges finds stream as the status stream of another.
func IsOwnStatusStream(stream series.Stream) bool {
	return statusname.IsCandidate(stream.BaseName()) && stream.HasOwnID() && !IsFormer(stream)
}

// ComputeFingerprint returns the form in which a Record has id.
func ComputeFingerprint(id series.StreamID) uint64 { return xxhash.Sum64(id[:]) }

// DeriveRecordedID returns the ID that stands for a former name in a Record. That is not the UUID of
// its suffix, because that can also be the ID of another stream, whose listed name must keep selecting it.
func DeriveRecordedID(name string) series.StreamID {
	if _, _, hasID := series.CutIDSuffix(name); hasID {
		return series.LiteralID(name)
	}
	return series.IDFromName(name)
}

// NewRecord returns the record of a whole cluster. fingerprints are those of the former names. As space permits, it adds
// misleadingFingerprints: those of the UUIDs in which former names end, so that a query of one fails instead of returning no points.
func NewRecord(fingerprints, misleadingFingerprints []uint64, features Features) Record {
	encoded := []byte{byte(Listed), byte(features)}
	if len(fingerprints) > MaxNameCount {
		encoded[0], fingerprints = byte(TooMany), nil
	}
	fingerprints = slices.Concat(fingerprints, misleadingFingerprints[:min(len(misleadingFingerprints), MaxNameCount-len(fingerprints))])
	slices.Sort(fingerprints)
	for _, fingerprint := range fingerprints {
		encoded = binary.BigEndian.AppendUint64(encoded, fingerprint)
	}
	return Record(encoded)
}

// WithNames returns r, which has the phase Listed, with further former names.
func (r Record) WithNames(names []string) Record {
	var fingerprints []uint64
	for encoded := range slices.Chunk([]byte(r[headerBytes:]), fingerprintBytes) {
		fingerprints = append(fingerprints, binary.BigEndian.Uint64(encoded))
	}
	for _, name := range names {
		fingerprints = append(fingerprints, ComputeFingerprint(DeriveRecordedID(name)))
	}
	return NewRecord(fingerprints, nil, r.GetFeatures())
}

// GetPhase returns the phase of the cluster.
func (r Record) GetPhase() Phase {
	if len(r) < headerBytes {
		return Unfinalized
	}
	return Phase(r[0])
}

// CountNames returns the number of listed names.
func (r Record) CountNames() int { return max(len(r)-headerBytes, 0) / fingerprintBytes }

// ContainsName reports whether name, which is not plain, is a former name.
func (r Record) ContainsName(name string) bool {
	return r.CountNames() > 0 && r.Contains(DeriveRecordedID(name))
}

// Contains reports whether r has the fingerprint of id.
func (r Record) Contains(id series.StreamID) bool {
	if r.CountNames() == 0 {
		return false
	}
	expected := string(binary.BigEndian.AppendUint64(nil, ComputeFingerprint(id)))
	_, isFound := sort.Find(r.CountNames(), func(index int) int {
		return strings.Compare(expected, string(r[headerBytes+index*fingerprintBytes:][:fingerprintBytes]))
	})
	return isFound
}

// MayHave reports whether a stream can have one of features.
func (r Record) MayHave(features Features) bool {
	return r.GetPhase() < Listed || Features(r[1])&features != 0
}

// GetFeatures returns the stored features, of which there are none before the phase Listed.
func (r Record) GetFeatures() Features {
	if r.GetPhase() < Listed {
		return 0
	}
	return Features(r[1])
}

// WithFeatures returns r with features added. The phase of r must be Listed or TooMany.
func (r Record) WithFeatures(features Features) Record {
	return Record([]byte{r[0], r[1] | byte(features)}) + r[headerBytes:]
}

// Supersedes reports whether r has a later phase than other, or the same one and a further feature.
func (r Record) Supersedes(other Record) bool {
	if phase := r.GetPhase(); phase != other.GetPhase() || phase < Listed {
		return phase > other.GetPhase()
	}
	return r[1]&^other[1] != 0
}

// CheckOwnStatusWrite takes a stream for which IsOwnStatusStream is true, and fails if queries could later miss it.
// The listing finds each stream of the phase Unfinalized. The error is retryable.
func (r Record) CheckOwnStatusWrite(stream series.Stream) error {
	if r.GetPhase() != Listing && r.MayHave(OwnStatusConfirmed) {
		return nil
	}
	return series.Errorf(series.CodeUnavailable,
		"stream %q: the nodes have not yet all learned that the cluster has a status stream with an ID of its own", stream.Name)
}

// CheckLiteralWrite takes a stream for which IsFormer is true, and fails if a mutation could create a second stream with its name.
// The error is retryable, because a client of 0.4.0 would otherwise discard its other writes to the node.
func (r Record) CheckLiteralWrite(stream series.Stream) error {
	switch phase := r.GetPhase(); {
	case phase == Listing:
		return NewPendingError(stream.Name)
	case phase == Listed && !r.ContainsName(stream.Name):
		return series.Errorf(series.CodeUnavailable, "stream %q has the ID %s, but the client has derived %s as release 0.4.0 did; upgrade the client",
			stream.Name, series.IDFromName(stream.Name), stream.ID)
	}
	return nil
}

// NewPendingError refuses the name or the ID of a stream that can exist only after the phase Listing.
func NewPendingError(stream string) error {
	return series.Errorf(series.CodeUnavailable,
		"stream %q: a new name with a placement key (KEY::REST) or the suffix @UUID needs format version 5; retry after phasordb finalize", stream)
}
