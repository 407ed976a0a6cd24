// Package producer is the state machine of one producer. It routes writes to
// the owners of their ranges, pipelines them on one session for each owner, and
// resends them until they are durable, refused or expired.
//
// Invariant: the unacknowledged mutations of a stream are all in one link, in
// the order of their submission. A retry therefore never overtakes a later write.
//
// The package has no I/O, goroutine or clock, and equal events give equal
// actions. A driver calls the methods of Queue one at a time, and executes
// TakeActions after each event. No method of Queue reads or copies points: Write
// encodes them before Submit, and Request encodes messages after TakeRequest.
// Both need no lock, and can run concurrently with the Queue.
package producer

import (
	"math/rand/v2"
	"time"

	"github.com/phasordb/phasordb/internal/route"
	"github.com/phasordb/phasordb/series"
)

// Config has the settings of a Queue.
type Config struct {
	// Producer identifies the Queue to the nodes. It must be unique.
	Producer uint64
	// RetryTimeout, if positive, is the age at which an unacknowledged write fails.
	RetryTimeout time.Duration
	// FailWhenFull makes CodeJournalFull a permanent failure, and refuses a write for a node with a long backlog.
	FailWhenFull bool
	// AlwaysAggregate uses aggregators on a cluster with few producers too. It lets a small simulation cover them.
	AlwaysAggregate bool
}

// ActionKind says what the driver must do.
type ActionKind int

const (
	// OpenSession connects at Session.StartAt, and sends Session.Hello. The driver
	// passes each response to HandleResponse, and a failure to HandleDisconnect.
	OpenSession ActionKind = iota
	// SendRequest sends the result of one call of TakeRequest for Session. The driver
	// may delay that call, and must send requests in the order in which it takes them.
	SendRequest
	// CloseSession closes the connection of Session. Its later events are ignored.
	CloseSession
	// CompleteWrite reports the outcome of Write to its caller.
	CompleteWrite
	// RefreshRoutes fetches the routes from another node, because they may be stale.
	RefreshRoutes
	// StartProbe sends Probe, and passes its outcome to HandleProbeResult within route.ProbeTimeout.
	StartProbe
	// OpenAggregator connects at Aggregator.StartAt. The driver passes each
	// batch to HandleBatch, and a failure to HandleAggregatorFailure.
	OpenAggregator
	// SendBatch is SendRequest for Aggregator and TakeBatch. The sessions of an Aggregator have no actions of their own.
	SendBatch
	// CloseAggregator closes the connection of Aggregator. Its later events are ignored.
	CloseAggregator
)

// Action is an output of a Queue.
type Action struct {
	Kind       ActionKind
	Session    *Session
	Aggregator *Aggregator
	Write      *Write
	Probe      *route.Probe
}

// Queue holds the unacknowledged writes of a producer. It is not safe for concurrent use.
type Queue struct {
	config  Config
	random  *rand.Rand // Its seed is the producer, so equal events still give equal actions.
	routing *Routing
	// routesRenewedAt is the time of the last SetRoutes or RefreshRoutes.
	routesRenewedAt time.Time
	paths           *route.Selector
	// No shorter wait for an acknowledgement than toleratedWait starts a probe.
	toleratedWait time.Duration
	outage        outage

	links          []*link // In order of creation.
	linksByAddress map[string]*link
	abandoned      partList // Parts that are never sent again, until they expire.
	bufferedBytes  int64
	actions        []Action

	pacer        pacer
	delayedLinks []*link // Those that the next round schedules.
	lead         leadWindow
	aggregation  aggregation
	joiner       joiner

	lastSequence   uint64
	lastGeneration uint64
	lastDictionary uint64
	lastLinkID     uint8
}

// New returns an empty Queue.
func New(config Config, routes *RouteTable) *Queue {
	q := &Queue{
		config:         config,
		random:         rand.New(rand.NewPCG(config.Producer, 0)),
		routing:        &Routing{routes: routes},
		linksByAddress: map[string]*link{},
		paths:          route.New(config.Producer),
	}
	q.paths.SetNodes(routes.ListNodes())
	return q
}

// GetRouting returns the Routing for which new writes should be encoded.
func (q *Queue) GetRouting() *Routing { return q.routing }

// GetBufferedBytes returns the memory of the unacknowledged writes.
func (q *Queue) GetBufferedBytes() int64 { return q.bufferedBytes }

// TakeActions returns the actions since its last call, in order. The slice is valid until the next event.
func (q *Queue) TakeActions() []Action {
	actions := q.actions
	q.actions = q.actions[:0]
	return actions
}

// Submit queues writes after all earlier ones, for the same round. Exactly one CompleteWrite follows for each.
func (q *Queue) Submit(now time.Time, writes ...*Write) {
	for _, write := range writes {
		q.submitWrite(now, write)
	}
	q.startRoundIfDue(now)
	q.moveLeadWindow(now)
}

func (q *Queue) submitWrite(now time.Time, write *Write) {
	if write.failure = q.checkBacklogs(write); write.failure != nil {
		q.addAction(Action{Kind: CompleteWrite, Write: write})
		return
	}
	if q.lastSequence == 0 {
		q.startTrial(now, write)
	}
	isRoutingCurrent := write.routing == q.routing
	write.routing, write.submittedAt = nil, now
	write.pendingCount = write.parts.length + 1
	q.lead.assignOffset(write)
	for p := write.parts.first; p != nil; p = write.parts.first {
		write.parts.remove(p)
		q.lastSequence++
		p.sequence = q.lastSequence
		q.bufferedBytes += partOverheadBytes + int64(len(p.payload.block))
		if isRoutingCurrent || !q.routing.isShardOutdated(p.shard) {
			q.submitPart(now, p)
			continue
		}
		for _, current := range q.routing.groupColumns(p.shard.layout, p.shard.columns) {
			q.submitPart(now, q.derivePart(p, current))
		}
		q.releasePart(p)
	}
	q.releaseWrite(write)
}

func (q *Queue) submitPart(now time.Time, p *part) {
	l := q.enqueuePart(now, p)
	l.delayedPoints += p.countPoints() + partOverheadPoints
	q.addToNextRound(l)
	q.scheduleLink(now, l)
}

// ListPendingWrites returns the write of each unacknowledged part, so a write can appear repeatedly.
func (q *Queue) ListPendingWrites() []*Write {
	var writes []*Write
	for p := q.abandoned.first; p != nil; p = p.next {
		writes = append(writes, p.write)
	}
	for _, l := range q.links {
		for p := l.parts.first; p != nil; p = p.next {
			if p.write != nil {
				writes = append(writes, p.write)
			}
		}
	}
	return writes
}

// Abort ends all sessions, and completes all pending writes with failure.
func (q *Queue) Abort(now time.Time, failure *series.Error) {
	for _, l := range q.links {
		q.endSession(now, l)
		q.failParts(l, failure)
	}
	q.stopAggregation(now)
	for p := q.abandoned.first; p != nil; p = q.abandoned.first {
		p.write.failure = failure
		q.discardAbandonedPart(p)
	}
}

func (q *Queue) addAction(action Action) { q.actions = append(q.actions, action) }

func (q *Queue) releaseWrite(write *Write) {
	write.pendingCount--
	if write.pendingCount == 0 {
		q.addAction(Action{Kind: CompleteWrite, Write: write})
	}
}
