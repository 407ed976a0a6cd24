// Package memtable holds the mutations of a stream that are not yet in its tree.
//
// Invariant: chunks, deletions and the tail keep the order of the mutations.
// For one timestamp, the last of them wins.
package memtable

import (
	"math"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/series"
)

const (
	chunkBytes   = int(unsafe.Sizeof(Chunk{}))
	minTailBytes = 128
	// fullTailBytes is an allocation size class that holds ChunkPoints float32 points.
	fullTailBytes = ChunkPoints*minPointBytes + ChunkPoints/4
)

// SizeBytes includes what a flush needs for a mutation where that exceeds the
// mutation itself, so that a limit on the buffers also bounds their flush. See journal/decisions/bounded-flush.md.
const (
	// minStreamBytes covers the Buffer, its Delta, their map entries and the stream's catalog entry.
	minStreamBytes = 1024
	// minBlockBytes covers the entries that index a chunk during a flush.
	minBlockBytes = 640
	deletionBytes = 128
	// A map of strings has at least minTagMapBytes, and up to tagBytes for each element.
	minTagMapBytes = 336
	tagBytes       = 80
	// latePointBytes is added for each point of a chunk that may overlap older ones, and so must be decoded.
	latePointBytes = 16
	// MaxPointBytes is the most that a point adds to SizeBytes, on average over a chunk.
	MaxPointBytes = maxTailPointBytes + latePointBytes
)

// Buffer accumulates the ordered mutations of one stream. The zero value is
// empty. It is not safe for concurrent use.
type Buffer struct {
	lastTime       int64
	lastDifference int64
	tailCount      uint16
	tailLimit      uint16 // The tailCount at which the tail is compressed; 0 before the first point.
	jitter         uint16 // A fraction of 1<<16.
	ownsTagChanges bool   // No Delta shares sealed.tagChanges, so UpdateTags need not copy it.
	tail           []byte
	sealedBytes    int
	sealed         *sealedMutations
}

// sealedMutations is everything that precedes the tail. Its slices only grow,
// so a Delta can share them.
type sealedMutations struct {
	deletesStream bool
	deletedName   string // Not part of the stored form.
	stream        *series.Stream
	tagChanges    map[string]string // It is never modified once a Delta has it.
	replacedTags  []Tag
	chunks        []Chunk
	deletions     []Deletion
	// If streamMark is not zero, the deletion of the stream has kept the earlier mutations in superseded.
	streamMark Mark
	superseded []Delta
}

// NewBuffer returns an empty buffer for a live stream. Its first limit and its capacities depend
// on id, so that streams which receive the same frames do not all compress or allocate in the same frame.
func NewBuffer(id series.StreamID) *Buffer { return &Buffer{jitter: uint16(xxhash.Sum64(id[:]))} }

// scaleJitter returns a number in [0, limit).
func (b *Buffer) scaleJitter(limit int) int { return int(b.jitter) * limit >> 16 }

// AppendPoint writes one point, in any time order.
func (b *Buffer) AppendPoint(time int64, value float64) {
	b.prepareTail()
	difference, start := time-b.lastTime, len(b.tail)
	output := (*[maxTailPointBytes]byte)(b.tail[start:cap(b.tail)])
	sizeBytes := encodeTailPoint(output, difference-b.lastDifference, math.Float64bits(value))
	b.tail = b.tail[:start+sizeBytes]
	b.lastTime, b.lastDifference = time, difference
	b.tailCount++
}

