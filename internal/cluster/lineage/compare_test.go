package lineage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestStateSucceedsOnlyAnEarlierStateOfItsCluster(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*cluster.State)
		expected bool
	}{
		"unchanged":          {func(*cluster.State) {}, true},
		"takeover":           {func(s *cluster.State) { s.Revision, s.Ranges[1] = 11, s.Ranges[1].Transfer(1, 9) }, true},
		"restore":            {func(s *cluster.State) { s.Generation, s.Revision = 2, 1 }, true},
		"other cluster":      {func(s *cluster.State) { s.ClusterID++ }, false},
		"other range count":  {func(s *cluster.State) { s.Ranges = s.Ranges[:1] }, false},
		"earlier revision":   {func(s *cluster.State) { s.Revision-- }, false},
		"earlier generation": {func(s *cluster.State) { s.Generation, s.Revision = 0, 99 }, false},
		"earlier epoch":      {func(s *cluster.State) { s.Ranges[1].Epoch-- }, false},
		"earlier flush":      {func(s *cluster.State) { s.Ranges[1].Flushed.Sequence-- }, false},
	} {
		earlier, state := newTestState(), newTestState()
		for _, s := range []*cluster.State{earlier, state} {
			s.Generation, s.Revision, s.Ranges[1] = 1, 10, s.Ranges[1].Advance(nil, 5).Transfer(2, 7)
		}
		test.change(state)
		if err := CheckDescent(state, earlier); (err == nil) != test.expected {
			t.Errorf("%s: CheckDescent returned %v, expected success=%t", name, err, test.expected)
		}
	}
}

func TestStateOfAnotherHistoryDoesNotSucceed(t *testing.T) {
	for expected, change := range map[string]func(*cluster.State){
		"epoch 2 of range 1 belongs to":             func(s *cluster.State) { s.Ranges[1] = new(cluster.Range{Index: 1}).Transfer(1, 0).Transfer(1, 7) },
		"is open":                                   func(s *cluster.State) { s.Journals[3] = &cluster.Journal{ID: 3} },
		"is sealed with the end 9":                  func(s *cluster.State) { s.Journals[3] = &cluster.Journal{ID: 3, State: cluster.Sealed, End: 9} },
		"lacks the change that had the revision 8":  func(s *cluster.State) { s.Writers = cluster.VersionVector{1: 7, 2: 50} },
		"lacks the change that had the revision 10": func(s *cluster.State) { s.Writers = cluster.VersionVector{1: 50, 3: 60} },
	} {
		earlier := cluster.NewState(1, 2)
		earlier.Revision, earlier.Writers = 10, cluster.VersionVector{1: 8, 2: 10}
		earlier.Ranges[1] = earlier.Ranges[1].Transfer(1, 0).Transfer(2, 7)
		earlier.Journals[3] = &cluster.Journal{ID: 3, State: cluster.Sealed, End: 8}
		state := earlier.Clone()
		state.Revision = 99
		require.NoError(t, CheckDescent(state, earlier))
		change(state)
		require.ErrorContains(t, CheckDescent(state, earlier), expected)
	}
}

func TestUnchangedRecordThatDiffersFromACheckpointRevealsARollback(t *testing.T) {
	replicaID := cluster.ReplicaID{Group: "a"}
	for expected, changeAt := range map[string]func(s *cluster.State, revision int64){
		"the settings": func(s *cluster.State, revision int64) {
			s.Settings = cluster.Settings{Revision: revision, Retention: time.Hour}
		},
		"the root of range 1": func(s *cluster.State, revision int64) {
			s.Ranges[1] = &cluster.Range{Index: 1, FlushRevision: revision, Root: []byte{1}}
		},
		"snapshot": func(s *cluster.State, revision int64) { s.Snapshots[""] = &cluster.Snapshot{Revision: revision} },
		"journal": func(s *cluster.State, revision int64) {
			s.Journals[3] = &cluster.Journal{ID: 3, CreateRevision: revision}
		},
		"replica a/0": func(s *cluster.State, revision int64) {
			s.Replicas[replicaID] = &cluster.Replica{ID: replicaID, Revision: revision}
		},
	} {
		saved := cluster.NewState(1, 2)
		saved.Revision = 10
		state := saved.Clone()
		state.Revision, state.HasRecordRevisions = 99, true
		changeAt(state, saved.Revision+1)
		require.NoError(t, CheckDescent(state, saved))
		changeAt(state, saved.Revision)
		require.ErrorContains(t, CheckDescent(state, saved), expected)
		state.HasRecordRevisions = false
		require.NoError(t, CheckDescent(state, saved))
	}
}

func TestOnlyAWriterBelowTheHorizonMayBeAbsent(t *testing.T) {
	full := cluster.VersionVector{}
	for index := range cluster.MaxWriterCount {
		full[cluster.WriterID(100+index)] = int64(100 + index)
	}
	require.Zero(t, findMissingRevision(full, cluster.VersionVector{1: 99}))
	require.EqualValues(t, 100, findMissingRevision(full, cluster.VersionVector{1: 100}))
}

func newTestState() *cluster.State {
	state := cluster.NewState(1, 2)
	for index, r := range state.Ranges {
		state.Ranges[index] = r.Transfer(1, 0)
	}
	return state
}

func TestCompare(t *testing.T) {
	advance := func(s *cluster.State, writer cluster.WriterID) {
		s.Revision, s.Writers[writer] = s.Revision+1, s.Revision+1
	}
	for name, test := range map[string]struct {
		change            func(a, b *cluster.State)
		expected, reverse Relation
	}{
		"Equal":    {func(_, _ *cluster.State) {}, Same, Same},
		"Later":    {func(a, _ *cluster.State) { advance(a, 1) }, Descendant, Ancestor},
		"Restored": {func(a, _ *cluster.State) { a.Generation, a.Revision = 1, 1 }, Descendant, Ancestor},
		"Promoted": {func(a, _ *cluster.State) { advance(a, 2); a.Promotions = []uint64{7} }, Descendant, Ancestor},
		"Partial":  {func(a, _ *cluster.State) { a.Revision, a.IsPartial, a.Writers = 11, true, nil }, Unknown, Unknown},
		"Forked":   {func(a, b *cluster.State) { advance(a, 2); advance(a, 2); advance(b, 3) }, Diverged, Diverged},
		"PromotedTwiceAndRestored": {func(a, b *cluster.State) {
			a.Promotions, b.Promotions, a.Generation = []uint64{7, 9}, []uint64{8}, 1
		}, Diverged, Diverged},
	} {
		t.Run(name, func(t *testing.T) {
			a := newTestState()
			a.Revision, a.Writers[1] = 10, 10
			b := a.Clone()
			test.change(a, b)
			actual, _ := Compare(a, b)
			reverse, _ := Compare(b, a)
			require.Equal(t, []Relation{test.expected, test.reverse}, []Relation{actual, reverse})
		})
	}
}
