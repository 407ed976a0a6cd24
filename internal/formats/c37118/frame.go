// Package c37118 parses and encodes the synchrophasor protocol IEEE C37.118.2-2011 and its
// 2005 predecessor. It performs no I/O, and never panics on malformed input.
package c37118

import (
	"bytes"
	"encoding/binary"
)

// FrameType is bits 6 to 4 of the SYNC word.
type FrameType byte

// The frame types.
const (
	TypeData    FrameType = 0
	TypeHeader  FrameType = 1
	TypeConfig1 FrameType = 2
	TypeConfig2 FrameType = 3
	TypeCommand FrameType = 4
	TypeConfig3 FrameType = 5
)

// Command is the body of a command frame.
type Command uint16

// The commands.
const (
	CommandStop        Command = 1
	CommandStart       Command = 2
	CommandSendHeader  Command = 3
	CommandSendConfig1 Command = 4
	CommandSendConfig2 Command = 5
	CommandSendConfig3 Command = 6
)

const (
	syncByte      = 0xAA
	headerBytes   = 14
	checksumBytes = 2
	// MaxFrameBytes is the largest value of FRAMESIZE.
	MaxFrameBytes = 1<<16 - 1
	// MaxBodyBytes is the limit of Frame.Body.
	MaxBodyBytes = MaxFrameBytes - headerBytes - checksumBytes
)

// Frame is one message. All fields of the protocol are big-endian.
type Frame struct {
	Type FrameType
	// Version is 1 for the 2005 standard and 2 for frames added in 2011.
	Version byte
	IDCode  uint16
	// Seconds is SOC, the Unix time.
	Seconds uint32
	// TimeQuality is the top byte of FRACSEC, and Fraction is its other 24 bits.
	TimeQuality byte
	Fraction    uint32
	Body        []byte
}

// GetSize returns FRAMESIZE.
func (f Frame) GetSize() int { return headerBytes + len(f.Body) + checksumBytes }

// AppendTo appends the frame, whose size must not exceed MaxFrameBytes.
func (f Frame) AppendTo(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, syncByte, byte(f.Type)<<4|f.Version)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(f.GetSize()))
	buffer = binary.BigEndian.AppendUint16(buffer, f.IDCode)
	buffer = binary.BigEndian.AppendUint32(buffer, f.Seconds)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(f.TimeQuality)<<24|f.Fraction)
	buffer = append(buffer, f.Body...)
	return binary.BigEndian.AppendUint16(buffer, computeCRC(buffer[start:]))
}

// EncodeCommand returns the frame that sends command to the data stream idCode.
func EncodeCommand(command Command, idCode uint16, seconds uint32) []byte {
	frame := Frame{Type: TypeCommand, Version: 1, IDCode: idCode, Seconds: seconds, Body: binary.BigEndian.AppendUint16(nil, uint16(command))}
	if command == CommandSendConfig3 {
		frame.Version = 2
	}
	return frame.AppendTo(nil)
}

// PeekIDCode returns the IDCODE of the frame at the start of data, or 0 if data is too short.
func PeekIDCode(data []byte) uint16 {
	if len(data) < 6 {
		return 0
	}
	return binary.BigEndian.Uint16(data[4:])
}

// HasSyncWord reports whether data starts with the SYNC word of a known frame type and version.
func HasSyncWord(data []byte) bool {
	const maxVersion = 3
	return len(data) >= 2 && data[0] == syncByte && FrameType(data[1]>>4) <= TypeConfig3 && data[1]&15 <= maxVersion
}

// Splitter finds the frames in a byte stream, and resynchronizes after damage.
// The zero value is ready.
type Splitter struct {
	pending    []byte // The start of an incomplete frame.
	lastIDCode uint16
	chain      fragmentChain
}

