package etcdmember

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
)

// diskState describes the disk of a member whose etcd has not started.
type diskState struct {
	// Term and Index identify the last log entry. They are zero on an empty or damaged disk.
	Term      uint64 `json:"term"`
	Index     uint64 `json:"index"`
	IsDamaged bool   `json:"is_damaged"`
}

// peerState is the answer of a member. Either Disk or Members is set.
type peerState struct {
	Disk *diskState
	// Members is the membership as a running member knows it.
	Members []memberRecord
	IsVoter bool
}

// memberRecord is an element of etcd's reply to GET /members on a peer address.
type memberRecord struct {
	PeerURLs   []string `json:"peerURLs"`
	ClientURLs []string `json:"clientURLs"`
	IsLearner  bool     `json:"isLearner"`
}

type action int

const (
	actionWait   action = iota
	actionCreate        // Start a new config store, with this member alone.
	actionResume        // Start from the disk, with the same member ID.
	actionJoin          // Discard the disk, and join as a learner.
)

// chooseAction decides for the member called self. peers has every configured
// member, with nil for one that did not answer. The reason explains a wait.
func chooseAction(self string, peers map[string]*peerState) (_ action, reason string) {
	var unreachable, ranking []string
	var runningCount, voterCount, lostCount, largestVoterSet int
	own, smallestQuorum := peers[self].Disk, len(peers)+1
	for _, name := range slices.Sorted(maps.Keys(peers)) {
		switch peer := peers[name]; {
		case peer == nil:
			unreachable = append(unreachable, name)
		case peer.Disk == nil:
			if runningCount++; peer.IsVoter {
				voterCount++
				largestVoterSet = max(largestVoterSet, countVoters(peer.Members))
				smallestQuorum = min(smallestQuorum, cluster.Majority(countVoters(peer.Members)))
			}
		default:
			if ranking = append(ranking, name); peer.Disk.Index == 0 {
				lostCount++
			}
		}
	}
	slices.SortStableFunc(ranking, func(a, b string) int {
		first, second := peers[a].Disk, peers[b].Disk
		return cmp.Or(cmp.Compare(second.Term, first.Term), cmp.Compare(second.Index, first.Index))
	})
	newerCount := slices.Index(ranking, self)
	// A resumed voter calls itself a learner until it has applied its promotion again.
	// So a running member counts as a voter unless the newer logs run too, and the running voters agree.
	startedVoterCount := runningCount
	if newerCount == 0 {
		startedVoterCount -= min(runningCount-voterCount, max(len(peers)-largestVoterSet, 0))
	}
	isDamaged := func(name string) bool { return peers[name].Disk.IsDamaged }

	switch majority := cluster.Majority(len(peers)); {
	case voterCount >= smallestQuorum:
		return actionJoin, ""
	case len(unreachable) > 0:
		return actionWait, fmt.Sprintf("the other members have no quorum, and %v must answer to prove which disks are current", unreachable)
	case own.Index > 0 && startedVoterCount+newerCount < majority:
		// The election needs every started voter, so the newest log wins it.
		return actionResume, ""
	case lostCount == len(peers) && newerCount == 0 && !slices.ContainsFunc(ranking, isDamaged):
		return actionCreate, ""
	case lostCount > len(peers)-majority:
		return actionWait, fmt.Sprintf("%d of %d members have an empty or damaged disk; if this persists, restore the config store", lostCount, len(peers))
	default:
		return actionWait, fmt.Sprintf("the members with newer logs must elect a leader first; %d are running", runningCount)
	}
}

func countVoters(members []memberRecord) (voterCount int) {
	for _, member := range members {
		if !member.IsLearner {
			voterCount++
		}
	}
	return voterCount
}