// appendShortGroups is Append without calls. It stops at the first group of points that
// needs one, and returns its index.
func (b *Buffer) appendShortGroups(times []int64, values []float64) int {
	output := b.tail[len(b.tail):cap(b.tail)]
	count := min(len(times), int(b.tailLimit-b.tailCount), (len(output)-groupPaddingBytes)/minPointBytes)
	lastTime, lastDifference, index := b.lastTime, b.lastDifference, 0
	for ; index <= count-groupPoints; index += groupPoints {
		t, v := (*[groupPoints]int64)(times[index:]), (*[groupPoints]float64)(values[index:])
		difference0, difference1, difference2, difference3 := t[0]-lastTime, t[1]-t[0], t[2]-t[1], t[3]-t[2]
		code0, code1 := uint64(difference0-lastDifference+changeBias), uint64(difference1-difference0+changeBias)
		code2, code3 := uint64(difference2-difference1+changeBias), uint64(difference3-difference2+changeBias)
		if code0 >= escapeInt32 || code1 >= escapeInt32 || code2 >= escapeInt32 || code3 >= escapeInt32 {
			break
		}
		bits0, bits1, bits2, bits3 := math.Float64bits(v[0]), math.Float64bits(v[1]), math.Float64bits(v[2]), math.Float64bits(v[3])
		if (bits0|bits1|bits2|bits3)&lowValueMask != 0 {
			break
		}
		group := (*shortGroup)(output[index*minPointBytes:])
		group.putPoint(0, code0, bits0)
		group.putPoint(1, code1, bits1)
		group.putPoint(2, code2, bits2)
		group.putPoint(3, code3, bits3)
		lastTime, lastDifference = t[3], difference3
	}
	b.lastTime, b.lastDifference = lastTime, lastDifference
	b.tail = b.tail[:len(b.tail)+index*minPointBytes]
	b.tailCount += uint16(index)
	return index
}

// prepareTail makes room for one point.
func (b *Buffer) prepareTail() {
	switch b.tailLimit {
	case 0:
		b.tailLimit = ChunkPoints - uint16(b.scaleJitter(ChunkPoints/2))
	case b.tailCount:
		b.sealTail()
		b.tailLimit = ChunkPoints
	}
	capacity := cap(b.tail)
	if capacity-len(b.tail) >= maxTailPointBytes {
		return
	}
	if capacity < fullTailBytes {
		capacity = min(max(2*capacity+b.scaleJitter(6*capacity), minTailBytes), fullTailBytes)
	} else {
		capacity += capacity / 4
	}
	b.tail = append(slices.Grow([]byte(nil), capacity), b.tail...)
}

// Append writes the points (times[i], values[i]) in index order, in any time
// order. It retains neither slice.
func (b *Buffer) Append(times []int64, values []float64) {
	wire.Prefetch(b.tail[len(b.tail):min(len(b.tail)+len(times)*minPointBytes, cap(b.tail))])
	for index := 0; index < len(times); {
		end := index + ChunkPoints
		if end <= len(times) && (b.tailCount == 0 || b.tailCount == b.tailLimit) && countAscending(times[index:end]) == ChunkPoints {
			b.sealTail()
			b.setChunks(appendChunks(b.getSealed().chunks, series.Points{Times: times[index:end], Values: values[index:end]}))
			index = end
			continue
		}
		count := b.appendShortGroups(times[index:], values[index:])
		if count == 0 {
			b.AppendPoint(times[index], values[index])
			count = 1
		}
		index += count
	}
}

// AppendChunks is Append for a caller that has a stream's points at hand: it
// compresses all of them at once, and leaves no tail. It overwrites both slices.
func (b *Buffer) AppendChunks(times []int64, values []float64) {
	b.sealTail()
	sorted := sortPoints(times, values)
	for start := 0; start < len(sorted.Times); start += ChunkPoints {
		end := min(start+ChunkPoints, len(sorted.Times))
		b.setChunks(appendChunks(b.getSealed().chunks, series.Points{Times: sorted.Times[start:end], Values: sorted.Values[start:end]}))
	}
}

func (b *Buffer) getSealed() *sealedMutations {
	if b.sealed == nil {
		b.sealed = new(sealedMutations)
		b.sealedBytes = int(unsafe.Sizeof(*b.sealed))
	}
	return b.sealed
}

func (b *Buffer) sealTail() {
	if b.tailCount > 0 {
		b.setChunks(appendTailChunks(b.getSealed().chunks, b.tail, int(b.tailCount)))
		b.tail, b.tailCount, b.lastTime, b.lastDifference = b.tail[:0], 0, 0, 0
	}
}

