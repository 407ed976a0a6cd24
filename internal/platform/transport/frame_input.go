package transport

import (
	"context"
	"encoding/binary"

	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/series"
)

const (
	// A frame that needs at most maxUnleasedBytes counts as part of its connection.
	maxUnleasedBytes = 2 * budget.MinBufferBytes
	// A frame that needs more than maxLoopFrameBytes is neither allocated nor decoded on the event loop.
	maxLoopFrameBytes = 512 << 10
)

// InputLimit bounds the memory of the frames that connections receive.
type InputLimit struct {
	Pool *budget.Pool
	// MeasureFrame returns the memory that decoding and handling a frame adds to it, or refuses it.
	MeasureFrame func(frame []byte) (int64, error)
}

// frameInput is the state of a Conn's receiver.
type frameInput struct {
	limit    *InputLimit // Nil for a trusted peer.
	ctx      context.Context
	isOnLoop bool
	// lease covers the frame that is being read, or else the last one, which is being handled. It may be nil.
	lease *budget.Lease

	hasPrefix  bool
	frameBytes int
	received   []byte
}

// LimitInput applies limit until ctx ends. The receiver must call release after its last read.
func (c *Conn) LimitInput(ctx context.Context, limit *InputLimit) (release func()) {
	c.input.limit, c.input.ctx = limit, ctx
	return c.input.releaseLease
}

func (i *frameInput) releaseLease() {
	if i.lease != nil {
		i.lease.Release()
		i.lease = nil
	}
}

// ReadFrame resumes a frame whose read has failed for lack of input, or with ErrWouldBlock.
func (c *Conn) ReadFrame() ([]byte, error) {
	input := &c.input
	if !input.hasPrefix {
		input.releaseLease()
		if err := c.readPrefix(); err != nil {
			return nil, err
		}
	}
	for len(input.received) < input.frameBytes {
		if err := c.readPart(); err != nil {
			return nil, err
		}
	}
	if err := c.reserveDecodedMemory(); err != nil {
		return nil, err
	}
	frame := input.received
	input.hasPrefix, input.received = false, nil
	return frame, nil
}

func (c *Conn) readPrefix() error {
	prefix, err := c.reader.Peek(lengthPrefixBytes)
	if err != nil {
		return err
	}
	size := binary.LittleEndian.Uint32(prefix)
	if size > MaxFrameBytes {
		return series.Errorf(series.CodeTooLarge, "frame has %d bytes, limit is %d", size, MaxFrameBytes)
	}
	_, _ = c.reader.Discard(lengthPrefixBytes)
	c.input.hasPrefix, c.input.frameBytes = true, int(size)
	return nil
}

func (c *Conn) readPart() error {
	input := &c.input
	if len(input.received) == cap(input.received) {
		if err := c.growBuffer(); err != nil {
			return err
		}
	}
	count, err := c.reader.Read(input.received[len(input.received):cap(input.received)])
	input.received = input.received[:len(input.received)+count]
	if input.lease != nil {
		input.lease.RecordTransfer(count)
	}
	if len(input.received) == input.frameBytes {
		return nil
	}
	return err
}

func (c *Conn) growBuffer() error {
	input := &c.input
	capacity := input.frameBytes
	if input.limit != nil {
		capacity = budget.SelectCapacity(len(input.received)+c.reader.Buffered(), input.frameBytes)
		if err := c.reserveMemory(int64(capacity)); err != nil {
			return err
		}
	}
	input.received = budget.EnlargeBuffer(input.received, capacity)
	if input.lease != nil {
		input.lease.BeginTransfer()
	}
	return nil
}

func (c *Conn) reserveDecodedMemory() error {
	input := &c.input
	if input.limit == nil {
		return nil
	}
	if input.lease != nil {
		if err := input.lease.EndTransfer(); err != nil {
			return err
		}
	}
	if input.isOnLoop && input.frameBytes > maxLoopFrameBytes {
		return ErrWouldBlock
	}
	decodedBytes, err := input.limit.MeasureFrame(input.received)
	if err != nil {
		return err
	}
	return c.reserveMemory(int64(input.frameBytes) + decodedBytes)
}

// reserveMemory raises the lease to totalBytes.
func (c *Conn) reserveMemory(totalBytes int64) error {
	input := &c.input
	if totalBytes <= maxUnleasedBytes {
		return nil
	}
	if input.isOnLoop && totalBytes > maxLoopFrameBytes {
		return ErrWouldBlock
	}
	if input.lease == nil {
		input.lease = input.limit.Pool.NewLease(c.Close)
	}
	extraBytes := totalBytes - input.lease.SizeBytes()
	if !input.isOnLoop {
		return input.lease.Grow(input.ctx, extraBytes)
	}
	isGranted := input.lease.TryGrow(extraBytes)
	if !isGranted {
		return ErrWouldBlock
	}
	return nil
}
