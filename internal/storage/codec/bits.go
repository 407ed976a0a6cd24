package codec

import "encoding/binary"

const (
	// maxFieldBits is the widest field that one unaligned 64-bit access covers.
	maxFieldBits = 56
	// windowBytes exceeds the size of the largest group plus one 64-bit access.
	windowBytes = 512 + 8
)

// window is a view of a bit stream that starts at the current group. Its fixed
// size lets the compiler remove the bounds checks of the inner loops.
type window [windowBytes]byte

// loadBits returns at least maxFieldBits bits that start at bit position.
func (w *window) loadBits(position uint) uint64 {
	index := position >> 3 & 511
	return binary.LittleEndian.Uint64(w[index:index+8]) >> (position & 7)
}

// loadWideBits returns the field of width bits, up to 64, at bit position.
func (w *window) loadWideBits(position, width uint) uint64 {
	return (w.loadBits(position)&(1<<32-1) | w.loadBits(position+32)<<32) & (1<<width - 1)
}

// bitWriter is the state of a writer that fills a window from the least
// significant bit of each byte. It is passed by value to stay in registers.
type bitWriter struct {
	// pending holds the position%8 bits of the incomplete last byte.
	pending  uint64
	position uint
}

// writeBits writes value, which is less than 1<<width. The width is at most maxFieldBits.
func (b bitWriter) writeBits(output *window, value uint64, width uint) bitWriter {
	index, used := b.position>>3&511, b.position&7
	word := b.pending | value<<used
	binary.LittleEndian.PutUint64(output[index:index+8], word)
	return bitWriter{word >> ((used + width) & 56), b.position + width}
}

// writeWideBits writes the low width bits of value. The width is at most 64.
func (b bitWriter) writeWideBits(output *window, value uint64, width uint) bitWriter {
	value &= 1<<width - 1
	lowWidth := width / 2
	return b.writeBits(output, value&(1<<lowWidth-1), lowWidth).writeBits(output, value>>lowWidth, width-lowWidth)
}

// packBits writes the low width bits of each element of group.
func (b bitWriter) packBits(output *window, group []int64, width uint) bitWriter {
	if width > maxFieldBits {
		for _, value := range group {
			b = b.writeWideBits(output, uint64(value), width)
		}
		return b
	}
	width &= 63
	scale := int64(1) << width
	mask := scale - 1
	if width <= maxFieldBits/4 {
		for ; len(group) >= 4; group = group[4:] {
			low, high := group[0]&mask+group[1]&mask*scale, group[2]&mask+group[3]&mask*scale
			b = b.writeBits(output, uint64(low+high*scale*scale), 4*width)
		}
	} else if width <= maxFieldBits/2 {
		for ; len(group) >= 2; group = group[2:] {
			b = b.writeBits(output, uint64(group[0]&mask+group[1]&mask*scale), 2*width)
		}
	}
	for _, value := range group {
		b = b.writeBits(output, uint64(value&mask), width)
	}
	return b
}

// unpackBits reads a field of width bits into each element of group, and
// returns the position that follows them.
func (w *window) unpackBits(position uint, group []int64, width uint) uint {
	if width > maxFieldBits {
		for index := range group {
			group[index] = int64(w.loadWideBits(position, width))
			position += width
		}
		return position
	}
	width &= 63
	mask := uint64(1)<<width - 1
	if width <= maxFieldBits/4 {
		for ; len(group) >= 4; group = group[4:] {
			word := w.loadBits(position)
			group[0] = int64(word & mask)
			word >>= width
			group[1] = int64(word & mask)
			word >>= width
			group[2] = int64(word & mask)
			word >>= width
			group[3] = int64(word & mask)
			position += 4 * width
		}
	}
	for index := range group {
		group[index] = int64(w.loadBits(position) & mask)
		position += width
	}
	return position
}
