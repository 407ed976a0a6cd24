// Package memtable holds the mutations of a stream that are not yet in its tree.
//
// Invariant: chunks, deletions and the tail keep the order of the mutations.
// multirun.Merge combines those of one timestamp.
package memtable

import (
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/series"
)

const (
	chunkBytes   = int(unsafe.Sizeof(Chunk{}))
	minTailBytes = 128
	// usualPointBytes is the mean size of a float32 point with a timestamp of C37.118, whose rounding needs escapes.
	usualPointBytes = minPointBytes + 1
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
	hasRunTails    bool   // The tail is then empty.
	tail           []byte
	sealedBytes    int
	sealed         *bufferExtension
}

// bufferExtension has the fields of a Buffer that an ordinary write does not need, so that the others fit in a cache line.
type bufferExtension struct {
	sealedMutations
	runTails      []runTail
	runTailPoints int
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
	b.appendNext([]int64{time}, []float64{value})
}

// appendNext appends at least the first point to the tail, and returns their number.
func (b *Buffer) appendNext(times []int64, values []float64) int {
	if b.hasRunTails {
		b.sealTail()
	}
	b.prepareTail(len(times))
	times = times[:min(len(times), int(b.tailLimit-b.tailCount))]
	sizeBytes, count := encodeTail(b.tail[len(b.tail):cap(b.tail)], times, values, b.lastTime, b.lastDifference)
	previousTime := b.lastTime
	if count > 1 {
		previousTime = times[count-2]
	}
	b.lastTime, b.lastDifference = times[count-1], times[count-1]-previousTime
	b.tail = b.tail[:len(b.tail)+sizeBytes]
	b.tailCount += uint16(count)
	return count
}

// getFirstTailLimit has few values, so that many streams of a device have chunks with the same times, and share the work on those.
func (b *Buffer) getFirstTailLimit() uint16 {
	const limitCount = 4
	return ChunkPoints - uint16(b.scaleJitter(limitCount))*(ChunkPoints/2/limitCount)
}

// prepareTail makes room for one point. If it must allocate, it provides for pointCount usual ones.
func (b *Buffer) prepareTail(pointCount int) {
	switch b.tailLimit {
	case 0:
		b.tailLimit = b.getFirstTailLimit()
	case b.tailCount:
		b.sealTail()
		b.tailLimit = ChunkPoints
	}
	capacity := cap(b.tail)
	if capacity-len(b.tail) >= maxTailPointBytes {
		return
	}
	// The points so far predict the size of the others.
	if fullBytes := max(fullTailBytes, len(b.tail)*(ChunkPoints+ChunkPoints/64)/max(int(b.tailCount), 1)); capacity < fullTailBytes {
		// New tails follow each freeze, and must leave the buffers to its flush for as long as possible.
		capacity = min(max(capacity*3/2+b.scaleJitter(capacity), minTailBytes, len(b.tail)+pointCount*usualPointBytes+maxTailPointBytes), fullBytes)
		if capacity > fullBytes*4/5 {
			capacity = fullBytes
		}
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
			b.setChunks(appendChunks(b.getSealed().chunks, multirun.Points{Times: times[index:end], Values: values[index:end]}))
			index = end
			continue
		}
		index += b.appendNext(times[index:], values[index:])
	}
}

// appendToTail is Append for points that fit in the tail.
func (b *Buffer) appendToTail(times []int64, values []float64) {
	for index := 0; index < len(times); {
		index += b.appendNext(times[index:], values[index:])
	}
}

// AppendChunks is Append for a caller that has a stream's points at hand: it
// compresses all of them at once, and leaves no tail. It overwrites both slices.
func (b *Buffer) AppendChunks(times []int64, values []float64) {
	b.sealTail()
	sorted := multirun.NewOrdinary(sortPoints(times, values))
	for start := 0; start < len(sorted.Times); start += ChunkPoints {
		end := min(start+ChunkPoints, len(sorted.Times))
		b.setChunks(appendChunks(b.getSealed().chunks, sorted.Slice(start, end)))
	}
}

func (b *Buffer) getSealed() *bufferExtension {
	if b.sealed == nil {
		b.sealed = new(bufferExtension)
		b.sealedBytes = int(unsafe.Sizeof(*b.sealed))
	}
	return b.sealed
}

func (b *Buffer) sealTail() {
	if b.hasRunTails {
		b.sealRunTails()
	} else if b.tailCount > 0 {
		b.setChunks(appendTailChunks(b.getSealed().chunks, b.tail, int(b.tailCount)))
		b.tail, b.tailCount, b.lastTime, b.lastDifference = b.tail[:0], 0, 0, 0
	}
}

// setChunks replaces the chunk list by an extension of it.
func (b *Buffer) setChunks(chunks []Chunk) {
	b.sealedBytes += (cap(chunks) - cap(b.sealed.chunks)) * chunkBytes
	for index := len(b.sealed.chunks); index < len(chunks); index++ {
		b.sealedBytes += max(cap(chunks[index].Block), minBlockBytes)
		if isLate(chunks[:index+1]) {
			b.sealedBytes += int(chunks[index].Count) * latePointBytes
		}
	}
	b.sealed.chunks = chunks
}

// isLate estimates whether the last of chunks adds to an overlap of many. The two runs
// of a pair of collectors overlap all the time, but a flush decodes only two of their chunks at once.
func isLate(chunks []Chunk) bool {
	last := len(chunks) - 1
	if !multirun.BlockHasRuns(chunks[last].Block) {
		return last > 0 && chunks[last].First <= chunks[last-1].Last
	}
	return last > 1 && chunks[last].First <= chunks[last-2].Last && chunks[last].Last >= chunks[last-2].First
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

// Snapshot returns the current mutations. It copies only the tails.
func (b *Buffer) Snapshot() Delta {
	delta := b.buildDelta(slices.Clone(b.tail))
	if b.hasRunTails {
		delta.runTails = cloneRunTails(b.sealed.runTails)
	}
	return delta
}

// Take returns the current mutations and empties the buffer, in constant time.
func (b *Buffer) Take() Delta {
	delta := b.buildDelta(b.tail)
	if b.hasRunTails {
		delta.runTails = b.sealed.runTails
	}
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
		delta.sealedMutations = b.sealed.sealedMutations
		delta.tailCount += b.sealed.runTailPoints
		delta.chunks, delta.deletions = slices.Clip(delta.chunks), slices.Clip(delta.deletions)
	}
	return delta
}
