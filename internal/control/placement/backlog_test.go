package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestStandbyIsUsedWhileTheOtherSitesFallBehind(t *testing.T) {
	f, now := newStandbyFixture(), time.Unix(1e9, 0)
	// observe reports a tenth of the nominal capacity, and returns the time for which no site was the standby.
	observe := func(duration time.Duration, backlogFraction float64) (allSitesTime time.Duration) {
		const rate = NodeCapacity / 10.0
		for end := now.Add(duration); now.Before(end); now = now.Add(time.Second) {
			f.selector.ObserveProducers(now, f.state, map[cluster.JournalID]*pb.NodeStatus{
				1: {RecentPointsPerSecond: new(rate), BacklogPointsPerSecond: 2 * backlogFraction * rate},
				3: {RecentPointsPerSecond: new(rate)},
			})
			if len(f.listStandbys()) == 0 {
				allSitesTime += time.Second
			}
		}
		return allSitesTime
	}
	require.Zero(t, observe(time.Hour, 0.05), "a few producers have slow links")
	require.Zero(t, observe(4*time.Second, 0.5)+observe(time.Minute, 0), "the backlog of a takeover")

	require.Equal(t, time.Hour-backlogTime, observe(time.Hour, 0.1))
	require.InDelta(t, minAllSitesTime, observe(time.Hour, 0), float64(time.Second))
	require.NotZero(t, observe(10*time.Second, 0.1))
	require.InDelta(t, 2*minAllSitesTime, observe(2*maxAllSitesTime, 0), float64(time.Second), "a repetition")
	require.NotZero(t, observe(10*time.Second, 0.1))
	require.InDelta(t, minAllSitesTime, observe(time.Hour, 0), float64(time.Second), "no repetition for a day")

	f.planner.Excluded = map[cluster.JournalID]bool{1: true, 2: true}
	observe(time.Minute, 0.5)
	f.planner.Excluded = nil
	require.Zero(t, observe(time.Minute, 0), "the backlog of a lost site")
}
