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
	FormatVersion6

	// OldestServedFormatVersion is the version to which a starting server raises an older cluster, so servers never test for it.
	OldestServedFormatVersion = FormatVersion4
	// NewestFormatVersion is the version of a new cluster, and the result of a finalization.
	NewestFormatVersion = FormatVersion6
)

// IsSupported reports whether this program can open a cluster of version v.
func (v FormatVersion) IsSupported() bool { return v >= FormatVersion1 && v <= NewestFormatVersion }

// Permits reports whether a server may store what version introduces. Once it is
// true, it is true in every later state of the same generation.
func (s *State) Permits(version FormatVersion) bool { return s.FormatVersion >= version }

// Upgrade is the part of the cluster's record that concerns changes of its FormatVersion. Release 0.4.0 keeps it as unknown fields.
type Upgrade struct {
	// IsHeld prevents the next automatic finalization.
	IsHeld bool
	// MigratedEpochSum is the sum of all epochs at a migration from format version 1 or 2, or 0. Those versions
	// did not record each tag that a stream lost, so a catch-up by tag must start at a stamp with a higher sum.
	MigratedEpochSum uint64
}

// RaiseFormatVersion returns the version and the Upgrade that follow s at version, unless s has that already.
func (s *State) RaiseFormatVersion(version FormatVersion) (FormatVersion, Upgrade) {
	upgrade := s.Upgrade
	if s.Permits(version) {
		return s.FormatVersion, upgrade
	}
	if !s.Permits(FormatVersion3) {
		upgrade.MigratedEpochSum = 0
		for _, record := range s.Ranges {
			upgrade.MigratedEpochSum += record.Epoch
		}
	}
	upgrade.IsHeld = upgrade.IsHeld && version < NewestFormatVersion
	return version, upgrade
}

// UnknownFields is the encoding of the protobuf fields of a record that this program does not
// define. A change of a record starts from a copy of it, so that they are stored again.
type UnknownFields = string
