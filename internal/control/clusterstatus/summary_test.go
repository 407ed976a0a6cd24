package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestReplayAfterADrainIsAHandoff(t *testing.T) {
	for isDraining, expected := range map[bool]string{true: "handoff", false: "sealed"} {
		state := cluster.NewState(1, 1)
		state.Journals[1] = &cluster.Journal{ID: 1, State: cluster.Sealed, Draining: isDraining}
		state.Journals[2] = &cluster.Journal{ID: 2}
		state.Ranges[0] = &cluster.Range{Owner: 2, Pending: []cluster.Slice{{Journal: 1}}}
		actual := newObservation(state).listTakeovers()
		require.Len(t, actual, 1)
		require.Equal(t, expected, actual[0].State)
	}
}

func TestRangeOfWhichItsOwnerCannotLearnIsUnavailable(t *testing.T) {
	o := observeHealthyCluster()
	o.state.Ranges[0].Revision = 1
	require.Zero(t, o.summarize().Ranges.Unavailable)
	o.nodes[1].ConfigStoreError = "timeout"
	require.Equal(t, 1, o.summarize().Ranges.Unavailable)
}
