package producer

import (
	"time"

	"github.com/phasordb/phasordb/internal/pb"
)

// ping is a channel that an owner answers without a commit, or the aggregator itself if link is nil.
type ping struct {
	aggregator *Aggregator
	channel    uint64
	link       *link
	sentAt     time.Time
}

func (q *Queue) sendPing(now time.Time, a *Aggregator, l *link) *ping {
	a.lastChannel++
	sent := &ping{aggregator: a, channel: a.lastChannel, link: l, sentAt: now}
	open := &pb.ChannelOpen{Channel: sent.channel, IsPing: true}
	if l != nil {
		open.Address = l.address
	}
	a.pings[sent.channel] = sent
	a.unsentPings = append(a.unsentPings, open)
	q.scheduleBatch(a)
	return sent
}

// pingAggregator starts the silence timeout of a, unless that is running.
func (q *Queue) pingAggregator(now time.Time, a *Aggregator) {
	if !a.isAwaited {
		a.isAwaited = true
		q.sendPing(now, a, nil)
	}
}

// cancelPing accepts nil, and a ping that has ended. It causes no batch of its own.
func cancelPing(p *ping) {
	if p != nil && p.aggregator.pings[p.channel] != nil {
		delete(p.aggregator.pings, p.channel)
		p.aggregator.closedChannels = append(p.aggregator.closedChannels, p.channel)
	}
}

// handlePingResult ignores nil, which stands for a ping that has ended.
func (q *Queue) handlePingResult(now time.Time, p *ping, isAnswered bool) {
	if p == nil {
		return
	}
	a := p.aggregator
	delete(a.pings, p.channel)
	if p.link != nil {
		q.handleRaceResult(now, p, isAnswered)
	} else if latency := now.Sub(p.sentAt); a.roundTrip == 0 || latency < a.roundTrip {
		a.roundTrip = latency
	}
}

// getRoundTrip returns the shortest round trip to an aggregator, or 0 if none is known.
func (q *Queue) getRoundTrip() (shortest time.Duration) {
	for _, a := range q.aggregation.open {
		if shortest == 0 || (a.roundTrip > 0 && a.roundTrip < shortest) {
			shortest = a.roundTrip
		}
	}
	return shortest
}
