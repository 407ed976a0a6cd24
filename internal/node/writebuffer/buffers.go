// Package writebuffer holds the committed mutations of a node that are not yet
// in tree storage, and decides what a flush and a query see of them. It performs
// no I/O and reads no clock.
package writebuffer

import (
	"sync"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// The buffers are measured after every 1/measureDivisor of their limit in journal bytes.
const measureDivisor = 64

// The last 1/reserveDivisor of the limit is closed to a range that alone holds that
// much, so that a range which flushes slowly, or not at all, does not block the others.
const reserveDivisor = 4

// Deltas maps a stream to its mutations, oldest first.
type Deltas = map[series.StreamID][]memtable.Delta

// Set holds the buffers of a node's ranges. It is safe for concurrent use.
type Set struct {
	limitBytes int64
	// activeBytes accept mutations; frozenBytes are being flushed.
	activeBytes atomic.Int64
	frozenBytes atomic.Int64
	queue       queue

	mutex           sync.Mutex
	ranges          map[*Range]bool
	queueApplier    queueApplier
	unmeasuredBytes int64
	evictionCount   uint64
}

// Range holds the buffers of one epoch of a range. The mutex of its Set guards it.
type Range struct {
	cluster.RangeEpoch
	streams map[series.StreamID]*memtable.Buffer
	frozen  Deltas
	// frozenBytes is the range's part of the frozenBytes of its Set.
	frozenBytes int64
	// hasDeletion makes a flush include the range even if its buffers are empty:
	// the deletion of an empty interval changes no buffer, but pins its segment.
	hasDeletion bool
	isStopped   atomic.Bool
	// sizeBytes is frozenBytes plus the last measurement of the buffers.
	sizeBytes atomic.Int64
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
	buffers       []*memtable.Buffer
	evictionCount uint64
}

// NewSet returns a set without ranges.
func NewSet(limitBytes int64) *Set {
	return &Set{limitBytes: limitBytes, ranges: map[*Range]bool{}}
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
	b.mutex.Lock()
	defer b.mutex.Unlock()
	added := &Range{RangeEpoch: key, streams: map[series.StreamID]*memtable.Buffer{}}
	b.ranges[added] = true
	return added
}

// Remove discards a range that has a new epoch.
func (b *Set) Remove(removed *Range) {
	b.lock()
	defer b.mutex.Unlock()
	removed.StopServing()
	delete(b.ranges, removed)
	b.releaseFrozenBytes(removed)
	// A layout of an idle connection may still refer to the buffers.
	for _, buffer := range removed.streams {
		b.activeBytes.Add(-int64(buffer.SizeBytes()))
		buffer.Take()
	}
}

// Bind returns the columns whose element i is the stream ids[i] of ranges[i]. It retains both slices.
func (b *Set) Bind(ranges []*Range, ids []series.StreamID) *Columns {
	return &Columns{set: b, ranges: ranges, ids: ids}
}

// CheckShare returns an error with series.CodeOverloaded if a range of the columns
// must leave the remaining space to other ranges.
func (c *Columns) CheckShare() error {
	reserveBytes := c.set.limitBytes / reserveDivisor
	if c.set.SizeBytes() < c.set.limitBytes-reserveBytes {
		return nil
	}
	for _, r := range c.ranges {
		if sizeBytes := r.sizeBytes.Load(); sizeBytes > reserveBytes {
			return series.Errorf(series.CodeOverloaded,
				"range %d buffers %d unflushed bytes, and the last %d bytes of the node's limit of %d are reserved for other ranges",
				r.Range, sizeBytes, reserveBytes, c.set.limitBytes)
		}
	}
	return nil
}

// resolveBuffers returns the buffer of each column, and creates those that are
// missing. It requires the mutex of the Set.
func (c *Columns) resolveBuffers() []*memtable.Buffer {
	if c.buffers != nil && c.evictionCount == c.set.evictionCount {
		return c.buffers
	}
	c.buffers, c.evictionCount = make([]*memtable.Buffer, len(c.ids)), c.set.evictionCount
	for column, id := range c.ids {
		streams := c.ranges[column].streams
		if streams[id] == nil {
			streams[id] = new(memtable.Buffer)
		}
		c.buffers[column] = streams[id]
	}
	return c.buffers
}

func (b *Set) measure() {
	var size int64
	for r := range b.ranges {
		var activeBytes int64
		for _, buffer := range r.streams {
			activeBytes += int64(buffer.SizeBytes())
		}
		r.sizeBytes.Store(activeBytes + r.frozenBytes)
		size += activeBytes
	}
	b.activeBytes.Store(size)
	b.unmeasuredBytes = 0
}
