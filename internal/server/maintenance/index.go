package maintenance

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/server/node/flush"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

// indexCheckInterval also keeps the index from competing with the replays of a takeover.
const indexCheckInterval = 5 * time.Second

// runIndexing adds the index to the trees from before format version 5, until ctx ends.
func (s *Service) runIndexing(ctx context.Context, journal *cluster.Journal) {
	lacksIndex := func(record *cluster.Range) bool { return record.Owner == journal.ID && tree.LacksIndex(record.Root) }
	plan := func(*cluster.Journal) (flush.Maintenance, error) {
		return flush.Maintenance{Maintenance: tree.Maintenance{AddsIndex: true}}, nil
	}
	for s.Scheduler.Sleep(ctx, indexCheckInterval) {
		if state := s.ConfigStore.Snapshot(); state.Permits(cluster.FormatVersion5) && slices.ContainsFunc(state.Ranges, lacksIndex) {
			s.runMaintenance(ctx, plan)
		}
	}
}
