package node

import (
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/server/node/flush"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

const secondCopyRetryInterval = 5 * time.Second

// runSecondCopies rewrites the catalogs and the metadata lists from before format version 4,
// which no write may ever replace, until inc ends. The status reports the ranges that remain.
func (n *Node) runSecondCopies(inc *incarnation) {
	recordRemaining := func(state *cluster.State) bool {
		rangeCount := 0
		for _, record := range state.Ranges {
			if record.Owner == inc.journal.ID && tree.LacksSecondCopies(record.Root) {
				rangeCount++
			}
		}
		n.diagnostics.RecordUnmigratedRanges(rangeCount)
		return rangeCount > 0
	}
	plan := func(*cluster.Journal) (flush.Maintenance, error) {
		return flush.Maintenance{Maintenance: tree.Maintenance{AddsSecondCopies: true}}, nil
	}
	for {
		if _, err := n.configStore.WaitUntil(inc.ctx, recordRemaining); err != nil {
			return
		}
		n.runMaintenance(inc.ctx, plan)
		if recordRemaining(n.configStore.Snapshot()) && !n.scheduler.Sleep(inc.ctx, secondCopyRetryInterval) {
			return
		}
	}
}
