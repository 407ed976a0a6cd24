package tree

import (
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// streamLog holds the undo records of one stream, oldest first.
type streamLog []*treeformat.UndoRecord

// groupByStream returns pointers into pages.
func groupByStream(pages ...treeformat.UndoPage) map[series.StreamID]streamLog {
	logs := map[series.StreamID]streamLog{}
	for _, page := range pages {
		for index := range page {
			id := page[index].Stream.ID
			logs[id] = append(logs[id], &page[index])
		}
	}
	return logs
}

// countExpired returns the number of leading records that can be removed at cutoff. Only a prefix
// expires, because an undo must know all later deletions.
func (l streamLog) countExpired(cutoff int64) int {
	expiredCount := slices.IndexFunc(l, func(record *treeformat.UndoRecord) bool { return record.GetTime() >= cutoff })
	if expiredCount < 0 {
		return len(l)
	}
	isExpired := map[series.DeletionID]bool{}
	for index, record := range l {
		for _, deletion := range record.Deletions {
			if index < expiredCount {
				isExpired[deletion.ID] = true
			} else if isExpired[deletion.ID] {
				return 0 // This is a retry, whose undo needs the points that the first attempt removed.
			}
		}
	}
	return expiredCount
}

// streamUndo indexes the log of a stream for the undo of some of its deletions.
type streamUndo struct {
	log       streamLog
	requested DeletionSet
	// undoing has the requested deletions that are not yet undone, and effective those that stay
	// in effect. The priority of a deletion is the index of its record.
	undoing, effective treeread.DeletionSet
	// lastStreamDeletion is the index of the last record whose deletion of the whole stream stays in effect, or 0.
	lastStreamDeletion int
	// recordIndexes is keyed by UndoRecord.deltas, which identifies a record in every root.
	recordIndexes map[treeformat.Pointer]int
}

func newStreamUndo(log streamLog, requested DeletionSet) *streamUndo {
	s := &streamUndo{log: log, requested: requested, recordIndexes: map[treeformat.Pointer]int{}}
	var undoing, effective []treeread.Deletion
	for recordIndex, record := range log {
		s.recordIndexes[record.Deltas] = recordIndex
		for index, logged := range record.Deletions {
			switch {
			case logged.IsUndone:
			case s.isOmitted(record, index):
				undoing = append(undoing, treeread.Deletion{Interval: logged.Interval, Priority: recordIndex})
			default:
				effective = append(effective, treeread.Deletion{Interval: logged.Interval, Priority: recordIndex})
				if logged.DeletesStream {
					s.lastStreamDeletion = recordIndex
				}
			}
		}
	}
	s.undoing, s.effective = treeread.NewDeletionSet(undoing), treeread.NewDeletionSet(effective)
	return s
}

// isOmitted reports whether a deletion of record has no effect after the undo.
func (s *streamUndo) isOmitted(record *treeformat.UndoRecord, deletionIndex int) bool {
	logged := &record.Deletions[deletionIndex]
	return logged.IsUndone || s.requested[DeletionKey{record.Stream.ID, logged.ID}]
}

// listRestoredIntervals returns, in time order, the disjoint intervals in which the undo needs the points of a record.
// That includes what an earlier undo has left out, because a requested deletion covered it.
func (s *streamUndo) listRestoredIntervals(recordIndex int) []series.Interval {
	record := s.log[recordIndex]
	var needed []series.Interval
	for _, interval := range s.listOmittedIntervals(record) {
		needed = s.undoing.AppendCovered(needed, interval, recordIndex)
	}
	excluded := slices.Concat(intervalset.Invert(needed), record.Erased)
	for _, interval := range needed {
		excluded = s.effective.AppendCovered(excluded, interval, recordIndex+1)
	}
	return intervalset.Invert(intervalset.Merge(excluded))
}

// listOmittedIntervals returns those of the omitted deletions of record, merged.
func (s *streamUndo) listOmittedIntervals(record *treeformat.UndoRecord) []series.Interval {
	var omitted []series.Interval
	for index, logged := range record.Deletions {
		if s.isOmitted(record, index) {
			omitted = append(omitted, logged.Interval)
		}
	}
	return intervalset.Merge(omitted)
}

// hasWithheldPoints reports whether a deletion that stays in effect may cover points of an omitted one.
func (s *streamUndo) hasWithheldPoints(recordIndex, deletionIndex int) bool {
	record := s.log[recordIndex]
	return s.isOmitted(record, deletionIndex) &&
		len(s.effective.AppendCovered(nil, record.Deletions[deletionIndex].Interval, recordIndex)) > 0
}
