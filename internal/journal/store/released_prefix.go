package store

import (
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/span"
)

// freeReleasedPrefixes takes the freed spans from released, which may be nil, if the disks that had them are lost. It requires the mutex.
func (s *Store) freeReleasedPrefixes(released *cluster.State) {
	var prefixes map[cluster.JournalID]uint64
	for _, j := range s.listJournals() {
		if released == nil || !s.state.IsOpen(j.id) || !s.state.HasLostMajority(j.id) {
			continue
		}
		if prefixes == nil {
			prefixes = released.ComputeReleasedPrefixes()
		}
		if freed, _ := j.freed.Find(1); freed.Last < prefixes[j.id] {
			s.addFreed(j, span.Span{First: 1, Last: prefixes[j.id]})
		}
	}
}
