package etcdmember

import (
	"testing"

	"github.com/phasordb/phasordb/internal/cluster/lineage"
)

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

func TestLaterGenerationOutranksMoreMembersAndPromotions(t *testing.T) {
	former, restored := lineage.History{ClusterID: 5, Promotions: lineage.Promotions{7}}, lineage.History{ClusterID: 5, Generation: 1, Promotions: lineage.Promotions{7}}
	formerDisk := &peerState{Promotions: lineage.Promotions{7}, Disk: &diskState{ClusterID: 1, Term: 9, Index: 99, IsVoter: true, History: former}}
	discardedDisk := &peerState{Promotions: lineage.Promotions{7}, Disk: &diskState{IsDamaged: true, RecordedClusterID: 1}}
	restoredDisk := &peerState{Disk: &diskState{ClusterID: 2, Term: 2, Index: 5, IsVoter: true, History: restored}}
	newVoter := func(clusterID uint64, history lineage.History) *peerState {
		return &peerState{ClusterID: clusterID, IsVoter: true, Members: make([]memberRecord, 3), Progress: progress{History: history}}
	}
	formerVoter, restoredVoter, divergedVoter := newVoter(1, former), newVoter(2, restored), newVoter(1, lineage.History{ClusterID: 5, Promotions: lineage.Promotions{7, 8}})
	for name, test := range map[string]struct {
		peers             []*peerState // The first one starts.
		expected          action
		expectedClusterID uint64
	}{
		"most disks are former":       {[]*peerState{formerDisk, formerDisk, formerDisk, formerDisk, restoredVoter, restoredVoter}, actionJoin, 2},
		"the restored ones wait":      {[]*peerState{formerDisk, formerDisk, formerDisk, formerDisk, restoredDisk, restoredDisk}, actionWait, 2},
		"the former ones run":         {[]*peerState{restoredDisk, formerVoter, formerVoter, formerVoter, nil}, actionWait, 2},
		"one former disk is promoted": {[]*peerState{restoredDisk, formerDisk, restoredVoter, restoredVoter}, actionJoin, 2},
		"it has been discarded":       {[]*peerState{restoredDisk, discardedDisk, restoredVoter, restoredVoter}, actionJoin, 2},
		"both sides have continued":   {[]*peerState{restoredDisk, divergedVoter, divergedVoter, divergedVoter, nil}, actionWait, 2},
	} {
		peers := map[string]*peerState{}
		for index, peer := range test.peers {
			peers[string(rune('a'+index))] = peer
		}
		peers = (&supervisor{record: promotionRecord{Promotions: test.peers[0].Promotions}}).discountOtherLineages("a", peers)
		actual, reason := chooseAction("a", peers)
		if clusterID := findCurrentClusterID(peers); actual != test.expected || clusterID != test.expectedClusterID || len(peers["a"].Promotions) > 0 {
			t.Errorf("%s: the action is %d (%s) in etcd cluster %d with the promotions %v, expected %d in %d with none",
				name, actual, reason, clusterID, peers["a"].Promotions, test.expected, test.expectedClusterID)
		}
	}
}
