// Package aggregator relays the write sessions of small producers, so that an
// owner receives one message for all of them. See journal/decisions/aggregation.md.
//
// Invariant: a route joins one channel of a producer to one channel of one connection to an owner,
// and ends with either. Frames are never decoded, reordered, retried or sent on another route.
package aggregator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/platform/multiplex"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const (
	// The owners get one batch in each round. A round is short if few producers could share it.
	roundIntervalPerProducer = 250 * time.Microsecond
	maxRoundInterval         = 15 * time.Millisecond
	// A producer gets its responses when all owners have answered, or maxResponseDelay after the first has.
	maxResponseDelay = 15 * time.Millisecond
)

// Dependencies are an Aggregator's access to the outside.
type Dependencies struct {
	Scheduler task.Scheduler
	// IsPermitted reports whether a channel may lead to address. It must not block.
	IsPermitted func(address string) bool
	// DialChannels opens the stream that the node at address passes to a multiplex.Server. It closes when ctx ends.
	DialChannels func(ctx context.Context, address string) (transport.Stream, error)
}

// Aggregator is safe for concurrent use.
type Aggregator struct {
	dependencies Dependencies

	// mutex also guards all producers, owners and routes.
	mutex         sync.Mutex
	producerCount int
	owners        map[string]*owner
	// dueSenders are flushed when the mutex is released.
	dueSenders []*multiplex.Sender

	roundOwners      []*owner // Those that have a batch for the next round.
	nextRoundAt      time.Time
	isRoundScheduled bool
}

// route joins two channels.
type route struct {
	producer                      *producer
	owner                         *owner
	producerChannel, ownerChannel uint64
	isPing                        bool
	// isAwaited means that the owner has not responded to the last unansweredBytes, or to the opening.
	isAwaited       bool
	unansweredBytes int
}

// New returns an Aggregator without connections.
func New(dependencies Dependencies) *Aggregator {
	return &Aggregator{dependencies: dependencies, owners: map[string]*owner{}}
}

// CountProducers returns the number of connected producers, including those that use it as their standby.
func (a *Aggregator) CountProducers() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.producerCount
}

// unlockAndFlush keeps the system calls outside the mutex.
func (a *Aggregator) unlockAndFlush() {
	a.scheduleRound()
	due := a.dueSenders
	a.dueSenders = nil
	a.mutex.Unlock()
	for _, sender := range due {
		sender.Flush()
	}
}

func (a *Aggregator) runScheduledRound() {
	a.mutex.Lock()
	defer a.unlockAndFlush()
	a.isRoundScheduled = false
}

// The remaining methods of this file require the mutex.

func (a *Aggregator) addToRound(o *owner) {
	if !o.isInRound {
		o.isInRound = true
		a.roundOwners = append(a.roundOwners, o)
	}
}

// scheduleRound starts the next round if it is due.
func (a *Aggregator) scheduleRound() {
	if len(a.roundOwners) == 0 || a.isRoundScheduled {
		return
	}
	now := a.dependencies.Scheduler.Now()
	if now.Before(a.nextRoundAt) {
		a.isRoundScheduled = true
		a.dependencies.Scheduler.AfterFunc(a.nextRoundAt.Sub(now), a.runScheduledRound)
		return
	}
	a.nextRoundAt = now.Add(min(time.Duration(a.producerCount)*roundIntervalPerProducer, maxRoundInterval))
	for _, o := range a.roundOwners {
		o.isInRound = false
		a.dueSenders = append(a.dueSenders, o.sender)
	}
	clear(a.roundOwners)
	a.roundOwners = a.roundOwners[:0]
}

func (r *route) awaitResponse() {
	if !r.isAwaited {
		r.isAwaited = true
		r.producer.awaitedCount++
	}
	r.owner.isAwaited = true
}

// recordResponse follows the addition of a frame or of the closing of r to the batch of its producer.
func (a *Aggregator) recordResponse(r *route) {
	if r.isAwaited {
		r.isAwaited, r.unansweredBytes = false, 0
		r.producer.awaitedCount--
		if r.producer.awaitedCount == 0 {
			a.dueSenders = append(a.dueSenders, r.producer.sender)
			return
		}
	}
	r.producer.sender.ScheduleFlush(maxResponseDelay)
}

// closeRoute closes both channels of r, which may be nil.
func (a *Aggregator) closeRoute(r *route) {
	if r == nil {
		return
	}
	delete(r.producer.routes, r.producerChannel)
	delete(r.owner.routes, r.ownerChannel)
	if counts := r.producer.sessionCounts; !r.isPing {
		if counts[r.owner]--; counts[r.owner] == 0 {
			delete(counts, r.owner)
		}
	}
	r.owner.sender.AddClose(r.ownerChannel)
	a.addToRound(r.owner)
	r.producer.sender.AddClose(r.producerChannel)
	a.recordResponse(r)
}

func (a *Aggregator) closeRoutes(routes map[uint64]*route) {
	for _, channel := range slices.Sorted(maps.Keys(routes)) {
		a.closeRoute(routes[channel])
	}
}
