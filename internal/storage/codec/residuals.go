package codec

import (
	"math/bits"
	"slices"
)

// Residuals are coded in groups. The code of a group is one byte:
//
//	2*width      two's complement fields of 0 to 64 bits
//	2*width + 5  Rice code with 0 to 55 remainder bits
//	width + 130  Exp-Golomb code of order 0 to 63, which tolerates outliers
//
// The last two code the zigzag form of a residual.
// The first two forms are interleaved so that codes for similar magnitudes are
// close, because a group header is shortest when its code changes little.
const (
	groupSize        = 16
	riceCodeOffset   = 5
	maxRiceWidth     = 55
	golombCodeOffset = 130
	maxGolombWidth   = 63

	// A header is the bit 0 for an unchanged code. Otherwise it is the bit 1 and
	// three bits: a change of -3 to 4 plus headerChangeBias, or a change of zero
	// that is followed by the eight bits of the code.
	headerChangeBias = 3
	headerEscape     = 1 | headerChangeBias<<1
)

// appendResiduals appends residuals as a bit stream that is padded to a whole
// byte. It overwrites residuals.
func appendResiduals(block []byte, residuals []int64) []byte {
	var writer bitWriter
	var previousCode uint
	for len(residuals) > 0 {
		group := residuals[:min(groupSize, len(residuals))]
		residuals = residuals[len(group):]
		block = slices.Grow(block, windowBytes)
		output := (*window)(block[len(block) : len(block)+windowBytes])

		code := selectGroupCode(group)
		writer = writer.writeGroupHeader(output, code, previousCode)
		previousCode = code
		switch {
		case code >= golombCodeOffset:
			writer = writer.writeGolombGroup(output, group, code-golombCodeOffset)
		case code&1 == 0:
			writer = writer.packBits(output, group, code/2)
		default:
			writer = writer.writeRiceGroup(output, group, (code-riceCodeOffset)/2)
		}
		block = block[:len(block)+int(writer.position>>3)]
		writer.position &= 7
	}
	if writer.position > 0 {
		block = append(block, byte(writer.pending))
	}
	return block
}

// selectGroupCode returns the code that is estimated to be the shortest for group.
func selectGroupCode(group []int64) uint {
	var union, sum uint64
	index := 0
	for ; index < len(group)-3; index += 4 {
		a, b, c, d := encodeZigzag(group[index]), encodeZigzag(group[index+1]), encodeZigzag(group[index+2]), encodeZigzag(group[index+3])
		union, sum = union|a|b|c|d, sum+a+b+c+d
	}
	for _, residual := range group[index:] {
		union, sum = union|encodeZigzag(residual), sum+encodeZigzag(residual)
	}
	count, packedWidth := uint(len(group)), uint(bits.Len64(union))
	code, size := 2*packedWidth, count*packedWidth
	// The mean is at most 2<<riceWidth, so that the unary part of a Rice group
	// has at most 3*groupSize bits, which one field holds.
	riceWidth := uint(bits.Len64(sum / (2 * groupSize)))
	if count < groupSize {
		riceWidth = uint(bits.Len64(sum / uint64(2*count)))
	}
	if packedWidth > maxRiceWidth {
		return selectGolombCode(group, code, size) // The sum can have overflowed.
	}
	// Truncation reduces a quotient by (1 - 2^-riceWidth)/2 on average. Packing
	// wins a close decision, because it is faster and avoids a header.
	const packedPreferenceBits = 4
	shift := riceWidth & 63
	if riceSize := count*(riceWidth+1) + uint(sum>>shift) - (count-count>>shift)/2; riceSize+packedPreferenceBits < size {
		code, size = 2*riceWidth+riceCodeOffset, riceSize
	}
	if packedWidth >= riceWidth+4 { // A few large values dominate the sum.
		return selectGolombCode(group, code, size)
	}
	return code
}

// selectGolombCode returns the best Exp-Golomb code for group if it needs fewer
// than otherSize bits, and otherCode if it does not.
func selectGolombCode(group []int64, otherCode, otherSize uint) uint {
	var lengthCounts [65]uint8
	for _, value := range group {
		lengthCounts[bits.Len64(encodeZigzag(value))]++
	}
	// The best order is the median bit length.
	var width uint
	for count := int(lengthCounts[0]); 2*count < len(group) && width < maxGolombWidth; count += int(lengthCounts[width]) {
		width++
	}
	size := uint(16) // The cost of the long headers of this group and the next.
	for _, value := range group {
		size += max(width+1, 2*max(uint(bits.Len64(encodeZigzag(value))), width)-width)
	}
	if size < otherSize {
		return golombCodeOffset + width
	}
	return otherCode
}

