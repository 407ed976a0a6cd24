package writer

import (
	"sync"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// workQueue processes items in order, one batch at a time, and holds no lock meanwhile.
type workQueue[Item any] struct {
	scheduler task.Scheduler
	process   func([]Item)

	mutex     sync.Mutex
	items     []Item
	spare     []Item // The memory of the previous batch.
	isRunning bool
}

// add must be followed by run.
func (q *workQueue[Item]) add(items ...Item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, items...)
}

// run has the items processed. If isInline, the caller processes the first batch, which saves
// the wake-up of a thread. It never stays for a second, because other connections would go unread.
func (q *workQueue[Item]) run(isInline bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isRunning || len(q.items) == 0 {
		return
	}
	q.isRunning = true
	if isInline {
		q.processBatch()
	}
	if len(q.items) == 0 {
		q.isRunning = false
		return
	}
	q.scheduler.Go(q.processRemaining)
}

func (q *workQueue[Item]) processRemaining() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.items) > 0 {
		q.processBatch()
	}
	q.isRunning = false
}

// processBatch requires the mutex, and releases it meanwhile.
func (q *workQueue[Item]) processBatch() {
	batch := q.items
	q.items, q.spare = q.spare, batch[:0]
	q.mutex.Unlock()
	defer q.mutex.Lock()
	q.process(batch)
	clear(batch)
}
