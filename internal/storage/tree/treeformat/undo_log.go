package treeformat

import (
	"encoding/binary"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/series"
)

// UndoLogRoot is the part of a root that locates the undo log: the records of the range's deletions, oldest first.
// A record only refers to what its flush replaced, so a deletion costs the same however much it deletes.
type UndoLogRoot struct {
	Directory Pointer // It lists the pages.
	// No record expires before one with OldestTime does.
	OldestTime int64
	// HasSecondCopies reports that the directory and all pages are stored twice. It is false for a log that began before format version 4.
	HasSecondCopies bool
}

// UndoRecord holds what is needed to undo the deletions from one stream in one flush.
type UndoRecord struct {
	Stream    series.Stream
	Deletions []LoggedDeletion // Oldest first. There is at least one.
	// Tops is the stream's tree before the flush. Only the blobs that overlap ComputeSpan are retained.
	Tops []Entry
	// Expiry is that of the stream before the flush, and its rollups are retained likewise. It is nil if the deletions have not changed it.
	Expiry *Expiry
	// Deltas locates the mutations of the flush.
	Deltas Pointer
	// Erased holds, in time order, the disjoint intervals that the retention or a repair has since deleted permanently.
	// An undo restores nothing in them, because it cannot know whether a later write had replaced a point.
	Erased []series.Interval
	// With Expiry, an undo restores only rollups before ErasedPointsEnd, and the late points within them.
	ErasedPointsEnd int64
}

type LoggedDeletion struct {
	memtable.MarkedDeletion
	IsUndone bool
}

// The flags of a LoggedDeletion.
const (
	flagDeletesStream   = 1
	flagIsUndone        = 2
	flagHasErased       = 4 // The record ends with its erased intervals.
	flagRecordHasExpiry = 8 // Its Expiry and ErasedPointsEnd follow those.
)

// UndoPage is the content of one blob of an undo log.
type UndoPage []UndoRecord

// GetTime returns the time from which the record's undo period is measured.
func (r *UndoRecord) GetTime() (time int64) {
	for index := range r.Deletions {
		time = max(time, r.Deletions[index].Time)
	}
	return time
}

// DeletesStream reports whether a deletion of r is of the whole stream.
func (r *UndoRecord) DeletesStream() bool {
	return slices.ContainsFunc(r.Deletions, func(deletion LoggedDeletion) bool { return deletion.DeletesStream })
}

// ComputeSpan returns the smallest interval that contains all deletions.
func (r *UndoRecord) ComputeSpan() series.Interval {
	span := r.Deletions[0].Interval
	for _, deletion := range r.Deletions {
		span = series.Interval{Start: min(span.Start, deletion.Interval.Start), End: max(span.End, deletion.Interval.End)}
	}
	return span
}

func (r *UndoRecord) AppendBinary(buffer []byte) []byte {
	buffer = binary.AppendUvarint(wire.AppendStream(buffer, r.Stream), uint64(len(r.Deletions)))
	for _, deletion := range r.Deletions {
		buffer = deletion.AppendBinary(buffer)
		buffer = appendInterval(buffer, deletion.Interval)
		var flags byte
		if deletion.DeletesStream {
			flags |= flagDeletesStream
		}
		if deletion.IsUndone {
			flags |= flagIsUndone
		}
		if len(r.Erased) > 0 {
			flags |= flagHasErased
		}
		if r.Expiry != nil {
			flags |= flagRecordHasExpiry
		}
		buffer = append(buffer, flags)
	}
	buffer = appendEntries(buffer, r.Tops, new(Pointer))
	for index := range r.Tops {
		buffer = append(buffer, r.Tops[index].Height)
	}
	buffer = blobio.AppendPointer(buffer, &r.Deltas, new(Pointer))
	if len(r.Erased) > 0 {
		buffer = appendIntervalList(buffer, r.Erased)
	}
	if r.Expiry != nil {
		buffer = binary.LittleEndian.AppendUint64(r.Expiry.appendBinary(buffer), uint64(r.ErasedPointsEnd))
	}
	return buffer
}

const intervalBytes = 16

func appendInterval(buffer []byte, interval series.Interval) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(interval.Start))
	return binary.LittleEndian.AppendUint64(buffer, uint64(interval.End))
}

func readInterval(decoder *wire.Decoder) series.Interval {
	return series.Interval{Start: int64(decoder.ReadUint64()), End: int64(decoder.ReadUint64())}
}

func readUndoRecord(decoder *wire.Decoder) UndoRecord {
	const deletionBytes = 33
	record := UndoRecord{Stream: decoder.ReadStream(), Deletions: make([]LoggedDeletion, decoder.ReadCount(deletionBytes))}
	if len(record.Deletions) == 0 {
		decoder.Failf("undo record has no deletion")
	}
	var flags int
	for index := range record.Deletions {
		deletion := &record.Deletions[index]
		deletion.Mark = memtable.ReadMark(decoder)
		deletion.Interval = readInterval(decoder)
		flags = decoder.ReadBounded(flagDeletesStream | flagIsUndone | flagHasErased | flagRecordHasExpiry)
		deletion.DeletesStream, deletion.IsUndone = flags&flagDeletesStream != 0, flags&flagIsUndone != 0
	}
	record.Tops = readEntries(decoder, new(Pointer))
	for index := range record.Tops {
		record.Tops[index].Height = uint8(decoder.ReadBounded(MaxHeight))
	}
	record.Deltas = blobio.ReadPointer(decoder, new(Pointer))
	if flags&flagHasErased != 0 {
		record.Erased = readIntervalList(decoder)
	}
	if flags&flagRecordHasExpiry != 0 {
		record.Expiry, record.ErasedPointsEnd = readExpiry(decoder), int64(decoder.ReadUint64())
	}
	return record
}

func ParseUndoPage(data []byte) (page UndoPage, sizeBytes int, _ error) {
	decoder := wire.NewDecoder(data, FormatVersion)
	for range decoder.ReadCount(1) {
		page = append(page, readUndoRecord(decoder))
	}
	return page, CatalogExpansion * len(data), decoder.Finish()
}

// EncodeList returns a blob with count elements.
func EncodeList(count int, elements []byte) []byte {
	return append(binary.AppendUvarint([]byte{FormatVersion}, uint64(count)), elements...)
}

func EncodeUndoDirectory(pages []Pointer) []byte {
	var elements []byte
	for index := range pages {
		elements = blobio.AppendPointer(elements, &pages[index], new(Pointer))
	}
	return EncodeList(len(pages), elements)
}

func ParseUndoDirectory(data []byte) (pages []Pointer, sizeBytes int, _ error) {
	decoder := wire.NewDecoder(data, FormatVersion)
	for range decoder.ReadCount(1) {
		pages = append(pages, blobio.ReadPointer(decoder, new(Pointer)))
	}
	return slices.Clip(pages), CatalogExpansion * len(data), decoder.Finish()
}

// LocateSecondCopy returns the pointer to the copy that follows a directory, a page or a metadata list from
// format version 4. Without such a copy, its read fails as that of a damaged blob does.
func LocateSecondCopy(blob *Pointer) *Pointer {
	second := *blob
	second.Offset, second.HasSecondCopy = blob.Offset+blob.Length, false
	return &second
}
