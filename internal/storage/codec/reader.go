package codec

import (
	"encoding/binary"
	"fmt"
)

// reader reads the fields of a block. It records the first error and keeps
// offset within the block, so that callers need not check after each field.
type reader struct {
	// padded is the block followed by windowBytes zero bytes.
	padded []byte
	size   int
	offset int
	err    error
}

func (r *reader) fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("decode block of %d bytes at offset=%d: %s: %w", r.size, r.offset, fmt.Sprintf(format, arguments...), ErrCorrupt)
	}
}

func (r *reader) advance(byteCount int) {
	if byteCount > r.size-r.offset {
		r.fail("field of %d bytes is truncated", byteCount)
		return
	}
	r.offset += byteCount
}

func (r *reader) readByte() byte {
	value := r.padded[r.offset]
	r.advance(1)
	return value
}

func (r *reader) readUint64() uint64 {
	value := binary.LittleEndian.Uint64(r.padded[r.offset:])
	r.advance(8)
	return value
}

func (r *reader) readUvarint() uint64 {
	value, byteCount := binary.Uvarint(r.padded[r.offset:])
	if byteCount <= 0 {
		r.fail("varint exceeds 64 bits")
		return 0
	}
	r.advance(byteCount)
	return value
}

func (r *reader) readVarint() int64 { return decodeZigzag(r.readUvarint()) }

func encodeZigzag(value int64) uint64 { return uint64(value<<1 ^ value>>63) }

func decodeZigzag(value uint64) int64 { return int64(value>>1) ^ -int64(value&1) }
