package treeformat

import (
	"slices"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/series"
)

// DeferredBlob locates mutations of one stream that a flush has stored beside its tree, because damage kept it from applying them.
// They follow the tree and the stream's earlier deferred blobs, and precede all unflushed mutations.
type DeferredBlob struct {
	Pointer
	Stream series.StreamID
	// HasOnlyPoints reports that the blob writes points, changes no name or tag, and has no deletion of the stream or that can be undone.
	HasOnlyPoints bool
}

// EncodeDeferredList returns the blob of RangeRoot.Deferred. blobs has the oldest first.
func EncodeDeferredList(blobs []DeferredBlob) []byte {
	var elements []byte
	previous := new(Pointer)
	for index := range blobs {
		blob, flags := &blobs[index], byte(0)
		if blob.HasOnlyPoints {
			flags = 1
		}
		elements = blobio.AppendPointer(append(append(elements, blob.Stream[:]...), flags), &blob.Pointer, previous)
		previous = &blob.Pointer
	}
	return EncodeList(len(blobs), elements)
}

// ParseDeferredList is the inverse of EncodeDeferredList.
func ParseDeferredList(data []byte) (blobs []DeferredBlob, sizeBytes int, _ error) {
	const minElementBytes = 22
	decoder := wire.NewDecoder(data, FormatVersion)
	var previous Pointer
	for range decoder.ReadCount(minElementBytes) {
		blob := DeferredBlob{Stream: decoder.ReadID(), HasOnlyPoints: decoder.ReadBounded(1) == 1, Pointer: blobio.ReadPointer(decoder, &previous)}
		blobs, previous = append(blobs, blob), blob.Pointer
	}
	return slices.Clip(blobs), CatalogExpansion * len(data), decoder.Finish()
}

// EncodeDeferredDeltas returns the content of a DeferredBlob. It replaces journal records, so it has their replaced tags.
func EncodeDeferredDeltas(deltas []memtable.Delta) []byte {
	return memtable.AppendDeltasWithReplacedTags([]byte{FormatVersion}, deltas)
}

// EncodeDeltas returns the content of UndoRecord.Deltas.
func EncodeDeltas(deltas []memtable.Delta) []byte {
	return memtable.AppendDeltas([]byte{FormatVersion}, deltas)
}

// ParseDeltas is the inverse of EncodeDeltas and of EncodeDeferredDeltas. The result aliases data.
func ParseDeltas(data []byte) (deltas []memtable.Delta, sizeBytes int, _ error) {
	decoder := wire.NewDecoder(data, FormatVersion)
	return memtable.ReadDeltas(decoder), 2 * len(data), decoder.Finish()
}
