package c37118source

import (
	"cmp"
	"sync"
	"syscall"
	"time"

	"github.com/phasordb/phasordb/internal/formats/c37118"
)

// ReadBufferBytes is the size of the buffer of Receiver.PollSocket. A TCP socket wakes its reader once it holds that much.
const ReadBufferBytes = 16 << 10

// polledSocket is a TCP connection that is read just before each batch, because waking for each frame costs
// more than decoding it. Its own goroutine wakes only for a full buffer, the end of the connection or its deadline.
type polledSocket struct {
	conn     syscall.RawConn
	receiver *Receiver

	// mutex keeps the reads in order, and guards the remaining fields.
	mutex    sync.Mutex
	splitter *c37118.Splitter
	// err ends all reads.
	err error
}

// PollSocket processes the frames that the kernel holds for the device. It never waits for the network.
// One read suffices, because more than ReadBufferBytes wake the connection's own goroutine.
func (r *Receiver) PollSocket(buffer []byte) {
	if socket := r.socket.Load(); socket != nil {
		// It fails only after run has returned, which reports the error of the read.
		_ = socket.conn.Control(func(descriptor uintptr) { _, _ = socket.readOnce(descriptor, buffer) })
	}
}

func (s *polledSocket) readOnce(descriptor uintptr, buffer []byte) (size int, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		size, s.err = readWithoutWaiting(descriptor, buffer)
		// Corrupt data can be slow to search, so the connection's own goroutine takes over, and no other device waits for it.
		if s.receiver.receiveBytes(s.splitter, buffer[:size], time.Now()) > 0 && setWakeUpBytes(descriptor, 1) == nil {
			s.receiver.socket.Store(nil)
		}
	}
	return size, s.err
}

// run returns the error that ends the connection. Afterwards, no call uses the splitter.
func (s *polledSocket) run(buffer []byte) error {
	s.receiver.socket.Store(s)
	var readError, waitError error
	for readError == nil && waitError == nil {
		waitError = s.conn.Read(func(descriptor uintptr) (isComplete bool) {
			var size int
			size, readError = s.readOnce(descriptor, buffer)
			return size > 0 || readError != nil
		})
	}
	s.receiver.socket.Store(nil)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = cmp.Or(s.err, waitError)
	return s.err
}
