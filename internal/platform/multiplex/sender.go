// Package multiplex carries many framed streams, as channels, in the batches of one.
//
// Invariant: a channel delivers a prefix of its frames, in order, and a channel
// whose receiver waits delays no other. See journal/decisions/aggregation.md.
package multiplex

import (
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const (
	// MaxChannelBytes bounds the frames of a channel that its receiver has not read. A channel that exceeds it is closed.
	MaxChannelBytes = 1 << 20
	// entryOverheadBytes is the memory of a queued frame besides its content, or of an opening or a closing.
	entryOverheadBytes = 32
)

// Sender collects the next batch of a stream. It never blocks, and is safe for concurrent use.
type Sender struct {
	scheduler task.Scheduler

	mutex            sync.Mutex
	stream           transport.Stream
	batch            pb.ChannelBatch
	batchBytes       int
	timer            task.Timer // Nil before its first use.
	isFlushScheduled bool
}

// NewSender returns a Sender for stream. If that is nil, nothing is sent before SetStream.
func NewSender(scheduler task.Scheduler, stream transport.Stream) *Sender {
	return &Sender{scheduler: scheduler, stream: stream}
}

// SetStream sends what has been added so far to stream.
func (s *Sender) SetStream(stream transport.Stream) {
	s.mutex.Lock()
	s.stream = stream
	s.mutex.Unlock()
	s.Flush()
}

// AddOpen opens a channel.
func (s *Sender) AddOpen(open *pb.ChannelOpen) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batch.Opens = append(s.batch.Opens, open)
	s.batchBytes += entryOverheadBytes
}

// AddFrame adds a message without a length prefix, which must not be modified later.
func (s *Sender) AddFrame(channel uint64, frame []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batch.Channels = append(s.batch.Channels, channel)
	s.batch.Frames = append(s.batch.Frames, frame)
	s.batchBytes += len(frame) + entryOverheadBytes
}

// AddClose closes a channel after its frames.
func (s *Sender) AddClose(channel uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batch.ClosedChannels = append(s.batch.ClosedChannels, channel)
	s.batchBytes += entryOverheadBytes
}

// AnswerPing adds the response to a ping.
func (s *Sender) AnswerPing(channel uint64) {
	s.AddFrame(channel, nil)
	s.AddClose(channel)
}

// GetBacklogBytes returns the size of what was added, and has not been accepted by the socket.
func (s *Sender) GetBacklogBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stream == nil {
		return s.batchBytes
	}
	return s.batchBytes + s.stream.BacklogBytes()
}

// Flush sends the batch, unless it is empty.
func (s *Sender) Flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFlushScheduled {
		s.isFlushScheduled = false
		s.timer.Stop()
	}
	if s.batchBytes == 0 || s.stream == nil {
		return
	}
	s.stream.Send(&s.batch)
	clear(s.batch.Frames)
	s.batch = pb.ChannelBatch{Channels: s.batch.Channels[:0], Frames: s.batch.Frames[:0]}
	s.batchBytes = 0
}

// ScheduleFlush calls Flush after delay, unless a call is scheduled already.
func (s *Sender) ScheduleFlush(delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFlushScheduled {
		return
	}
	s.isFlushScheduled = true
	if s.timer == nil {
		s.timer = s.scheduler.AfterFunc(delay, s.Flush)
	} else {
		s.timer.Reset(delay)
	}
}
