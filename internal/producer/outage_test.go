package producer

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
)

func TestLinksTakeTurnsInAnOutageUntilARouteChangesOrOneRecovers(t *testing.T) {
	const nodeCount = 16
	f := newFixture(t, Config{}, nodeCount)
	for index := range nodeCount {
		f.moveRange(index, fmt.Sprint(index))
		f.submitFrame(f.newLayout(index), 0)
	}
	for index := range nodeCount {
		f.breakConnection(f.getConnection(fmt.Sprint(index)))
	}
	isWaiting := func(address string) bool { return f.getConnection(address).session.StartAt.After(f.now) }
	require.False(t, isWaiting("7"), "half of the nodes had failed")
	require.Equal(t, outageReconnectInterval, f.getConnection("15").session.StartAt.Sub(f.getConnection("14").session.StartAt))

	acknowledgeWrite := func(address string) {
		c := f.completeHandshake(address)
		require.NotNil(t, f.takeMessage(c))
		f.deliverResponse(c, &pb.WriteResponse{DurableCount: 1})
	}
	f.moveRange(15, "15")
	require.False(t, isWaiting("15"))
	acknowledgeWrite("15")
	require.True(t, isWaiting("14"))

	acknowledgeWrite("8")
	require.False(t, isWaiting("14"))
}
