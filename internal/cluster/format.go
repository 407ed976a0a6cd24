package cluster

// FormatVersion is the cluster version: it bounds what any server may store. It
// rises only by a finalization or a migration, and a server stops at one that it does not support.
//
// Invariant: nothing that a version introduces is stored before the cluster has that version.
//
// To add a key, a field, an object or a mutation kind, name its version here. Always
// read it, and write it only if State.Permits that version. If a release already
// supports NewestFormatVersion, raise that first.
type FormatVersion uint32

// The versions. docs/internals/formats/versions.md describes them.
const (
	FormatVersion1 FormatVersion = 1 + iota
	FormatVersion2
	FormatVersion3
	FormatVersion4
	FormatVersion5

	// OldestServedFormatVersion is the version to which a starting server raises an older cluster, so servers never test for it.
	OldestServedFormatVersion = FormatVersion4
	// NewestFormatVersion is the version of a new cluster, and the result of a finalization.
	NewestFormatVersion = FormatVersion5
)

// IsSupported reports whether this program can open a cluster of version v.
func (v FormatVersion) IsSupported() bool { return v >= FormatVersion1 && v <= NewestFormatVersion }

// Permits reports whether a server may store what version introduces. Once it is
// true, it is true in every later state of the same generation.
func (s *State) Permits(version FormatVersion) bool { return s.FormatVersion >= version }

// UnknownFields is the encoding of the protobuf fields of a record that this program does not
// define. A change of a record starts from a copy of it, so that they are stored again.
type UnknownFields = string
