// Package admission decides when the work of a process may run, so that live writes keep their latency under any load.
//
//   - A Controller shares half of the processors among all work except heartbeats, seals and writes.
//     The Go scheduler has no priorities: once every processor is busy, a write waits 10 ms at each of its steps.
//   - A Window shares a journal among the producers of writes.
//   - Space and Pressure decide when writes are refused, and when a node flushes.
//
// See journal/decisions/admission.md.
package admission

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// Class is a kind of work.
type Class int

// The classes. While several wait, costFactors divides the time among them.
const (
	// Write is the compression of committed writes. Its slots are the other half of the processors, so it waits
	// only under congestion. That slows the heaviest producers, whose reservations then fill the buffers.
	Write Class = iota
	// Flush is flushes and replays, which free the space that writes need.
	Flush
	// Maintenance is rewrites, repair and garbage collection.
	Maintenance
	// Query is the first quantum of a query, and the small messages of any request.
	Query
	// Bulk is the rest of queries, and administration.
	Bulk
	// Subscription is catch-ups and the events of HTTP subscriptions. Alarms depend on them, so they do not share the processors that shedding leaves to Bulk.
	Subscription
	// Parse is the first quantum of each step that decodes a large HTTP write. Queries do not queue with it.
	Parse
	// BulkParse is the rest of those steps.
	BulkParse
	// Backfill is the turn of a write while work is shed. It waits only briefly, so it would never reach the front of a shared queue.
	Backfill
	classCount
)

// costFactors are the inverse weights of the classes.
var costFactors = [classCount]time.Duration{Write: 1, Flush: 2, Maintenance: 4, Query: 8, Bulk: 16, Subscription: 16, Parse: 4, BulkParse: 8, Backfill: 8}

// getDemotedClass returns the class in which a task of c continues after its first quantum.
func (c Class) getDemotedClass() Class {
	switch c {
	case Query:
		return Bulk
	case Parse:
		return BulkParse
	default:
		return c
	}
}

const (
	// quantum is the time for which a slot is valid. It is that after which the Go scheduler preempts a goroutine.
	quantum = 10 * time.Millisecond
	// maxBackgroundSlots bounds the classes that the servers of one host often run at the same time.
	// Four processors compress more points than the event loop of a node can receive.
	maxBackgroundSlots = 4
)

// Controller grants slots, each of which stands for a processor. It is safe for concurrent use.
type Controller struct {
	scheduler           task.Scheduler
	backgroundSlotCount int

	mutex         sync.Mutex
	freeSlotCount int
	classes       [classCount]classQueue
	// virtualTime is that of the class which got the last slot.
	virtualTime time.Duration
	congestion  congestion
	shedding    shedding
}

// classQueue is the state of one class.
type classQueue struct {
	// freeSlotCount is the number of further slots that the class may hold. A slot stays unusable during its pause.
	freeSlotCount int
	waiting       list.List // Of *lease, in the order of their rounds.
	// round is that of the last grant. Each job gets one slot in a round, however many of its workers wait.
	round int64
	// virtualTime is the time that the class has used, divided by its weight.
	virtualTime time.Duration
	duePause    time.Duration
}

// lease is one use of a slot.
type lease struct {
	class      Class
	round      int64
	granted    chan struct{}
	grantedAt  time.Time
	isReleased atomic.Bool
	// blocksShedClasses is set if the lease has blocked the shedGroup of its class.
	blocksShedClasses bool
}

// NewController returns the controller of a process with processorCount processors.
func NewController(scheduler task.Scheduler, processorCount int) *Controller {
	slotCount := max(processorCount/2, 1)
	c := &Controller{scheduler: scheduler, freeSlotCount: slotCount, backgroundSlotCount: min(slotCount, maxBackgroundSlots)}
	c.classes[Write].freeSlotCount = c.backgroundSlotCount
	c.classes[Flush].freeSlotCount = c.backgroundSlotCount
	c.classes[Maintenance].freeSlotCount = c.backgroundSlotCount
	c.classes[Query].freeSlotCount = slotCount
	c.classes[Bulk].freeSlotCount = max(slotCount*3/4, 1) // A short query then finds a free slot beside any scans.
	c.classes[Subscription].freeSlotCount = c.classes[Bulk].freeSlotCount
	c.classes[Parse].freeSlotCount = c.classes[Query].freeSlotCount
	c.classes[BulkParse].freeSlotCount = c.classes[Bulk].freeSlotCount
	c.classes[Backfill].freeSlotCount = 1
	return c
}

type controllerKey struct{}

// WithController returns a context whose work c admits.
func WithController(ctx context.Context, c *Controller) context.Context {
	return context.WithValue(ctx, controllerKey{}, c)
}

