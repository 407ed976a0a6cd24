package ingest

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/series"
)

// ownedRange is one epoch of a range on this node.
type ownedRange struct {
	cluster.RangeEpoch
	// acquiredRevision is the config store revision of the transfer to this node.
	acquiredRevision int64
	// buffer stops being served only with the Sequencer's mutex held.
	buffer *writebuffer.Range
	marks  rangeMarks

	// The Sequencer's mutex guards these fields.
	isDescribed    map[series.StreamID]bool
	hasListedNames bool
	load           loadMeter
}

// ApplyChanges starts to serve the changed ranges that were assigned to the journal, and
// drops those that it has handed off. A range accepts writes before its replay.
func (s *Sequencer) ApplyChanges(changed []*cluster.Range, revision int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previousVersion, previousCount := s.version, len(s.ranges)
	for _, record := range changed {
		if owned := s.ranges[record.Index]; owned != nil && owned.Epoch != record.Epoch {
			s.version++
			s.config.Buffers.Remove(owned.buffer)
			delete(s.ranges, record.Index)
		}
		if record.Owner == s.config.JournalID && s.ranges[record.Index] == nil {
			key := cluster.RangeEpoch{Range: record.Index, Epoch: record.Epoch}
			buffer := s.config.Buffers.Add(key)
			s.ranges[record.Index] = &ownedRange{
				RangeEpoch: key, acquiredRevision: record.Revision, buffer: buffer, isDescribed: map[series.StreamID]bool{},
				marks: s.makeRangeMarks(record),
			}
		}
	}
	if s.version != previousVersion || len(s.ranges) != previousCount {
		s.marks.countCachedMarks(s.ranges)
	}
	s.revision = revision
	s.rangesChanged.Notify()
}

// StopServing refuses all further writes and queries of the ranges of moves. It returns
// the moves whose ranges were served. Their writes precede whatever is journaled next.
func (s *Sequencer) StopServing(moves []cluster.Move) (stopped []cluster.Move) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.version++
	for _, move := range moves {
		owned := s.ranges[move.Range]
		if owned == nil || owned.Epoch != move.Epoch {
			continue
		}
		wasServed := owned.buffer.StopServing()
		if wasServed {
			stopped = append(stopped, move)
		}
	}
	return stopped
}

// WaitForRevision returns when ApplyChanges has reached revision, or ctx ends.
func (s *Sequencer) WaitForRevision(ctx context.Context, revision int64) {
	s.waitForRanges(ctx, func() bool { return s.revision >= revision })
}

// waitForRanges calls isSettled, with the mutex held, after each change of the
// served ranges, until it returns true, ctx ends or the journal is closed.
func (s *Sequencer) waitForRanges(ctx context.Context, isSettled func() bool) {
	for {
		changed := s.watchRanges(isSettled)
		if changed == nil || ctx.Err() != nil || s.config.JournalContext.Err() != nil {
			return
		}
		s.config.Scheduler.Select(task.Channels{changed, ctx.Done(), s.config.JournalContext.Done()})
	}
}

// watchRanges returns nil if isSettled returns true, and otherwise a channel that the next change closes.
func (s *Sequencer) watchRanges(isSettled func() bool) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isSettled() {
		return nil
	}
	return s.rangesChanged.Next()
}

// FindBuffers returns the buffers of the distinct ranges in indexes, in the order of their indexes.
func (s *Sequencer) FindBuffers(indexes []uint32) ([]*writebuffer.Range, error) {
	distinct := slices.Compact(slices.Sorted(slices.Values(indexes)))
	buffers := make([]*writebuffer.Range, len(distinct))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for position, index := range distinct {
		owned := s.ranges[index]
		if owned == nil {
			return nil, writebuffer.NewNotServedError(index)
		}
		buffers[position] = owned.buffer
	}
	return buffers, nil
}

// ForgetStreams follows the eviction of streams from the buffers of a range,
// which bounds isDescribed. Describing a stream again is harmless.
func (s *Sequencer) ForgetStreams(rangeIndex uint32, ids []series.StreamID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if owned := s.ranges[rangeIndex]; owned != nil {
		for _, id := range ids {
			delete(owned.isDescribed, id)
		}
	}
}
