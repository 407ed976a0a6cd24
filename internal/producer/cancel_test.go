package producer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

func TestCanceledWriteIsNotSentToTheNextOwner(t *testing.T) {
	f := newFixture(t, Config{}, 1)
	layout := f.newLayout(0)
	f.submitFrame(layout, 10)
	canceled := f.submitFrame(layout, 20)
	f.submitFrame(layout, 30)
	f.requirePoints(f.completeHandshake("a"), point{0, 1, 10}, point{0, 1, 20}, point{0, 1, 30})
	f.queue.Cancel(f.now, canceled)
	f.moveRange(0, "b")
	f.requirePoints(f.completeHandshake("b"), point{0, 2, 10}, point{0, 2, 30})
	require.True(t, f.isComplete[canceled])
	require.True(t, series.AsError(canceled.Err()).MayBeStored)
}

func TestCancellationClosesAStalledConnectionAndContinuesItsCount(t *testing.T) {
	f := newFixture(t, Config{}, 2)
	accepted, canceled := f.submitFrame(f.newLayout(0), 10), f.submitFrame(f.newLayout(1), 20)
	stalled := f.completeHandshake("a")
	f.requirePoints(stalled, point{0, 1, 10}, point{1, 1, 21})
	f.now = f.now.Add(2 * StaleRouteTimeout)
	f.queue.Cancel(f.now, canceled)
	f.executeActions()
	require.True(t, stalled.isClosed)

	next := f.getConnection("a")
	f.deliverResponse(next, &pb.WriteResponse{DurableCount: 1, AcceptedCount: new(uint64(1))})
	f.requirePoints(next)
	require.True(t, f.isComplete[accepted] && f.isComplete[canceled])
	require.NoError(t, accepted.Err())
	require.Error(t, canceled.Err())
	require.Zero(t, f.queue.GetBufferedBytes())
}
