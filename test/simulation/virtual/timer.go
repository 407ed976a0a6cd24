package virtual

import (
	"container/heap"
	"time"
)

// maxResumeJitter spreads the timers and the input that became due during a pause.
const maxResumeJitter = time.Millisecond

// timer is an element of the event queue. It implements task.Timer.
type timer struct {
	action func()
	// process, unless nil, postpones the action while it is paused, and cancels it when it ends.
	process *Process

	dueAt     time.Duration
	sequence  uint64
	heapIndex int
	isPending bool
}

func (t *timer) Stop() bool {
	wasPending := t.isPending
	if wasPending {
		heap.Remove(&t.process.loop.events, t.heapIndex)
	}
	return wasPending
}

func (t *timer) Reset(delay time.Duration) bool {
	wasPending := t.Stop()
	t.process.loop.startTimer(t, delay)
	return wasPending
}

func (l *Loop) startTimer(t *timer, delay time.Duration) {
	l.events.lastSequence++
	t.dueAt, t.sequence = l.now+max(delay, 0), l.events.lastSequence
	heap.Push(&l.events, t)
}

func (l *Loop) fireNextTimer() {
	next := heap.Pop(&l.events).(*timer)
	if next.dueAt > l.now {
		l.now, l.instantStepCount = next.dueAt, 0
	}
	switch p := next.process; {
	case p == nil:
		next.action()
	case p.isDead:
	case p.IsPaused():
		l.startTimer(next, p.pausedUntil-l.now+l.DrawDuration(0, maxResumeJitter))
	default:
		next.action()
		p.scheduleRun()
	}
}

// eventQueue implements heap.Interface.
type eventQueue struct {
	timers       []*timer
	lastSequence uint64
}

func (q *eventQueue) Len() int { return len(q.timers) }

func (q *eventQueue) Less(a, b int) bool {
	first, second := q.timers[a], q.timers[b]
	return first.dueAt < second.dueAt || (first.dueAt == second.dueAt && first.sequence < second.sequence)
}

func (q *eventQueue) Swap(a, b int) {
	q.timers[a], q.timers[b] = q.timers[b], q.timers[a]
	q.timers[a].heapIndex, q.timers[b].heapIndex = a, b
}

func (q *eventQueue) Push(element any) {
	added := element.(*timer)
	added.heapIndex, added.isPending = len(q.timers), true
	q.timers = append(q.timers, added)
}

func (q *eventQueue) Pop() any {
	last := q.timers[len(q.timers)-1]
	q.timers = q.timers[:len(q.timers)-1]
	last.isPending = false
	return last
}
