package transport

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/series"
)

// frameInput is the state of a Conn's receiver.
type frameInput struct {
	InputLease
	isOnLoop bool

	hasPrefix  bool
	frameBytes int
	received   []byte

	usesGate, isGated bool
	// smallFrameCount counts the frames since the last large one.
	smallFrameCount int

	onProgress func() // It may be nil.
	// progressAt is the time of the first incomplete read of the frame, or of the last call of onProgress for it.
	progressAt time.Time
}

const progressInterval = 500 * time.Millisecond

// ObserveSlowFrames makes the receiver of stream call onProgress about once in each progressInterval while bytes of one frame arrive.
// Only the receiver may call it. onProgress must not block. A stream that receives whole frames never calls it.
func ObserveSlowFrames(stream Stream, onProgress func()) {
	if conn, ok := stream.(*Conn); ok {
		conn.input.onProgress = onProgress
	}
}

func (i *frameInput) reportProgress() {
	if now := time.Now(); i.progressAt.IsZero() {
		i.progressAt = now
	} else if now.Sub(i.progressAt) >= progressInterval {
		i.progressAt = now
		i.onProgress()
	}
}

// A connection is behind the gate from minGatedFrameCount consecutive frames of less than maxGatedFrameBytes.
// So the gate delays neither the first writes after a takeover, nor a backfill.
const (
	minGatedFrameCount = 32
	maxGatedFrameBytes = 16 << 10
)

// UseGate lets HoldInput postpone the input of c while that consists of small frames. It must precede the first read.
func (c *Conn) UseGate() { c.input.usesGate = c.socket != nil }

func (c *Conn) updateGating(frameBytes int) {
	input := &c.input
	if frameBytes >= maxGatedFrameBytes {
		input.smallFrameCount, input.isGated = 0, input.isGated && !c.socket.moveToSharedLoop(false)
	} else if input.smallFrameCount++; input.smallFrameCount == minGatedFrameCount && !input.isGated {
		input.isGated = c.socket.moveToGate()
	}
}

// LimitInput applies limit until ctx ends. The receiver must call release after its last read.
func (c *Conn) LimitInput(ctx context.Context, limit *InputLimit) (release func()) {
	c.input.InputLease = MakeInputLease(ctx, limit, c.Close)
	return c.input.Release
}

// ReadFrame resumes a frame whose read has failed for lack of input, or with ErrWouldBlock.
func (c *Conn) ReadFrame() ([]byte, error) {
	input := &c.input
	if !input.hasPrefix {
		input.Release()
		if err := c.readPrefix(); err != nil {
			return nil, err
		}
	}
	for len(input.received) < input.frameBytes {
		if err := c.readPart(); err != nil {
			return nil, err
		}
	}
	if err := input.ReserveDecoded(input.received, !input.isOnLoop); err != nil {
		return nil, err
	}
	frame := input.received
	input.hasPrefix, input.received, input.progressAt = false, nil, time.Time{}
	return frame, nil
}

func (c *Conn) readPrefix() error {
	prefix, err := c.reader.Peek(LengthPrefixBytes)
	if err != nil {
		return err
	}
	size := binary.LittleEndian.Uint32(prefix)
	if size > MaxFrameBytes {
		return series.Errorf(series.CodeTooLarge, "frame has %d bytes, limit is %d", size, MaxFrameBytes)
	}
	_, _ = c.reader.Discard(LengthPrefixBytes)
	c.input.hasPrefix, c.input.frameBytes = true, int(size)
	if c.input.usesGate {
		c.updateGating(int(size))
	}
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
	if count > 0 && input.onProgress != nil {
		input.reportProgress()
	}
	return err
}

func (c *Conn) growBuffer() error {
	input := &c.input
	capacity := input.frameBytes
	if input.limit != nil {
		capacity = budget.SelectCapacity(len(input.received)+c.reader.Buffered(), input.frameBytes)
		if err := input.reserveMemory(int64(capacity), !input.isOnLoop); err != nil {
			return err
		}
	}
	input.received = budget.EnlargeBuffer(input.received, capacity)
	if input.lease != nil {
		input.lease.BeginTransfer()
	}
	return nil
}
