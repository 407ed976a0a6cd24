package subscriber

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/series"
)

const (
	// A node responds every 100 ms. The timeout rises with each failure, for a network on which one response takes long.
	minSilenceTimeout = time.Second
	maxSilenceTimeout = 30 * time.Second
	minRetryDelay     = time.Millisecond
	maxRetryDelay     = 200 * time.Millisecond
)

// link receives the ranges of one node, in one call after another. The Subscriber's mutex guards it.
type link struct {
	subscriber *Subscriber
	address    string // Empty for the ranges without an owner.
	ranges     []uint32
	ctx        context.Context
	cancel     context.CancelFunc

	// The position of a range in isLive is the later of its own and progress, so a response takes constant time.
	isLive   map[uint32]bool
	progress stamp.Stamp
	sequence uint64
	// lowestWaiting is the lowest position of the other ranges, or stamp.End.
	lowestWaiting stamp.Stamp
}

// startLink requires the mutex.
func (s *Subscriber) startLink(address string, ranges []uint32) *link {
	l := &link{subscriber: s, address: address, ranges: ranges, isLive: map[uint32]bool{}}
	l.ctx, l.cancel = context.WithCancel(s.ctx)
	l.findLowestWaiting()
	if address != "" {
		s.config.Scheduler.Go(l.run)
	}
	return l
}

// stop requires the mutex. The link changes nothing afterwards.
func (l *link) stop() {
	l.storePositions()
	l.cancel()
}

// storePositions requires the mutex.
func (l *link) storePositions() {
	for index := range l.isLive {
		position := l.subscriber.positions[index]
		position.after, position.sequence = stamp.Max(position.after, l.progress), max(position.sequence, l.sequence)
		l.subscriber.positions[index] = position
	}
}

// findLowestWaiting requires the mutex.
func (l *link) findLowestWaiting() {
	l.lowestWaiting = stamp.End
	for _, index := range l.ranges {
		if !l.isLive[index] {
			l.lowestWaiting = stamp.Min(l.lowestWaiting, l.subscriber.positions[index].after)
		}
	}
}

// getLowestStamp requires the mutex.
func (l *link) getLowestStamp() stamp.Stamp {
	if len(l.isLive) == 0 {
		return l.lowestWaiting
	}
	return stamp.Min(l.lowestWaiting, l.progress)
}

func (l *link) run() {
	s, delay, timeout := l.subscriber, minRetryDelay, minSilenceTimeout
	for {
		startedAt := s.config.Scheduler.Now()
		failure := l.receiveResponses(timeout)
		if l.ctx.Err() != nil {
			return
		}
		if !failure.Retryable() {
			s.fail(failure)
			return
		}
		s.mutex.Lock()
		s.lastFailure = failure
		s.mutex.Unlock()
		s.config.OnFailure(l.address, failure)
		if duration := s.config.Scheduler.Since(startedAt); duration > 2*timeout {
			delay, timeout = minRetryDelay, minSilenceTimeout
		} else if duration >= timeout {
			timeout = min(2*timeout, maxSilenceTimeout)
		}
		s.config.Scheduler.Sleep(l.ctx, delay)
		delay = min(2*delay, maxRetryDelay)
	}
}

// receiveResponses makes one call, and returns its failure.
func (l *link) receiveResponses(silenceTimeout time.Duration) *series.Error {
	config, layouts := l.subscriber.config, layoutTable{}
	call := func(ctx context.Context, request *pb.SubscribeRequest, consume func(*pb.SubscribeResponse) error) error {
		return config.Subscribe(ctx, l.address, request, consume)
	}
	request, err := l.beginCall()
	if err == nil {
		err = transport.ReceiveWhileActive(l.ctx, config.Scheduler, silenceTimeout, call, request,
			func(response *pb.SubscribeResponse) error { return l.acceptResponse(layouts, response) })
	}
	if err == nil {
		return series.Errorf(series.CodeUnavailable, "the node at %s ended the subscription", l.address)
	}
	return series.AsError(err)
}

// beginCall returns the request that continues from the present positions.
func (l *link) beginCall() (*pb.SubscribeRequest, error) {
	s := l.subscriber
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := l.ctx.Err(); err != nil {
		return nil, err
	}
	l.storePositions()
	clear(l.isLive)
	l.findLowestWaiting()

	filter := s.config.Filter
	request := &pb.SubscribeRequest{Prefix: filter.Prefix, Contains: filter.Contains, Tags: filter.Tags}
	starts := map[rangePosition]*pb.SubscribeRequest_Start{}
	for _, index := range l.ranges {
		position := s.positions[index]
		key := rangePosition{after: position.after, sequence: position.sequence}
		if starts[key] == nil {
			starts[key] = &pb.SubscribeRequest_Start{After: position.after.ToMessage(), Sequence: position.sequence}
			request.Starts = append(request.Starts, starts[key])
		}
		starts[key].Ranges = append(starts[key].Ranges, index)
		starts[key].Epochs = append(starts[key].Epochs, position.epoch)
		for _, id := range s.idsByRange[index] {
			request.Streams = append(request.Streams, id[:])
		}
	}
	return request, nil
}

func (l *link) waitForQueueSpace() {
	for s := l.subscriber; ; {
		s.mutex.Lock()
		isFull, taken := s.queue.isFull(l.address), s.queue.taken.Next()
		s.mutex.Unlock()
		if !isFull || !s.config.Scheduler.Wait(l.ctx, taken) {
			return
		}
	}
}

func (l *link) acceptResponse(layouts layoutTable, response *pb.SubscribeResponse) error {
	mutations, err := layouts.bindMutations(l.address, response.Changes)
	if err != nil {
		return err
	}
	l.waitForQueueSpace()
	s := l.subscriber
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := l.ctx.Err(); err != nil {
		return err
	}
	if len(mutations) > 0 {
		s.queue.add(mutations, s.cursor)
		s.isReadable.Notify()
	}
	if response.Progress != nil {
		l.applyProgress(response)
	}
	s.hasResponse = true
	s.responded.Notify()
	return nil
}

// applyProgress requires the mutex.
func (l *link) applyProgress(response *pb.SubscribeResponse) {
	s, progress := l.subscriber, stamp.FromMessage(response.Progress)
	if joinedCount := min(len(response.JoinedRanges), len(response.JoinedEpochs)); joinedCount > 0 {
		l.storePositions()
		for offset, index := range response.JoinedRanges[:joinedCount] {
			if position := s.positions[index]; position.epoch != response.JoinedEpochs[offset] {
				s.positions[index] = rangePosition{after: position.after, epoch: response.JoinedEpochs[offset]}
			}
			l.isLive[index] = true
		}
		l.findLowestWaiting()
		s.latestStart = stamp.Max(s.latestStart, progress)
	}
	l.progress, l.sequence = progress, response.Sequence
	s.advanceCursor(l)
}
