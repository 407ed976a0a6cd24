package producer

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/route"
	"github.com/phasordb/phasordb/series"
)

// targetBatchBytes is the size at which a batch takes no further request. The
// aggregator relays only whole batches, so on a slow link a large one would delay its first request.
const targetBatchBytes = 32 << 10

// Aggregator is one connection to a node that relays sessions as channels. Its exported fields do not change.
type Aggregator struct {
	Address string
	StartAt time.Time

	isConnected, isClosed bool
	isSendScheduled       bool // A SendBatch awaits its call of TakeBatch.
	lastChannel           uint64
	sessions              map[uint64]*Session
	pings                 map[uint64]*route.Probe

	// The content of the next batches.
	unopenedSessions, readySessions []*Session
	unsentPings                     []*pb.ChannelOpen
	closedChannels                  []uint64

	// silentTime counts the ticks for which a batch has been awaited, which discounts a pause of this process.
	isAwaited  bool
	silentTime time.Duration
}

// Batch is the next message to an Aggregator. Like a Request, it refers only to immutable data. The zero value is empty.
type Batch struct {
	// message has the channels of hellos, and then those of requests[:requestCount].
	message      pb.ChannelBatch
	hellos       []*pb.WriteHello
	requests     []*Request
	requestCount int
}

// GetSizeBytes returns an estimate of the size of the requests.
func (b *Batch) GetSizeBytes() (sizeBytes int64) {
	for _, request := range b.requests[:b.requestCount] {
		sizeBytes += request.sizeBytes
	}
	return sizeBytes
}

func (q *Queue) scheduleBatch(a *Aggregator) {
	if a.isConnected && !a.isClosed && !a.isSendScheduled {
		a.isSendScheduled = true
		q.addAction(Action{Kind: SendBatch, Aggregator: a})
	}
}

func (q *Queue) openChannel(s *Session) {
	a := s.aggregator
	a.unopenedSessions = append(a.unopenedSessions, s)
	q.scheduleBatch(a)
}

func (q *Queue) closeChannel(s *Session) {
	a := s.aggregator
	if s.channel == 0 {
		a.unopenedSessions = slices.DeleteFunc(a.unopenedSessions, func(other *Session) bool { return other == s })
		return
	}
	delete(a.sessions, s.channel)
	a.closedChannels = append(a.closedChannels, s.channel)
	q.scheduleBatch(a)
}

// TakeBatch fills the empty batch with what is due for a. It returns false if that is nothing.
func (q *Queue) TakeBatch(now time.Time, a *Aggregator, batch *Batch) bool {
	if a.isClosed {
		return false
	}
	message := &batch.message
	message.Opens, a.unsentPings = a.unsentPings, nil
	message.ClosedChannels, a.closedChannels = a.closedChannels, nil
	a.takeHellos(now, batch)
	q.takeRequests(a, batch)
	a.isSendScheduled = false
	if len(a.readySessions) > 0 {
		q.scheduleBatch(a)
	}
	return len(message.Opens)+len(message.Channels)+len(message.ClosedChannels) > 0
}

func (a *Aggregator) takeHellos(now time.Time, batch *Batch) {
	var postponed []*Session
	for _, s := range a.unopenedSessions {
		if s.StartAt.After(now) {
			postponed = append(postponed, s)
			continue
		}
		a.lastChannel++
		s.channel = a.lastChannel
		a.sessions[s.channel] = s
		batch.message.Opens = append(batch.message.Opens, &pb.ChannelOpen{Channel: s.channel, Address: s.Address})
		batch.message.Channels = append(batch.message.Channels, s.channel)
		batch.hellos = append(batch.hellos, s.Hello)
	}
	a.unopenedSessions = postponed
}

func (q *Queue) takeRequests(a *Aggregator, batch *Batch) {
	takenCount := 0
	for sizeBytes := int64(0); takenCount < len(a.readySessions) && sizeBytes < targetBatchBytes; takenCount++ {
		if batch.requestCount == len(batch.requests) {
			batch.requests = append(batch.requests, new(Request))
		}
		s, request := a.readySessions[takenCount], batch.requests[batch.requestCount]
		hasRequest := q.TakeRequest(s, request)
		if hasRequest {
			batch.message.Channels = append(batch.message.Channels, s.channel)
			batch.requestCount++
			sizeBytes += request.sizeBytes
		}
	}
	a.readySessions = slices.Delete(a.readySessions, 0, takenCount)
}

// BuildMessage returns the message of b, which is valid until Reset. Call it once after TakeBatch.
func (b *Batch) BuildMessage() *pb.ChannelBatch {
	for _, hello := range b.hellos {
		b.message.Frames = append(b.message.Frames, pb.Marshal(hello))
	}
	for _, request := range b.requests[:b.requestCount] {
		b.message.Frames = append(b.message.Frames, pb.Marshal(request.BuildMessage()))
		request.Reset()
	}
	return &b.message
}

// Reset makes b empty.
func (b *Batch) Reset() {
	clear(b.message.Frames)
	b.message = pb.ChannelBatch{Channels: b.message.Channels[:0], Frames: b.message.Frames[:0]}
	b.hellos, b.requestCount = nil, 0
}

// HandleBatch processes the next batch of a, which has one channel for each frame.
func (q *Queue) HandleBatch(now time.Time, a *Aggregator, batch *pb.ChannelBatch) {
	if a.isClosed {
		return
	}
	a.isAwaited, a.silentTime = false, 0
	if !a.isConnected {
		a.isConnected = true
		q.applyAggregators(now)
		q.scheduleBatch(a)
	}
	for index, channel := range batch.Channels {
		if s := a.sessions[channel]; s != nil {
			q.handleChannelFrame(now, s, batch.Frames[index])
		} else {
			q.handlePingResult(now, a, channel, true)
		}
	}
	for _, channel := range batch.ClosedChannels {
		if s := a.sessions[channel]; s != nil {
			q.handleChannelFailure(now, s, "the channel was closed")
		} else {
			q.handlePingResult(now, a, channel, false)
		}
	}
}

func (q *Queue) handleChannelFrame(now time.Time, s *Session, frame []byte) {
	var response pb.WriteResponse
	if err := response.UnmarshalVTUnsafe(frame); err != nil {
		q.handleChannelFailure(now, s, err.Error())
		return
	}
	q.HandleResponse(now, s, &response)
	q.endTrial(now)
}

func (q *Queue) handleChannelFailure(now time.Time, s *Session, cause string) {
	failure := series.Errorf(series.CodeUnavailable, "connection to %s through %s: %s", s.Address, s.aggregator.Address, cause)
	q.HandleDisconnect(now, s, failure)
	q.endTrial(now)
}
