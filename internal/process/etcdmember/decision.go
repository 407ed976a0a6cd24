package etcdmember

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
)

// diskState describes the disk of a member whose etcd has not started.
type diskState struct {
	// Term and Index identify the last log entry. They are zero on an empty or damaged disk.
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
	// IsDamaged is true if the state is corrupt, lost, or discarded by a join. It prevents the creation of a config store.
	IsDamaged bool `json:"is_damaged"`
	// IsVoter is true if the database lists this member as a voter. etcd loads the
	// membership from there, so the member says the same as soon as it runs.
	IsVoter bool `json:"is_voter"`
	// ClusterID is etcd's. It is zero on an empty or damaged disk, and in the answer of an earlier release.
	ClusterID uint64 `json:"cluster_id"`
	// Voters has the peer URL of each voter in the database, by name. An earlier release sends none.
	Voters map[string]string `json:"voters,omitempty"`
	// Name and PeerURL are those of the voter in the database. In an answer, they are those of the flags, which release 0.4.0 compares.
	Name    string `json:"name,omitempty"`
	PeerURL string `json:"peer_url,omitempty"`
	// Release 0.5.0 sends none of the following. MemberID is etcd's.
	MemberID uint64          `json:"member_id,omitempty"`
	History  lineage.History `json:"history"`
	// IsUnfenced is true if the file of the promotions is no copy, and has no fence. RecordedClusterID is the ClusterID in that file.
	IsUnfenced        bool   `json:"is_unfenced,omitempty"`
	RecordedClusterID uint64 `json:"recorded_cluster_id,omitempty"`

	// raftTerm is the highest term that the member has stored.
	raftTerm uint64
}

// peerState is the answer of a member. Either Disk or Members is set.
type peerState struct {
	PeerURL string
	Disk    *diskState
	// Members is the membership as a running member knows it.
	Members []memberRecord
	IsVoter bool
	// ClusterID and Progress are those of a running member.
	ClusterID  uint64
	Progress   progress
	Promotions lineage.Promotions
}

// describeMember returns the zero value if the etcd cluster is unknown. peer may be nil.
func (peer *peerState) describeMember() lineage.Member {
	switch {
	case peer == nil:
		return lineage.Member{}
	case peer.Disk != nil:
		return lineage.Member{EtcdClusterID: peer.Disk.ClusterID, History: peer.Disk.History}
	default:
		return lineage.Member{EtcdClusterID: peer.ClusterID, History: peer.Progress.History}
	}
}

// findCurrentClusterID is lineage.FindCurrentEtcdCluster.
func findCurrentClusterID(peers map[string]*peerState) uint64 {
	var members []lineage.Member
	for _, peer := range peers {
		members = append(members, peer.describeMember())
	}
	return lineage.FindCurrentEtcdCluster(members)
}

// discountForeignMembers returns peers with a damaged disk in place of each member of another etcd cluster
// than the current one. The logs of two clusters do not compare, and their voters form no quorum.
func discountForeignMembers(peers map[string]*peerState) map[string]*peerState {
	currentID, result := findCurrentClusterID(peers), maps.Clone(peers)
	for name, peer := range peers {
		id := peer.describeMember().EtcdClusterID
		if id == 0 && currentID != 0 && peer != nil && peer.Disk != nil {
			id = peer.Disk.RecordedClusterID
		}
		if id != 0 && id != currentID {
			result[name] = &peerState{Disk: &diskState{IsDamaged: true}}
		}
	}
	return result
}

// memberRecord is a member in etcd's database, and in its reply to GET /members on a peer address.
type memberRecord struct {
	Name       string   `json:"name"`
	PeerURLs   []string `json:"peerURLs"`
	ClientURLs []string `json:"clientURLs"`
	IsLearner  bool     `json:"isLearner"`
}

// isVoter is false without client URLs, because a member that has just joined
// lists itself as a voter until it applies the entry that added it.
func (record memberRecord) isVoter() bool { return !record.IsLearner && len(record.ClientURLs) > 0 }

// listVoterURLs returns the peer URL of each voter by name.
func listVoterURLs(members []memberRecord) map[string]string {
	peerURLs := map[string]string{}
	for _, member := range members {
		if member.isVoter() {
			peerURLs[member.Name] = member.PeerURLs[0]
		}
	}
	return peerURLs
}

type action int

const (
	actionWait   action = iota
	actionCreate        // Start a new config store, with this member alone.
	actionResume        // Start from the disk, with the same member ID.
	actionJoin          // Discard the disk, and join as a learner.
)

// chooseAction decides for the member called self. peers has every member,
// with nil for one that did not answer. The reason explains a wait.
func chooseAction(self string, peers map[string]*peerState) (_ action, reason string) {
	peers = discountForeignMembers(peers)
	var unreachable, ranking []string
	var runningCount, voterCount, lostCount int
	own, quorumSize := peers[self].Disk, 1
	for _, name := range slices.Sorted(maps.Keys(peers)) {
		switch peer := peers[name]; {
		case peer == nil:
			unreachable = append(unreachable, name)
		case peer.Disk == nil:
			if runningCount++; peer.IsVoter {
				voterCount++
				// A voter that lacks the last promotion counts a smaller quorum, but cannot win an election.
				quorumSize = max(quorumSize, cluster.Majority(countVoters(peer.Members)))
			}
		default:
			if ranking = append(ranking, name); peer.Disk.Index == 0 {
				lostCount++
			}
		}
	}
	slices.SortStableFunc(ranking, func(a, b string) int { return compareDisks(peers[b].Disk, peers[a].Disk) })
	newerCount := slices.Index(ranking, self)
	isDamaged := func(name string) bool { return peers[name].Disk.IsDamaged }

	// --peers can list members that have been removed or have never joined. If they counted, more than a majority would resume.
	majority := cluster.Majority(len(peers))
	if stored := peers[ranking[0]].Disk.Voters; len(stored) > 0 {
		majority = min(majority, max(quorumSize, cluster.Majority(len(stored))))
	}
	switch {
	case voterCount >= quorumSize:
		return actionJoin, ""
	case len(unreachable) > 0:
		return actionWait, fmt.Sprintf("the other members have no quorum, and %v must answer to prove which disks are current", unreachable)
	case own.Index > 0 && voterCount+newerCount < majority:
		// The election needs every started voter, so the newest log wins it.
		return actionResume, ""
	case lostCount == len(peers) && newerCount == 0 && !slices.ContainsFunc(ranking, isDamaged):
		return actionCreate, ""
	case lostCount > len(peers)-majority:
		return actionWait, fmt.Sprintf("%d of %d members have an empty or damaged disk, an unfinished join, or a disk of another config store; "+
			"if this persists although --peers lists every coordinator, restore the config store", lostCount, len(peers))
	default:
		return actionWait, fmt.Sprintf("the members with newer logs must elect a leader first; %d are running", runningCount)
	}
}

// compareDisks orders disks from the oldest to the newest. One that lists its member
// as a learner is older than any voter's: it is an old copy, or its join never
// finished. If it resumed, the others would not count it, although it may vote.
func compareDisks(first, second *diskState) int {
	switch {
	case first.IsVoter == second.IsVoter:
		return cmp.Or(cmp.Compare(first.Term, second.Term), cmp.Compare(first.Index, second.Index))
	case first.IsVoter:
		return 1
	default:
		return -1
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
