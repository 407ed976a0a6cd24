package transport

import (
	"io"
	"net"
	"syscall"
	"unsafe"
)

// socket reads and writes a non-blocking TCP socket without announcing the
// system calls to the Go scheduler. An announcement wakes the runtime's monitor
// thread, which costs more than the call in a process that sleeps between small
// messages. See journal/write-path-wakeups.md.
type socket struct {
	raw syscall.RawConn
	// One goroutine may read while another writes.
	reading, writing socketCall
}

// socketCall keeps its arguments and its closure, so that a call does not allocate.
type socketCall struct {
	data    []byte
	count   int
	errno   syscall.Errno
	perform func(descriptor uintptr) (isDone bool)
}

// newSocket returns nil unless conn is plain TCP.
func newSocket(conn net.Conn) *socket {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	s := &socket{raw: raw}
	s.reading.perform = func(descriptor uintptr) bool {
		s.reading.invoke(syscall.SYS_READ, descriptor)
		return s.reading.errno != syscall.EAGAIN
	}
	s.writing.perform = func(descriptor uintptr) bool {
		s.writing.invoke(syscall.SYS_WRITE, descriptor)
		return true
	}
	return s
}

func (c *socketCall) invoke(number, descriptor uintptr) {
	for c.errno = syscall.EINTR; c.errno == syscall.EINTR; {
		count, _, errno := syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(c.data))), uintptr(len(c.data)))
		c.count, c.errno = max(int(count), 0), errno
	}
}

func (s *socket) Read(data []byte) (int, error) {
	s.reading.data = data
	err := s.raw.Read(s.reading.perform)
	s.reading.data = nil
	switch {
	case err != nil:
		return 0, err
	case s.reading.errno != 0:
		return 0, s.reading.errno
	case s.reading.count == 0 && len(data) > 0:
		return 0, io.EOF
	default:
		return s.reading.count, nil
	}
}

// tryWrite returns the number of bytes that the socket accepts at once. It
// leaves an error for the next blocking write to report.
func (s *socket) tryWrite(data []byte) int {
	s.writing.data, s.writing.count = data, 0
	_ = s.raw.Write(s.writing.perform)
	s.writing.data = nil
	return s.writing.count
}
