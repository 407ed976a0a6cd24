package transport

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
)

const (
	// MaxFrameBytes is the size limit of one message on a framed stream.
	MaxFrameBytes = 64 << 20
	// LengthPrefixBytes is the size of the length before each message.
	LengthPrefixBytes = 4

	readBufferBytes   = 16 << 10
	maxTLSRecordBytes = 16 << 10
	// A larger frame is written by a goroutine, so that the copy into the kernel
	// does not delay the sender.
	maxInlineWriteBytes = 256 << 10
	// From largeBacklogBytes on, the size of the socket's send buffer may be what limits the rate.
	largeBacklogBytes = 2 << 20
)

// Stream is a framed stream. Conn implements it on a socket, and documents the methods.
type Stream interface {
	Send(message pb.Message)
	SendFrame(frame []byte)
	BacklogBytes() int
	Receive(message pb.Message) error
	ReadFrame() ([]byte, error)
	// Serve calls receive, which calls ReadFrame, until it fails. It is the basis of ReceiveEach.
	Serve(receive func(mayBlock bool) error) error
	DiscardInput(timeout time.Duration)
	Close()
}

// Conn is a bidirectional stream of length-prefixed protobuf messages. Sending
// never blocks: a small frame goes to the socket from the calling goroutine,
// and whatever the socket does not accept is queued. Any number of goroutines
// may send; one may receive.
type Conn struct {
	stream io.ReadWriteCloser
	socket *socket // Nil if the connection has no fast path. It is stream, or is below it.
	// records sends the output of stream, if that is TLS and has the fast path.
	records *Conn

	reader *bufio.Reader
	input  frameInput

	mutex              sync.Mutex
	backlog            net.Buffers
	backlogBytes       int
	isWriting          bool
	isClosing          bool
	hasLargeSendBuffer bool
	joinedRecords      *[]byte // It is nil except during joinRecords.
}

// newConn takes over conn. buffered holds bytes that were already read from it.
func newConn(conn net.Conn, buffered *bufio.Reader) (c *Conn, err error) {
	c = &Conn{stream: conn}
	if c.records, err = attachRecordConn(conn); err != nil {
		return nil, err
	} else if c.records != nil {
		c.socket = c.records.socket
	} else if c.socket, err = newSocket(conn); err != nil {
		return nil, err
	} else if c.socket != nil {
		c.stream = c.socket
	}
	var source io.Reader = c.stream
	if buffered.Buffered() > 0 {
		source = io.MultiReader(io.LimitReader(buffered, int64(buffered.Buffered())), source)
	}
	c.reader = bufio.NewReaderSize(source, readBufferBytes)
	return c, nil
}

// EncodeFrame returns message with its length prefix, for SendFrame.
func EncodeFrame(message pb.Message) []byte {
	size := pb.Size(message)
	frame := make([]byte, LengthPrefixBytes+size)
	binary.LittleEndian.PutUint32(frame, uint32(size))
	// Marshaling into a buffer of the right size cannot fail.
	pb.MarshalInto(frame[LengthPrefixBytes:], message)
	return frame
}

// Send sends message. A failure closes the connection, which Receive reports.
func (c *Conn) Send(message pb.Message) { c.SendFrame(EncodeFrame(message)) }

// SendFrame sends the result of EncodeFrame, which must not be modified later.
func (c *Conn) SendFrame(frame []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sendBytes(frame, func(unsent []byte) []byte { return unsent })
}

// sendBytes queues the result of retain for what the socket does not accept at once. It requires the mutex.
func (c *Conn) sendBytes(frame []byte, retain func([]byte) []byte) {
	if c.isClosing || len(frame) == 0 {
		return
	}
	if !c.isWriting && len(frame) <= maxInlineWriteBytes {
		if frame = frame[c.tryWrite(frame):]; len(frame) == 0 {
			return
		}
	}
	c.backlog = append(c.backlog, retain(frame))
	c.backlogBytes += len(frame)
	if c.backlogBytes >= largeBacklogBytes && c.socket != nil && !c.hasLargeSendBuffer {
		c.hasLargeSendBuffer = true
		c.socket.enlargeSendBuffer()
	}
	if !c.isWriting {
		c.isWriting = true
		go c.writeBacklog()
	}
}

// tryWrite returns the number of bytes that it sent without blocking.
func (c *Conn) tryWrite(frame []byte) (count int) {
	if c.records != nil && len(frame) > maxTLSRecordBytes {
		c.records.joinRecords(func() { count, _ = c.stream.Write(frame) })
	} else if c.records != nil {
		count, _ = c.stream.Write(frame) // writeBacklog encounters the error again.
	} else if c.socket != nil {
		count = c.socket.tryWrite(frame)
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
		_, err := frames.WriteTo(c.stream)
		c.mutex.Lock()
		c.backlogBytes -= size
		if err != nil {
			c.isClosing, c.backlog = true, nil
			c.Close()
		}
	}
	c.isWriting = false
}

// MoveToRelayLoop makes c share its event loop only with other connections that relay. A busy
// aggregator would otherwise delay the responses of its own journal, and be taken for a slow node.
func (c *Conn) MoveToRelayLoop() {
	if c.socket != nil {
		c.socket.moveToSharedLoop(true)
	}
}

// EnlargeReceiveWindow lets the peer send a backlog without waiting for the kernel to tune the window,
// which takes several round trips. It must precede the first read.
func (c *Conn) EnlargeReceiveWindow() {
	if c.socket != nil {
		c.socket.enlargeReceiveWindow()
	}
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

// Close closes the connection without blocking, and discards the backlog.
func (c *Conn) Close() {
	if c.socket != nil {
		_ = c.socket.Close()
	} else {
		_ = closeWithoutBlocking(c.stream)
	}
}

func closeWithoutBlocking(conn io.Closer) error {
	if secured, ok := conn.(*tls.Conn); ok {
		return secured.NetConn().Close() // Closing a TLS connection writes to it.
	}
	return conn.Close()
}
