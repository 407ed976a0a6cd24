// Package spool keeps the frames of a collector until the cluster has acknowledged them.
//
// Batches are appended to a segment, which has one file. A young segment is in memory, and its file is not synced: the
// page cache keeps it through a kill, and usually discards it unwritten a moment later. A segment that stays
// unacknowledged is synced, and leaves memory. A failed or full disk therefore stops nothing while the cluster works.
//
// Invariant: an appended batch can be loaded until its segment is released, unless its file is reported as corrupt.
package spool

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

const (
	// A segment's file has openSuffix until it is synced. Only such a file can end in an incomplete record.
	openSuffix    = ".open"
	segmentSuffix = ".segment"
	corruptSuffix = ".corrupt"
	// These are the equivalents in releases up to 0.4.0.
	legacyOpenSuffix    = ".mirror"
	legacySegmentSuffix = ".spool"

	// targetSegmentBytes bounds the memory that loading one segment needs.
	targetSegmentBytes = 16 << 20
	batchOverheadBytes = 64
	// maxExcessDuration is the time that the disk gets to absorb a burst that exceeds the memory limit.
	maxExcessDuration = 30 * time.Second
)

// Options configures a Spool. Every field is required.
type Options struct {
	Directory vfs.FS
	Logger    *slog.Logger
	// SyncDelay is the age at which an unacknowledged segment is synced.
	SyncDelay time.Duration
	// Batches are refused when the files and the memory have both reached their limits.
	MaxFileBytes, MaxMemoryBytes int64
}

// Usage is a snapshot of the totals of a Spool.
type Usage struct {
	// MemoryBytes and SyncedBytes are the unreleased segments in memory, and those that are only on disk.
	MemoryBytes, SyncedBytes int64
	CorruptFileCount         int64
}

// Segment is consecutive records, each of which is a list of batches. It is released as a whole.
type Segment struct {
	// The mutex of the Spool guards these fields.
	fileName               string
	createdAt              time.Time
	records                []record // Nil once the segment is only on disk.
	memoryBytes, fileBytes int64
	// writtenCount is the number of records in the file, and writtenBytes their size.
	writtenCount                    int
	writtenBytes                    int64
	isClosed, isReleased, isCorrupt bool
	// hasWritten is set once a write of the file has succeeded.
	hasWritten bool
	// hasFailed is set once a write or a sync of the file has failed. After a failure, a call of WriteFiles or SyncFiles continues
	// only with the other segments, so that one defective file delays no other, and a defective disk does not get all of them each time.
	hasFailed bool
	// replaced, unless nil, is released when this segment is synced or released.
	replaced *Segment
	// isBusy is set while WriteFiles or SyncFiles uses the file.
	isBusy bool

	// Only WriteFiles uses keyIndexes.
	keyIndexes map[batchKey]int
}

type record struct {
	batches []source.Batch
	// receivedSince precedes the arrival of the frames. It is zero if a replaced segment still has them.
	receivedSince time.Time
}

// Spool is safe for concurrent use, but each method has at most one caller at a time.
type Spool struct {
	options Options
	// HasUnsent is notified by Append.
	HasUnsent task.Signal

	legacy  legacyDecoder // Only Load uses it.
	marker  marker
	archive archive
	buffer  []byte // Only WriteFiles uses it.

	mutex      sync.Mutex
	nextNumber uint64
	// inMemory and unlisted are in the order of creation. unlisted has the segments that TakeNewSegments has not returned.
	inMemory, unlisted []*Segment
	// released has the segments whose files await their removal, and unsynced the open files of an earlier process.
	released []*Segment
	unsynced []string
	held     heldFiles
	// isBlocked is the argument of SetBlockedSchemas. Those schemas may use maxBlockedBytes of memory while the disk fails.
	isBlocked       map[source.Schema]bool
	maxBlockedBytes int64
	// heldSince is the argument of the last WriteFiles. No frame that is appended later arrived before it.
	heldSince time.Time
	// fileBytes is the size of all files of segments.
	fileBytes int64
	// hasDiskFailed is set if the last write or sync of a segment failed.
	hasDiskFailed bool
	// excessSince is the time since which no record has fit in MaxMemoryBytes, or zero.
	excessSince time.Time
	usage       Usage
}

