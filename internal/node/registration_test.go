package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/server"
)

func TestChangeOfGroupDoesNotCountAsADrain(t *testing.T) {
	n := &node{Environment: &server.Environment{Address: "host:1"}, config: Config{Name: "a"}}
	state := cluster.NewState(1, 1)
	state.Journals[7] = &cluster.Journal{ID: 7, Node: "a", Address: "host:1", Draining: true}
	require.Equal(t, membership{journal: 7, isDraining: true}, n.findMembership(state))
	n.supersededJournal.Store(7)
	require.Equal(t, membership{journal: 7}, n.findMembership(state))
}
