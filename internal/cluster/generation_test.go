package cluster

import "testing"

func TestStateSucceedsOnlyAnEarlierStateOfItsCluster(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*State)
		expected bool
	}{
		"unchanged":          {func(*State) {}, true},
		"takeover":           {func(s *State) { s.Revision, s.Ranges[1] = 11, s.Ranges[1].Transfer(1, 9) }, true},
		"restore":            {func(s *State) { s.Generation, s.Revision = 2, 1 }, true},
		"other cluster":      {func(s *State) { s.ClusterID++ }, false},
		"other range count":  {func(s *State) { s.Ranges = s.Ranges[:1] }, false},
		"earlier revision":   {func(s *State) { s.Revision-- }, false},
		"earlier generation": {func(s *State) { s.Generation, s.Revision = 0, 99 }, false},
		"earlier epoch":      {func(s *State) { s.Ranges[1].Epoch-- }, false},
		"earlier flush":      {func(s *State) { s.Ranges[1].Flushed.Sequence-- }, false},
	} {
		earlier, state := newTestState(), newTestState()
		for _, s := range []*State{earlier, state} {
			s.Generation, s.Revision, s.Ranges[1] = 1, 10, s.Ranges[1].Advance(nil, 5).Transfer(2, 7)
		}
		test.change(state)
		if err := state.CheckSucceeds(earlier); (err == nil) != test.expected {
			t.Errorf("%s: CheckSucceeds returned %v, expected success=%t", name, err, test.expected)
		}
	}
}
