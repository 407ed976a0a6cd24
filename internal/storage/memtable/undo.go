package memtable

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/series"
)

// Mark identifies a deletion that can be undone. That of any other deletion is zero.
type Mark struct {
	ID   series.DeletionID
	Time int64
}

// IsZero reports whether the deletion cannot be undone.
func (m Mark) IsZero() bool { return m.Time == 0 }

// MarkedDeletion is a deletion that can be undone.
type MarkedDeletion struct {
	Mark
	Interval      series.Interval
	DeletesStream bool
}

// Delete is DeleteStream or DeleteInterval. Unless the mark is zero, the deleted mutations stay available to OmitMarked.
func (b *Buffer) Delete(deletion MarkedDeletion) {
	switch {
	case deletion.DeletesStream && deletion.IsZero():
		b.DeleteStream()
	case deletion.DeletesStream:
		b.supersedeMutations(deletion.Mark)
	case deletion.Interval.Start < deletion.Interval.End:
		b.DeleteInterval(deletion.Interval)
		b.sealed.deletions[len(b.sealed.deletions)-1].Mark = deletion.Mark
	}
}

func (b *Buffer) supersedeMutations(mark Mark) {
	b.sealTail()
	earlier, earlierBytes := b.getSealed().sealedMutations, b.sealedBytes
	superseded := earlier.superseded
	earlier.superseded = nil
	b.DeleteStream()
	b.sealed.streamMark = mark
	b.sealed.superseded = append(superseded, Delta{sealedMutations: earlier})
	b.sealedBytes += earlierBytes + int(unsafe.Sizeof(Delta{}))
}

// expandSuperseded returns equivalent deltas, among which the superseded ones precede their deletion.
func expandSuperseded(deltas []Delta) (expanded []Delta) {
	for _, delta := range deltas {
		expanded = append(expanded, delta.superseded...)
		delta.superseded = nil
		expanded = append(expanded, delta)
	}
	return expanded
}

// HasMarks reports whether d has a deletion that can be undone.
func (d Delta) HasMarks() bool {
	return !d.streamMark.IsZero() || slices.ContainsFunc(d.deletions, func(deletion Deletion) bool { return !deletion.Mark.IsZero() })
}

// ListMarked returns the deletions that can be undone, oldest first, and the first metadata in deltas, or nil.
func ListMarked(deltas []Delta) (marked []MarkedDeletion, stream *series.Stream) {
	for _, delta := range expandSuperseded(deltas) {
		if stream == nil {
			stream = delta.stream
		}
		if !delta.streamMark.IsZero() {
			marked = append(marked, MarkedDeletion{delta.streamMark, series.AllTime, true})
		}
		for _, deletion := range delta.deletions {
			if !deletion.Mark.IsZero() {
				marked = append(marked, MarkedDeletion{deletion.Mark, deletion.Interval, false})
			}
		}
	}
	return marked, stream
}

// OmitMarked returns deltas without the deletions for whose index in the result of ListMarked isOmitted returns true.
func OmitMarked(deltas []Delta, isOmitted func(markedIndex int) bool) []Delta {
	markedIndex := -1
	shouldOmit := func(mark Mark) bool {
		if mark.IsZero() {
			return false
		}
		markedIndex++
		return isOmitted(markedIndex)
	}
	expanded := expandSuperseded(deltas)
	for index := range expanded {
		delta := &expanded[index]
		if shouldOmit(delta.streamMark) {
			delta.deletesStream, delta.streamMark = false, Mark{}
		}
		var kept []Deletion
		for _, deletion := range delta.deletions {
			if !shouldOmit(deletion.Mark) {
				kept = append(kept, deletion)
			}
		}
		delta.deletions = kept
	}
	return expanded
}

// AppendChunk writes the points of chunk, whose block it retains.
func (b *Buffer) AppendChunk(chunk Chunk) {
	b.sealTail()
	b.setChunks(append(b.getSealed().chunks, chunk))
}

// AppendVersions writes points, which it does not retain.
func (b *Buffer) AppendVersions(points multirun.Points) {
	if !points.HasRuns() {
		b.Append(points.Times, points.Values)
		return
	}
	b.sealTail()
	b.setChunks(appendChunks(b.getSealed().chunks, points))
}

// AppendBinary appends the stored form of the mark.
func (m Mark) AppendBinary(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, uint64(m.ID)), uint64(m.Time))
}

// ReadMark reads what Mark.AppendBinary appended.
func ReadMark(decoder *wire.Decoder) Mark {
	return Mark{ID: series.DeletionID(decoder.ReadUint64()), Time: int64(decoder.ReadUint64())}
}

// appendMarks appends the section that flagHasMarks announces.
func (d Delta) appendMarks(buffer []byte) []byte {
	buffer = d.streamMark.AppendBinary(buffer)
	for _, deletion := range d.deletions {
		buffer = deletion.Mark.AppendBinary(buffer)
	}
	return AppendDeltas(buffer, d.superseded)
}

func (d *Delta) readMarks(decoder *wire.Decoder) {
	d.streamMark = ReadMark(decoder)
	for index := range d.deletions {
		d.deletions[index].Mark = ReadMark(decoder)
	}
	d.superseded = ReadDeltas(decoder)
}

// Superseded returns the deltas that d has kept, although its deletion of the stream discards them.
func (d Delta) Superseded() []Delta { return d.superseded }

// AppendDeltas appends a list of deltas in their stored form.
func AppendDeltas(buffer []byte, deltas []Delta) []byte {
	return appendDeltaList(buffer, deltas, Delta.AppendBinary)
}

// AppendDeltasWithReplacedTags is AppendDeltas with Delta.ReplacedTags, which need format version 3.
func AppendDeltasWithReplacedTags(buffer []byte, deltas []Delta) []byte {
	return appendDeltaList(buffer, deltas, Delta.AppendWithReplacedTags)
}

func appendDeltaList(buffer []byte, deltas []Delta, appendDelta func(Delta, []byte) []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(deltas)))
	for _, delta := range deltas {
		buffer = wire.AppendBytes(buffer, appendDelta(delta, nil))
	}
	return buffer
}

// ReadDeltas reads what AppendDeltas appended. The result aliases the decoder's input.
func ReadDeltas(decoder *wire.Decoder) (deltas []Delta) {
	for range decoder.ReadCount(1) {
		delta, err := ParseDelta(decoder.ReadBytes())
		if err != nil {
			decoder.Failf("%v", err)
			return nil
		}
		deltas = append(deltas, delta)
	}
	return deltas
}
