package writebuffer

import (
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
	minDrainBytes       = 256 << 10
	drainBytesPerColumn = 256
	// At maxQueuedBytes the writer itself drains the queue, which is backpressure.
	maxQueuedBytes = 32 << 20
	// queuedMutationBytes is what a queued mutation costs besides its encoding.
	queuedMutationBytes = 256
	// A drain uses one goroutine for each bytesPerWorker, up to maxDrainWorkers.
	bytesPerWorker  = 512 << 10
	maxDrainWorkers = 4
)

// Mutation is a validated mutation and its destination.
type Mutation struct {
	*pb.Mutation
	Columns *Columns
}

type queue struct {
	mutex     sync.Mutex
	mutations []Mutation
	size      int64
	// drainBytes follows the number of streams in the last drain.
	drainBytes int64
}

// drainer is the memory of a drain. The mutex of its Set guards it.
type drainer struct {
	spare      []Mutation
	transposer record.Transposer[*memtable.Buffer]
	appliers   [maxDrainWorkers]record.Applier
}

// Apply makes committed mutations, which have journalBytes, visible to every
// later read and flush. If it returns true, the caller should arrange for Drain
// to run in the background.
func (b *Set) Apply(mutations []Mutation, journalBytes int64) (isDrainDue bool) {
	b.activeBytes.Add(journalBytes)
	q := &b.queue
	q.mutex.Lock()
	q.mutations = append(q.mutations, mutations...)
	q.size += journalBytes + queuedMutationBytes*int64(len(mutations))
	size, drainBytes := q.size, max(q.drainBytes, minDrainBytes)
	q.mutex.Unlock()
	// The queue is a small part of the limit, because it is not yet compressed.
	if size >= min(maxQueuedBytes, b.limitBytes/8) {
		b.Drain()
		return false
	}
	return size >= drainBytes
}

// Drain moves the queued mutations into the buffers.
func (b *Set) Drain() {
	b.lock()
	b.mutex.Unlock()
}

// lock acquires the mutex, and brings the buffers up to date.
func (b *Set) lock() {
	b.mutex.Lock()
	q, d := &b.queue, &b.drainer
	q.mutex.Lock()
	mutations, size := q.mutations, q.size
	q.mutations, q.size = d.spare, 0
	q.mutex.Unlock()
	if len(mutations) > 0 {
		streamCount := d.applyAll(mutations, int(size/bytesPerWorker))
		q.mutex.Lock()
		q.drainBytes = min(drainBytesPerColumn*int64(streamCount), maxQueuedBytes/4)
		q.mutex.Unlock()
	}
	clear(mutations)
	d.spare = mutations[:0]
	if b.unmeasuredBytes += size; b.unmeasuredBytes > b.limitBytes/measureDivisor {
		b.measure()
	}
}

func (d *drainer) applyAll(mutations []Mutation, workerCount int) (streamCount int) {
	defer d.transposer.Reset()
	layouts := map[*Columns]*record.Steps{}
	for _, bound := range mutations {
		if layouts[bound.Columns] == nil {
			layouts[bound.Columns] = d.transposer.Define(bound.Columns.buffers)
		}
		if err := d.transposer.Add(layouts[bound.Columns], bound.Mutation); err != nil {
			panic("a validated mutation cannot be applied: " + err.Error())
		}
		if bound.Kind == pb.Mutation_KIND_DELETE_INTERVAL {
			for _, r := range bound.Columns.ranges {
				r.hasDeletion = true
			}
		}
	}
	streams := d.transposer.Streams
	workerCount = max(min(workerCount, maxDrainWorkers, runtime.GOMAXPROCS(0)/2), 1)
	shares := slices.Collect(slices.Chunk(streams, (len(streams)+workerCount-1)/workerCount))
	applyShare := func(worker int) {
		d.appliers[worker].AppendRun = (*memtable.Buffer).Append
		for _, stream := range shares[worker] {
			d.appliers[worker].Apply(stream.Sources, stream.Key)
		}
	}
	var workers sync.WaitGroup
	for worker := 1; worker < len(shares); worker++ {
		workers.Go(func() { applyShare(worker) })
	}
	applyShare(0)
	workers.Wait()
	return len(streams)
}
