package placement

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestPlanGroupChange(t *testing.T) {
	for name, test := range map[string]struct {
		groups              string // The group of each node.
		draining, unhealthy string
		expected            string // The source and the target group.
	}{
		"an empty group fills":            {groups: "aabbb", expected: "bc"},
		"a small imbalance stays":         {groups: "aaaaaabbbbbcccc"},
		"one node cannot spread":          {groups: "a"},
		"an unhealthy group is no target": {groups: "aaabbb", unhealthy: "c"},
		"a draining group empties":        {groups: "abbc", draining: "a", expected: "ac"},
		"no target is left":               {groups: "ab", draining: "a", unhealthy: "bc"},
	} {
		state := cluster.NewState(1, 1)
		for _, group := range []string{"a", "b", "c"} {
			id := cluster.ReplicaID{Group: group}
			state.Replicas[id] = &cluster.Replica{ID: id, GroupSize: 1, Draining: group == test.draining}
		}
		for index, group := range test.groups {
			id := cluster.JournalID(index + 1)
			state.Journals[id] = &cluster.Journal{ID: id, Group: string(group)}
		}
		var actual string
		isHealthy := func(group string) bool { return !strings.Contains(test.unhealthy, group) }
		if source, target := PlanGroupChange(state, func(cluster.JournalID) bool { return true }, isHealthy); source != nil {
			actual = source.Group + target
		}
		if actual != test.expected {
			t.Errorf("%s: the change is %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestGroupsBecomeEvenInEachSite(t *testing.T) {
	state, initialCounts := cluster.NewState(1, 1), map[cluster.Location][]int{"north": {10, 2, 10, 10}, "south": {6, 14, 6, 6}}
	for site, counts := range initialCounts {
		for index, count := range counts {
			replica := cluster.ReplicaID{Group: string(rune('a' + index))}
			state.Replicas[replica] = &cluster.Replica{ID: replica, GroupSize: 1}
			for range count {
				id := cluster.JournalID(len(state.Journals) + 1)
				state.Journals[id] = &cluster.Journal{ID: id, Group: replica.Group, Location: site + "/rack/host"}
			}
		}
	}
	for moveCount := 0; ; moveCount++ {
		source, target := PlanGroupChange(state, func(cluster.JournalID) bool { return true }, func(string) bool { return true })
		if source == nil {
			break
		}
		require.Less(t, moveCount, 12)
		source.Group = target
	}
	counts := map[string]int{}
	for _, journal := range state.Journals {
		counts[string(journal.Location.GetSite())+journal.Group]++
	}
	for key, count := range counts {
		require.InDelta(t, 8, count, 2, key)
		require.Less(t, count, 10, key)
	}
}
