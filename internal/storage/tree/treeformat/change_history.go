package treeformat

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"
	"unsafe"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/series"
)

const (
	// Beyond MaxTombstones of one stream, old tombstones are merged into wider ones.
	MaxTombstones = 32
	// DeletedStreamLifetime is the time for which a range remembers a stream that no longer exists, or a former tag.
	DeletedStreamLifetime = 30 * 24 * time.Hour
)

// ChangeHistory is what the trees of a range do not show of its changes. It is part of the catalog.
type ChangeHistory struct {
	// Marks are in the order of their versions. Their distance grows with their age.
	Marks []VersionMark
	// Deletions has no element for a stream without one.
	Deletions map[series.StreamID]StreamDeletions
	// Deletions of whole streams and former tags up to the version horizon may be forgotten.
	Horizon Version
	// FormerTags are in the order of their versions.
	FormerTags []FormerTag
	// DeletedMetadata has the names, under NameKey, and the tags of the streams that each version deleted, in the
	// order of the versions. It covers only streams that are in Deletions.
	DeletedMetadata []FormerTag
}

// VersionMark says that no change up to version is later than stamp.
type VersionMark struct {
	Version Version
	Stamp   stamp.Stamp
}

// StreamDeletions holds the deletions of one stream.
type StreamDeletions struct {
	// StreamVersion, if not 0, is the version that last deleted the whole stream. name is empty if it is unknown.
	StreamVersion Version
	Name          string
	// tombstones cover the later deletions of intervals, in the order of their versions.
	tombstones []tombstone
}

type tombstone struct {
	series.Interval
	version Version
}

// AppendMark returns a new list. It omits each mark whose neighbors are closer than half of their age at the time now.
func AppendMark(marks []VersionMark, added VersionMark, now int64) (result []VersionMark) {
	for index, mark := range marks {
		if index > 0 && index+1 < len(marks) {
			previousTime, nextTime := result[len(result)-1].Stamp.Time, marks[index+1].Stamp.Time
			age := now - nextTime
			if min(previousTime, nextTime) > now { // The marks of a fast clock must not accumulate.
				age = added.Stamp.Time - nextTime
			}
			if nextTime-previousTime <= age/2 {
				continue
			}
		}
		result = append(result, mark)
	}
	return append(result, added)
}

// FindVersion returns the version of the last mark whose stamp isOld accepts, or 0.
func (h *ChangeHistory) FindVersion(isOld func(stamp.Stamp) bool) Version {
	for _, mark := range slices.Backward(h.Marks) {
		if isOld(mark.Stamp) {
			return mark.Version
		}
	}
	return 0
}

// FindVersionBefore returns the version of the last mark before that of later, or 0.
func (h *ChangeHistory) FindVersionBefore(later Version) Version {
	for _, mark := range slices.Backward(h.Marks) {
		if mark.Version < later {
			return mark.Version
		}
	}
	return 0
}

func (h *ChangeHistory) ForgetDeletedStreams(existing Catalog, cutoff Version) {
	for id, deletions := range h.Deletions {
		if deletions.GetNewestVersion() <= cutoff && existing.FindStream(id) == nil {
			h.Horizon = max(h.Horizon, deletions.StreamVersion)
			delete(h.Deletions, id)
		}
	}
}

func ListDeletedIntervals(deltas []memtable.Delta) (intervals []series.Interval) {
	for index := range deltas {
		for _, deleted := range deltas[index].Deletions() {
			intervals = append(intervals, deleted.Interval)
		}
	}
	return intervalset.Merge(intervals)
}

func (d StreamDeletions) GetNewestVersion() Version {
	if len(d.tombstones) == 0 {
		return d.StreamVersion
	}
	return d.tombstones[len(d.tombstones)-1].version
}

func (d StreamDeletions) ListIntervalsAfter(since Version) (intervals []series.Interval) {
	for _, deleted := range d.tombstones {
		if deleted.version > since {
			intervals = append(intervals, deleted.Interval)
		}
	}
	return intervals
}

// AddTombstones takes disjoint intervals in time order.
func (d StreamDeletions) AddTombstones(intervals []series.Interval, version Version) StreamDeletions {
	d.tombstones = slices.Clone(d.tombstones)
	for _, interval := range intervals {
		d.tombstones = append(d.tombstones, tombstone{interval, version})
	}
	if len(d.tombstones) > MaxTombstones {
		oldCount := len(d.tombstones) - MaxTombstones/2
		d.tombstones = append(mergeTombstones(d.tombstones[:oldCount], MaxTombstones/2), d.tombstones[oldCount:]...)
	}
	return d
}

