package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestOutageOfAJournalGroupIsNoCutOff(t *testing.T) {
	state := cluster.NewState(1, 1)
	require.False(t, detectCutOff(state, nil, nil), "no node runs")
	state.Journals[1] = &cluster.Journal{ID: 1, Group: "g"}
	isUnreachable := map[string]bool{"g": true}
	require.False(t, detectCutOff(state, nodeStatuses{1: {WriteStallMs: 1000}}, isUnreachable))
	require.True(t, detectCutOff(state, nodeStatuses{1: {}}, isUnreachable))
}
