package subscriber

import (
	"cmp"
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/series"
)

const (
	// A node responds every 100 ms. The timeout rises with each failure, for a network on which one response takes long.
	minSilenceTimeout = time.Second
	maxSilenceTimeout = 30 * time.Second
)

var callBackoff = retry.Backoff{Initial: time.Millisecond, Max: 200 * time.Millisecond}

// link receives the ranges of one node, in one call after another. The Subscriber's mutex guards it.
type link struct {
	subscriber *Subscriber
	address    string // Empty for the ranges without an owner.
	ranges     []*rangeState
	ctx        context.Context
	cancel     context.CancelFunc

	// The position of a live range is the later of its own and progress, so a response takes constant time.
	hasLiveRange bool
	progress     stamp.Stamp
	sequence     uint64
	// lowestWaiting is the lowest position of the other ranges, or stamp.End.
	lowestWaiting stamp.Stamp
	// callBytes is the memory of the layouts, and of a response that waits for the queue.
	callBytes int
	// isLastResponseLarge belongs to the task of the link.
	isLastResponseLarge bool
}

// startLink requires the mutex.
func (s *Subscriber) startLink(address string, ranges []*rangeState) *link {
	l := &link{subscriber: s, address: address, ranges: ranges}
	l.ctx, l.cancel = context.WithCancel(s.ctx)
	l.findLowestWaiting()
	if address != "" {
		s.config.Scheduler.Go(l.run)
	}
	return l
}

// stop requires the mutex. The link changes nothing afterwards.
func (l *link) stop() {
	l.endCall()
	l.cancel()
}

// endCall leaves no range live. It requires the mutex.
func (l *link) endCall() {
	l.storePositions()
	for _, r := range l.ranges {
		r.isLive = false
	}
	l.hasLiveRange = false
	l.setCallBytes(0)
	l.findLowestWaiting()
}

// storePositions requires the mutex.
func (l *link) storePositions() {
	for _, r := range l.ranges {
		if r.isLive {
			r.received = r.received.advance(l.progress)
			r.sequence = max(r.sequence, l.sequence)
		}
	}
}

// findLowestWaiting requires the mutex.
func (l *link) findLowestWaiting() {
	l.lowestWaiting = stamp.End
	for _, r := range l.ranges {
		if !r.isLive {
			l.lowestWaiting = stamp.Min(l.lowestWaiting, r.received.after)
		}
	}
}

// getLowestStamp requires the mutex.
func (l *link) getLowestStamp() stamp.Stamp {
	if !l.hasLiveRange {
		return l.lowestWaiting
	}
	return stamp.Min(l.lowestWaiting, l.progress)
}

func (l *link) run() {
	s, failureCount, timeout := l.subscriber, 0, minSilenceTimeout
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
			failureCount, timeout = 0, minSilenceTimeout
		} else if duration >= timeout {
			timeout = min(2*timeout, maxSilenceTimeout)
		}
		failureCount++
		callBackoff.Wait(l.ctx, s.config.Scheduler, failureCount)
	}
}

// receiveResponses makes one call, and returns its failure.
func (l *link) receiveResponses(silenceTimeout time.Duration) *series.Error {
	config, layouts := l.subscriber.config, &layoutTable{nameStream: l.subscriber.config.NameStream}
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
	l.endCall()

	filter := s.config.Filter
	request := &pb.SubscribeRequest{Prefix: filter.Prefix, Contains: filter.Contains, Tags: filter.Tags, ResetsSequences: true}
	type startKey struct {
		after    stamp.Stamp
		sequence uint64
	}
	starts := map[startKey]*pb.SubscribeRequest_Start{}
	for _, r := range l.ranges {
		key := startKey{r.received.after, r.sequence}
		if starts[key] == nil {
			starts[key] = &pb.SubscribeRequest_Start{After: key.after.ToMessage(), Sequence: key.sequence}
			request.Starts = append(request.Starts, starts[key])
		}
		starts[key].Ranges = append(starts[key].Ranges, r.index)
		starts[key].Epochs = append(starts[key].Epochs, r.epoch)
		if r.received.catchUp != nil {
			request.CatchUps = append(request.CatchUps, r.received.catchUp.toMessage(r.index))
		}
		for _, id := range r.ids {
			request.Streams = append(request.Streams, id[:])
		}
	}
	if err := transport.CheckPublicRequestSize(request); err != nil {
		return nil, series.AsError(err).WithPrefix("name fewer than %d streams, or select them by prefix or tag", len(request.Streams))
	}
	return request, nil
}

