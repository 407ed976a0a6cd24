package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestRestoreNoticesARetentionThatOnlyOneReplicaHasEnded(t *testing.T) {
	base := &cluster.State{Generation: 1, Stores: cluster.StoreList{RetainsFlushes: true, RetentionCount: 2}}
	for name, test := range map[string]struct {
		other    *cluster.State
		expected bool
	}{
		"it retains too":        {base, false},
		"it has ended it":       {&cluster.State{Generation: 1, Stores: cluster.StoreList{RetentionCount: 2}}, true},
		"it precedes it":        {&cluster.State{Generation: 1, Stores: cluster.StoreList{RetentionCount: 1}}, false},
		"an earlier generation": {&cluster.State{Stores: cluster.StoreList{RetentionCount: 2}}, false},
	} {
		require.Equal(t, test.expected, hasEndedRetention(base, []candidate{{state: base}, {state: test.other}}), name)
	}
}
