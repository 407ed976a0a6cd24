package lineage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHistoryCompare(t *testing.T) {
	base := History{ClusterID: 1, Generation: 1, GenerationID: 5, Promotions: Promotions{7}}
	for name, test := range map[string]struct {
		other             History
		expected, inverse Relation
	}{
		"same":                          {base, Same, Same},
		"later promotion":               {History{1, 1, 5, Promotions{7, 8}}, Ancestor, Descendant},
		"later generation":              {History{1, 2, 6, Promotions{7}}, Ancestor, Descendant},
		"both later":                    {History{1, 2, 6, Promotions{7, 8}}, Ancestor, Descendant},
		"restore without the promotion": {History{1, 2, 6, nil}, Diverged, Diverged},
		"another restore":               {History{1, 1, 6, Promotions{7}}, Diverged, Diverged},
		"another promotion":             {History{1, 1, 5, Promotions{8}}, Diverged, Diverged},
		"another cluster":               {History{2, 2, 6, Promotions{7}}, Unknown, Unknown},
		"unknown":                       {History{}, Unknown, Unknown},
	} {
		require.Equal(t, test.expected, base.Compare(test.other), name)
		require.Equal(t, test.inverse, test.other.Compare(base), name)
	}
}

func TestFindCurrentEtcdCluster(t *testing.T) {
	former, restored := Member{1, History{ClusterID: 5}}, Member{2, History{ClusterID: 5, Generation: 1}}
	lagging, foreign := Member{2, History{ClusterID: 6}}, Member{3, History{ClusterID: 7, Generation: 9}}
	for name, test := range map[string]struct {
		members  []Member
		expected uint64
	}{
		"later generation":           {[]Member{former, former, restored, {}}, 2},
		"a member lacks the restore": {[]Member{former, former, former, restored, lagging}, 2},
		"another cluster":            {[]Member{former, former, foreign}, 1},
		"equal sizes":                {[]Member{former, foreign}, 0},
	} {
		require.Equal(t, test.expected, FindCurrentEtcdCluster(test.members), name)
	}
}
