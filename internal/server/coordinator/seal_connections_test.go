package coordinator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/transport"
)

// OpenConnections implements peer.ConnectionPool.
func (c *testCluster) OpenConnections(_ context.Context, connectionCount int, _ func(context.Context)) {
	c.openedConnectionCounts = append(c.openedConnectionCounts, connectionCount)
}

func TestCoordinatorRenewsAConnectionToEachReplicaForHalfOfTheJournals(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		require.Equal(t, []int{2, 2, 2}, c.openedConnectionCounts)
		c.addNode(4)
		c.advanceTime(sealConnectionCheckInterval)
		require.Equal(t, []int{3, 3, 3}, c.openedConnectionCounts[testGroupSize:])
		c.advanceTime(transport.RenewalInterval + sealConnectionCheckInterval)
		require.Equal(t, []int{3, 3, 3}, c.openedConnectionCounts[2*testGroupSize:])
	})
}
