package store

import (
	"context"

	"github.com/phasordb/phasordb/internal/cluster"
)

// CountOutlinedRecords returns the number of records in the unfinished outline of the first segment of a journal.
func (s *Store) CountOutlinedRecords(id cluster.JournalID) int {
	return s.journals[id].segments[0].outlineBuilder.CountRecords()
}

// TakeQueryTokens acts as many queries that never end.
func (s *Store) TakeQueryTokens() {
	for range maxSmallResults {
		s.filterTokens.results.small.AcquireUnlessDone(context.Background())
	}
}
