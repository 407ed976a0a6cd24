package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/formernames"
)

func TestChangeOfGroupDoesNotCountAsADrain(t *testing.T) {
	n := &Node{config: Config{Name: "a", Address: "host:1"}}
	state := cluster.NewState(1, 1)
	state.Settings.FormerNames = formernames.None
	state.Journals[7] = &cluster.Journal{ID: 7, Node: "a", Address: "host:1", Draining: true}
	require.Equal(t, membership{journal: 7, isDraining: true}, n.findMembership(state))
	n.supersededJournal.Store(7)
	require.Equal(t, membership{journal: 7}, n.findMembership(state))
}
