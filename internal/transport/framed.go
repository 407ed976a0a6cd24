package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/phasordb/phasordb/series"
)

const (
	// MaxFrameBytes is the size limit of one message on a framed stream.
	MaxFrameBytes = 64 << 20

	lengthPrefixBytes = 4
	readBufferBytes   = 16 << 10
	// A larger frame is written by a goroutine, so that the copy into the kernel
	// does not delay the sender.
	maxInlineWriteBytes = 64 << 10
)

// Conn is a bidirectional stream of length-prefixed protobuf messages. Sending
// never blocks: a small frame goes to the socket from the calling goroutine,
// and whatever the socket does not accept is queued. Any number of goroutines
// may send; one may receive.
type Conn struct {
	conn   net.Conn
	socket *socket // Nil if the connection has no fast path.
	// records sends the output of conn, if that is TLS and has the fast path.
	records *Conn
	reader  *bufio.Reader

	mutex        sync.Mutex
	backlog      net.Buffers
	backlogBytes int
	isWriting    bool
	isClosing    bool
}

// newConn wraps conn. buffered holds bytes that were already read from it.
func newConn(conn net.Conn, buffered *bufio.Reader) *Conn {
	c := &Conn{conn: conn, records: attachRecordConn(conn)}
	var source io.Reader = conn
	if c.socket = newSocket(conn); c.socket != nil {
		source = c.socket
	}
	source = io.MultiReader(io.LimitReader(buffered, int64(buffered.Buffered())), source)
	c.reader = bufio.NewReaderSize(source, readBufferBytes)
	return c
}

// EncodeFrame returns message with its length prefix, for SendFrame.
func EncodeFrame(message Message) []byte {
	size := message.SizeVT()
	frame := make([]byte, lengthPrefixBytes+size)
	binary.LittleEndian.PutUint32(frame, uint32(size))
	// Marshaling into a buffer of the right size cannot fail.
	_, _ = message.MarshalToSizedBufferVT(frame[lengthPrefixBytes:])
	return frame
}

// Send sends message. A failure closes the connection, which Receive reports.
func (c *Conn) Send(message Message) { c.SendFrame(EncodeFrame(message)) }

// SendFrame sends the result of EncodeFrame, which must not be modified later.
func (c *Conn) SendFrame(frame []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosing {
		return
	}
	if !c.isWriting && len(frame) <= maxInlineWriteBytes {
		if frame = frame[c.tryWrite(frame):]; len(frame) == 0 {
			return
		}
	}
	c.backlog = append(c.backlog, frame)
	c.backlogBytes += len(frame)
	if !c.isWriting {
		c.isWriting = true
		go c.writeBacklog()
	}
}

// tryWrite returns the number of bytes that it sent without blocking.
func (c *Conn) tryWrite(frame []byte) (count int) {
	if c.socket != nil {
		count = c.socket.tryWrite(frame)
	} else if c.records != nil {
		count, _ = c.conn.Write(frame) // writeBacklog encounters the error again.
	}
	return count
}

func (c *Conn) writeBacklog() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.backlog) > 0 {
		frames, size := c.backlog, c.backlogBytes
		c.backlog = nil
		c.mutex.Unlock()
		_, err := frames.WriteTo(c.conn)
		c.mutex.Lock()
		c.backlogBytes -= size
		if err != nil {
			c.isClosing, c.backlog = true, nil
			c.Close()
		}
	}
	c.isWriting = false
}

// BacklogBytes returns the size of the frames that the socket has not accepted.
func (c *Conn) BacklogBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.records != nil {
		return c.backlogBytes + c.records.BacklogBytes()
	}
	return c.backlogBytes
}

// Receive reads the next frame into message, which must be empty. The strings
// and bytes of message alias a new buffer.
func (c *Conn) Receive(message Message) error {
	prefix, err := c.reader.Peek(lengthPrefixBytes)
	if err != nil {
		return err
	}
	size := binary.LittleEndian.Uint32(prefix)
	if size > MaxFrameBytes {
		return series.Errorf(series.CodeTooLarge, "frame has %d bytes, limit is %d", size, MaxFrameBytes)
	}
	_, _ = c.reader.Discard(lengthPrefixBytes)
	frame := make([]byte, size)
	if _, err := io.ReadFull(c.reader, frame); err != nil {
		return fmt.Errorf("read frame of %d bytes: %w", size, err)
	}
	if err := message.UnmarshalVTUnsafe(frame); err != nil {
		return series.Errorf(series.CodeInvalid, "decode %T of %d bytes: %v", message, size, err)
	}
	return nil
}

// Close closes the connection without blocking, and discards the backlog.
func (c *Conn) Close() {
	socket := c.conn
	if wrapper, ok := socket.(interface{ NetConn() net.Conn }); ok {
		socket = wrapper.NetConn() // Closing a TLS connection writes to it.
	}
	_ = socket.Close()
}

// Drain discards input until the peer closes the connection or timeout passes.
// Closing with unread input would reset the connection, and lose the last frames sent.
func (c *Conn) Drain(timeout time.Duration) {
	_ = c.conn.SetReadDeadline(time.Now().Add(timeout))
	_, _ = io.Copy(io.Discard, c.reader)
}
