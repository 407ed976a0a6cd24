package producer

import (
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/route"
)

const (
	// A ping follows the writes in flight. Beyond smallUploadPointCount, they may take as long as at 1 Mbit/s.
	smallUploadPointCount = 32 << 10
	uploadTimePerPoint    = 20 * time.Microsecond
)

// sendPing sends probe as a channel that the owner answers without a commit. It also pings the aggregator itself, as a keepalive.
func (q *Queue) sendPing(now time.Time, probe *route.Probe) {
	a := q.findAggregator(probe.Forwarder)
	if a == nil {
		q.paths.HandleProbeResult(now, probe, false)
		return
	}
	a.pings[a.openPing(probe.Owner)] = probe
	if !a.isAwaited {
		a.isAwaited = true
		a.openPing("")
	}
	q.scheduleBatch(a)
}

func (a *Aggregator) openPing(address string) (channel uint64) {
	a.lastChannel++
	a.unsentPings = append(a.unsentPings, &pb.ChannelOpen{Channel: a.lastChannel, Address: address, IsPing: true})
	return a.lastChannel
}

// handlePingResult ignores a channel that has ended, or is a keepalive.
func (q *Queue) handlePingResult(now time.Time, a *Aggregator, channel uint64, isAnswered bool) {
	if probe := a.pings[channel]; probe != nil {
		delete(a.pings, channel)
		q.HandleProbeResult(now, probe, isAnswered)
	}
}

// expirePings fails the pings of a that have timed out, or all of them if a is closed. The next tick applies the results.
func (q *Queue) expirePings(now time.Time, a *Aggregator) {
	if len(a.pings) == 0 {
		return
	}
	for _, channel := range slices.Sorted(maps.Keys(a.pings)) {
		if probe := a.pings[channel]; a.isClosed || probe.GetAge(now) > route.ProbeTimeout {
			delete(a.pings, channel)
			a.closedChannels = append(a.closedChannels, channel)
			q.paths.HandleProbeResult(now, probe, false)
		}
	}
}

// estimateUploadTime returns the time that the writes in flight through a may need.
func (q *Queue) estimateUploadTime(a *Aggregator) time.Duration {
	var pointCount int64
	for _, l := range q.links {
		if l.getAggregator() == a {
			pointCount += l.sentPoints
		}
	}
	return time.Duration(max(pointCount-smallUploadPointCount, 0)) * uploadTimePerPoint
}
