package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestRecoveryOfASite(t *testing.T) {
	replica := &cluster.Replica{ID: cluster.ReplicaID{Group: "g"}, GroupSize: 1, Location: "d/rack/replica"}
	for name, test := range map[string]struct {
		report       *pb.WatchWritersResponse
		excludedTime time.Duration
		expected     time.Duration
	}{
		"healthy":           {&pb.WatchWritersResponse{}, 0, siteSettleTime},
		"late node":         {&pb.WatchWritersResponse{}, time.Minute, time.Minute + siteSettleTime},
		"repairing replica": {&pb.WatchWritersResponse{IsRepairing: true}, 0, maxCatchUpTime},
		"silent replica":    {nil, 0, maxCatchUpTime},
	} {
		t.Run(name, func(t *testing.T) {
			var tracker RecoveryTracker
			f := newStandbyFixture()
			addNode(f.state)
			f.state.Journals[7].Location, f.state.Replicas[replica.ID] = "d/rack/node", replica
			reports := map[cluster.ReplicaID]*pb.WatchWritersResponse{replica.ID: test.report}
			var elapsed time.Duration
			for ; elapsed < time.Hour; elapsed += time.Second {
				f.planner.Excluded = map[cluster.JournalID]bool{7: elapsed < test.excludedTime}
				f.planner.RecoveringSites = tracker.FindRecovering(time.Unix(1000, 0).Add(elapsed), f.state, f.planner, reports)
				if len(f.planner.Rebalance(f.state)) > 0 {
					break
				}
			}
			require.Equal(t, test.expected, elapsed)
		})
	}
	t.Run("a takeover does not wait", func(t *testing.T) {
		f := newStandbyFixture()
		f.planner.RecoveringSites = map[cluster.Location]bool{"b": true, "c": true}
		f.state.Journals[1].State, f.state.Journals[2].State = cluster.Sealed, cluster.Sealed
		require.Len(t, f.planner.Reassign(f.state, 0), 8)
	})
}