// SelectController returns the controller of ctx. If there is none, as in the simulation, it returns a new one on scheduler.
func SelectController(ctx context.Context, scheduler task.Scheduler) *Controller {
	if c := findController(ctx); c != nil {
		return c
	}
	return NewController(scheduler, 2*maxBackgroundSlots)
}

// findController returns nil if ctx does not descend from a result of WithController.
func findController(ctx context.Context) *Controller {
	c, _ := ctx.Value(controllerKey{}).(*Controller)
	return c
}

// jobRounds has the next round of a job in each class. The Controller's mutex guards it.
type jobRounds [classCount]int64

// acquireSlot returns nil if ctx ends first.
func (c *Controller) acquireSlot(ctx context.Context, class Class, rounds *jobRounds) *lease {
	requested := &lease{class: class, granted: make(chan struct{})}
	queue := &c.classes[class]
	c.mutex.Lock()
	queue.virtualTime = max(queue.virtualTime, c.virtualTime) // An idle class accumulates no credit.
	requested.round = max(rounds[class], queue.round+1)
	rounds[class] = requested.round + 1
	element := queue.insertLease(requested)
	c.grantSlots()
	c.mutex.Unlock()
	if task.TryReceive(requested.granted) {
		return requested
	}
	if c.scheduler.Wait(ctx, requested.granted) {
		// A woken goroutine runs next, in the time slice of the one that woke it.
		// A queue of short tasks would therefore overtake all ready writes.
		runtime.Gosched()
		return requested
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if task.TryReceive(requested.granted) {
		return requested
	}
	queue.waiting.Remove(element)
	return nil
}

// grantSlots requires the mutex.
func (c *Controller) grantSlots() {
	for c.classes[Write].isReady() {
		c.classes[Write].grantSlot(c.scheduler.Now())
	}
	for c.freeSlotCount > 0 {
		queue := c.selectClass()
		if queue == nil {
			return
		}
		c.freeSlotCount--
		c.virtualTime = max(c.virtualTime, queue.virtualTime)
		now := c.scheduler.Now()
		if next := queue.waiting.Front().Value.(*lease); next.class.getShedGroup() != notShed && c.shedding.getProcessors(now) > 0 {
			next.blocksShedClasses, c.shedding.isBlocked[next.class.getShedGroup()] = true, true
		}
		queue.grantSlot(now)
	}
}

func (q *classQueue) insertLease(requested *lease) *list.Element {
	for element := q.waiting.Back(); element != nil; element = element.Prev() {
		if element.Value.(*lease).round <= requested.round {
			return q.waiting.InsertAfter(requested, element)
		}
	}
	return q.waiting.PushFront(requested)
}

func (q *classQueue) isReady() bool { return q.waiting.Len() > 0 && q.freeSlotCount > 0 }

func (q *classQueue) grantSlot(now time.Time) {
	q.freeSlotCount--
	next := q.waiting.Remove(q.waiting.Front()).(*lease)
	next.grantedAt, q.round = now, max(q.round, next.round)
	close(next.granted)
}

// selectClass returns the class that is furthest behind its share, or nil if none can use a slot. It requires the mutex.
func (c *Controller) selectClass() (selected *classQueue) {
	for class := Flush; class < classCount; class++ {
		queue := &c.classes[class]
		if queue.isReady() && !c.shedding.isBlocked[class.getShedGroup()] && (selected == nil || queue.virtualTime < selected.virtualTime) {
			selected = queue
		}
	}
	return selected
}

// releaseSlot charges the class of held for the time since its grant, plus extraCost.
// It reports whether this is the first call for held.
func (c *Controller) releaseSlot(held *lease, extraCost time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if held.isReleased.Swap(true) {
		return false
	}
	cost := min(max(c.scheduler.Since(held.grantedAt), 0), quantum) + extraCost
	queue := &c.classes[held.class]
	queue.virtualTime += cost * costFactors[held.class]
	if held.class != Write {
		c.freeSlotCount++
	}
	c.recordWork(cost)
	if held.blocksShedClasses {
		c.resumeShedClasses(held.class.getShedGroup(), cost)
	}
	c.pauseSlot(queue, c.getPause(held.class, cost))
	c.grantSlots()
	return true
}

// pauseSlot returns a slot to queue after pause. Short pauses are added to the next one. It requires the mutex.
func (c *Controller) pauseSlot(queue *classQueue, pause time.Duration) {
	queue.duePause += pause
	if queue.duePause < maxWakeUpDelay {
		queue.freeSlotCount++
		return
	}
	c.scheduler.AfterFunc(queue.duePause, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		queue.freeSlotCount++
		c.grantSlots()
	})
	queue.duePause = 0
}
