package c37118

import "encoding/binary"

// fragmentHeaderBytes is the size of the common header and CONT_IDX.
const fragmentHeaderBytes = headerBytes + 2

// fragmentChain joins CFG-3 fragments as the Grid Solutions Framework sends
// them. It cuts one oversized frame, whose CRC is at its end, after
// MaxFrameBytes, and gives each further part a header but no CRC of its own.
type fragmentChain struct {
	// content is the first fragment, and the others without their headers.
	content       []byte
	fragmentCount uint16
	// uncheckedBytes is the size of the fragments that have no correct CRC of their own.
	uncheckedBytes int
}

func getFragmentIndex(frame []byte) uint16 { return binary.BigEndian.Uint16(frame[headerBytes:]) }

// accepts reports whether the header of frame is that of a first fragment, or of the next one.
func (c *fragmentChain) accepts(frame []byte) bool {
	if FrameType(frame[1]>>4) != TypeConfig3 {
		return false
	}
	index := getFragmentIndex(frame)
	if index == 1 {
		return len(frame) == MaxFrameBytes
	}
	isNext := c.fragmentCount > 0 && (index == c.fragmentCount+1 || index == lastFragment)
	return isNext && PeekIDCode(frame) == PeekIDCode(c.content) && len(c.content)+len(frame) <= maxConfigBytes
}

// add takes a frame that c accepts. After the last fragment, if the common CRC
// is correct, it returns the configuration as one unfragmented frame.
func (c *fragmentChain) add(frame []byte, hasOwnCRC bool) (joined []byte, discardedBytes int) {
	index := getFragmentIndex(frame)
	if index == 1 {
		discardedBytes = c.reset()
		c.content = append(c.content, frame[:fragmentHeaderBytes]...)
	}
	c.content = append(c.content, frame[fragmentHeaderBytes:]...)
	c.fragmentCount++
	if !hasOwnCRC {
		c.uncheckedBytes += len(frame)
	}
	if index != lastFragment {
		return nil, discardedBytes
	}
	if c.uncheckedBytes == 0 || computeCRC(c.content) != 0 {
		return nil, c.reset()
	}
	joined = c.content
	c.reset()
	binary.BigEndian.PutUint16(joined[headerBytes:], unfragmented)
	return joined, 0
}

func (c *fragmentChain) reset() (discardedBytes int) {
	discardedBytes = c.uncheckedBytes
	*c = fragmentChain{}
	return discardedBytes
}
