package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const slowReadTime = 2 * beginSealTimeout

// slowConfigStore needs slowReadTime for a read of the quorum, as with slow disks on all coordinators.
type slowConfigStore struct {
	configStore
	scheduler task.Scheduler
}

func (s slowConfigStore) WaitForQuorum(ctx context.Context) error {
	s.scheduler.Sleep(ctx, slowReadTime)
	return ctx.Err()
}

func TestSlowConfigStoreDropsOnlyTheSealOfANodeThatHasRecovered(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		c.stopFirstCoordinator()
		s := &sealer{
			scheduler: c.scheduler, store: c.store, proposals: newEndProposals(c.scheduler),
			majority: &majorityProbe{scheduler: c.scheduler, store: slowConfigStore{c.store, c.scheduler}},
			groups:   group.Client{Scheduler: c.scheduler, Network: c},
		}
		s.beginSeals(t.Context(), []cluster.Failure{{Journal: 1}, {Journal: 2}})
		for range 3 * slowReadTime / time.Second {
			c.advanceTime(time.Second)
			s.beginSeals(t.Context(), []cluster.Failure{{Journal: 1}})
		}
		require.False(t, c.store.Snapshot().IsOpen(1))
		require.True(t, c.store.Snapshot().IsOpen(2))
	})
}

func TestSealWaitsForNoReadIfTheVotersAnswer(t *testing.T) {
	for _, areVotersReached := range []bool{true, false} {
		runTest(t, func(t taskT, c *testCluster) {
			probe := &majorityProbe{
				scheduler: c.scheduler, store: slowConfigStore{c.store, c.scheduler},
				reachVoters: func(ctx context.Context) bool { return c.scheduler.Sleep(ctx, probeInterval) && areVotersReached },
			}
			probe.prepareCheck(t.Context())
			c.advanceTime(probeInterval)
			decidedAt := c.scheduler.Now()
			require.True(t, probe.waitForMajority(t.Context()))
			require.Equal(t, areVotersReached, c.scheduler.Since(decidedAt) == 0)
		})
	}
}
