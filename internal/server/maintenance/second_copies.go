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
	recordRemaining := func(state *cluster.State) bool {
		rangeCount := 0
		for _, record := range state.Ranges {
			if record.Owner == journal.ID && tree.LacksSecondCopies(record.Root) {
				rangeCount++
			}
		}
		s.Diagnostics.RecordUnmigratedRanges(rangeCount)
		return rangeCount > 0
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
