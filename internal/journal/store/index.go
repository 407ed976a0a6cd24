package store

import (
	"cmp"
	"container/list"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// journalIndex locates the durable records of a Store, and accounts for their space.
// Its methods require the mutex of the Store, and do not wait for the disk.
type journalIndex struct {
	scheduler task.Scheduler
	log       *sharedlog.Log
	// startRevision is the config store revision at Open. The replica cannot
	// have forgotten anything about a later journal.
	startRevision int64

	journals map[cluster.JournalID]*journal
	// removed holds the segments whose bytes await deletion.
	removed []*storedSegment
	// freedVersion counts the changes of the freed spans.
	freedVersion int64

	usedBytes   int64
	loggedBytes int64 // The part of usedBytes that is in no segment file.
	memoryBytes int64 // The records in Store.queue, and the cached ones of segments.

	// cachedIndexes has the segments whose index is in memory, oldest first.
	cachedIndexes               list.List
	indexBytes, indexLimitBytes int64
	outlineBytes                int64 // Of the segments without a file.
	segmentBytes                int64 // What stays in memory for each segment until its deletion.
}

// getJournal returns the journal, and creates it if necessary.
func (x *journalIndex) getJournal(id cluster.JournalID, revision int64) *journal {
	if x.journals[id] == nil {
		x.journals[id] = &journal{id: id, revision: revision, abstains: revision <= x.startRevision}
	}
	return x.journals[id]
}

func (x *journalIndex) listJournals() []*journal {
	return slices.SortedFunc(maps.Values(x.journals), func(a, b *journal) int { return cmp.Compare(a.id, b.id) })
}

// getSegment returns the segment that starts at first, and creates it if necessary.
func (x *journalIndex) getSegment(j *journal, first uint64) *storedSegment {
	position, ok := j.searchSegments(first)
	if !ok {
		newMutex := x.scheduler.NewMutex
		added := &storedSegment{journal: j, first: first, fileMutex: newMutex(), outlineMutex: newMutex()}
		j.segments = slices.Insert(j.segments, position, added)
		x.segmentBytes += segmentOverheadBytes
	}
	return j.segments[position]
}

// addRecord indexes a durable record as logged. It returns false if the record is redundant.
func (x *journalIndex) addRecord(j *journal, record *pb.Record, logged loggedRecord) bool {
	if j.known.Contains(record.Sequence) || (j.hasEnd && record.Sequence > j.end) {
		return false
	}
	stored := x.getSegment(j, record.Segment)
	if stored.directory != nil {
		return false // A seal ended the segment before this record.
	}
	j.known.Add(span.Span{First: record.Sequence, Last: record.Sequence})
	j.commit = max(j.commit, record.Commit)
	position := stored.searchRecords(record.Sequence)
	stored.records = slices.Insert(stored.records, position, logged)
	if record.ClosesSegment || (j.hasEnd && record.Sequence == j.end) {
		stored.last = record.Sequence
	}
	x.memoryBytes += logged.getMemoryBytes()
	x.loggedBytes += logged.entry.SizeBytes
	x.resize(stored, stored.size+logged.entry.SizeBytes)
	return true
}

// addFile indexes a durable segment file, which replaces the segment's records.
func (x *journalIndex) addFile(stored *storedSegment, index *segment.Index) {
	x.releaseRecords(stored, 0, len(stored.records))
	if !stored.isOutlined() {
		stored.unreleased = index.Coverage
	} else if len(stored.unreleased) > 0 {
		stored.unreleased = skipKeysBefore(index.Coverage, stored.unreleased[0])
	}
	unreleased := stored.unreleased
	x.releaseOutline(stored)
	stored.directory, stored.unreleased, stored.last, stored.isDamaged = index.Directory, unreleased, index.Span.Last, false
	x.segmentBytes += stored.directory.MeasureMemory()
	x.cacheIndex(stored, index)
	x.resize(stored, index.FileSize())
	stored.journal.known.Add(index.Span)
	stored.journal.commit = max(stored.journal.commit, index.Span.Last)
}

// releaseOutline ends the accounting of the outline, the index and the directory of stored.
func (x *journalIndex) releaseOutline(stored *storedSegment) {
	x.evictIndex(stored)
	x.outlineBytes -= stored.outlineBytes
	stored.outlineBytes = 0
	if stored.directory != nil {
		x.segmentBytes -= stored.directory.MeasureMemory()
	}
}

// addFreed records that every range has released the whole segments in freed.
// Their bytes stay until Maintain has made that durable.
func (x *journalIndex) addFreed(j *journal, freed span.Span) {
	j.freed.Add(freed)
	j.known.Add(freed)
	j.commit = max(j.commit, freed.Last)
	x.freedVersion++
	start, _ := j.searchSegments(freed.First)
	end, _ := j.searchSegments(freed.Last + 1)
	x.removeSegments(j, start, end)
}

func (x *journalIndex) removeSegments(j *journal, start, end int) {
	for _, stored := range j.segments[start:end] {
		stored.isRemoved = true
		x.removed = append(x.removed, stored)
	}
	j.segments = slices.Delete(j.segments, start, end)
}

// setEnd discards the records past the decided end, and closes the last segment.
func (x *journalIndex) setEnd(j *journal, end uint64) {
	j.hasEnd, j.end, j.commit, j.abstains = true, end, end, false
	start, _ := j.searchSegments(end + 1)
	x.removeSegments(j, start, len(j.segments))
	if start == 0 || j.segments[start-1].directory != nil {
		return
	}
	stored := j.segments[start-1]
	x.releaseRecords(stored, stored.searchRecords(end+1), len(stored.records))
	if stored.last > end || (len(stored.records) > 0 && stored.records[len(stored.records)-1].sequence == end) {
		stored.last = end
	}
}

// releaseRecords drops stored.records[start:end].
func (x *journalIndex) releaseRecords(stored *storedSegment, start, end int) {
	if start == end {
		return
	}
	for _, logged := range stored.records[start:end] {
		x.log.Release(logged.entry)
		x.memoryBytes -= logged.getMemoryBytes()
		x.loggedBytes -= logged.entry.SizeBytes
		x.resize(stored, stored.size-logged.entry.SizeBytes)
	}
	// A copy, because a running rewrite may be reading the old list.
	stored.records = slices.Concat(stored.records[:start], stored.records[end:])
}

func (x *journalIndex) resize(stored *storedSegment, size int64) {
	x.usedBytes += size - stored.size
	stored.size = size
}

// evictSegment evicts the records up to commit.
func (x *journalIndex) evictSegment(stored *storedSegment, commit uint64) {
	committedCount := stored.searchRecords(commit + 1)
	if !slices.ContainsFunc(stored.records[:committedCount], func(r loggedRecord) bool { return r.cached != nil }) {
		return
	}
	stored.records = slices.Clone(stored.records) // A running rewrite may be reading the old list.
	for index := range committedCount {
		x.memoryBytes -= stored.records[index].getMemoryBytes()
		stored.records[index].cached = nil
	}
}