func formatFileName(number uint64, suffix string) string {
	return fmt.Sprintf("%016d%s", number, suffix)
}

// parseFileName is the inverse of formatFileName. The suffix is empty for any other name.
func parseFileName(name string) (number uint64, suffix string) {
	numberText, suffix, _ := strings.Cut(name, ".")
	number, err := strconv.ParseUint(numberText, 10, 64)
	if err != nil {
		return 0, ""
	}
	return number, "." + suffix
}

// Open returns a spool that starts with the segments in the directory.
func Open(options Options) (*Spool, error) {
	s := &Spool{
		options: options, HasUnsent: task.NewSignal(), legacy: legacyDecoder{map[source.Schema]*source.RunAssigner{}},
		held: heldFiles{updates: map[string]heldUpdate{}, sizes: map[string]int64{}}, archive: archive{lastFiles: map[string]archiveFile{}},
	}
	names, err := options.Directory.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		number, suffix := parseFileName(name)
		if suffix != "" {
			s.nextNumber = max(s.nextNumber, number+1)
		}
		switch suffix {
		case legacySegmentSuffix + vfs.TemporarySuffix: // Its frames are also in mirror files.
			if err := options.Directory.Remove(name); err != nil {
				return nil, err
			}
		case openSuffix, legacyOpenSuffix:
			s.unsynced = append(s.unsynced, name)
		}
	}
	// Mirror files have their own numbers.
	for _, suffixes := range [][]string{{legacySegmentSuffix}, {legacyOpenSuffix}, {segmentSuffix, openSuffix}} {
		for _, name := range names {
			if _, suffix := parseFileName(name); slices.Contains(suffixes, suffix) {
				size := max(getFileSize(options.Directory, name), 1) // A spool with an unreadable file is not empty.
				s.unlisted = append(s.unlisted, &Segment{fileName: name, fileBytes: size, isClosed: true})
				s.fileBytes, s.usage.SyncedBytes = s.fileBytes+size, s.usage.SyncedBytes+size
			}
		}
	}
	s.archive.fileBytes = measureArchive(options.Directory, names)
	if err := s.marker.read(options.Directory); err != nil {
		options.Logger.Error("cannot read when the previous collector stopped", "error", err)
	}
	return s, nil
}

// GetUsage returns the current totals.
func (s *Spool) GetUsage() Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.usage
}

// countFreeBytes returns the space that files may still take. It requires the mutex.
func (s *Spool) countFreeBytes() int64 {
	return s.options.MaxFileBytes - s.fileBytes - s.archive.fileBytes - s.held.totalBytes
}

// SetBlockedSchemas names the schemas that cannot be written now. Their batches would fill the memory that the others
// pass through, so they get half of it. If there is no other, they leave an eighth to a device that connects later.
func (s *Spool) SetBlockedSchemas(isBlocked map[source.Schema]bool, hasOthers bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isBlocked, s.maxBlockedBytes = isBlocked, s.options.MaxMemoryBytes/2; !hasOthers {
		s.maxBlockedBytes = s.options.MaxMemoryBytes / 8 * 7
	}
}

// Append adds batches, which must not change later. It returns those that exceed the memory
// limit, or their share of it, while the disk is full, has failed or is too slow.
func (s *Spool) Append(batches []source.Batch, now time.Time) (refused []source.Batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasDiskFailed && s.usage.MemoryBytes >= s.maxBlockedBytes {
		batches = slices.DeleteFunc(slices.Clone(batches), func(batch source.Batch) bool {
			isBlocked := s.isBlocked[batch.Schema]
			if isBlocked {
				refused = append(refused, batch)
			}
			return isBlocked
		})
	}
	for len(batches) > 0 {
		var count int
		var size int64
		for ; count < len(batches) && size < targetSegmentBytes; count++ {
			size += int64(cap(batches[count].Frames) + batchOverheadBytes)
		}
		if s.admitRecord(size, now) {
			segment := s.selectOpenSegment(now)
			// Without the copy, one record would keep the frames of all in memory.
			segment.records = append(segment.records, record{slices.Clone(batches[:count]), cmp.Or(s.heldSince, now)})
			segment.memoryBytes, s.usage.MemoryBytes = segment.memoryBytes+size, s.usage.MemoryBytes+size
			s.HasUnsent.Notify()
		} else {
			refused = append(refused, batches[:count]...)
		}
		batches = batches[count:]
	}
	return refused
}

