// Package blobio reads checksummed byte ranges of objects with few requests. It does not interpret them.
package blobio

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/series"
)

const maxObjectNameBytes = 1024

// Pointer locates a blob. The zero value points to nothing.
type Pointer struct {
	Object   string
	Offset   uint32
	Length   uint32
	Checksum uint32
	// HasSecondCopy reports that a copy of the blob directly follows it. AppendPointer does not encode it.
	HasSecondCopy bool
}

// GetStoredBytes returns the size of all copies of the blob.
func (p *Pointer) GetStoredBytes() int64 {
	if p.HasSecondCopy {
		return 2 * int64(p.Length)
	}
	return int64(p.Length)
}

// IsStored reports whether p points to a blob.
func (p *Pointer) IsStored() bool { return p.Length > 0 }

// GetEnd returns the offset after the blob.
func (p *Pointer) GetEnd() int64 { return int64(p.Offset) + int64(p.Length) }

// Follows reports whether p begins where previous ends.
func (p *Pointer) Follows(previous *Pointer) bool {
	return int64(p.Offset) == previous.GetEnd() && p.Object == previous.Object
}

// Describe formats the location for an error message.
func (p *Pointer) Describe() string {
	return fmt.Sprintf("object=%q offset=%d length=%d", p.Object, p.Offset, p.Length)
}

// AppendPointer is AppendLocation, followed by the checksum.
func AppendPointer(buffer []byte, current, previous *Pointer) []byte {
	return binary.LittleEndian.AppendUint32(AppendLocation(buffer, current, previous), current.Checksum)
}

// ReadPointer is the inverse of AppendPointer.
func ReadPointer(decoder *wire.Decoder, previous *Pointer) Pointer {
	result := ReadLocation(decoder, previous)
	result.Checksum = decoder.ReadUint32()
	return result
}

// AppendLocation appends a pointer without its checksum. It omits the part that previous implies.
func AppendLocation(buffer []byte, current, previous *Pointer) []byte {
	if current.Follows(previous) {
		buffer = binary.AppendUvarint(buffer, uint64(current.Length)<<1)
	} else {
		sharedBytes := 0
		for sharedBytes < min(len(current.Object), len(previous.Object)) && current.Object[sharedBytes] == previous.Object[sharedBytes] {
			sharedBytes++
		}
		buffer = binary.AppendUvarint(buffer, uint64(current.Length)<<1|1)
		buffer = binary.AppendUvarint(buffer, uint64(sharedBytes))
		buffer = wire.AppendBytes(buffer, current.Object[sharedBytes:])
		buffer = binary.AppendUvarint(buffer, uint64(current.Offset))
	}
	return buffer
}

// ReadLocation is the inverse of AppendLocation.
func ReadLocation(decoder *wire.Decoder, previous *Pointer) Pointer {
	header := decoder.ReadBounded(math.MaxInt32)
	result := Pointer{Object: previous.Object, Offset: uint32(previous.GetEnd()), Length: uint32(header >> 1)}
	if header&1 != 0 {
		shared := previous.Object[:decoder.ReadBounded(len(previous.Object))]
		result.Object = shared + string(decoder.ReadBytes())
		result.Offset = uint32(decoder.ReadBounded(math.MaxInt32))
	}
	if result.Length == 0 || result.Object == "" || len(result.Object) > maxObjectNameBytes {
		decoder.Failf("pointer is invalid: %.200s", result.Describe())
		return Pointer{}
	}
	return result
}

// SliceBlob returns the bytes of blob, given those of p, which contains it.
func (p *Pointer) SliceBlob(data []byte, blob *Pointer) []byte {
	return data[blob.Offset-p.Offset:][:blob.Length:blob.Length]
}

// CompareLocations orders pointers by object and offset.
func CompareLocations(a, b *Pointer) int {
	return cmp.Or(strings.Compare(a.Object, b.Object), cmp.Compare(a.Offset, b.Offset))
}

// NewCorruptionError returns an error with series.CodeDataLoss.
func NewCorruptionError(blob *Pointer, cause any) error {
	return series.Errorf(series.CodeDataLoss, "read blob at %s: %v", blob.Describe(), cause)
}

// CheckBlob fails unless data has the checksum of blob.
func CheckBlob(blob *Pointer, data []byte) error {
	if wire.Checksum(data) != blob.Checksum {
		return NewCorruptionError(blob, "checksum mismatch")
	}
	return nil
}
