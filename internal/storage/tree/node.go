package tree

import (
	"encoding/binary"
	"fmt"
	"math"
	"unsafe"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/summary"
)

const (
	// formatVersion is the first byte of every stored structure of this package.
	formatVersion      = 1
	maxHeight          = 64
	maxObjectNameBytes = 1024
	// entryBytes is the memory of a parsed entry, with a share of an object name.
	entryBytes = int(unsafe.Sizeof(entry{})) + 16
)

// pointer locates a blob: a leaf, a node, a catalog or a metadata list. The
// zero value points to nothing.
type pointer struct {
	object   string
	offset   uint32
	length   uint32
	checksum uint32
}

func (p *pointer) isStored() bool { return p.length > 0 }

func (p *pointer) getEnd() int64 { return int64(p.offset) + int64(p.length) }

func (p *pointer) follows(previous *pointer) bool {
	return int64(p.offset) == previous.getEnd() && p.object == previous.object
}

func (p *pointer) describe() string {
	return fmt.Sprintf("object=%q offset=%d length=%d", p.object, p.offset, p.length)
}

// entry describes a subtree. Height 0 is a leaf, whose blob is a codec block.
type entry struct {
	summary.Summary
	pointer
	height   uint8
	versions versionSpan
	// leafSpans can be set for a node of height 1, and then locates all its leaves.
	leafSpans []pointer
}

// measureEntries returns the memory of parsed entries.
func measureEntries(entries []entry) (sizeBytes int) {
	for index := range entries {
		sizeBytes += entryBytes + len(entries[index].leafSpans)*leafSpanBytes
	}
	return sizeBytes
}

func appendPointer(buffer []byte, current, previous *pointer) []byte {
	return binary.LittleEndian.AppendUint32(appendLocation(buffer, current, previous), current.checksum)
}

func readPointer(decoder *wire.Decoder, previous *pointer) pointer {
	result := readLocation(decoder, previous)
	result.checksum = decoder.ReadUint32()
	return result
}

// appendLocation appends a pointer without its checksum. It omits the part that previous implies.
func appendLocation(buffer []byte, current, previous *pointer) []byte {
	if current.follows(previous) {
		buffer = binary.AppendUvarint(buffer, uint64(current.length)<<1)
	} else {
		sharedBytes := 0
		for sharedBytes < min(len(current.object), len(previous.object)) && current.object[sharedBytes] == previous.object[sharedBytes] {
			sharedBytes++
		}
		buffer = binary.AppendUvarint(buffer, uint64(current.length)<<1|1)
		buffer = binary.AppendUvarint(buffer, uint64(sharedBytes))
		buffer = wire.AppendBytes(buffer, current.object[sharedBytes:])
		buffer = binary.AppendUvarint(buffer, uint64(current.offset))
	}
	return buffer
}

func readLocation(decoder *wire.Decoder, previous *pointer) pointer {
	header := decoder.ReadBounded(math.MaxInt32)
	result := pointer{object: previous.object, offset: uint32(previous.getEnd()), length: uint32(header >> 1)}
	if header&1 != 0 {
		shared := previous.object[:decoder.ReadBounded(len(previous.object))]
		result.object = shared + string(decoder.ReadBytes())
		result.offset = uint32(decoder.ReadBounded(math.MaxInt32))
	}
	if result.length == 0 || result.object == "" || len(result.object) > maxObjectNameBytes {
		decoder.Failf("pointer is invalid: %.200s", result.describe())
		return pointer{}
	}
	return result
}

// appendEntries appends a list of entries without their heights. previous is
// the last pointer before the list, and is updated.
func appendEntries(buffer []byte, entries []entry, previous *pointer) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(entries)))
	previousTime := int64(0)
	for index := range entries {
		current := &entries[index]
		buffer = current.Append(buffer, previousTime)
		buffer = appendLeafSpans(buffer, current.leafSpans, previous)
		buffer = appendPointer(buffer, &current.pointer, previous)
		previousTime, *previous = current.Last, current.pointer
	}
	return buffer
}

func readEntries(decoder *wire.Decoder, previous *pointer) []entry {
	entries := make([]entry, decoder.ReadCount(summary.MinEncodedBytes+1+wire.ChecksumBytes))
	previousTime := int64(0)
	for index := range entries {
		current := &entries[index]
		current.Summary = summary.Read(decoder, previousTime)
		current.leafSpans = readLeafSpans(decoder, previous)
		current.pointer = readPointer(decoder, previous)
		if index > 0 && current.First <= previousTime {
			decoder.Failf("entry %d starts at time %d, expected a time after %d", index, current.First, previousTime)
		}
		previousTime, *previous = current.Last, current.pointer
	}
	return entries
}

func appendNode(buffer []byte, children []entry) []byte {
	buffer = appendEntries(append(buffer, formatVersion, children[0].height+1), children, new(pointer))
	if findNewestVersion(children) > 0 {
		buffer = appendVersions(buffer, children)
	}
	return buffer
}

// parseNode parses the blob of an entry with the given height.
func parseNode(data []byte, height uint8) ([]entry, error) {
	decoder := wire.NewDecoder(data, formatVersion)
	actualHeight := decoder.ReadUint8()
	children := readEntries(decoder, new(pointer))
	if actualHeight != height || len(children) == 0 {
		decoder.Failf("node has height %d and %d entries, expected height %d", actualHeight, len(children), height)
	}
	for index := range children {
		children[index].height = height - 1
	}
	if decoder.HasMore() {
		readVersions(decoder, children)
	}
	return children, decoder.Finish()
}
