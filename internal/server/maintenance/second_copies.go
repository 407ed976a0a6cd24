package maintenance

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/server/node/flush"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

const secondCopyRetryInterval = 5 * time.Second

// runSecondCopies rewrites the catalogs and the metadata lists from before format version 4,
// which no write may ever replace, until ctx ends. The status reports the ranges that remain.
func (s *Service) runSecondCopies(ctx context.Context, journal *cluster.Journal) {
	// Each handoff in the cluster is a new state, so only the changed records are read.
	var previous *cluster.State
	remaining := map[uint32]bool{}
	recordRemaining := func(state *cluster.State) bool {
		for _, record := range state.ListChangedRanges(previous) {
			delete(remaining, record.Index)
			if record.Owner == journal.ID && tree.LacksSecondCopies(record.Root) {
				remaining[record.Index] = true
			}
		}
		previous = state
		s.Diagnostics.RecordUnmigratedRanges(len(remaining))
		return len(remaining) > 0
	}
	plan := func(*cluster.Journal) (flush.Maintenance, error) {
		return flush.Maintenance{Maintenance: tree.Maintenance{AddsSecondCopies: true}}, nil
	}
	for {
		if _, err := s.ConfigStore.WaitUntil(ctx, recordRemaining); err != nil {
			return
		}
		s.runMaintenance(ctx, plan)
		if recordRemaining(s.ConfigStore.Snapshot()) && !s.Scheduler.Sleep(ctx, secondCopyRetryInterval) {
			return
		}
	}
}
