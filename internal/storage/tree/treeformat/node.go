// Package treeformat encodes and parses the stored structures of trees. It does no I/O.
// docs/internals/formats/tree.md specifies the formats.
package treeformat

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/series"
)

const (
	// FormatVersion is the first byte of every stored structure of this package.
	FormatVersion = 1
	MaxHeight     = 64
	// entryBytes is the memory of a parsed entry, with a share of an object name.
	entryBytes = int(unsafe.Sizeof(Entry{})) + 16
)

// Pointer locates a leaf, a node, a catalog, a metadata list or a part of an undo log.
type Pointer = blobio.Pointer

// Entry describes a subtree. Height 0 is a leaf, whose blob is a codec block.
type Entry struct {
	summary.Summary
	Pointer
	Height   uint8
	Versions VersionSpan
	// LeafSpans can be set for a node of height 1, and then locates all its leaves.
	LeafSpans []Pointer
	Sections  Sections
}

// Overlaps reports whether the span of e intersects interval.
func (e *Entry) Overlaps(interval series.Interval) bool {
	return e.Last >= interval.Start && e.First < interval.End
}

// SelectNearby returns the entries that overlap interval, and the nearest one on each side.
func SelectNearby(entries []Entry, interval series.Interval) []Entry {
	for len(entries) > 1 && entries[1].Last < interval.Start {
		entries = entries[1:]
	}
	for len(entries) > 1 && entries[len(entries)-2].First >= interval.End {
		entries = entries[:len(entries)-1]
	}
	return entries
}

// MeasureEntries returns the memory of parsed entries.
func MeasureEntries(entries []Entry) (sizeBytes int) {
	for index := range entries {
		sizeBytes += entryBytes + len(entries[index].LeafSpans)*leafSpanBytes + len(entries[index].Sections)
	}
	return sizeBytes
}

// appendEntries appends a list of entries without their heights. previous is
// the last pointer before the list, and is updated.
func appendEntries(buffer []byte, entries []Entry, previous *Pointer) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(entries)))
	previousTime := int64(0)
	for index := range entries {
		current := &entries[index]
		buffer = current.Append(buffer, previousTime)
		buffer = appendSections(buffer, current.Sections)
		buffer = appendLeafSpans(buffer, current.LeafSpans, previous)
		buffer = blobio.AppendPointer(buffer, &current.Pointer, previous)
		previousTime, *previous = current.Last, current.Pointer
	}
	return buffer
}

const minEncodedEntryBytes = summary.MinEncodedBytes + 1 + wire.ChecksumBytes

func readEntries(decoder *wire.Decoder, previous *Pointer) []Entry {
	entries := make([]Entry, decoder.ReadCount(minEncodedEntryBytes))
	previousTime := int64(0)
	for index := range entries {
		current := &entries[index]
		current.readFields(decoder, previous, previousTime, index)
		previousTime, current.Sections = current.Last, slices.Clone(current.Sections)
	}
	return entries
}

// readFields reads the entry at index in a list. It reuses the memory of e.LeafSpans, and e.Sections aliases the input.
func (e *Entry) readFields(decoder *wire.Decoder, previous *Pointer, previousTime int64, index int) {
	if e.Summary, e.Sections = summary.Read(decoder, previousTime), nil; decoder.SkipByte(sectionsMarker) {
		e.Sections = decoder.ReadBytes()
	}
	e.LeafSpans = readLeafSpans(e.LeafSpans[:0], decoder, previous)
	e.Pointer = blobio.ReadPointer(decoder, previous)
	if index > 0 && e.First <= previousTime {
		decoder.Failf("entry %d starts at time %d, expected a time after %d", index, e.First, previousTime)
	}
	*previous = e.Pointer
}

// ParseNearbyChildren is SelectNearby of ParseNode, without versions. It allocates little for the other children.
func ParseNearbyChildren(data []byte, height uint8, interval series.Interval) ([]Entry, error) {
	decoder := wire.NewDecoder(data, FormatVersion)
	actualHeight, count := decoder.ReadUint8(), decoder.ReadCount(minEncodedEntryBytes)
	if actualHeight != height || count == 0 {
		decoder.Failf("node has height %d and %d entries, expected height %d", actualHeight, count, height)
	}
	var previous Pointer
	var previousTime int64
	children := make([]Entry, 0, min(count, 6))
	for index := 0; index < count && (len(children) == 0 || children[len(children)-1].First < interval.End); index++ {
		children = slices.Grow(children, 1)[:len(children)+1]
		current := &children[len(children)-1]
		current.readFields(decoder, &previous, previousTime, index)
		current.Height, previousTime = height-1, current.Last
		if len(children) == 2 && current.Last < interval.Start {
			children[0], children[1] = children[1], children[0]
			children = children[:1]
		}
	}
	for index := range children {
		children[index].Sections = slices.Clone(children[index].Sections)
	}
	return children, decoder.GetError()
}

func AppendNode(buffer []byte, children []Entry) []byte {
	buffer = appendEntries(append(buffer, FormatVersion, children[0].Height+1), children, new(Pointer))
	if findNewestVersion(children) > 0 {
		buffer = appendVersions(buffer, children)
	}
	return buffer
}

// ParseNode parses the blob of an entry with the given height.
func ParseNode(data []byte, height uint8) ([]Entry, error) {
	decoder := wire.NewDecoder(data, FormatVersion)
	actualHeight := decoder.ReadUint8()
	children := readEntries(decoder, new(Pointer))
	if actualHeight != height || len(children) == 0 {
		decoder.Failf("node has height %d and %d entries, expected height %d", actualHeight, len(children), height)
	}
	for index := range children {
		children[index].Height = height - 1
	}
	if decoder.HasMore() {
		readVersions(decoder, children)
	}
	return children, decoder.Finish()
}
