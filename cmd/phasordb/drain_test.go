package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestDrainAppliesToEveryRunningNodeOfAName(t *testing.T) {
	for _, isCanceled := range []bool{false, true} {
		state := &cluster.State{Journals: map[cluster.JournalID]*cluster.Journal{}}
		for id, name := range map[cluster.JournalID]string{1: "duplicate", 2: "other", 3: "duplicate"} {
			state.Journals[id] = &cluster.Journal{ID: id, Node: name, State: cluster.Open, Draining: isCanceled}
		}
		steps, err := (&drainCommand{Node: "duplicate", Cancel: isCanceled}).decideNode(state)
		require.NoError(t, err)
		actual := map[cluster.JournalID]bool{}
		for _, step := range steps {
			actual[step.Journal.ID] = step.Journal.Draining
		}
		require.Equal(t, map[cluster.JournalID]bool{1: !isCanceled, 3: !isCanceled}, actual)
	}
}
