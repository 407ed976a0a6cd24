package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestRestoredRangesReturnToTheirNodesAndWaitBrieflyForAnAbsentOne(t *testing.T) {
	const placeholder, newJournalA, newJournalB = 9, 12, 11
	state := cluster.NewState(1, 4)
	for id, node := range map[cluster.JournalID]string{1: "a", 2: "b", 3: "absent", placeholder: cluster.RestoreNodeName} {
		state.Journals[id] = &cluster.Journal{ID: id, Node: node, State: cluster.Sealed}
	}
	for id, node := range map[cluster.JournalID]string{newJournalA: "a", newJournalB: "b"} {
		state.Journals[id] = &cluster.Journal{ID: id, Node: node, State: cluster.Open}
	}
	for index, formerOwner := range []cluster.JournalID{1, 1, 2, 3} {
		state.Ranges[index] = state.Ranges[index].Transfer(formerOwner, 0).Transfer(placeholder, 5)
	}
	planOwners := func(waited time.Duration) map[uint32]cluster.JournalID {
		owners := map[uint32]cluster.JournalID{}
		for _, step := range (Planner{}).Reassign(state, waited) {
			owners[step.Range.Index] = step.Range.Owner
		}
		return owners
	}
	expected := map[uint32]cluster.JournalID{0: newJournalA, 1: newJournalA, 2: newJournalB}
	require.Equal(t, expected, planOwners(0))
	expected[3] = newJournalB
	require.Equal(t, expected, planOwners(limitDoublingInterval))
}