func (b bitWriter) writeGroupHeader(output *window, code, previousCode uint) bitWriter {
	biasedChange := code - previousCode + headerChangeBias
	header, width := 1|biasedChange<<1, uint(4)
	if code == previousCode {
		header, width = 0, 1
	}
	if biasedChange > 7 {
		header, width = headerEscape|code<<4, 12
	}
	return b.writeBits(output, uint64(header), width)
}

// writeRiceGroup writes all remainders, then all quotients in unary.
func (b bitWriter) writeRiceGroup(output *window, group []int64, width uint) bitWriter {
	var quotients, position uint64
	for index, residual := range group {
		value := encodeZigzag(residual)
		group[index] = int64(value)
		position += value >> (width & 63)
		quotients |= 1 << (position & 63)
		position++
	}
	return b.packBits(output, group, width).writeBits(output, quotients, uint(position))
}

// writeGolombGroup writes, for each value, the number of its bits above width
// in unary, then its bits without the leading one that this number implies.
func (b bitWriter) writeGolombGroup(output *window, group []int64, width uint) bitWriter {
	for _, residual := range group {
		value := encodeZigzag(residual)
		length := max(uint(bits.Len64(value)), width)
		zeroCount, fieldWidth := length-width, max(length, width+1)-1
		if size := zeroCount + 1 + fieldWidth; size <= maxFieldBits {
			field := value & (1<<fieldWidth - 1)
			b = b.writeBits(output, (field<<1|1)<<zeroCount, size)
		} else {
			b = b.writeWideBits(output, 0, zeroCount).writeBits(output, 1, 1).writeWideBits(output, value, fieldWidth)
		}
	}
	return b
}

// readResiduals fills residuals from a bit stream of appendResiduals.
func (r *reader) readResiduals(residuals []int64) {
	var position, code uint
	for len(residuals) > 0 && r.err == nil {
		group := residuals[:min(groupSize, len(residuals))]
		residuals = residuals[len(group):]
		input := (*window)(r.padded[r.offset:])

		position, code = input.readGroupHeader(position, code)
		isValid := true
		switch {
		case code-golombCodeOffset <= maxGolombWidth:
			position, isValid = input.readGolombGroup(position, group, code-golombCodeOffset)
		case code&1 == 0 && code/2 <= 64:
			input.unpackBits(position, group, code/2)
			position += uint(len(group)) * code / 2
		case (code-riceCodeOffset)/2 <= maxRiceWidth:
			position, isValid = input.readRiceGroup(position, group, (code-riceCodeOffset)/2)
		default:
			isValid = false
		}
		if !isValid {
			r.fail("residual group with code=%d is invalid", int(code))
		}
		r.advance(int(position >> 3))
		position &= 7
	}
	r.advance(int(position+7) >> 3)
}

// readGroupHeader returns the position after the header, and the group's code.
func (w *window) readGroupHeader(position, previousCode uint) (uint, uint) {
	header := uint(w.loadBits(position))
	if header&15 == headerEscape {
		return position + 12, header >> 4 & 255
	}
	isChanged := header & 1
	return position + 1 + 3*isChanged, previousCode + (header>>1&7-headerChangeBias)*isChanged
}

func (w *window) readRiceGroup(position uint, group []int64, width uint) (next uint, isValid bool) {
	quotients := w.loadBits(position + uint(len(group))*width)
	scale := uint64(1) << (width & 63)
	mask := scale - 1
	var end uint
	for index := range group {
		if quotients == 0 {
			return position, false
		}
		terminator := uint(bits.TrailingZeros64(quotients))
		quotients &= quotients - 1
		group[index] = decodeZigzag(uint64(terminator-end)*scale | w.loadBits(position)&mask)
		end = terminator + 1
		position += width
	}
	return position + end, end <= maxFieldBits
}

func (w *window) readGolombGroup(position uint, group []int64, width uint) (next uint, isValid bool) {
	for index := range group {
		zeroCount := uint(bits.TrailingZeros64(w.loadWideBits(position, 64)))
		if width+zeroCount > 64 {
			return position, false
		}
		position += zeroCount + 1
		fieldWidth := width + max(zeroCount, 1) - 1
		group[index] = decodeZigzag(w.loadWideBits(position, fieldWidth) | uint64(min(zeroCount, 1))<<fieldWidth)
		position += fieldWidth
	}
	return position, true
}