func (s *Spool) admitRecord(size int64, now time.Time) bool {
	excessBytes := s.usage.MemoryBytes + size - s.options.MaxMemoryBytes
	if excessBytes <= 0 || s.usage.MemoryBytes == 0 {
		s.excessSince = time.Time{}
		return true
	}
	if s.excessSince.IsZero() {
		s.excessSince = now
	}
	return excessBytes <= s.countFreeBytes() && !s.hasDiskFailed && now.Sub(s.excessSince) <= maxExcessDuration
}

func (s *Spool) selectOpenSegment(now time.Time) *Segment {
	if s.closeDueSegment(now); len(s.inMemory) == 0 || s.inMemory[len(s.inMemory)-1].isClosed {
		segment := &Segment{fileName: formatFileName(s.takeNumber(), openSuffix), createdAt: now}
		s.inMemory, s.unlisted = append(s.inMemory, segment), append(s.unlisted, segment)
	}
	return s.inMemory[len(s.inMemory)-1]
}

func (s *Spool) takeNumber() uint64 {
	s.nextNumber++
	return s.nextNumber - 1
}

// closeDueSegment leaves the cluster half of SyncDelay to acknowledge a segment. During an outage, it makes fewer files instead.
func (s *Spool) closeDueSegment(now time.Time) {
	if len(s.inMemory) == 0 {
		return
	}
	maxAge := s.options.SyncDelay / 2
	if s.usage.SyncedBytes > 0 {
		maxAge = s.options.SyncDelay
	}
	last := s.inMemory[len(s.inMemory)-1]
	// A segment is released only as a whole, so a small limit of memory needs small segments.
	last.isClosed = last.isClosed || now.Sub(last.createdAt) >= maxAge || last.memoryBytes >= min(targetSegmentBytes, s.options.MaxMemoryBytes/4)
}

// CloseSegment lets the last segment be released without further delay.
func (s *Spool) CloseSegment() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.inMemory) > 0 {
		s.inMemory[len(s.inMemory)-1].isClosed = true
	}
}

// TakeNewSegments returns the segments that it has not returned before, oldest first.
func (s *Spool) TakeNewSegments() (segments []*Segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	segments, s.unlisted = s.unlisted, nil
	return segments
}

// Content is a result of Load.
type Content struct {
	// Batches must not be modified.
	Batches []source.Batch
	// RecordCount is that of the whole segment. It is final if IsClosed is set.
	RecordCount int
	IsClosed    bool
}

// Load returns the batches of the records of segment from firstIndex on. An error can be temporary.
// Of a corrupt file, Load returns what precedes the damage. That file is kept after its release.
func (s *Spool) Load(segment *Segment, firstIndex int) (Content, error) {
	if content, isInMemory := s.LoadFromMemory(segment, firstIndex); isInMemory {
		return content, nil
	}
	s.mutex.Lock()
	fileName := segment.fileName
	s.mutex.Unlock()
	records, err := s.readRecords(segment, fileName)
	if err != nil {
		return Content{}, fmt.Errorf("read spool file %s: %w", fileName, err)
	}
	return newContent(records, firstIndex, true), nil
}

// LoadFromMemory is Load without I/O. Its calls may overlap those of Load.
func (s *Spool) LoadFromMemory(segment *Segment, firstIndex int) (_ Content, isInMemory bool) {
	s.mutex.Lock()
	inMemory, isClosed := segment.records, segment.isClosed
	s.mutex.Unlock()
	var records [][]source.Batch
	for _, next := range inMemory {
		records = append(records, next.batches)
	}
	return newContent(records, firstIndex, isClosed), inMemory != nil
}

