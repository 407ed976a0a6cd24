// Package wire holds the field encodings that the stored formats of the write
// buffer and the tree share. Fixed-width fields are little-endian.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// ChecksumBytes is the size of a checksum.
const ChecksumBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// AppendChecksum appends the checksum of buffer[start:].
func AppendChecksum(buffer []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(buffer, Checksum(buffer[start:]))
}

// HasChecksum reports whether data ends with the checksum of its other bytes.
func HasChecksum(data []byte) bool {
	end := len(data) - ChecksumBytes
	return end >= 0 && Checksum(data[:end]) == binary.LittleEndian.Uint32(data[end:])
}

// AppendBytes appends the length of data and then data.
func AppendBytes[Data string | []byte](buffer []byte, data Data) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// AppendStream appends the ID, the name and the tags of stream.
func AppendStream(buffer []byte, stream series.Stream) []byte {
	buffer = AppendBytes(append(buffer, stream.ID[:]...), stream.Name)
	return AppendTags(buffer, stream.Tags)
}

// AppendTags appends tags in the order of their keys.
func AppendTags(buffer []byte, tags map[string]string) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(tags)))
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		buffer = AppendBytes(AppendBytes(buffer, key), tags[key])
	}
	return buffer
}

// Decoder reads fields from a byte slice. After the first error, every method
// returns a zero value, and Finish returns that error.
type Decoder struct {
	data []byte
	err  error
}

// NewDecoder returns a decoder of data, whose first byte must be version.
func NewDecoder(data []byte, version byte) *Decoder {
	decoder := &Decoder{data: data}
	if actual := decoder.ReadUint8(); actual != version {
		decoder.Failf("format version is %d, expected %d", actual, version)
	}
	return decoder
}

// NewCheckedDecoder is NewDecoder for data that ends with its own checksum.
func NewCheckedDecoder(data []byte, version byte) *Decoder {
	if !HasChecksum(data) {
		return &Decoder{err: fmt.Errorf("checksum mismatch in %d bytes", len(data))}
	}
	return NewDecoder(data[:len(data)-ChecksumBytes], version)
}

// Failf records an error unless one is already recorded.
func (d *Decoder) Failf(format string, arguments ...any) {
	if d.err == nil {
		d.data, d.err = nil, fmt.Errorf(format, arguments...)
	}
}

// Finish returns the first error. Unread bytes are an error.
func (d *Decoder) Finish() error {
	if len(d.data) > 0 {
		return errors.New("unexpected bytes after the last field")
	}
	return d.err
}

// GetError returns the first error, for a caller that leaves bytes unread.
func (d *Decoder) GetError() error { return d.err }

// HasMore reports whether any byte is unread.
func (d *Decoder) HasMore() bool { return len(d.data) > 0 }

// CountRemainingBytes returns the length of the unread data.
func (d *Decoder) CountRemainingBytes() int { return len(d.data) }

// readFixed reads a field of at most 16 bytes.
func (d *Decoder) readFixed(size int) []byte {
	if size > len(d.data) {
		d.Failf("field of %d bytes is truncated to %d", size, len(d.data))
		return zeroField[:size]
	}
	field := d.data[:size]
	d.data = d.data[size:]
	return field
}

var zeroField [16]byte

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 { return d.readFixed(1)[0] }

// SkipByte reads the next byte only if it equals value, and reports whether it did.
func (d *Decoder) SkipByte(value byte) bool {
	if len(d.data) == 0 || d.data[0] != value {
		return false
	}
	d.data = d.data[1:]
	return true
}

// ReadUint32 reads 4 bytes.
func (d *Decoder) ReadUint32() uint32 { return binary.LittleEndian.Uint32(d.readFixed(4)) }

// ReadUint64 reads 8 bytes.
func (d *Decoder) ReadUint64() uint64 { return binary.LittleEndian.Uint64(d.readFixed(8)) }

// ReadID reads 16 bytes.
func (d *Decoder) ReadID() series.StreamID { return series.StreamID(d.readFixed(16)) }

// ReadUvarint reads an unsigned varint.
func (d *Decoder) ReadUvarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.Failf("varint is truncated or exceeds 64 bits")
		return 0
	}
	d.data = d.data[size:]
	return value
}

// ReadBounded reads an unsigned varint that must not exceed limit.
func (d *Decoder) ReadBounded(limit int) int {
	value := d.ReadUvarint()
	if value > uint64(limit) {
		d.Failf("field is %d, limit is %d", value, limit)
		return 0
	}
	return int(value)
}

// ReadCount reads the length of a list whose elements have at least
// minElementBytes each, so that corrupt input cannot cause a large allocation.
func (d *Decoder) ReadCount(minElementBytes int) int {
	count := d.ReadUvarint()
	if count > uint64(len(d.data)/minElementBytes) {
		d.Failf("list of %d elements does not fit in %d bytes", count, len(d.data))
		return 0
	}
	return int(count)
}

// ReadBytes reads what AppendBytes wrote. The result aliases the input.
func (d *Decoder) ReadBytes() []byte {
	size := d.ReadCount(1)
	field := d.data[:size:size]
	d.data = d.data[size:]
	return field
}

// ReadStream reads what AppendStream wrote.
func (d *Decoder) ReadStream() series.Stream {
	return series.Stream{ID: d.ReadID(), Name: string(d.ReadBytes()), Tags: d.ReadTags()}
}

// ReadTags reads what AppendTags wrote. It returns nil for no tags.
func (d *Decoder) ReadTags() map[string]string {
	tagCount := d.ReadCount(2)
	if tagCount == 0 {
		return nil
	}
	tags := make(map[string]string, tagCount)
	for range tagCount {
		key := string(d.ReadBytes())
		tags[key] = string(d.ReadBytes())
	}
	return tags
}
