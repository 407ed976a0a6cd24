package simulation

import (
	"cmp"
	"math"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
)

// An audit recovers every disk, so it follows only a sample of the
// acknowledgements, and half of the slow ones, which a fault has affected.
const (
	auditProbability = 0.01
	slowCommitTime   = 100 * time.Millisecond
)

// checkFreedSpans compares what a replica has freed with the writes that no root holds.
func (s *simulation) checkFreedSpans(r *replica) {
	freed := map[cluster.JournalID]span.Set{}
	for _, history := range s.ranges {
		for _, write := range history.unflushed {
			if _, ok := freed[write.journal]; !ok {
				freed[write.journal] = listHeldSpans(r.store, write.journal, nil)
			}
			if freed[write.journal].Contains(write.position.Sequence) && s.isReplayed(write) {
				s.fail(checkFree, "%s freed position %v of range %d in journal %v", r.host.name, write.position, write.stream.rangeIndex, write.journal)
			}
		}
	}
}

// listHeldSpans returns what a store has freed of a journal, and what it holds intact of requested.
func listHeldSpans(source *store.Store, id cluster.JournalID, requested span.Set) (held span.Set) {
	for _, fact := range fetchFacts(source, &pb.FetchRequest{Journal: uint64(id), Spans: requested.ToMessages()}) {
		for _, freed := range fact.Freed {
			held.Add(span.FromMessage(freed))
		}
		if fact.Record != nil {
			held.Add(span.Span{First: fact.Record.Sequence, Last: fact.Record.Sequence})
		}
		if fact.SegmentFile != nil {
			if index, err := segment.Verify(fact.SegmentFile); err == nil {
				held.Add(index.Span)
			}
		}
	}
	return held
}

// auditDisks recovers a copy of each disk after a power loss. Each record that
// is acknowledged or within a decided end must be stored or freed on a majority,
// in which a damaged disk counts.
func (s *simulation) auditDisks() {
	s.count("disk audits")
	stores := map[*replicaHost]*store.Store{}
	for _, machine := range s.replicaHosts {
		if !machine.isDamaged {
			disk := machine.disk.Clone()
			disk.Crash(s.random)
			directory, err := disk.Open()
			if err == nil {
				stores[machine], err = store.Open(directory, s.makeStoreConfig(machine.id), s.state)
			}
			if !s.requireNoError(err) {
				return
			}
		}
	}
	for _, journal := range s.state.ListJournals() {
		history := s.journals[journal.ID]
		copyCounts := make([]int, 1+*cmp.Or(history.end, &history.acknowledged))
		for _, machine := range s.groups[journal.Group] {
			held := span.Set{{First: 1, Last: math.MaxUint64}}
			if !machine.isDamaged {
				held = listHeldSpans(stores[machine], journal.ID, held)
			}
			for sequence := range copyCounts {
				if held.Contains(uint64(sequence)) {
					copyCounts[sequence]++
				}
			}
		}
		for sequence, copyCount := range copyCounts {
			if sequence > 0 && copyCount < cluster.Majority(s.settings.groupSize) {
				s.fail(checkDurability, "record %d of journal %v is on %d of %d disks", sequence, journal.ID, copyCount, s.settings.groupSize)
			}
		}
	}
}
