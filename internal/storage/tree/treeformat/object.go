package treeformat

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/series"
)

// An object is a header, blobs, an index and a trailer. The header locates the index. The trailer, which objects of
// release 0.4.0 lack, has a copy of the index, a copy of the header, and the checksum of the whole object.
const (
	objectMagic       = "PHDB"
	ObjectHeaderBytes = 1 + len(objectMagic) + 4*4
	// RootHeight marks the extent of a catalog or a metadata list.
	RootHeight = math.MaxUint8
)

// Extent says where in a tree some blobs of an object can be referenced. A blob
// keeps its stream, its height and its time span for life, so a search of the
// extents proves whether a root reaches an object, without a walk of the tree.
type Extent struct {
	RangeIndex  uint32
	Stream      series.StreamID
	Height      uint8
	First, Last int64
	SizeBytes   int
}

// AppendExtent merges next into the last extent if they are close in time.
func AppendExtent(extents []Extent, next Extent) []Extent {
	if len(extents) > 0 {
		last := &extents[len(extents)-1]
		if last.RangeIndex == next.RangeIndex && last.Stream == next.Stream && last.Height == next.Height &&
			next.First > last.Last && uint64(next.First-last.Last) <= uint64(last.Last-last.First) {
			last.Last, last.SizeBytes = next.Last, last.SizeBytes+next.SizeBytes
			return extents
		}
	}
	return append(extents, next)
}

// ExtentList holds extents of one stream.
type ExtentList []Extent

// MayHoldDescendant reports whether a blob of the extents can be below node.
func (l ExtentList) MayHoldDescendant(node *Entry) bool {
	return slices.ContainsFunc(l, func(candidate Extent) bool {
		return candidate.Height < node.Height && candidate.First <= node.Last && candidate.Last >= node.First
	})
}

// FinishObject appends the index and the trailer to data, which holds space for the header and
// the blobs, and fills in the header.
func FinishObject(data []byte, extents []Extent) []byte {
	indexOffset := len(data)
	data = binary.AppendUvarint(append(data, FormatVersion), uint64(len(extents)))
	var previous Extent
	for _, current := range extents {
		if current.RangeIndex == previous.RangeIndex && current.Stream == previous.Stream {
			data = append(data, 0)
		} else {
			data = append(binary.AppendUvarint(data, uint64(current.RangeIndex)+1), current.Stream[:]...)
		}
		data = binary.LittleEndian.AppendUint64(append(data, current.Height), uint64(current.First))
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(current.Last-current.First)), uint64(current.SizeBytes))
		previous = current
	}
	header := append(append(data[:0], FormatVersion), objectMagic...)
	for _, field := range []uint32{uint32(indexOffset), uint32(len(data) - indexOffset), wire.Checksum(data[indexOffset:])} {
		header = binary.LittleEndian.AppendUint32(header, field)
	}
	header = wire.AppendChecksum(header, 0)
	return wire.AppendChecksum(append(append(data, data[indexOffset:]...), header...), 0)
}

// ComputeObjectBytes returns the size of an object with a trailer, from the result of ParseObjectHeader.
func ComputeObjectBytes(index *Pointer) int64 {
	return index.GetEnd() + int64(index.Length) + int64(ObjectHeaderBytes+wire.ChecksumBytes)
}

// IsIntactObject reports whether data is a whole object without detectable damage. Without a trailer, that covers no blob.
func IsIntactObject(data []byte) bool {
	index, err := ParseObjectHeader("", data[:min(len(data), ObjectHeaderBytes)])
	if err == nil && index.GetEnd() == int64(len(data)) {
		return wire.Checksum(data[index.Offset:]) == index.Checksum
	}
	return err == nil && ComputeObjectBytes(&index) == int64(len(data)) && wire.HasChecksum(data)
}

// RestoreIndex overwrites the header and the index of the whole object data with their copies. It returns false if it has no intact ones.
func RestoreIndex(data []byte) bool {
	headerOffset := len(data) - ObjectHeaderBytes - wire.ChecksumBytes
	if headerOffset < 0 {
		return false
	}
	header := data[headerOffset:][:ObjectHeaderBytes]
	index, err := ParseObjectHeader("", header)
	if err != nil || ComputeObjectBytes(&index) != int64(len(data)) || wire.Checksum(data[index.GetEnd():headerOffset]) != index.Checksum {
		return false
	}
	copy(data, header)
	copy(data[index.Offset:], data[index.GetEnd():headerOffset])
	return true
}

// ParseObjectHeader returns the pointer to the index of the object called name.
func ParseObjectHeader(name string, data []byte) (Pointer, error) {
	decoder := wire.NewCheckedDecoder(data, FormatVersion)
	if decoder.ReadUint32() != binary.LittleEndian.Uint32([]byte(objectMagic)) {
		decoder.Failf("magic number is not %q", objectMagic)
	}
	index := Pointer{Object: name, Offset: decoder.ReadUint32(), Length: decoder.ReadUint32(), Checksum: decoder.ReadUint32()}
	return index, decoder.Finish()
}

func ParseObjectIndex(data []byte) ([]Extent, error) {
	decoder := wire.NewDecoder(data, FormatVersion)
	extents := make([]Extent, decoder.ReadCount(12))
	var current Extent
	for index := range extents {
		if rangeNumber := decoder.ReadBounded(math.MaxInt32); rangeNumber > 0 {
			current.RangeIndex, current.Stream = uint32(rangeNumber-1), decoder.ReadID()
		}
		current.Height, current.First = decoder.ReadUint8(), int64(decoder.ReadUint64())
		current.Last, current.SizeBytes = current.First+int64(decoder.ReadUvarint()), decoder.ReadBounded(math.MaxInt32)
		extents[index] = current
	}
	return extents, decoder.Finish()
}

func (l ExtentList) SumBytes() (sizeBytes int64) {
	for _, current := range l {
		sizeBytes += int64(current.SizeBytes)
	}
	return sizeBytes
}
