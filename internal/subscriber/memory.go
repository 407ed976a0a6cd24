package subscriber

import "github.com/phasordb/phasordb/internal/platform/budget"

// Estimates of the memory of a subscription, including what a caller needs to encode its changes.
const (
	rangeBytes = 256
	linkBytes  = 64 << 10
	// columnBytes excludes the name of the stream, of which there are nameCopies.
	columnBytes     = 160
	nameCopies      = 2
	batchPointBytes = 24
)

// reserveMemory requires the mutex.
func (s *Subscriber) reserveMemory() error {
	reserve := budget.FindLimit(s.ctx)
	if reserve == nil {
		return nil
	}
	sizeBytes := rangeBytes*len(s.ranges) + linkBytes*len(s.links) + s.callBytes
	sizeBytes += s.queue.sizeBytes + batchPointBytes*s.queue.lastBatchPoints
	err := reserve(int64(sizeBytes))
	if err != nil {
		s.fail(err)
	}
	return err
}

// setCallBytes takes the memory that the link's call holds outside of the queue. It requires the mutex.
func (l *link) setCallBytes(sizeBytes int) {
	l.subscriber.callBytes += sizeBytes - l.callBytes
	l.callBytes = sizeBytes
}
