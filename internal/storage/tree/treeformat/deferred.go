package treeformat

import (
	"encoding/binary"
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
	// Span covers the points that the blob writes. It is series.AllTime if the list does not have it.
	Span series.Interval
	// Erased becomes UndoRecord.Erased when the blob's deletions are applied.
	Erased []series.Interval
}

// The flags of an element of the deferred list.
const (
	deferredFlagHasOnlyPoints = 1
	deferredFlagHasIntervals  = 2
)

// EncodeDeferredList returns the blob of RangeRoot.Deferred. blobs has the oldest first.
func EncodeDeferredList(blobs []DeferredBlob) []byte {
	var elements []byte
	previous := new(Pointer)
	for index := range blobs {
		blob, flags := &blobs[index], byte(deferredFlagHasIntervals)
		if blob.HasOnlyPoints {
			flags |= deferredFlagHasOnlyPoints
		}
		elements = blobio.AppendPointer(append(append(elements, blob.Stream[:]...), flags), &blob.Pointer, previous)
		elements = binary.AppendUvarint(appendInterval(elements, blob.Span), uint64(len(blob.Erased)))
		for _, interval := range blob.Erased {
			elements = appendInterval(elements, interval)
		}
		previous = &blob.Pointer
	}
	return EncodeList(len(blobs), elements)
}

// ParseDeferredList is the inverse of EncodeDeferredList.
func ParseDeferredList(data []byte) (blobs []DeferredBlob, sizeBytes int, _ error) {
	const minElementBytes, intervalBytes = 22, 16
	decoder := wire.NewDecoder(data, FormatVersion)
	var previous Pointer
	for range decoder.ReadCount(minElementBytes) {
		blob := DeferredBlob{Stream: decoder.ReadID(), Span: series.AllTime}
		flags := decoder.ReadBounded(deferredFlagHasOnlyPoints | deferredFlagHasIntervals)
		blob.HasOnlyPoints, blob.Pointer = flags&deferredFlagHasOnlyPoints != 0, blobio.ReadPointer(decoder, &previous)
		if flags&deferredFlagHasIntervals != 0 {
			blob.Span = readInterval(decoder)
			for range decoder.ReadCount(intervalBytes) {
				blob.Erased = append(blob.Erased, readInterval(decoder))
			}
		}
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
