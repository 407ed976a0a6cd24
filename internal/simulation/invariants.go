package simulation

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

// The names of the checks.
const (
	checkDurability   = "a committed record is durable on a majority"
	checkEnd          = "the end of a journal or a slice includes every acknowledged write"
	checkJournalState = "a journal only advances, and its end never changes"
	checkTransfer     = "a range moves only to an open journal, with its slices"
	checkFlush        = "only an open owner flushes, and the flushed position never decreases"
	checkRoot         = "a root holds exactly the mutations up to its position"
	checkFree         = "only released records are freed"
	checkQueryResult  = "a query returns every acknowledged write"
	checkUniquePoints = "a timestamp appears once"
	checkProgress     = "writes and queries resume after the faults"
	checkReclamation  = "released space is reclaimed"
	checkNoError      = "only injected errors occur"
	checkNoPanic      = "no code panics"
)

// journaledWrite is one attempt of an operation that a node put into its journal.
type journaledWrite struct {
	journal        cluster.JournalID
	stream         *stream
	operation      *operation
	position       cluster.Position
	appendedAt     time.Duration
	isAcknowledged bool
}

// journalHistory is what really happened to a journal. No server sees it.
type journalHistory struct {
	writer       *host
	wasCreated   bool
	acknowledged uint64 // The highest sequence number of an acknowledged write.
	// end is the decided end, and proposedEnd that of the latest sealer.
	end, proposedEnd *uint64
}

// rangeHistory is what really happened to a range.
type rangeHistory struct {
	owners []cluster.JournalID
	// ends has the end of the slice of each past epoch.
	ends map[uint64]uint64
	// unflushed holds the writes after the flushed position.
	unflushed []*journaledWrite
	flushed   []content
}

// isReplayed reports whether a write is within the slice of its epoch, as far as that is decided.
func (s *simulation) isReplayed(write *journaledWrite) bool {
	sliceEnd, hasSliceEnd := s.ranges[write.stream.rangeIndex].ends[write.position.Epoch]
	journalEnd := cmp.Or(s.journals[write.journal].end, new(uint64(math.MaxUint64)))
	return write.position.Sequence <= *journalEnd && (!hasSliceEnd || write.position.Sequence <= sliceEnd)
}

func (s *simulation) recordPositions(writes []*journaledWrite, sequence uint64) {
	for _, write := range writes {
		write.position.Sequence = sequence
		history := s.ranges[write.stream.rangeIndex]
		history.unflushed = append(history.unflushed, write)
	}
}

func (s *simulation) recordProposal(id cluster.JournalID, end uint64) {
	history := s.journals[id]
	if history.proposedEnd != nil && *history.proposedEnd != end {
		s.count("competing sealers with different ends")
	}
	history.proposedEnd = &end
}

func (s *simulation) checkAcknowledgement(write *journaledWrite) {
	history := s.journals[write.journal]
	write.isAcknowledged, history.acknowledged = true, write.position.Sequence
	if !s.isReplayed(write) {
		s.fail(checkEnd, "journal %v acknowledged position %v of range %d past its end", write.journal, write.position, write.stream.rangeIndex)
	}
	if s.drawChance(auditProbability) || (s.now-write.appendedAt > slowCommitTime && s.drawChance(0.5)) {
		s.auditDisks()
	}
}

// checkTransition checks one transaction of the config store.
func (s *simulation) checkTransition(previous, next *cluster.State) {
	for _, journal := range next.ListJournals() {
		if journal.Revision == next.Revision {
			s.checkJournalChange(previous.Journals[journal.ID], journal)
		}
	}
	for index, r := range next.Ranges {
		if before := previous.Ranges[index]; r.Epoch != before.Epoch {
			s.checkRangeTransfer(previous, before, r)
		} else if r != before {
			s.checkRangeFlush(previous, before, r)
		}
		if (r.Owner != 0 && next.Journals[r.Owner] == nil) ||
			slices.ContainsFunc(r.Pending, func(slice cluster.Slice) bool { return next.Journals[slice.Journal] == nil }) {
			s.fail(checkFree, "range %+v refers to a deleted journal", *r)
		}
	}
}

func (s *simulation) checkJournalChange(before, after *cluster.Journal) {
	s.log("journal %+v", *after)
	history := s.journals[after.ID]
	if (before == nil && history.wasCreated) || (before != nil && after.State < before.State) || (history.end != nil && *history.end != after.End) {
		s.fail(checkJournalState, "journal changed from %+v to %+v", before, *after)
	}
	if history.wasCreated = true; after.State != cluster.Sealed || history.end != nil {
		return
	}
	s.count("sealed journals")
	if history.end = &after.End; after.End < history.acknowledged {
		s.fail(checkEnd, "journal %v ends at %d, but record %d was acknowledged", after.ID, after.End, history.acknowledged)
	}
	if s.drawChance(0.2) {
		s.auditDisks()
	}
}

func (s *simulation) checkRangeTransfer(state *cluster.State, before, after *cluster.Range) {
	s.log("range %+v", *after)
	history := s.ranges[after.Index]
	history.owners = append(history.owners, after.Owner)
	if after.Epoch != before.Epoch+1 || !state.IsOpen(after.Owner) || !bytes.Equal(before.Root, after.Root) {
		s.fail(checkTransfer, "range changed from %+v to %+v", *before, *after)
	}
	if before.Owner == 0 {
		return
	}
	source := state.Journals[before.Owner]
	if len(after.Pending) != len(before.Pending)+1 || after.Flushed != before.Flushed || source.State == cluster.Sealing {
		s.fail(checkTransfer, "range of a journal in state %v changed from %+v to %+v", source.State, *before, *after)
		return
	}
	history.ends[before.Epoch] = after.Pending[len(before.Pending)].End
	if source.State == cluster.Open {
		s.count("range handoffs")
	} else {
		s.count("range takeovers")
	}
	if len(before.Pending) > 0 {
		s.count("range transfers during a replay")
	}
	for _, write := range history.unflushed {
		if write.isAcknowledged && !s.isReplayed(write) {
			s.fail(checkEnd, "range %+v omits the acknowledged position %v", *after, write.position)
		}
	}
}

func (s *simulation) checkRangeFlush(state *cluster.State, before, after *cluster.Range) {
	s.log("range %+v", *after)
	s.count("range flushes")
	if after.Flushed.Before(before.Flushed) || after.Owner != before.Owner || !state.IsOpen(after.Owner) ||
		after.Flushed.Epoch+uint64(len(after.Pending)) != after.Epoch {
		s.fail(checkFlush, "range changed from %+v to %+v", *before, *after)
	}
	if len(after.Pending) > 0 && len(after.Pending) == len(before.Pending) {
		s.count("partial replay steps")
	}
	history := s.ranges[after.Index]
	// A fenced node can journal after its successor, so the order of arrival is not that of the positions.
	slices.SortStableFunc(history.unflushed, func(a, b *journaledWrite) int { return cmp.Compare(a.position.Epoch, b.position.Epoch) })
	for ; len(history.unflushed) > 0 && !after.Flushed.Before(history.unflushed[0].position); history.unflushed = history.unflushed[1:] {
		if write := history.unflushed[0]; s.isReplayed(write) {
			history.flushed[write.stream.index] = write.operation.apply(history.flushed[write.stream.index])
		}
	}
	for index, actual := range s.getRoot(after.Root) {
		if expected := history.flushed[index]; actual != expected {
			s.fail(checkRoot, "range %+v has %v in stream %d, expected %v", *after, actual, index, expected)
		}
	}
}
