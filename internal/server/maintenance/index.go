package maintenance

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/server/node/flush"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

const (
	// indexCheckInterval also keeps the index from competing with the replays of a takeover.
	indexCheckInterval = 5 * time.Second
	// indexRetryInterval follows a pass without progress, which damage would otherwise repeat with all of its reads.
	indexRetryInterval = 5 * time.Minute
)

// runIndexing adds the index to the trees from before format version 5, until ctx ends.
func (s *Service) runIndexing(ctx context.Context, journal *cluster.Journal) {
	listUnindexedRoots := func() (roots [][]byte) {
		state := s.ConfigStore.Snapshot()
		for _, record := range state.Ranges {
			if record.Owner == journal.ID && len(record.Pending) == 0 && tree.LacksIndex(record.Root) && state.Permits(cluster.FormatVersion5) {
				roots = append(roots, record.Root)
			}
		}
		return roots
	}
	plan := func(*cluster.Journal) (flush.Maintenance, error) {
		return flush.Maintenance{Maintenance: tree.Maintenance{AddsIndex: true}}, nil
	}
	for delay := indexCheckInterval; s.Scheduler.Sleep(ctx, delay); {
		delay = indexCheckInterval
		if roots := listUnindexedRoots(); len(roots) > 0 {
			if s.runMaintenance(ctx, plan); slices.EqualFunc(roots, listUnindexedRoots(), bytes.Equal) {
				delay = indexRetryInterval
			}
		}
	}
}
