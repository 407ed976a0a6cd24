package c37118

import "encoding/binary"

const (
	// fractionEnd is the offset of the end of FRACSEC in a frame.
	fractionEnd = headerBytes
	// The Grid Solutions Framework trims the bytes up to a space from a name.
	maxTrimmedByte = ' '
)

// EncodeAsPortableConfig is EncodeAsConfig with CFG-3 fragments that are valid under both rules for their CRC. TIME_BASE must be at least 2^16.
//
// The standard gives each fragment its own CRC. The Grid Solutions Framework takes those for content, and checks the last one against all
// fragments. So each fragment ends before a name, and its CRC is the length of that name plus 2, and a space. That parser then reads
// the name after two bytes of padding. The low 16 bits of FRACSEC, which can give a frame any CRC, are chosen accordingly.
func (f Frame) EncodeAsPortableConfig() (frames []byte) {
	const capacity = MaxBodyBytes - 2
	if f.Type != TypeConfig3 || len(f.Body) <= capacity {
		return f.EncodeAsConfig()
	}
	body, nameOffsets := f.Body, listNameOffsets(f.Body)
	var chain []byte
	for index, start := uint16(1), 0; start < len(body); index++ {
		end := len(body)
		if end-start > capacity {
			end = selectFragmentEnd(body, nameOffsets, start, start+capacity)
		} else {
			index = lastFragment
		}
		f.Version, f.Body = 2, append(binary.BigEndian.AppendUint16(nil, index), body[start:end]...)
		fragment, chainStart := f.AppendTo(nil), min(len(chain), fragmentHeaderBytes)
		if end < len(body) {
			forceCRC(fragment, uint16(body[end]+checksumBytes)<<8|maxTrimmedByte)
		} else {
			forceCRC(fragment, computeCRC(append(chain, fragment[chainStart:len(fragment)-checksumBytes]...)))
		}
		frames, chain, start = append(frames, fragment...), append(chain, fragment[chainStart:]...), end
	}
	return frames
}

// listNameOffsets returns the offset of the length of each name in the body of a CFG-3 frame.
func listNameOffsets(body []byte) (offsets []int) {
	input := &fieldReader{data: body}
	input.visitName = func() { offsets = append(offsets, len(body)-len(input.data)) }
	input.readUint32() // TIME_BASE
	for range input.readUint16() {
		input.readStation(TypeConfig3)
	}
	return offsets
}

// selectFragmentEnd returns the last of nameOffsets after start and up to limit. It prefers a name whose length counts as padding.
func selectFragmentEnd(body []byte, nameOffsets []int, start, limit int) int {
	for _, maxLength := range []byte{maxTrimmedByte, Config3NameBytes - checksumBytes} {
		for index := len(nameOffsets) - 1; index >= 0 && nameOffsets[index] > start; index-- {
			if offset := nameOffsets[index]; offset <= limit && body[offset] <= maxLength {
				return offset
			}
		}
	}
	return limit // Only the standard's rule holds.
}

// forceCRC gives frame the valid CRC expected, by changing the low 16 bits of its FRACSEC.
func forceCRC(frame []byte, expected uint16) {
	const polynomial = 0x1021
	binary.BigEndian.PutUint16(frame[len(frame)-checksumBytes:], expected)
	binary.BigEndian.PutUint16(frame[fractionEnd-2:], 0)
	var register uint16 // It runs backward from its value at the end of a valid frame.
	for offset := len(frame) - 1; offset >= fractionEnd-2; offset-- {
		for range 8 {
			register = (register^register&1*polynomial)>>1 | register<<15
		}
		register ^= uint16(frame[offset]) << 8
	}
	binary.BigEndian.PutUint16(frame[fractionEnd-2:], register^computeCRC(frame[:fractionEnd-2]))
}
