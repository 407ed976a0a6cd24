package placement

import (
	"strings"
	"testing"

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