func newContent(records [][]source.Batch, firstIndex int, isClosed bool) Content {
	return Content{joinRecords(records[min(firstIndex, len(records)):]), len(records), isClosed}
}

// IsOpen reports whether segment receives the frames that arrive now.
func (s *Spool) IsOpen(segment *Segment) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !segment.isClosed
}

func (s *Spool) readRecords(segment *Segment, fileName string) (records [][]source.Batch, _ error) {
	content, err := vfs.ReadFile(s.options.Directory, fileName)
	_, suffix := parseFileName(fileName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case suffix == legacySegmentSuffix || suffix == legacyOpenSuffix:
		records, err = s.legacy.decodeFile(content, time.Now())
	default:
		records, err = decodeRecords(content)
	}
	// The report of the unclean stop covers the incomplete end of an open file.
	isIncomplete := suffix == openSuffix && errors.Is(err, errTruncated) || suffix == legacyOpenSuffix && len(records) == 0
	if err == nil || isIncomplete {
		return records, nil
	}
	s.mutex.Lock()
	isReported := segment.isCorrupt
	if segment.isCorrupt = true; !isReported {
		s.usage.CorruptFileCount++
	}
	s.mutex.Unlock()
	if !isReported {
		s.options.Logger.Error("frames of a spool file are lost", "file", fileName, "error", err)
	}
	return records, nil
}

// Release frees a closed segment, all of whose batches are acknowledged.
func (s *Spool) Release(segment *Segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseSegment(segment)
}

// CanShrink reports whether the memory has room for a replacement of segment, which stays there for as long as the disk is full.
func (s *Spool) CanShrink(segment *Segment) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isReplacement := func(other *Segment) bool { return other.replaced != nil }
	return !segment.hasStoredFrames() || s.usage.MemoryBytes < s.options.MaxMemoryBytes/2 || !slices.ContainsFunc(s.inMemory, isReplacement)
}

// hasStoredFrames reports whether a file can have frames of the segment that would survive a kill. It requires the mutex.
func (segment *Segment) hasStoredFrames() bool {
	return segment.records == nil || segment.hasWritten || segment.isBusy || segment.replaced != nil
}

// Shrink returns a closed segment that replaces segment. It has only the batches remaining, because the others are acknowledged.
func (s *Spool) Shrink(segment *Segment, remaining []source.Batch) *Segment {
	// Without a creation time, it is synced at once.
	added := &Segment{records: []record{{batches: slices.Clone(remaining)}}, isClosed: true}
	for index, batch := range remaining {
		added.records[0].batches[index].Frames = slices.Clone(batch.Frames) // It can alias a whole file.
		added.memoryBytes += int64(len(batch.Frames) + batchOverheadBytes)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added.fileName, s.usage.MemoryBytes = formatFileName(s.takeNumber(), openSuffix), s.usage.MemoryBytes+added.memoryBytes
	if segment.hasStoredFrames() {
		added.replaced, s.inMemory = segment, slices.Insert(s.inMemory, 0, added)
	} else { // No file has the frames, so the memory need not wait for the disk, which can be full.
		added.records[0].receivedSince, s.inMemory = segment.records[0].receivedSince, slices.Insert(s.inMemory, slices.Index(s.inMemory, segment), added)
		s.releaseSegment(segment)
	}
	return added
}

// releaseSegment accepts nil. It requires the mutex.
func (s *Spool) releaseSegment(segment *Segment) {
	if segment == nil {
		return
	}
	if segment.records != nil {
		s.evictSegment(segment)
	} else {
		s.usage.SyncedBytes -= segment.fileBytes
	}
	segment.isReleased, s.released = true, append(s.released, segment)
}

// evictSegment follows the sync or the release of segment. It requires the mutex.
func (s *Spool) evictSegment(segment *Segment) {
	s.inMemory = slices.DeleteFunc(s.inMemory, func(other *Segment) bool { return other == segment })
	segment.records, s.usage.MemoryBytes = nil, s.usage.MemoryBytes-segment.memoryBytes
	s.releaseSegment(segment.replaced)
	segment.replaced = nil
}