// Push calls handle for each frame that data completes. The body is valid only
// during that call. Push returns the number of bytes that it discarded, because
// they belong to no frame with a correct CRC.
func (s *Splitter) Push(data []byte, handle func(Frame)) (discardedBytes int) {
	if len(s.pending) > 0 {
		s.pending = append(s.pending, data...)
		data = s.pending
	}
	for {
		start, size := s.findFrame(data)
		discardedBytes += start
		if data = data[start:]; size == 0 {
			s.pending = append(s.pending[:0], data...)
			return discardedBytes
		}
		s.lastIDCode = PeekIDCode(data)
		if frame := data[:size]; s.chain.accepts(frame) {
			discardedBytes += s.pushFragment(frame, handle)
		} else {
			handle(decodeFrame(frame))
		}
		data = data[size:]
	}
}

// pushFragment handles a CFG-3 fragment that has either its own CRC, or one in common with the others.
func (s *Splitter) pushFragment(frame []byte, handle func(Frame)) (discardedBytes int) {
	hasOwnCRC := computeCRC(frame) == 0
	if hasOwnCRC {
		handle(decodeFrame(frame))
	}
	joined, discardedBytes := s.chain.add(frame, hasOwnCRC)
	if joined != nil {
		handle(decodeFrame(joined))
	}
	return discardedBytes
}

func decodeFrame(data []byte) Frame {
	return Frame{
		Type: FrameType(data[1] >> 4), Version: data[1] & 15, IDCode: PeekIDCode(data),
		Seconds: binary.BigEndian.Uint32(data[6:]), TimeQuality: data[10], Fraction: binary.BigEndian.Uint32(data[10:]) & (1<<24 - 1),
		Body: data[headerBytes : len(data)-checksumBytes],
	}
}

// Reset discards an incomplete frame, at the end of a connection or a datagram,
// and returns its size.
func (s *Splitter) Reset() (discardedBytes int) {
	discardedBytes, s.pending = len(s.pending), s.pending[:0]
	return discardedBytes + s.chain.reset()
}

// findFrame returns the position of the first valid frame. If there is none,
// size is 0 and start is the first position at which more data could complete one.
func (s *Splitter) findFrame(data []byte) (start, size int) {
	incompleteStart := len(data)
	for ; ; start++ {
		skipCount := bytes.IndexByte(data[start:], syncByte)
		if skipCount < 0 {
			return incompleteStart, 0
		}
		start += skipCount
		candidate := data[start:]
		if len(candidate) < headerBytes {
			return min(incompleteStart, start), 0
		}
		size = int(binary.BigEndian.Uint16(candidate[2:]))
		switch {
		case FrameType(candidate[1]>>4) > TypeConfig3 || size < headerBytes+checksumBytes:
		case size > len(candidate):
			// A damaged FRAMESIZE must not delay the frames that follow, so the search continues.
			incompleteStart = min(incompleteStart, start)
		case incompleteStart < start && PeekIDCode(candidate) != s.lastIDCode:
			// Inside an incomplete frame, 16 bits of CRC alone are too little evidence.
		case computeCRC(candidate[:size]) == 0: // The CRC of a message with its CRC is 0.
			return start, size
		case s.chain.accepts(candidate[:size]):
			return start, size
		}
	}
}

// crcTables[n][b] is the CRC-CCITT register after the byte b and n zero bytes.
var crcTables = func() (tables [8][256]uint16) {
	for value := range 256 {
		crc := uint16(value) << 8
		for index := range tables {
			for range 8 {
				crc = crc<<1 ^ crc>>15*0x1021
			}
			tables[index][value] = crc
		}
	}
	return tables
}()

func computeCRC(data []byte) uint16 {
	crc := uint16(0xFFFF)
	for ; len(data) >= 8; data = data[8:] {
		// Only two of the lookups wait for the previous step.
		independent := crcTables[5][data[2]] ^ crcTables[4][data[3]] ^ crcTables[3][data[4]] ^ crcTables[2][data[5]] ^ crcTables[1][data[6]] ^ crcTables[0][data[7]]
		crc = crcTables[7][data[0]^byte(crc>>8)] ^ crcTables[6][data[1]^byte(crc)] ^ independent
	}
	for _, value := range data {
		crc = crc<<8 ^ crcTables[0][value^byte(crc>>8)]
	}
	return crc
}
