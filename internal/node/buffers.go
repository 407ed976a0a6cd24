package node

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// The buffers are measured after every 1/measureDivisor of their limit in journal bytes.
const measureDivisor = 64

type deltaMap = map[series.StreamID][]memtable.Delta

// bufferSet holds the committed mutations that are not yet in tree storage.
type bufferSet struct {
	limitBytes int64
	// activeBytes accept mutations; frozenBytes are being flushed.
	activeBytes atomic.Int64
	frozenBytes atomic.Int64

	mutex           sync.Mutex
	ranges          map[*rangeBuffer]bool
	applier         record.Applier
	unmeasuredBytes int64
}

// rangeBuffer is guarded by the mutex of its bufferSet.
type rangeBuffer struct {
	cluster.RangeEpoch
	streams map[series.StreamID]*memtable.Buffer
	frozen  deltaMap
}

// boundMutation is a validated mutation with the buffers of its columns.
type boundMutation struct {
	mutation *pb.Mutation
	buffers  []*memtable.Buffer
}

func newBufferSet(limitBytes int64) *bufferSet {
	return &bufferSet{limitBytes: limitBytes, ranges: map[*rangeBuffer]bool{}}
}

func (b *bufferSet) sizeBytes() int64 { return b.activeBytes.Load() + b.frozenBytes.Load() }

func (b *bufferSet) add(key cluster.RangeEpoch) *rangeBuffer {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	added := &rangeBuffer{RangeEpoch: key, streams: map[series.StreamID]*memtable.Buffer{}}
	b.ranges[added] = true
	return added
}

func (b *bufferSet) remove(removed *rangeBuffer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.ranges, removed)
	// A layout of an idle connection may still refer to the buffers.
	for _, buffer := range removed.streams {
		b.activeBytes.Add(-int64(buffer.SizeBytes()))
		buffer.Take()
	}
}

// getBuffers returns the buffer of each stream, and creates those that are missing.
func (b *bufferSet) getBuffers(ranges []*ownedRange, ids []series.StreamID) []*memtable.Buffer {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	buffers := make([]*memtable.Buffer, len(ids))
	for column, id := range ids {
		streams := ranges[column].buffer.streams
		if streams[id] == nil {
			streams[id] = new(memtable.Buffer)
		}
		buffers[column] = streams[id]
	}
	return buffers
}

// apply applies committed mutations, which have journalBytes.
func (b *bufferSet) apply(mutations []boundMutation, journalBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, bound := range mutations {
		if err := b.applier.Apply(bound.mutation, bound.buffers); err != nil {
			panic("a validated mutation cannot be applied: " + err.Error())
		}
	}
	b.activeBytes.Add(journalBytes)
	if b.unmeasuredBytes += journalBytes; b.unmeasuredBytes > b.limitBytes/measureDivisor {
		b.measure()
	}
}

func (b *bufferSet) measure() {
	var size int64
	for r := range b.ranges {
		for _, buffer := range r.streams {
			size += int64(buffer.SizeBytes())
		}
	}
	b.activeBytes.Store(size)
	b.unmeasuredBytes = 0
}

// freeze moves the mutations of each range that canFlush accepts out of its
// buffers. They stay visible to snapshots until dropFrozen. isComplete reports that
// no other range has a mutation.
func (b *bufferSet) freeze(canFlush func(cluster.RangeEpoch) bool) (frozen map[*rangeBuffer]deltaMap, isComplete bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	frozen, isComplete = map[*rangeBuffer]deltaMap{}, true
	for r := range b.ranges {
		isIncluded := canFlush(r.RangeEpoch)
		for id, buffer := range r.streams {
			if buffer.IsEmpty() {
				continue
			}
			if !isIncluded {
				isComplete = false
				break
			}
			if r.frozen == nil {
				r.frozen = make(deltaMap, len(r.streams))
				frozen[r] = r.frozen
			}
			b.frozenBytes.Add(int64(buffer.SizeBytes()))
			r.frozen[id] = []memtable.Delta{buffer.Take()}
		}
	}
	b.measure()
	return frozen, isComplete
}

// dropFrozen discards frozen mutations. The mirror must already show their new roots.
func (b *bufferSet) dropFrozen(frozen map[*rangeBuffer]deltaMap) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for r := range frozen {
		r.frozen = nil
	}
	b.frozenBytes.Store(0)
}

// snapshot returns the mutations of the streams ids of a range, or of all its
// streams if ids is nil, and the record with the root that they apply to. That
// root may already hold the frozen mutations, which is harmless.
func (b *bufferSet) snapshot(r *rangeBuffer, ids []series.StreamID, getState func() *cluster.State) (*cluster.Range, deltaMap) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if ids == nil {
		ids = slices.Collect(maps.Keys(r.streams))
	}
	deltas := make(deltaMap, len(ids))
	for _, id := range ids {
		if frozen := r.frozen[id]; frozen != nil {
			deltas[id] = frozen
		}
		if buffer := r.streams[id]; buffer != nil && !buffer.IsEmpty() {
			deltas[id] = append(slices.Clip(r.frozen[id]), buffer.Snapshot())
		}
	}
	return getState().Ranges[r.Range], deltas
}
