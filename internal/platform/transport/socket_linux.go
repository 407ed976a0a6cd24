package transport

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// After maxLoopReadBytes in one turn, a socket continues on its own goroutine,
// so that it cannot starve the other sockets of its loop.
const maxLoopReadBytes = 256 << 10

// errNoInput is temporary, so crypto/tls keeps a partial record when it occurs.
const errNoInput = syscall.EAGAIN

// socket is a TCP socket that belongs to an eventLoop, and not to the runtime's
// poller. One goroutine may read while another writes.
type socket struct {
	loop                   *eventLoop
	isReadable, isWritable task.Signal
	hasHangup              atomic.Bool
	closed                 chan struct{}

	// descriptorMutex keeps the descriptor from being reused during a system call.
	descriptorMutex sync.RWMutex
	descriptor      int // Negative once it is closed.

	// The loop holds receiveMutex while it runs receive, which is nil unless serve waits.
	receiveMutex sync.Mutex
	receive      func(mayBlock bool) error
	receiveError chan error

	// These fields belong to whichever goroutine reads.
	isServing  bool
	isDrained  bool
	readBudget int
	// deadline is the end of the current poll of the loop. It is zero on another goroutine.
	deadline time.Time

	discardsOutput atomic.Bool // See Conn.DiscardOutputOnClose.
}

// newSocket takes over conn if that is plain TCP, and otherwise returns nil.
func newSocket(conn net.Conn) (*socket, error) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return nil, nil
	}
	defer tcp.Close()
	s := &socket{isReadable: task.NewSignal(), isWritable: task.NewSignal(), closed: make(chan struct{}), receiveError: make(chan error, 1)}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlError := raw.Control(func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlError, err); err != nil {
		return nil, fmt.Errorf("duplicate the socket to %v: %w", conn.RemoteAddr(), err)
	}
	if s.loop, err = joinEventLoop(s.descriptor, socketEvents, s, false); err != nil {
		_ = unix.Close(s.descriptor)
		return nil, err
	}
	return s, nil
}

// invoke reads or writes without blocking. It does not announce the system call
// to the scheduler, because that wakes the runtime's monitor thread.
func (s *socket) invoke(number uintptr, data []byte) (int, error) {
	s.descriptorMutex.RLock()
	defer s.descriptorMutex.RUnlock()
	for s.descriptor >= 0 {
		count, _, errno := syscall.RawSyscall(number, uintptr(s.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
		if errno == 0 {
			return int(count), nil
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
	return 0, net.ErrClosed
}

func (s *socket) wait(isReady task.Signal) {
	select {
	case <-isReady:
	case <-s.closed:
	}
}

// Read blocks, except during serve.
func (s *socket) Read(data []byte) (int, error) {
	if s.isServing && (s.isDrained || s.isTurnOver()) {
		return 0, errNoInput
	}
	count, err := s.invoke(syscall.SYS_READ, data)
	for !s.isServing && errors.Is(err, errNoInput) {
		s.wait(s.isReadable)
		count, err = s.invoke(syscall.SYS_READ, data)
	}
	if count == 0 && len(data) > 0 && err == nil {
		return 0, io.EOF
	}
	// Later input causes another event, which saves the read that would find none.
	s.isDrained = errors.Is(err, errNoInput) || (err == nil && count < len(data) && !s.hasHangup.Load())
	s.readBudget -= count
	return count, err
}

func (s *socket) isTurnOver() bool {
	return s.readBudget <= 0 || (!s.deadline.IsZero() && time.Until(s.deadline) <= 0)
}

// tryWrite returns the number of bytes that the socket accepts at once. It
// leaves an error for Write to report.
func (s *socket) tryWrite(data []byte) int {
	count, _ := s.invoke(syscall.SYS_WRITE, data)
	return count
}

func (s *socket) Write(data []byte) (written int, err error) {
	for written < len(data) {
		count, err := s.invoke(syscall.SYS_WRITE, data[written:])
		if written += count; errors.Is(err, syscall.EAGAIN) {
			s.wait(s.isWritable)
		} else if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (s *socket) Close() error {
	s.descriptorMutex.Lock()
	descriptor := s.descriptor
	s.descriptor = -1
	s.descriptorMutex.Unlock()
	if descriptor < 0 {
		return nil
	}
	s.loop.removeSource(descriptor)
	if s.discardsOutput.Load() {
		disableLinger(descriptor)
	}
	err := unix.Close(descriptor)
	close(s.closed)
	return err
}

// serve calls receive whenever there is input, until it fails. receive reads
// until errNoInput. It runs on the loop, and after ErrWouldBlock on the calling goroutine.
func (s *socket) serve(receive func(mayBlock bool) error) error {
	s.isServing = true
	defer func() { s.isServing = false }()
	for {
		s.isDrained, s.readBudget, s.deadline = false, math.MaxInt, time.Time{}
		err := receive(true)
		if errors.Is(err, errNoInput) {
			err = s.delegateToLoop(receive)
		}
		if !errors.Is(err, ErrWouldBlock) {
			return err
		}
	}
}

func (s *socket) delegateToLoop(receive func(mayBlock bool) error) error {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	select {
	case <-s.isReadable:
		return ErrWouldBlock // Input may have arrived since the last read.
	default:
	}
	s.receive = receive
	s.receiveMutex.Unlock()
	var err error
	select {
	case err = <-s.receiveError:
	case <-s.closed:
		err = net.ErrClosed
	}
	s.receiveMutex.Lock()
	s.receive = nil
	return err
}

// handleInput runs on the loop.
func (s *socket) handleInput(deadline time.Time) {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	if s.receive == nil {
		s.isReadable.Notify()
		return
	}
	s.isDrained, s.readBudget, s.deadline = false, maxLoopReadBytes, deadline
	err := s.receive(false)
	if errors.Is(err, errNoInput) {
		if s.isDrained {
			return
		}
		err = ErrWouldBlock
	}
	s.receive = nil
	s.receiveError <- err
}
