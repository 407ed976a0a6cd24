package transport

import (
	"bytes"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// recordConn is the connection below TLS. Once it carries a framed stream, its
// writes never block, so that a sender can encrypt and send a small frame
// without a goroutine. See journal/decisions/security.md.
type recordConn struct {
	net.Conn
	// framed reads and writes the TLS records. It is nil until the upgrade.
	framed atomic.Pointer[Conn]
	// handshakePermit is set while the connection holds a permit of limitHandshakes.
	handshakePermit atomic.Pointer[task.Semaphore]
	// peer is nil unless the connection is from a guardedListener.
	peer *anonymousPeer
}

func (r *recordConn) Read(data []byte) (int, error) {
	if framed := r.framed.Load(); framed != nil {
		return framed.socket.Read(data)
	}
	if r.peer.isAnonymous() {
		return r.peer.readLimited(r.Conn, data)
	}
	return r.Conn.Read(data)
}

func (r *recordConn) Write(data []byte) (int, error) {
	if framed := r.framed.Load(); framed != nil {
		framed.sendRecord(data)
		return len(data), nil
	}
	r.releaseHandshakePermit()
	return r.Conn.Write(data)
}

func (r *recordConn) Close() error {
	r.releaseHandshakePermit()
	defer r.peer.leavePool()
	return r.Conn.Close()
}

var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// joinRecords calls write, and sends the TLS records that it produces with one system call. Its calls are not concurrent.
func (c *Conn) joinRecords(write func()) {
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	c.mutex.Lock()
	*buffer, c.joinedRecords = (*buffer)[:0], buffer
	c.mutex.Unlock()
	write()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.joinedRecords = nil
	c.sendBytes(*buffer, bytes.Clone)
}

// sendRecord does not retain record.
func (c *Conn) sendRecord(record []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.joinedRecords != nil {
		*c.joinedRecords = append(*c.joinedRecords, record...)
	} else {
		c.sendBytes(record, bytes.Clone)
	}
}

// attachRecordConn gives conn the fast path, and returns the Conn that sends
// its records. It returns nil if conn is not TLS or has no fast path.
func attachRecordConn(conn net.Conn) (*Conn, error) {
	secured, ok := conn.(*tls.Conn)
	if !ok {
		return nil, nil
	}
	records, ok := secured.NetConn().(*recordConn)
	if !ok {
		return nil, nil
	}
	socket, err := newSocket(records.Conn)
	if socket == nil {
		return nil, err
	}
	framed := &Conn{stream: socket, socket: socket}
	records.framed.Store(framed)
	return framed, nil
}
