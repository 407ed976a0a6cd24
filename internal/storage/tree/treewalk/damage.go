package treewalk

import (
	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// DamageKind is the role of a damaged blob. Its value describes that role to an operator.
type DamageKind string

// docs/storage.md says what a repair gives up for each kind.
const (
	DamagedTree          DamageKind = "flushed points"
	DamagedCatalog       DamageKind = "catalog"
	DamagedMetadata      DamageKind = "metadata list"
	DamagedRootBlobCopy  DamageKind = "one of two copies of the catalog or the metadata list"
	DamagedDeferredBlob  DamageKind = "deferred writes"
	DamagedDeferredList  DamageKind = "list of deferred writes"
	DamagedUndoCopy      DamageKind = "one of two copies of the undo log"
	DamagedUndoLog       DamageKind = "undo log"
	DamagedUndoRecord    DamageKind = "undo record"
	DamagedDeletedPoints DamageKind = "deleted points"
)

// Damage is a part of a range that is missing, corrupt or inconsistent.
type Damage struct {
	Range uint32
	Kind  DamageKind
	// Stream is the zero value if the blob belongs to the whole range.
	Stream   series.Stream
	Interval series.Interval
	// Blob is the zero value for a damaged root.
	Blob treeformat.Pointer
	// Height is that of a damaged leaf or node.
	Height uint8
	// HasRollups says that it belongs to a tree of rollups.
	HasRollups bool
	// UndoRecord is the UndoRecord.Deltas of the record that retains the blob, if any.
	UndoRecord treeformat.Pointer
	Err        error
}

// SplitRepair returns the damage that each of the two steps of a repair drops. The second has the deferred blobs,
// including the placeholders by which the first replaces a damaged list.
func (v *Verification) SplitRepair() (first, second *Verification) {
	first, second = new(Verification), new(Verification)
	for _, damage := range v.Damages {
		if damage.Kind != DamagedDeferredBlob {
			first.Damages = append(first.Damages, damage)
		}
		if damage.Kind == DamagedDeferredList {
			damage.Kind, damage.Blob = DamagedDeferredBlob, MakePlaceholder(damage.Blob)
		}
		if damage.Kind == DamagedDeferredBlob {
			second.Damages = append(second.Damages, damage)
		}
	}
	return first, second
}

// MakePlaceholder returns the pointer that stands for the unknown blobs of a damaged deferred list.
// Its read fails as that of a damaged blob does, even if the object is restored.
func MakePlaceholder(list treeformat.Pointer) treeformat.Pointer {
	list.Checksum = ^list.Checksum
	return list
}

// ComputeDigest identifies the list of damaged blobs. It is never zero.
func (v *Verification) ComputeDigest() uint64 {
	var encoded []byte
	for index := range v.Damages {
		encoded = blobio.AppendPointer(append(encoded, v.Damages[index].Kind...), &v.Damages[index].Blob, new(treeformat.Pointer))
	}
	return xxhash.Sum64(encoded) | 1
}
