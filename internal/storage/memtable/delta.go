package memtable

import (
	"encoding/binary"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// The header of the stored form. See docs/internals/formats/tree.md.
const (
	deltaVersion      = 1
	flagDeletesStream = 1
	flagDescribed     = 2
	flagHasMarks      = 4
	flagChangesTags   = 8
	flagReplacesTags  = 16
)

// Delta is an immutable sequence of mutations of one stream, safe for
// concurrent use. They apply in this order: DeletesStream, Stream, TagChanges, Chunks
// interleaved with Deletions, DecodeTail. The zero value changes nothing.
type Delta struct {
	sealedMutations
	// At most one of tail and runTails is set. They have tailCount points.
	tail      []byte
	runTails  []runTail
	tailCount int
	sizeBytes int
}

// Deletion removes the points in Interval from everything older than its Delta
// and from the first ChunkCount chunks of that Delta.
type Deletion struct {
	series.Interval
	ChunkCount int
	Mark       Mark
}

// DeletesStream reports whether the delta first discards all older points and metadata.
func (d Delta) DeletesStream() bool { return d.deletesStream }

// Stream returns the metadata to store if the stream has none, or nil.
func (d Delta) Stream() *series.Stream { return d.stream }

// KnownName returns a name that the delta has given the stream, even before its deletion, or the empty string.
func (d Delta) KnownName() string {
	if d.stream != nil {
		return d.stream.Name
	}
	name := d.deletedName
	for index := len(d.superseded) - 1; index >= 0 && name == ""; index-- { // A stored delta has no deletedName.
		name = d.superseded[index].KnownName()
	}
	return name
}

// Chunks returns the compressed points, oldest write first. Chunks can overlap in time.
func (d Delta) Chunks() []Chunk { return d.chunks }

// Deletions returns the interval deletions, oldest first.
func (d Delta) Deletions() []Deletion { return d.deletions }

// HasPoints reports whether the delta writes a point.
func (d Delta) HasPoints() bool { return d.tailCount > 0 || len(d.chunks) > 0 }

// DecodeTail returns the newest writes in new slices.
func (d Delta) DecodeTail() multirun.Points { return d.DecodeTailInto(new(multirun.Points)) }

// DecodeTailInto is DecodeTail in the memory of buffer, which it enlarges if necessary.
func (d Delta) DecodeTailInto(buffer *multirun.Points) multirun.Points {
	buffer.Reset()
	if d.runTails != nil {
		appendRunTails(buffer, d.runTails)
		return *buffer
	}
	buffer.Times, buffer.Values = slices.Grow(buffer.Times, d.tailCount), slices.Grow(buffer.Values, d.tailCount)
	times, values := buffer.Times[:d.tailCount], buffer.Values[:d.tailCount]
	decodeTail(d.tail, times, values)
	return multirun.NewOrdinary(sortPoints(times, values))
}

// FindFirstTime returns the earliest time of the points, or series.EndOfTime.
func (d Delta) FindFirstTime() int64 {
	first := series.EndOfTime
	for index := range d.chunks {
		first = min(first, d.chunks[index].First)
	}
	if d.tailCount == 0 {
		return first
	}
	space := workspaces.Get().(*workspace)
	defer workspaces.Put(space)
	if d.runTails != nil {
		return min(first, space.mergeRunTails(d.runTails).Times[0])
	}
	return min(first, space.decodeTail(d.tail, d.tailCount).Times[0])
}

// SizeBytes estimates the memory of the delta.
func (d Delta) SizeBytes() int { return d.sizeBytes }

// AppendBinary appends the stored form of the delta, in which the tail is compressed. It omits ReplacedTags and DiscardedMetadata.
func (d Delta) AppendBinary(buffer []byte) []byte {
	d.replacedTags = nil
	return d.AppendWithReplacedTags(buffer)
}

// AppendWithReplacedTags is AppendBinary with ReplacedTags and DiscardedMetadata, which need format version 3.
func (d Delta) AppendWithReplacedTags(buffer []byte) []byte {
	start, chunks, flags := len(buffer), d.chunks, byte(0)
	if d.runTails != nil {
		chunks = appendRunTailChunks(chunks, d.runTails)
	} else if d.tailCount > 0 {
		chunks = appendTailChunks(chunks, d.tail, d.tailCount) // Copies the list: its capacity is clipped.
	}
	if d.deletesStream {
		flags |= flagDeletesStream
	}
	if d.stream != nil {
		flags |= flagDescribed
	}
	if d.HasMarks() {
		flags |= flagHasMarks
	}
	if d.tagChanges != nil {
		flags |= flagChangesTags
	}
	if len(d.replacedTags) > 0 {
		flags |= flagReplacesTags
	}
	buffer = append(buffer, deltaVersion, flags)
	if d.stream != nil {
		buffer = wire.AppendStream(buffer, *d.stream)
	}
	if d.tagChanges != nil {
		buffer = wire.AppendTags(buffer, d.tagChanges)
	}
	if len(d.replacedTags) > 0 {
		buffer = appendTagList(buffer, d.replacedTags)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(chunks)))
	previousTime := int64(0)
	for index := range chunks {
		buffer = wire.AppendBytes(chunks[index].Append(buffer, previousTime), chunks[index].Block)
		previousTime = chunks[index].Last
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(d.deletions)))
	for _, deletion := range d.deletions {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(deletion.Start))
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(deletion.End))
		buffer = binary.AppendUvarint(buffer, uint64(deletion.ChunkCount))
	}
	if flags&flagHasMarks != 0 {
		buffer = d.appendMarks(buffer)
	}
	return wire.AppendChecksum(buffer, start)
}

// ParseDelta parses exactly what AppendBinary or AppendWithReplacedTags appended.
// The result aliases data. Every error has series.CodeDataLoss.
func ParseDelta(data []byte) (Delta, error) {
	decoder := wire.NewCheckedDecoder(data, deltaVersion)
	flags := decoder.ReadBounded(flagDeletesStream | flagDescribed | flagHasMarks | flagChangesTags | flagReplacesTags)
	delta := Delta{sizeBytes: len(data)}
	delta.deletesStream = flags&flagDeletesStream != 0
	if flags&flagDescribed != 0 {
		delta.stream = new(decoder.ReadStream())
	}
	if flags&flagChangesTags != 0 {
		delta.tagChanges = decoder.ReadTags()
	}
	if flags&flagReplacesTags != 0 {
		delta.replacedTags = readTagList(decoder)
	}
	delta.chunks = make([]Chunk, decoder.ReadCount(summary.MinEncodedBytes+1))
	previousTime := int64(0)
	for index := range delta.chunks {
		delta.chunks[index] = Chunk{Summary: summary.Read(decoder, previousTime), Block: decoder.ReadBytes()}
		previousTime = delta.chunks[index].Last
	}
	delta.deletions = make([]Deletion, decoder.ReadCount(17))
	for index := range delta.deletions {
		interval := series.Interval{Start: int64(decoder.ReadUint64()), End: int64(decoder.ReadUint64())}
		if interval.End <= interval.Start {
			decoder.Failf("deletion is empty: start=%d end=%d", interval.Start, interval.End)
		}
		delta.deletions[index] = Deletion{Interval: interval, ChunkCount: decoder.ReadBounded(len(delta.chunks))}
	}
	if flags&flagHasMarks != 0 {
		delta.readMarks(decoder)
	}
	if err := decoder.Finish(); err != nil {
		return Delta{}, series.Errorf(series.CodeDataLoss, "parse delta of %d bytes: %v", len(data), err)
	}
	delta.sizeBytes += len(delta.chunks) * chunkBytes
	return delta, nil
}
