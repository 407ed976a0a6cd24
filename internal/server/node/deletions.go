package node

import (
	"context"

	"github.com/phasordb/phasordb/internal/server/node/ingest"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// checkDeletions is an ingest.CheckDeletionsFunc.
func (n *Node) checkDeletions(ctx context.Context, deletions []ingest.Deletion, latestTime int64) []error {
	const maxConcurrentChecks = 32
	results, bounds := make([]error, len(deletions)), make([][]int64, len(deletions))
	var checked []int
	for index, deletion := range deletions {
		if bounds[index] = n.maintenance.ListCheckedBounds(deletion.Interval, latestTime); len(bounds[index]) > 0 {
			checked, results[index] = append(checked, index), context.DeadlineExceeded // The check may never start.
		}
	}
	_ = n.scheduler.ForEach(ctx, len(checked), maxConcurrentChecks, func(ctx context.Context, position int) error { // results has the errors.
		deletion, release := deletions[checked[position]], func() {}
		defer func() { release() }()
		results[checked[position]] = n.maintenance.CheckDeletion(ctx, deletion.ID, bounds[checked[position]], latestTime, func() (*tree.Reader, error) {
			states, releaseStates, err := n.SnapshotStreams(ctx, []series.StreamID{deletion.ID})
			if err != nil {
				return nil, err
			}
			release = releaseStates
			return n.trees.OpenStream(ctx, states[0], deletion.ID)
		})
		return nil
	})
	return results
}