// mergeTombstones returns at most limit tombstones that cover more than limit, and keep their widest gaps.
func mergeTombstones(tombstones []tombstone, limit int) (merged []tombstone) {
	slices.SortFunc(tombstones, func(a, b tombstone) int { return cmp.Compare(a.Start, b.Start) })
	gaps, end := make([]uint64, len(tombstones)), tombstones[0].End
	for index, current := range tombstones {
		gaps[index] = uint64(max(current.Start, end) - end)
		end = max(end, current.End)
	}
	maxClosedGap := slices.Sorted(slices.Values(gaps))[len(gaps)-limit]
	for index, current := range tombstones {
		if index == 0 || gaps[index] > maxClosedGap {
			merged = append(merged, current)
		}
		last := &merged[len(merged)-1]
		last.End, last.version = max(last.End, current.End), max(last.version, current.version)
	}
	slices.SortStableFunc(merged, func(a, b tombstone) int { return cmp.Compare(a.version, b.version) })
	return merged
}

func (h *ChangeHistory) IsEmpty() bool { return len(h.Marks) == 0 }

func (h *ChangeHistory) AppendBinary(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(h.Horizon))
	buffer = binary.AppendUvarint(buffer, uint64(len(h.Marks)))
	var previous VersionMark
	for _, mark := range h.Marks {
		buffer = binary.AppendUvarint(buffer, uint64(mark.Version-previous.Version))
		buffer = binary.AppendUvarint(buffer, mark.Stamp.EpochSum-previous.Stamp.EpochSum)
		buffer = binary.AppendUvarint(buffer, uint64(mark.Stamp.Time-previous.Stamp.Time))
		previous = mark
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(h.Deletions)))
	for _, id := range slices.SortedFunc(maps.Keys(h.Deletions), CompareIDs) {
		deletions := h.Deletions[id]
		buffer = binary.AppendUvarint(append(buffer, id[:]...), uint64(deletions.StreamVersion))
		buffer = wire.AppendBytes(buffer, deletions.Name)
		buffer = binary.AppendUvarint(buffer, uint64(len(deletions.tombstones)))
		for _, deleted := range deletions.tombstones {
			buffer = binary.AppendUvarint(buffer, uint64(deleted.version))
			buffer = binary.LittleEndian.AppendUint64(buffer, uint64(deleted.Start))
			buffer = binary.AppendUvarint(buffer, uint64(deleted.End-deleted.Start))
		}
	}
	// An earlier format version has neither list, or only the first.
	if len(h.FormerTags)+len(h.DeletedMetadata) > 0 {
		buffer = appendFormerTags(buffer, h.FormerTags)
	}
	if len(h.DeletedMetadata) > 0 {
		buffer = appendFormerTags(buffer, h.DeletedMetadata)
	}
	return buffer
}

func readChangeHistory(decoder *wire.Decoder) (history ChangeHistory, sizeBytes int) {
	const minMarkBytes, minStreamBytes, minTombstoneBytes = 3, 19, 10
	history.Horizon = Version(decoder.ReadUvarint())
	history.Marks = make([]VersionMark, decoder.ReadCount(minMarkBytes))
	var mark VersionMark
	for index := range history.Marks {
		mark.Version += Version(decoder.ReadUvarint())
		mark.Stamp.EpochSum += decoder.ReadUvarint()
		mark.Stamp.Time += int64(decoder.ReadUvarint())
		history.Marks[index] = mark
	}
	sizeBytes = len(history.Marks) * int(unsafe.Sizeof(mark))
	history.Deletions = map[series.StreamID]StreamDeletions{}
	for range decoder.ReadCount(minStreamBytes) {
		id := decoder.ReadID()
		deletions := StreamDeletions{StreamVersion: Version(decoder.ReadUvarint()), Name: string(decoder.ReadBytes())}
		deletions.tombstones = make([]tombstone, decoder.ReadCount(minTombstoneBytes))
		for index := range deletions.tombstones {
			deleted := &deletions.tombstones[index]
			deleted.version = Version(decoder.ReadUvarint())
			deleted.Start = int64(decoder.ReadUint64())
			deleted.End = deleted.Start + int64(decoder.ReadUvarint())
		}
		history.Deletions[id] = deletions
		sizeBytes += 2*int(unsafe.Sizeof(deletions)) + len(deletions.Name)
		sizeBytes += len(deletions.tombstones) * int(unsafe.Sizeof(tombstone{}))
	}
	formerTags, tagBytes := readFormerTags(decoder)
	deletedMetadata, metadataBytes := readFormerTags(decoder)
	history.FormerTags, history.DeletedMetadata = formerTags, deletedMetadata
	history.extractFormerTags(decoder)
	return history, sizeBytes + tagBytes + metadataBytes
}
