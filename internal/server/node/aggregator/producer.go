package aggregator

import (
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/multiplex"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	// A producer needs one channel for each owner, and one for each ping.
	maxProducerChannels = 4096
	// Each channel but a ping is a session in its owner. The opening of one can precede the closing of the last.
	maxSessionsPerOwner = 16
	// maxUnreadResponseBytes bounds the responses that a producer's socket has not accepted.
	maxUnreadResponseBytes = 1 << 20
)

// producer is the connection of one producer.
type producer struct {
	caller       *pb.ChannelCaller
	sender       *multiplex.Sender
	routes       map[uint64]*route
	awaitedCount int
	// sessionCounts counts the routes that are no pings.
	sessionCounts map[*owner]int
}

// Serve relays the channels of a producer until stream fails. The owners grant them the permissions of caller.
func (a *Aggregator) Serve(stream transport.Stream, caller *pb.ChannelCaller) {
	p := &producer{caller: caller, sender: multiplex.NewSender(a.dependencies.Scheduler, stream), routes: map[uint64]*route{},
		sessionCounts: map[*owner]int{}}
	a.mutex.Lock()
	a.producerCount++
	a.mutex.Unlock()

	stream.Send(&pb.ChannelBatch{})
	_ = multiplex.ReceiveBatches(stream, func(batch *pb.ChannelBatch, _ bool) error { return a.relayRequests(p, batch) })

	a.mutex.Lock()
	defer a.unlockAndFlush()
	a.producerCount--
	a.closeRoutes(p.routes)
}

func (a *Aggregator) relayRequests(p *producer, batch *pb.ChannelBatch) error {
	if unreadBytes := p.sender.GetBacklogBytes(); unreadBytes > maxUnreadResponseBytes {
		return series.Errorf(series.CodeOverloaded, "the producer has not read %d bytes of responses", unreadBytes)
	}
	a.mutex.Lock()
	defer a.unlockAndFlush()
	for _, open := range batch.Opens {
		if p.routes[open.Channel] != nil || len(p.routes) >= maxProducerChannels {
			return series.Errorf(series.CodeInvalid, "channel %d is open, or exceeds the limit of %d channels", open.Channel, maxProducerChannels)
		}
		a.openRoute(p, open)
	}
	for index, channel := range batch.Channels {
		if r := p.routes[channel]; r != nil {
			a.relayRequest(r, batch.Frames[index])
		}
	}
	for _, channel := range batch.ClosedChannels {
		a.closeRoute(p.routes[channel])
	}
	return nil
}

// openRoute requires the mutex.
func (a *Aggregator) openRoute(p *producer, open *pb.ChannelOpen) {
	if open.IsPing && open.Address == "" {
		p.sender.AnswerPing(open.Channel)
		a.dueSenders = append(a.dueSenders, p.sender)
		return
	}
	o := a.getOwner(open.Address)
	if o == nil || a.isBacklogFull(o) || (!open.IsPing && p.sessionCounts[o] == maxSessionsPerOwner) {
		p.sender.AddClose(open.Channel)
		a.dueSenders = append(a.dueSenders, p.sender)
		return
	}
	o.lastChannel++
	r := &route{producer: p, owner: o, producerChannel: open.Channel, ownerChannel: o.lastChannel, isPing: open.IsPing}
	if !r.isPing {
		p.sessionCounts[o]++
	}
	p.routes[r.producerChannel], o.routes[r.ownerChannel] = r, r
	o.sender.AddOpen(&pb.ChannelOpen{Channel: r.ownerChannel, IsPing: open.IsPing, Caller: p.caller})
	r.awaitResponse()
	a.addToRound(o)
}

// relayRequest never waits for an owner, because that would delay the producer's other channels. It requires the mutex.
func (a *Aggregator) relayRequest(r *route, frame []byte) {
	r.unansweredBytes += len(frame)
	if r.unansweredBytes > multiplex.MaxChannelBytes || a.isBacklogFull(r.owner) {
		a.closeRoute(r)
		return
	}
	r.owner.sender.AddFrame(r.ownerChannel, frame)
	r.awaitResponse()
	a.addToRound(r.owner)
}
