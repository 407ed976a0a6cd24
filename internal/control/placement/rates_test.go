package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestOnlySettledRatesMoveRanges(t *testing.T) {
	var tracker RateTracker
	state, now := makeState(2, 8), time.Unix(1000, 0)
	// Each range reports the rate of its node.
	countSources := func(elapsed time.Duration, nodeRates ...float32) int {
		statuses := map[cluster.JournalID]*pb.NodeStatus{1: {}, 2: {}}
		for _, r := range state.Ranges {
			status := statuses[r.Owner]
			status.Ranges, status.PointsPerSecond = append(status.Ranges, r.Index), append(status.PointsPerSecond, nodeRates[r.Owner-1])
		}
		now = now.Add(elapsed)
		return len(tracker.Observe(now, len(state.Ranges), statuses).Rebalance(state))
	}
	require.Zero(t, countSources(0, -1, -1))
	require.Zero(t, countSources(time.Second, 1e5, -1), "one node has its first rates earlier")
	require.Zero(t, countSources(time.Second, 1e5, 1e5))
	require.Zero(t, countSources(time.Minute, 1e5, 1e4), "one node measures the end of the load earlier")
	require.Equal(t, 1, countSources(rateSettleTime, 1e5, 1e4), "the difference lasts")
}
