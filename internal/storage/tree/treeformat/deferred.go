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
	// With ListsDeleted, which needs format version 6, Deleted has the intervals that the blob deletes.
	ListsDeleted bool
	Deleted      []series.Interval
	// DroppedBefore and DroppedAfter have the spans of earlier and of later blobs of the stream that a repair has dropped.
	// Only release 0.5.0 sets the first.
	DroppedBefore, DroppedAfter []series.Interval
}

// The flags of an element of the deferred list.
const (
	deferredFlagHasOnlyPoints    = 1
	deferredFlagHasIntervals     = 2
	deferredFlagHasDroppedBefore = 4
	deferredFlagHasDeleted       = 8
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
		if len(blob.DroppedBefore) > 0 {
			flags |= deferredFlagHasDroppedBefore
		}
		if blob.ListsDeleted {
			flags |= deferredFlagHasDeleted
		}
		elements = blobio.AppendPointer(append(append(elements, blob.Stream[:]...), flags), &blob.Pointer, previous)
		elements = appendIntervalList(appendInterval(elements, blob.Span), blob.DroppedAfter)
		if len(blob.DroppedBefore) > 0 {
			elements = appendIntervalList(elements, blob.DroppedBefore)
		}
		if blob.ListsDeleted {
			elements = appendIntervalList(elements, blob.Deleted)
		}
		previous = &blob.Pointer
	}
	return EncodeList(len(blobs), elements)
}

func appendIntervalList(buffer []byte, intervals []series.Interval) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(intervals)))
	for _, interval := range intervals {
		buffer = appendInterval(buffer, interval)
	}
	return buffer
}

func readIntervalList(decoder *wire.Decoder) (intervals []series.Interval) {
	for range decoder.ReadCount(intervalBytes) {
		intervals = append(intervals, readInterval(decoder))
	}
	return intervals
}

// ParseDeferredList is the inverse of EncodeDeferredList.
func ParseDeferredList(data []byte) (blobs []DeferredBlob, sizeBytes int, _ error) {
	const minElementBytes = 22
	decoder := wire.NewDecoder(data, FormatVersion)
	var previous Pointer
	for range decoder.ReadCount(minElementBytes) {
		blob := DeferredBlob{Stream: decoder.ReadID(), Span: series.AllTime}
		flags := decoder.ReadBounded(deferredFlagHasOnlyPoints | deferredFlagHasIntervals | deferredFlagHasDroppedBefore | deferredFlagHasDeleted)
		blob.HasOnlyPoints, blob.Pointer = flags&deferredFlagHasOnlyPoints != 0, blobio.ReadPointer(decoder, &previous)
		if flags&deferredFlagHasIntervals != 0 {
			blob.Span = readInterval(decoder)
			blob.DroppedAfter = readIntervalList(decoder)
		}
		if flags&deferredFlagHasDroppedBefore != 0 {
			blob.DroppedBefore = readIntervalList(decoder)
		}
		if blob.ListsDeleted = flags&deferredFlagHasDeleted != 0; blob.ListsDeleted {
			blob.Deleted = readIntervalList(decoder)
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
