package writebuffer

import (
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
)

// Committed mutations wait in a queue until each stream has a run of them, or
// until a reader needs them. That takes the buffers off the path of an
// acknowledgement. See journal/deferred-apply.md.
const (
	minApplyBytes       = 256 << 10
	applyBytesPerColumn = 256
	// At maxQueuedBytes the writer itself applies the queue, which is backpressure.
	maxQueuedBytes = 32 << 20
	// queuedMutationBytes is what a queued mutation costs besides its encoding.
	queuedMutationBytes = 256
	// ApplyQueued uses one goroutine for each bytesPerWorker, up to maxApplyWorkers.
	bytesPerWorker  = 512 << 10
	maxApplyWorkers = 4
)

// maxTransposedSize is the decoded size at which ApplyQueued applies a part of the queue.
var maxTransposedSize = record.DecodedSize{PointCount: math.MaxInt64, MemoryBytes: 64 << 20}

// Mutation is a validated mutation and its destination.
type Mutation struct {
	*pb.Mutation
	Columns *Columns
}

type queue struct {
	mutex     sync.Mutex
	mutations []Mutation
	size      int64
	// applyBytes follows the number of streams that ApplyQueued last saw.
	applyBytes int64
}

// queueApplier is the reusable memory of ApplyQueued. The mutex of its Set guards it.
type queueApplier struct {
	spare      []Mutation
	transposer record.Transposer[*memtable.Buffer]
	appliers   [maxApplyWorkers]record.Applier
}

// Apply makes committed mutations, which have journalBytes, visible to every
// later read and flush. If it returns true, the caller should arrange for ApplyQueued
// to run in the background.
func (b *Set) Apply(mutations []Mutation, journalBytes int64) (isApplyDue bool) {
	addedBytes := max(journalBytes, estimateBufferBytes(mutations))
	b.activeBytes.Add(addedBytes)
	q := &b.queue
	q.mutex.Lock()
	q.mutations = append(q.mutations, mutations...)
	q.size += addedBytes + queuedMutationBytes*int64(len(mutations))
	size, applyBytes := q.size, max(q.applyBytes, minApplyBytes)
	q.mutex.Unlock()
	// The queue is a small part of the limit, because it is not yet compressed.
	if size >= min(maxQueuedBytes, b.limitBytes/8) {
		b.ApplyQueued()
		return false
	}
	return size >= applyBytes
}

// estimateBufferBytes counts a byte for each point, and the decoded size of other
// mutations. It exceeds the journal bytes only if those compress very well.
func estimateBufferBytes(mutations []Mutation) (size int64) {
	for _, bound := range mutations {
		decoded := record.MeasureMutation(bound.Mutation, len(bound.Columns.ids))
		if bound.Kind == pb.Mutation_KIND_POINTS {
			size += decoded.PointCount
		} else {
			size += decoded.MemoryBytes
		}
	}
	return size
}

// ApplyQueued moves the queued mutations into the buffers.
func (b *Set) ApplyQueued() {
	b.lock()
	b.mutex.Unlock()
}

// lock acquires the mutex, and brings the buffers up to date.
func (b *Set) lock() {
	b.mutex.Lock()
	q, a := &b.queue, &b.queueApplier
	q.mutex.Lock()
	mutations, size := q.mutations, q.size
	q.mutations, q.size = a.spare, 0
	q.mutex.Unlock()
	if len(mutations) > 0 {
		streamCount := a.applyAll(mutations, int(size/bytesPerWorker))
		q.mutex.Lock()
		q.applyBytes = min(applyBytesPerColumn*int64(streamCount), maxQueuedBytes/4)
		q.mutex.Unlock()
	}
	clear(mutations)
	a.spare = mutations[:0]
	if b.unmeasuredBytes += size; b.unmeasuredBytes > b.limitBytes/measureDivisor {
		b.measure()
	}
}

func (a *queueApplier) applyAll(mutations []Mutation, workerCount int) (streamCount int) {
	for len(mutations) > 0 {
		mutations = a.transposePrefix(mutations)
		streamCount = max(streamCount, len(a.transposer.Streams))
		a.applyTransposed(workerCount)
		a.transposer.Reset()
	}
	return streamCount
}

// transposePrefix adds mutations to the transposer until that is full, and returns the others.
func (a *queueApplier) transposePrefix(mutations []Mutation) []Mutation {
	layouts := map[*Columns]*record.Steps{}
	for index, bound := range mutations {
		if a.transposer.Size().Reaches(maxTransposedSize) {
			return mutations[index:]
		}
		if layouts[bound.Columns] == nil {
			layouts[bound.Columns] = a.transposer.Define(bound.Columns.resolveBuffers())
		}
		if err := a.transposer.Add(layouts[bound.Columns], bound.Mutation); err != nil {
			panic("a validated mutation cannot be applied: " + err.Error())
		}
		if bound.Kind == pb.Mutation_KIND_DELETE_INTERVAL {
			for _, r := range bound.Columns.ranges {
				r.hasDeletion = true
			}
		}
	}
	return nil
}

func (a *queueApplier) applyTransposed(workerCount int) {
	streams := a.transposer.Streams
	workerCount = max(min(workerCount, maxApplyWorkers, runtime.GOMAXPROCS(0)/2), 1)
	shares := slices.Collect(slices.Chunk(streams, (len(streams)+workerCount-1)/workerCount))
	applyShare := func(worker int) {
		a.appliers[worker].AppendRun = (*memtable.Buffer).Append
		for _, stream := range shares[worker] {
			a.appliers[worker].Apply(stream.Sources, stream.Key)
		}
	}
	var workers sync.WaitGroup
	for worker := 1; worker < len(shares); worker++ {
		workers.Go(func() { applyShare(worker) })
	}
	applyShare(0)
	workers.Wait()
}
