// Package writebuffer holds the committed mutations of a node that are not yet
// in tree storage, and decides what a flush and a query see of them.
//
// The write path only adds to a queue: Add, Remove, Enqueue, EnqueueFreeze and EnqueueSpill never
// wait for work on the buffers. ApplyQueued does that work, and locks one range at a time.
package writebuffer

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// The last 1/reserveDivisor of the limit is closed to a range that alone holds that
// much, so that a range which flushes slowly, or not at all, does not block the others.
const reserveDivisor = 4

// Deltas maps a stream to its mutations, oldest first.
type Deltas = map[series.StreamID][]memtable.Delta

// Set holds the buffers of a node's ranges. It is safe for concurrent use.
type Set struct {
	// OnEnqueued, if it is set before the first write, receives the mutations of each Enqueue. It must not block.
	OnEnqueued func([]Mutation)

	scheduler  task.Scheduler
	limitBytes int64
	// activeBytes accept mutations; frozenBytes await a flush or a spill.
	activeBytes atomic.Int64
	frozenBytes atomic.Int64
	isApplyDue  task.Signal
	// urgentCallCount counts the callers of lockUrgently that have not unlocked.
	urgentCallCount atomic.Int64

	// queueMutex guards the next fields. It is the only lock that the write path takes.
	queueMutex sync.Mutex
	queue      queue
	// reservedBytes belongs to the mutations that are admitted, and not yet applied.
	reservedBytes     int64
	reservationsEnded task.Broadcast
	hasWaitingWrite   bool
	// stopPacing lets the current application by Run continue without slots.
	stopPacing context.CancelFunc
	// applyBytes is the size of the queue at which Run applies it. It follows the number of streams.
	applyBytes int64
	// takeCount counts the calls of takeQueue, so applyMutex also permits reading it.
	takeCount uint64

	// latestRanges maps an index to the *Range that Add last returned for it, until its Remove.
	latestRanges sync.Map
	// spilled has the latest epoch with a spill of each range, by index. Its value is immutable.
	spilled atomic.Pointer[map[uint32]*Range]

	// applyMutex keeps the queue's batches in order, and guards the remaining
	// fields. It precedes queueMutex and the mutex of a Range.
	applyMutex     task.Mutex
	ranges         map[*Range]bool
	applier        applier
	spareMutations []Mutation
	evictionCount  uint64
	queueReadCount int // Since the last application.
}

// Range holds the buffers of one epoch of a range.
type Range struct {
	cluster.RangeEpoch
	isStopped atomic.Bool
	// spilledSequence is the last record whose mutations a spill has discarded. It changes only while mutex is held.
	spilledSequence atomic.Uint64
	// isInFlush is set while a Frozen has the range, even after a spill.
	isInFlush atomic.Bool
	// unreadableAt is the flushed position at which a flush or a replay could last not read the range, or nil.
	unreadableAt atomic.Pointer[cluster.Position]
	// sizeBytes is frozenBytes plus the size of the buffers.
	sizeBytes atomic.Int64
	// hasDeletion makes a flush include the range even if its buffers are empty: the deletion
	// of an empty interval changes no buffer, but pins its segment. The Set's applyMutex guards it.
	hasDeletion bool

	// mutex guards the remaining fields, and the buffers.
	mutex   sync.Mutex
	streams map[series.StreamID]*memtable.Buffer
	// frozen has the mutations up to frozenSequence that the last flush or spill has moved out of the buffers.
	frozen         Deltas
	frozenSequence uint64
	// frozenBytes is the range's part of the frozenBytes of its Set.
	frozenBytes int64
	// isFlushing is set while frozen belongs to a Frozen.
	isFlushing bool
	// flushInput is what frozen was at the freeze, while an attempt to flush it may read it.
	// After a spill, spilledFrozenBytes is the memory that only flushInput retains.
	flushInput         Deltas
	spilledFrozenBytes int64
	isDiscarded        bool
	undo               *undoCommit
}

// IsServed reports whether the range accepts writes and queries.
func (r *Range) IsServed() bool { return !r.isStopped.Load() }

// StopServing precedes a handoff, and is never undone. It reports whether the range was served.
func (r *Range) StopServing() bool { return !r.isStopped.Swap(true) }

// Columns is the buffer and the range of each column of a layout.
type Columns struct {
	set    *Set
	ranges []*Range
	ids    []series.StreamID
	// buffers is valid while evictionCount equals that of the Set.
	buffers       []streamBuffer
	evictionCount uint64
}

// streamBuffer is the buffer of a stream, and the range whose mutex guards it.
type streamBuffer struct {
	buffer *memtable.Buffer
	owner  *Range
}