// setChunks replaces the chunk list by an extension of it.
func (b *Buffer) setChunks(chunks []Chunk) {
	b.sealedBytes += (cap(chunks) - cap(b.sealed.chunks)) * chunkBytes
	for index := len(b.sealed.chunks); index < len(chunks); index++ {
		b.sealedBytes += max(cap(chunks[index].Block), minBlockBytes)
		if index > 0 && chunks[index].First <= chunks[index-1].Last {
			b.sealedBytes += int(chunks[index].Count) * latePointBytes
		}
	}
	b.sealed.chunks = chunks
}

// DeleteInterval deletes the earlier written points in interval, including
// those in older deltas and in the tree.
func (b *Buffer) DeleteInterval(interval series.Interval) {
	if interval.End <= interval.Start {
		return
	}
	b.sealTail()
	sealed := b.getSealed()
	sealed.deletions = append(sealed.deletions, Deletion{Interval: interval, ChunkCount: len(sealed.chunks)})
	b.sealedBytes += deletionBytes
}

// DeleteStream deletes all earlier written points and the metadata.
func (b *Buffer) DeleteStream() {
	earlier := b.SnapshotIdentity()
	*b = Buffer{jitter: b.jitter}
	sealed := b.getSealed()
	sealed.deletesStream, sealed.deletedName, sealed.replacedTags = true, earlier.KnownName(), earlier.listAllMetadata()
	for _, tag := range sealed.replacedTags {
		b.sealedBytes += int(unsafe.Sizeof(tag)) + len(tag.Key) + len(tag.Value)
	}
}

// Describe sets the metadata if the stream has none, here, in an older delta or
// in the tree. It retains stream.Tags, which must not change afterwards.
func (b *Buffer) Describe(stream series.Stream) {
	if sealed := b.getSealed(); sealed.stream == nil {
		sealed.stream = new(stream)
		b.sealedBytes += MeasureStream(stream) + len(stream.Name)
		for key, value := range stream.Tags {
			b.sealedBytes += len(key) + len(value)
		}
	}
}

// MeasureStream returns the memory of stream, apart from the bytes of its strings.
func MeasureStream(stream series.Stream) int {
	sizeBytes := int(unsafe.Sizeof(stream))
	if len(stream.Tags) > 0 {
		sizeBytes += max(len(stream.Tags)*tagBytes, minTagMapBytes)
	}
	return sizeBytes
}

// IsEmpty reports whether the buffer holds no mutation.
func (b *Buffer) IsEmpty() bool { return b.tailCount == 0 && b.sealed == nil }

// SizeBytes estimates, in constant time, the memory that the mutations need until they are flushed.
func (b *Buffer) SizeBytes() int {
	if b.IsEmpty() {
		return 0
	}
	return max(b.sealedBytes+cap(b.tail), minStreamBytes)
}

// Snapshot returns the current mutations. It copies only the tail.
func (b *Buffer) Snapshot() Delta {
	return b.buildDelta(slices.Clone(b.tail))
}

// Take returns the current mutations and empties the buffer, in constant time.
func (b *Buffer) Take() Delta {
	delta := b.buildDelta(b.tail)
	*b = Buffer{jitter: b.jitter}
	return delta
}

// SnapshotIdentity is a Snapshot that copies no points. Only DeletesStream,
// Stream, TagChanges and HasPoints of the result are valid.
func (b *Buffer) SnapshotIdentity() Delta { return b.buildDelta(nil) }

func (b *Buffer) buildDelta(tail []byte) Delta {
	delta := Delta{tail: tail, tailCount: int(b.tailCount), sizeBytes: b.sealedBytes + cap(tail)}
	if b.sealed != nil {
		b.ownsTagChanges = false
		delta.sealedMutations = *b.sealed
		delta.chunks, delta.deletions = slices.Clip(delta.chunks), slices.Clip(delta.deletions)
	}
	return delta
}
