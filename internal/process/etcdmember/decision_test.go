package etcdmember

import "testing"

func TestChooseAction(t *testing.T) {
	newWaiting := func(term, index uint64) *peerState {
		return &peerState{Disk: &diskState{Term: term, Index: index, IsVoter: index > 0}}
	}
	newWaitingLearner := func(term, index uint64) *peerState { return &peerState{Disk: &diskState{Term: term, Index: index}} }
	newVoter := func(voterCount int) *peerState {
		return &peerState{IsVoter: true, Members: make([]memberRecord, voterCount)}
	}
	empty, damaged := newWaiting(0, 0), &peerState{Disk: &diskState{IsDamaged: true}}
	learner := &peerState{Members: make([]memberRecord, 3)}
	const running = actionWait // A running or unreachable member makes no decision.
	for name, test := range map[string]struct {
		peers    []*peerState
		expected []action
	}{
		"first start":                      {[]*peerState{empty, empty, empty}, []action{actionCreate, actionWait, actionWait}},
		"first start without a member":     {[]*peerState{empty, empty, nil}, []action{actionWait, actionWait, running}},
		"after the creation":               {[]*peerState{newVoter(1), empty, empty}, []action{running, actionJoin, actionJoin}},
		"a damaged disk is not new":        {[]*peerState{empty, empty, damaged}, []action{actionWait, actionWait, actionWait}},
		"others have a quorum":             {[]*peerState{newWaiting(9, 99), newVoter(3), newVoter(3)}, []action{actionJoin, running, running}},
		"one runs and one is down":         {[]*peerState{newWaiting(9, 99), newVoter(3), nil}, []action{actionWait, running, running}},
		"term ranks before index":          {[]*peerState{newWaiting(2, 99), newWaiting(3, 5), newWaiting(3, 6)}, []action{actionWait, actionResume, actionResume}},
		"equal logs":                       {[]*peerState{newWaiting(2, 5), newWaiting(2, 5), newWaiting(2, 5)}, []action{actionResume, actionResume, actionWait}},
		"one runs and two restart":         {[]*peerState{newWaiting(2, 5), newVoter(3), newWaiting(2, 6)}, []action{actionWait, running, actionResume}},
		"a learner is no voter":            {[]*peerState{learner, newVoter(2), newWaiting(2, 5)}, []action{running, running, actionResume}},
		"a learner's disk ranks last":      {[]*peerState{newWaiting(2, 5), newWaitingLearner(2, 6), newWaiting(2, 7)}, []action{actionResume, actionWait, actionResume}},
		"a learner's disk makes no quorum": {[]*peerState{newWaiting(2, 5), newWaitingLearner(2, 6), newVoter(2)}, []action{actionResume, actionWait, running}},
		"it resumes if no other can":       {[]*peerState{empty, newWaitingLearner(2, 6), newVoter(3)}, []action{actionWait, actionResume, running}},
		"two unfinished joins":             {[]*peerState{learner, newWaitingLearner(2, 6), newVoter(2)}, []action{running, actionResume, running}},
		"a majority lost its disks":        {[]*peerState{empty, newVoter(3), damaged}, []action{actionWait, running, actionWait}},
		"a single member resumes":          {[]*peerState{newWaiting(2, 5)}, []action{actionResume}},
		"a single damaged member waits":    {[]*peerState{damaged}, []action{actionWait}},
		"one voter lacks a promotion":      {[]*peerState{newVoter(3), empty, newWaiting(2, 6), newWaitingLearner(2, 5), newVoter(4)}, []action{running, actionWait, actionResume, actionWait, running}},
		"three of five members run":        {[]*peerState{empty, nil, newVoter(5), newVoter(5), newVoter(5)}, []action{actionJoin, running, running, running, running}},
		"three of five members may vote":   {[]*peerState{newWaiting(1, 1), newWaiting(1, 2), newWaiting(1, 3), newVoter(5), empty}, []action{actionWait, actionResume, actionResume, running, actionWait}},
	} {
		peers := map[string]*peerState{}
		for index, peer := range test.peers {
			peers[string(rune('a'+index))] = peer
		}
		for index, peer := range test.peers {
			if peer == nil || peer.Disk == nil {
				continue
			}
			if actual, reason := chooseAction(string(rune('a'+index)), peers); actual != test.expected[index] {
				t.Errorf("%s: member %d chose action %d (%s), expected %d", name, index, actual, reason, test.expected[index])
			}
		}
	}
}

func TestMemberThatHasJustJoinedIsNoVoter(t *testing.T) {
	urls := []string{"https://a"}
	announced, joining := memberRecord{PeerURLs: urls, ClientURLs: urls}, memberRecord{PeerURLs: urls}
	for index, members := range [][]memberRecord{{announced}, {joining}, {announced, joining}, {{PeerURLs: urls, ClientURLs: urls, IsLearner: true}}, nil} {
		if actual, expected := isVoter(members, urls[0]), index == 0; actual != expected {
			t.Errorf("isVoter(%+v) is %t, expected %t", members, actual, expected)
		}
	}
}

func TestMemberOfAnotherEtcdClusterCountsAsADamagedDisk(t *testing.T) {
	newWaiting := func(clusterID, index uint64) *peerState {
		return &peerState{Disk: &diskState{ClusterID: clusterID, Term: 2, Index: index, IsVoter: true}}
	}
	newVoter := func(clusterID uint64, voterCount int) *peerState {
		return &peerState{ClusterID: clusterID, IsVoter: true, Members: make([]memberRecord, voterCount)}
	}
	for name, test := range map[string]struct {
		self, second, third *peerState
		expected            action
	}{
		"the longest log is foreign":       {newWaiting(1, 5), newWaiting(1, 6), newWaiting(2, 99), actionResume},
		"the own log is foreign":           {newWaiting(2, 99), newWaiting(1, 5), newWaiting(1, 6), actionWait},
		"the foreign disk rejoins":         {newWaiting(2, 99), newVoter(1, 3), newVoter(1, 3), actionJoin},
		"a foreign store has a quorum":     {newWaiting(1, 5), newVoter(1, 3), newVoter(2, 1), actionResume},
		"only a foreign store answers":     {newWaiting(1, 5), nil, newVoter(2, 1), actionWait},
		"an earlier release reports no ID": {newWaiting(1, 5), newWaiting(0, 6), newWaiting(0, 7), actionWait},
	} {
		actual, reason := chooseAction("a", map[string]*peerState{"a": test.self, "b": test.second, "c": test.third})
		if actual != test.expected {
			t.Errorf("%s: the action is %d (%s), expected %d", name, actual, reason, test.expected)
		}
	}
}