// NewSet returns a set without ranges. ApplyQueued uses at most workerCount tasks.
func NewSet(scheduler task.Scheduler, limitBytes int64, workerCount int) *Set {
	return &Set{
		scheduler: scheduler, limitBytes: limitBytes, isApplyDue: task.NewSignal(), applyBytes: minApplyBytes, stopPacing: func() {},
		applyMutex: scheduler.NewMutex(), ranges: map[*Range]bool{}, applier: newApplier(scheduler, workerCount),
	}
}

// LimitBytes returns the size at which writes are to be refused.
func (b *Set) LimitBytes() int64 { return b.limitBytes }

// ActiveLimitBytes returns the part of the limit that frozen mutations do not use.
func (b *Set) ActiveLimitBytes() int64 { return b.limitBytes - b.frozenBytes.Load() }

// ActiveBytes returns the memory of the mutations that no flush has frozen.
func (b *Set) ActiveBytes() int64 { return b.activeBytes.Load() }

// SizeBytes returns the memory that the mutations use.
func (b *Set) SizeBytes() int64 { return b.activeBytes.Load() + b.frozenBytes.Load() }

// Add adds a range that was assigned to the node.
func (b *Set) Add(key cluster.RangeEpoch) *Range {
	added := &Range{RangeEpoch: key, streams: map[series.StreamID]*memtable.Buffer{}}
	b.latestRanges.Store(key.Range, added)
	b.queueMutex.Lock()
	defer b.queueMutex.Unlock()
	b.queue.addedRanges = append(b.queue.addedRanges, added)
	return added
}

// Remove stops serving a range that has a new epoch. The next ApplyQueued discards its buffers.
func (b *Set) Remove(removed *Range) {
	removed.StopServing()
	b.latestRanges.CompareAndDelete(removed.Range, removed)
	b.queueMutex.Lock()
	defer b.queueMutex.Unlock()
	b.queue.removedRanges = append(b.queue.removedRanges, removed)
	b.isApplyDue.Notify()
}

// discardRange requires applyMutex.
func (b *Set) discardRange(r *Range) {
	delete(b.ranges, r)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	b.releaseFrozenBytes(r)
	b.activeBytes.Add(-r.sizeBytes.Swap(0))
	r.isDiscarded = true
	// A layout of an idle connection may still refer to the buffers.
	for _, buffer := range r.streams {
		buffer.Take()
	}
}

// Bind returns the columns whose element i is the stream ids[i] of ranges[i]. It retains both slices.
func (b *Set) Bind(ranges []*Range, ids []series.StreamID) *Columns {
	return &Columns{set: b, ranges: ranges, ids: ids}
}

// ListIDs returns the stream of each column. The caller must not modify the result.
func (c *Columns) ListIDs() []series.StreamID { return c.ids }

// CheckShare returns an error with series.CodeOverloaded if a range of the columns must leave the remaining
// space to other ranges. A light producer has not filled that range, so it is refused only much later.
func (c *Columns) CheckShare(isProducerLight bool) error {
	reserveBytes := c.set.limitBytes / reserveDivisor
	if c.set.SizeBytes() < c.set.limitBytes-reserveBytes {
		return nil
	}
	maxRangeBytes := reserveBytes
	if isProducerLight {
		maxRangeBytes = int64(admission.RefusalWatermark * float64(c.set.limitBytes))
	}
	for _, r := range c.ranges {
		if sizeBytes := r.sizeBytes.Load(); sizeBytes > maxRangeBytes {
			return series.Errorf(series.CodeOverloaded,
				"range %d buffers %d unflushed bytes, and the last %d bytes of the node's limit of %d are reserved for other ranges",
				r.Range, sizeBytes, reserveBytes, c.set.limitBytes)
		}
	}
	return nil
}

// resolveBuffers returns the buffer of each column. It requires the Set's applyMutex.
func (c *Columns) resolveBuffers() []streamBuffer {
	if c.buffers != nil && c.evictionCount == c.set.evictionCount {
		return c.buffers
	}
	c.evictionCount = c.set.evictionCount
	c.buffers = make([]streamBuffer, len(c.ids))
	for column, id := range c.ids {
		c.buffers[column] = c.ranges[column].getOrCreateBuffer(id)
	}
	return c.buffers
}

func (r *Range) getOrCreateBuffer(id series.StreamID) streamBuffer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	buffer := r.streams[id]
	if buffer == nil {
		buffer = memtable.NewBuffer(id)
		r.streams[id] = buffer
	}
	return streamBuffer{buffer, r}
}
