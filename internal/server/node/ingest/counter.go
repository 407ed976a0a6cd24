package ingest

import (
	"sync"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

// mutationCounter numbers the mutations of consecutive sessions of a producer. A session that
// continues the count receives the acknowledgements of the earlier ones, so the producer does not
// resend what the journal already has. It is safe for concurrent use.
type mutationCounter struct {
	firstGeneration uint64

	mutex         sync.Mutex
	acceptedCount uint64
	durableCount  uint64
	// reportedCount follows durableCount once its acknowledgement is sent, so that no refusal overtakes that.
	reportedCount uint64
	hasAdvanced   task.Broadcast
	// stream receives the acknowledgements. It is nil between sessions.
	stream transport.Stream
}

// attachStream sends the first response of a session.
func (c *mutationCounter) attachStream(stream transport.Stream, generation uint64, intervalMs uint32, committedSequence uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stream = stream
	handshakeResponse := &pb.WriteResponse{DurableCount: c.durableCount, RequestIntervalMs: intervalMs, CommittedSequence: &committedSequence}
	if generation != c.firstGeneration {
		handshakeResponse.AcceptedCount = new(c.acceptedCount)
	}
	stream.Send(handshakeResponse)
}

func (c *mutationCounter) detachStream(stream transport.Stream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stream == stream {
		c.stream = nil
		c.hasAdvanced.Notify()
	}
}

// acceptMutations returns the count that includes the added mutations.
func (c *mutationCounter) acceptMutations(addedCount int) (acceptedCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.acceptedCount += uint64(addedCount)
	return c.acceptedCount
}

// sendAcknowledgement reports a result of acceptMutations as durable.
func (c *mutationCounter) sendAcknowledgement(durableCount uint64, intervalMs uint32) {
	c.mutex.Lock()
	c.durableCount = max(c.durableCount, durableCount)
	stream := c.stream
	c.mutex.Unlock()
	if stream != nil {
		stream.Send(&pb.WriteResponse{DurableCount: durableCount, RequestIntervalMs: intervalMs})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reportedCount = max(c.reportedCount, durableCount)
	c.hasAdvanced.Notify()
}

func (c *mutationCounter) getCounts() (acceptedCount, durableCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.acceptedCount, c.durableCount
}

// watchAcknowledgements returns nil if stream expects no acknowledgement, and otherwise a channel that the next one closes.
func (c *mutationCounter) watchAcknowledgements(stream transport.Stream) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stream != stream || c.reportedCount == c.acceptedCount {
		return nil
	}
	return c.hasAdvanced.Next()
}
