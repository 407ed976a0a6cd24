package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// The collector can already see a newer root, while the response to that commit is on its way to the node.
func TestPinsIncludeTheRootThatTheNextQueryReads(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		f.connectProducer(1, 1).writePoint(1)
		require.NoError(t, <-f.startFlush())
		pins, err := f.node.GetPins(t.Context(), &pb.GetPinsRequest{Journal: uint64(f.journalID)})
		require.NoError(t, err)

		states, release, err := f.node.SnapshotStreams(t.Context(), []series.StreamID{testStream.ID})
		require.NoError(t, err)
		defer release()
		require.NotEmpty(t, states[0].Root)
		require.Contains(t, pins.Roots, states[0].Root)
	})
}
