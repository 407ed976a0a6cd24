package replay

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

// The backlog of the clients grows with the size of a takeover. See journal/decisions/large-takeovers.md.
const (
	minStartDelay      = 40 * time.Millisecond
	maxStartDelay      = 400 * time.Millisecond
	startDelayPerRange = 400 * time.Microsecond
	// maxBacklogWait keeps continual transfers from postponing the replay for ever.
	maxBacklogWait = 2 * time.Second
)

// waitForBacklog leaves the processors and disks to the writes that waited for the takeover. The hosts of a
// rack are taken over one after another, so the delay counts from the last transfer of any range.
func (r *Replayer) waitForBacklog(ctx context.Context) {
	previous := r.config.GetState()
	var quietTime time.Duration
	for range maxBacklogWait / minStartDelay {
		r.config.Scheduler.Sleep(ctx, minStartDelay)
		state := r.config.GetState()
		quietTime += minStartDelay
		if len(state.ListTransferredRanges(previous)) > 0 {
			quietTime = 0
		}
		if quietTime >= getStartDelay(state) || ctx.Err() != nil {
			return
		}
		previous = state
	}
}

// getStartDelay counts the ranges of all nodes that are pending, or are about to be.
func getStartDelay(state *cluster.State) time.Duration {
	const maxCount = int((maxStartDelay - minStartDelay) / startDelayPerRange)
	return minStartDelay + time.Duration(state.CountUnreadyRanges(maxCount))*startDelayPerRange
}