func (l *link) waitForQueueSpace(callBytes int) error {
	for {
		taken, err := l.checkQueueSpace(callBytes)
		if taken == nil || err != nil {
			return err
		}
		l.subscriber.config.Scheduler.Wait(l.ctx, taken)
	}
}

// checkQueueSpace returns nil if the queue has space, or a channel that is closed when it may have.
func (l *link) checkQueueSpace(callBytes int) (taken <-chan struct{}, _ error) {
	s := l.subscriber
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := l.ctx.Err(); err != nil {
		return nil, err
	}
	l.setCallBytes(callBytes)
	if s.queue.isFull(l.address) {
		taken = s.queue.taken.Next()
	}
	return taken, s.reserveMemory()
}

func (l *link) acceptResponse(layouts *layoutTable, response *pb.SubscribeResponse) error {
	mutations, sizeBytes, err := layouts.bindMutations(l.address, response.Changes)
	if err != nil {
		return err
	}
	cost := admission.MessageCost + time.Duration(sizeBytes)*admission.CopiedByteCost
	if err := admission.Charge(l.ctx, admission.Subscription, cost); err != nil {
		return err
	}
	l.waitBetweenLargeResponses(mutations)
	if err := l.waitForQueueSpace(layouts.sizeBytes + sizeBytes); err != nil {
		return err
	}
	s := l.subscriber
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := l.ctx.Err(); err != nil {
		return err
	}
	l.setCallBytes(layouts.sizeBytes)
	s.unrecordedBytes += sizeBytes
	l.applyResponse(response, mutations)
	return nil
}

// applyResponse requires the mutex.
func (l *link) applyResponse(response *pb.SubscribeResponse, mutations []queuedMutation) {
	s := l.subscriber
	if len(mutations) > 0 {
		s.queueMutations(mutations)
	}
	l.resetSequences(mutations)
	for _, message := range response.CatchUps {
		if r := findRange(l.ranges, message.Range); r != nil {
			r.applyCatchUp(message)
		}
	}
	if response.Progress != nil {
		l.applyProgress(response)
	}
	if len(response.CatchUps)+len(response.JoinedRanges) > 0 {
		s.hasUnrecordedCatchUp = true
		l.findLowestWaiting()
	}
	s.advanceCursor(l)
	s.hasResponse = true
	s.responded.Notify()
}

// resetSequences handles the deletions of a catch-up. They can be older than the sequence of
// their range, so a new owner must not skip the writes that follow them. It requires the mutex.
func (l *link) resetSequences(mutations []queuedMutation) {
	for _, mutation := range mutations {
		if mutation.Kind == pb.Mutation_KIND_POINTS {
			continue
		}
		for _, stream := range mutation.streams {
			if r := findRange(l.ranges, series.RangeOf(stream.ID, l.subscriber.clusterRangeCount)); r != nil && !r.isLive {
				r.epoch, r.sequence = 0, 0
			}
		}
	}
}

// applyProgress requires the mutex.
func (l *link) applyProgress(response *pb.SubscribeResponse) {
	s, progress := l.subscriber, stamp.FromMessage(response.Progress)
	if joinedCount := min(len(response.JoinedRanges), len(response.JoinedEpochs)); joinedCount > 0 {
		l.storePositions()
		for offset, index := range response.JoinedRanges[:joinedCount] {
			l.joinRange(index, response.JoinedEpochs[offset], progress)
		}
		s.latestStart = stamp.Max(s.latestStart, progress)
	}
	l.progress, l.sequence = progress, response.Sequence
}

// joinRange requires the mutex.
func (l *link) joinRange(index uint32, epoch uint64, progress stamp.Stamp) {
	r := findRange(l.ranges, index)
	if r == nil {
		return
	}
	if r.epoch != epoch {
		r.epoch, r.sequence = epoch, 0
	}
	r.firstStamp = cmp.Or(r.firstStamp, progress)
	r.isLive, l.hasLiveRange = true, true
}
