package store

import (
	"cmp"
	"container/list"
	"slices"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// journal is what a replica holds of one journal: any subset of its records.
type journal struct {
	id       cluster.JournalID
	revision int64 // The config store revision that created the journal.
	isSealed bool
	hasEnd   bool
	end      uint64
	// abstains is set while the replica may have forgotten an acknowledgement
	// that the writer still counts.
	abstains bool
	// isAttested is set if an operator, and not the writer, ended the abstention.
	isAttested bool
	commit     uint64
	session    *Session
	// refusedSequence is the last record that the replica has refused for lack of space.
	refusedSequence uint64
	// refusedRepairBytes is the space that the last repair lacked, or zero.
	refusedRepairBytes int64
	// The values of commit at the last two calls of SampleCommits.
	recentCommit, overdueCommit uint64

	segments []*storedSegment // Ordered by first.
	known    span.Set         // What segments and freed contain.
	freed    span.Set
}

// storedSegment is first a list of records, which are in the
// shared log, and later a segment file.
type storedSegment struct {
	journal *journal
	first   uint64
	last    uint64 // Zero until the segment is known to be closed.
	size    int64

	records     []loggedRecord // Ordered by sequence number.
	firstSeenAt time.Time
	// extractedBytes is the total size of the records that filtered reads have decoded.
	extractedBytes int64
	// isOversized is set if a rewrite found that the file would be too large. The records then stay.
	isOversized bool
	// refusedFileBytes is the size of that file if only space was lacking. isOversized then ends once it fits.
	refusedFileBytes int64

	directory *segment.Directory // Nil until the segment has a file.
	// index is that of the file while it is in journalIndex.cachedIndexes, at cacheElement.
	index        *segment.Index
	cacheElement *list.Element

	isDamaged   bool
	scrubNumber int64 // The value of Store.scrubCount when the file was last verified.
	// fileMutex is held while the file is written. It precedes the store's mutex.
	fileMutex task.Mutex
	// pausedBuilder is the work of a background rewrite that waits for admission. A reader can finish it.
	pausedBuilder atomic.Pointer[segment.FileBuilder]

	// outline is nil until it is computed, for which the segment must be complete, and after the eviction of index.
	outline *segment.Outline
	// outlineBytes is the memory of outline while the segment has no file.
	outlineBytes int64
	// unreleased is the coverage from its first unreleased range on. After the eviction of index, it is only that range.
	unreleased []cluster.RangeEpoch
	isRemoved  bool

	// outlineMutex guards outlineBuilder. It follows fileMutex, and precedes the store's mutex.
	outlineMutex task.Mutex
	// outlineBuilder has the first records, until there is an outline.
	outlineBuilder segment.OutlineBuilder
}

// isComplete reports whether the segment is closed, committed and wholly present.
func (s *storedSegment) isComplete() bool {
	return s.directory != nil || (s.last != 0 && s.last <= s.journal.commit && uint64(len(s.records)) == s.last-s.first+1)
}

// isOutlined reports whether the coverage of the segment is known.
func (s *storedSegment) isOutlined() bool { return s.outline != nil || s.directory != nil }

func (s *storedSegment) getSpan() span.Span {
	if s.last == 0 && len(s.records) > 0 {
		return span.Span{First: s.first, Last: s.records[len(s.records)-1].sequence}
	}
	return span.Span{First: s.first, Last: s.last}
}

func (s *storedSegment) searchRecords(sequence uint64) int {
	position, _ := slices.BinarySearchFunc(s.records, sequence, func(r loggedRecord, sequence uint64) int { return cmp.Compare(r.sequence, sequence) })
	return position
}

func (j *journal) searchSegments(first uint64) (int, bool) {
	return slices.BinarySearchFunc(j.segments, first, func(s *storedSegment, first uint64) int { return cmp.Compare(s.first, first) })
}

// findSegment returns the complete segment that contains sequence, or nil.
func (j *journal) findSegment(sequence uint64) *storedSegment {
	position, ok := j.searchSegments(sequence)
	if !ok {
		position--
	}
	if position < 0 || !j.segments[position].isComplete() || j.segments[position].last < sequence {
		return nil
	}
	return j.segments[position]
}

// getMissing returns the committed records that the replica needs from its peers.
func (j *journal) getMissing() span.Set { return j.getMissingThrough(j.commit) }

// countMissing counts the missing records, except those after overdueSequence that are queued for the
// disk. A majority commits, so the slowest of healthy replicas usually has some of those.
func (j *journal) countMissing(overdueSequence uint64) uint64 {
	last := j.commit
	if j.session != nil && j.session.next > last {
		last = min(last, max(j.session.durable, overdueSequence))
	}
	return j.getMissingThrough(last).Count()
}

func (j *journal) getMissingThrough(last uint64) span.Set {
	missing := j.known.Complement(last)
	for _, s := range j.segments {
		if s.isDamaged {
			missing.Add(s.getSpan())
		}
	}
	return missing
}
