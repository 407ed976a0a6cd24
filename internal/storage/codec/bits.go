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
	// Multiplications replace variable shifts, which need a fixed register on amd64.
	scale := int64(1) << width
	mask := scale - 1
	switch {
	case len(group) == groupSize && width <= maxFieldBits/4:
		values := (*[groupSize]int64)(group)
		for index := 0; index <= groupSize-4; index += 4 {
			word := ((values[index+3]&mask*scale+values[index+2]&mask)*scale+values[index+1]&mask)*scale + values[index]&mask
			b = b.writeBits(output, uint64(word), 4*width)
		}
	case len(group) == groupSize && width <= maxFieldBits/2:
		values := (*[groupSize]int64)(group)
		for index := 0; index <= groupSize-2; index += 2 {
			b = b.writeBits(output, uint64(values[index+1]&mask*scale+values[index]&mask), 2*width)
		}
	default:
		for _, value := range group {
			b = b.writeBits(output, uint64(value&mask), width)
		}
	}
	return b
}

// unpackBits reads a two's complement field of width bits into each element of group.
func (w *window) unpackBits(position uint, group []int64, width uint) {
	// A multiplication moves a field to the top of a word, and a shift extends its sign.
	shift := (64 - width) & 63
	scale0 := int64(1) << shift
	switch {
	case width == 0:
		clear(group)
	case len(group) == groupSize && width <= maxFieldBits/4:
		values := (*[groupSize]int64)(group)
		scale1, scale2, scale3 := int64(1)<<(-2*int(width)&63), int64(1)<<(-3*int(width)&63), int64(1)<<(-4*int(width)&63)
		for index := 0; index <= groupSize-4; index += 4 {
			word := int64(w.loadBits(position))
			values[index] = word * scale0 >> shift
			values[index+1] = word * scale1 >> shift
			values[index+2] = word * scale2 >> shift
			values[index+3] = word * scale3 >> shift
			position += 4 * width
		}
	case width <= maxFieldBits:
		for index := range group {
			group[index] = int64(w.loadBits(position)) * scale0 >> shift
			position += width
		}
	default:
		for index := range group {
			group[index] = int64(w.loadWideBits(position, width)) * scale0 >> shift
			position += width
		}
	}
}
