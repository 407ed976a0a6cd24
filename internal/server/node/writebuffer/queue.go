package writebuffer

import (
	"context"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
)

// Committed mutations wait in a queue until each stream has a run of them, or
// until a reader needs them. That takes the buffers off the path of an
// acknowledgement. See journal/decisions/deferred-apply.md.
const (
	minApplyBytes       = 256 << 10
	applyBytesPerColumn = 512
	// maxApplyBytes bounds the work that a query usually finds in the queue.
	maxApplyBytes = 8 << 20
	// The queue is also applied when it has reserved 1/queueDivisor of the limit, before writes wait for that space.
	queueDivisor = 4
	// queuedMutationBytes is what a queued mutation costs besides its encoding.
	queuedMutationBytes = 256
)

// Mutation is a validated mutation and its destination.
type Mutation struct {
	*pb.Mutation
	Columns *Columns
	// IsLive means that the mutation has current frames.
	IsLive bool
	// reservedBytes is set by Reserve.
	reservedBytes int64
}

// queue is the changes that the buffers do not show yet.
type queue struct {
	addedRanges   []*Range
	removedRanges []*Range
	mutations     []Mutation
	// estimatedBytes is the part of the Set's activeBytes that stands for mutations.
	estimatedBytes int64
	reservedBytes  int64
	liveBytes      int64 // The part of reservedBytes that live mutations have.
	boundaries     []boundary
}

// boundary is a position in the queue at which a freeze or a spill takes the mutations out of the buffers.
type boundary struct {
	// mutationCount is the number of queued mutations before it.
	mutationCount int
	// apply requires applyMutex.
	apply func()
}

func (b *Set) enqueueBoundary(apply func()) {
	b.queueMutex.Lock()
	defer b.queueMutex.Unlock()
	b.queue.boundaries = append(b.queue.boundaries, boundary{len(b.queue.mutations), apply})
}

func (q *queue) getSizeBytes() int64 {
	return q.estimatedBytes + queuedMutationBytes*int64(len(q.mutations))
}

// Enqueue makes committed mutations, which have journalBytes, visible to every later read and flush.
func (b *Set) Enqueue(mutations []Mutation, journalBytes int64) {
	estimatedBytes := max(journalBytes, estimateBufferBytes(mutations))
	b.queueMutex.Lock()
	defer b.queueMutex.Unlock()
	if b.OnEnqueued != nil {
		b.OnEnqueued(mutations) // With the mutex, a read sees exactly the mutations that OnEnqueued has received.
	}
	b.activeBytes.Add(estimatedBytes)
	b.queue.estimatedBytes += estimatedBytes
	b.queue.mutations = append(b.queue.mutations, mutations...)
	for _, bound := range mutations {
		b.queue.reservedBytes += bound.reservedBytes
		if bound.IsLive {
			b.queue.liveBytes += bound.reservedBytes
		}
	}
	isLarge := b.queue.getSizeBytes() >= b.applyBytes || b.queue.reservedBytes >= b.limitBytes/queueDivisor
	if isLarge || b.hasWaitingWrite {
		b.isApplyDue.Notify()
	}
}

// estimateBufferBytes counts a byte for each point, and the decoded size of other
// mutations. It exceeds the journal bytes only if those compress very well.
func estimateBufferBytes(mutations []Mutation) (size int64) {
	for _, bound := range mutations {
		decoded := record.MeasureMutation(bound.Mutation, len(bound.Columns.ids))
		if bound.Kind.HasPoints() {
			size += decoded.PointCount
		} else {
			size += decoded.MemoryBytes
		}
	}
	return size
}

// Run applies the queue whenever it is large enough, until ctx ends. The controller of ctx admits that work.
func (b *Set) Run(ctx context.Context) {
	for b.scheduler.Wait(ctx, b.isApplyDue) {
		mode, stopPacing := b.startPacing(ctx)
		b.applyMutex.Lock()
		b.applyQueue(mode)
		b.applyMutex.Unlock()
		stopPacing()
	}
}

// startPacing returns the next application of Run. That can overtake a waiting call of ApplyQueued, so it is then not paced.
// Nor is one of mostly live frames: pacing slows a backfill, but their producers would only fall behind.
func (b *Set) startPacing(ctx context.Context) (_ application, stopPacing context.CancelFunc) {
	pacing, stopPacing := context.WithCancel(ctx)
	b.queueMutex.Lock()
	defer b.queueMutex.Unlock()
	b.stopPacing = stopPacing
	if b.urgentCallCount.Load() > 0 || 2*b.queue.liveBytes > b.queue.reservedBytes {
		stopPacing()
	}
	return application{pacing, b.applyBytes}, stopPacing // Only a backlog is worth waking further threads.
}

// ApplyQueued returns when the buffers show every change that was queued before the
// call. That can take seconds, so it must not be called from the event loop.
func (b *Set) ApplyQueued() {
	wasApplied, unlock := b.lockUrgently()
	defer unlock()
	// Otherwise, each waiting reader would apply newer writes in turn.
	if !wasApplied {
		b.applyQueue(application{context.Background(), urgentBytesPerWorker})
	}
}

// lockUrgently locks applyMutex without waiting for the pacing of Run. It reports whether an application has begun since the call.
func (b *Set) lockUrgently() (wasApplied bool, unlock func()) {
	b.urgentCallCount.Add(1)
	b.queueMutex.Lock()
	stopPacing, takeCount := b.stopPacing, b.takeCount
	b.queueMutex.Unlock()
	stopPacing()
	b.applyMutex.Lock()
	return b.takeCount != takeCount, func() {
		b.applyMutex.Unlock()
		b.urgentCallCount.Add(-1)
	}
}

// application describes how to apply the queue.
type application struct {
	// The workers take slots until pacing ends, and then finish without them.
	pacing         context.Context
	bytesPerWorker int64
}

// applyQueue requires applyMutex.
func (b *Set) applyQueue(mode application) {
	taken := b.takeQueue()
	for _, added := range taken.addedRanges {
		b.ranges[added] = true
	}
	appliedCount, workerCount := 0, int(taken.getSizeBytes()/mode.bytesPerWorker)
	for _, next := range taken.boundaries {
		b.applyMutations(mode.pacing, taken.mutations[appliedCount:next.mutationCount], workerCount)
		appliedCount = next.mutationCount
		next.apply()
	}
	b.applyMutations(mode.pacing, taken.mutations[appliedCount:], workerCount)
	for _, removed := range taken.removedRanges {
		b.discardRange(removed)
	}
	b.settleQueue(&taken)
	clear(taken.mutations)
	b.spareMutations = taken.mutations[:0]
}

// takeQueue requires applyMutex.
func (b *Set) takeQueue() queue {
	b.queueMutex.Lock()
	defer b.queueMutex.Unlock()
	taken := b.queue
	b.takeCount, b.queueReadCount = b.takeCount+1, 0
	b.queue = queue{mutations: b.spareMutations}
	return taken
}

// applyMutations requires applyMutex.
func (b *Set) applyMutations(pacing context.Context, mutations []Mutation, workerCount int) {
	if len(mutations) == 0 {
		return
	}
	streamCount := b.applier.applyAll(pacing, mutations, workerCount)
	b.activeBytes.Add(b.applier.growthBytes.Swap(0))
	b.queueMutex.Lock()
	defer b.queueMutex.Unlock()
	b.applyBytes = min(max(applyBytesPerColumn*int64(streamCount), minApplyBytes), maxApplyBytes)
}
