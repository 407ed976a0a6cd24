package sender

import (
	"errors"
	"time"

	"github.com/phasordb/phasordb/internal/collector/spool"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// A file whose read has failed waits for readBackoffFactor times as long as that took, so that the other files get most of the time.
const readBackoffFactor = 4

var errReadIsLate = errors.New("the disk does not answer")

// fileRead runs in its own goroutine, because a failing disk can block it for minutes. Run does not wait for it.
type fileRead struct {
	delivery  *delivery
	use       func(spool.Content)
	startedAt time.Time
	// done publishes the remaining fields.
	done    chan struct{}
	content spool.Content
	err     error
}

// loadSegment passes the records of d from firstIndex on to use, and returns true, if they are in memory.
// Otherwise it starts to read them for a later finishRead, unless another read runs.
func (s *Sender) loadSegment(d *delivery, firstIndex int, use func(spool.Content)) (isUsed bool) {
	if content, isInMemory := s.spool.LoadFromMemory(d.segment, firstIndex); isInMemory {
		use(content)
		return true
	}
	if s.read == nil {
		read, segment := &fileRead{delivery: d, use: use, startedAt: time.Now(), done: make(chan struct{})}, d.segment
		s.read = read
		go func() {
			read.content, read.err = s.spool.Load(segment, firstIndex)
			close(read.done)
			s.hasRead.Notify()
		}()
	}
	return false
}

func (s *Sender) isReading(d *delivery) bool { return s.read != nil && s.read.delivery == d }

func (s *Sender) isReadLate(now time.Time) bool {
	return s.read != nil && now.Sub(s.read.startedAt) >= RetryDelay
}

func (s *Sender) finishRead() {
	const message = "cannot read a spool file: it is retried, and later frames are sent meanwhile"
	read, now := s.read, time.Now()
	if read == nil || !task.TryReceive(read.done) {
		if s.isReadLate(now) {
			s.log.LogError(message, errReadIsLate)
		}
		return
	}
	if s.read = nil; read.err == nil {
		read.use(read.content)
		return
	}
	s.log.LogError(message, read.err)
	read.delivery.retryAt = now.Add(max(RetryDelay, readBackoffFactor*now.Sub(read.startedAt)))
}
