package transport

import (
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// ErrWouldBlock is the answer of a handler of ReceiveEach that must wait or
// compute for long, but may not block.
var ErrWouldBlock = errors.New("the handler would block")

// Receive reads the next frame into message, which must be empty. The strings
// and bytes of message alias a new buffer.
func (c *Conn) Receive(message pb.Message) error {
	frame, err := c.ReadFrame()
	if err != nil {
		return err
	}
	return decodeFrame(frame, message)
}

// ReceiveEach passes each message of c to handle, in order, and returns the
// first error. A call with mayBlock false delays other connections. If it returns
// ErrWouldBlock, the next call has the same message and mayBlock true.
func ReceiveEach[T any, M interface {
	*T
	pb.Message
}](c Stream, handle func(message M, mayBlock bool) error) error {
	var message M
	receive := func(mayBlock bool) error {
		for ; ; message = nil {
			if message == nil {
				frame, err := c.ReadFrame()
				if err != nil {
					return err
				}
				message = new(T)
				if err := decodeFrame(frame, message); err != nil {
					return err
				}
			}
			if err := handle(message, mayBlock); err != nil {
				return err
			}
		}
	}
	return c.Serve(receive)
}

// Serve implements Stream.
func (c *Conn) Serve(receive func(mayBlock bool) error) error {
	if c.socket == nil {
		return receive(true)
	}
	return c.socket.serve(receive)
}

// ReadFrame resumes a frame whose read has failed for lack of input.
func (c *Conn) ReadFrame() ([]byte, error) {
	if c.partialFrame == nil {
		prefix, err := c.reader.Peek(lengthPrefixBytes)
		if err != nil {
			return nil, err
		}
		size := binary.LittleEndian.Uint32(prefix)
		if size > MaxFrameBytes {
			return nil, series.Errorf(series.CodeTooLarge, "frame has %d bytes, limit is %d", size, MaxFrameBytes)
		}
		_, _ = c.reader.Discard(lengthPrefixBytes)
		c.partialFrame = make([]byte, 0, size)
	}
	frame := c.partialFrame
	count, err := io.ReadFull(c.reader, frame[len(frame):cap(frame)])
	if frame = frame[:len(frame)+count]; err != nil {
		c.partialFrame = frame
		return nil, err
	}
	c.partialFrame = nil
	return frame, nil
}

func decodeFrame(frame []byte, message pb.Message) error {
	if err := pb.UnmarshalAliasing(frame, message); err != nil {
		return series.Errorf(series.CodeInvalid, "decode %T of %d bytes: %v", message, len(frame), err)
	}
	return nil
}

// DiscardInput reads until the peer closes the connection or timeout passes.
// Closing with unread input would reset the connection, and lose the last frames sent.
func (c *Conn) DiscardInput(timeout time.Duration) {
	defer time.AfterFunc(timeout, c.Close).Stop()
	_, _ = io.Copy(io.Discard, c.reader)
}
