package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestSiteNodesOmitALostSite(t *testing.T) {
	makeState := func(locations ...cluster.Location) *cluster.State {
		state := cluster.NewState(1, 1)
		for index, location := range locations {
			id := cluster.JournalID(index + 1)
			state.Journals[id] = &cluster.Journal{ID: id, State: cluster.Open, Address: string(location), Location: location}
		}
		return state
	}
	var selector siteNodeSelector
	require.Empty(t, selector.selectChanged(makeState("a/rack/host")))
	require.Len(t, selector.selectChanged(makeState("a/rack/host", "b/rack/host")), 2)
	require.Len(t, selector.selectChanged(makeState("a/rack/host")), 1)
	require.Empty(t, selector.selectChanged(makeState("a/rack/host")))
}
