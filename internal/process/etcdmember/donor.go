package etcdmember

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// A running member serves these paths on its peer address, for the recovery of another.
const (
	// fencePath raises the member's term to the parameter term, and returns a donorReport.
	fencePath = "/phasordb/recovery/fence"
	// copyPath returns a copyHeader on one line, and then the database.
	copyPath = "/phasordb/recovery/copy"
)

const (
	// confirmedVotersKey has the result of formatVoters for the last membership that confirmVoters has seen.
	confirmedVotersKey   = "/phasordb/confirmed-voters"
	confirmationInterval = time.Second
)

// donorReport describes the durable state of a running voter.
type donorReport struct {
	ClusterID uint64 `json:"cluster_id"`
	MemberID  uint64 `json:"member_id"`
	Term      uint64 `json:"term"`
	LastTerm  uint64 `json:"last_term"`
	LastIndex uint64 `json:"last_index"`
	// Voters has the ID of each voter by its peer URL.
	Voters map[string]uint64 `json:"voters"`
	// Memberships has those IDs, and then their successor if the log has a change that is not yet applied.
	Memberships [][]uint64 `json:"memberships"`
	// StoredIndexes has an index that each other member has stored in its log, by its ID. Release 0.5.0 sends neither that nor Site.
	StoredIndexes map[uint64]uint64 `json:"stored_indexes"`
	Site          string            `json:"site"`

	peerURL string
}

// copyHeader is the log that belongs to the database which follows it.
type copyHeader struct {
	Term          uint64          `json:"term"`
	Commit        uint64          `json:"commit"`
	Snapshot      *walpb.Snapshot `json:"snapshot"`
	Entries       []*raftpb.Entry `json:"entries"`
	DatabaseBytes int64           `json:"database_bytes"`
}

type donor struct {
	server        *etcdserver.EtcdServer
	dataDirectory string
	site          string
	histories     *historyMonitor
}

// wrapHandler adds the paths of a donor to etcd's peer handler.
func (d donor) wrapHandler(etcdHandler http.Handler) http.Handler {
	handlers := map[string]func(http.ResponseWriter, *http.Request) error{fencePath: d.serveFence, copyPath: d.serveCopy}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch serve := handlers[request.URL.Path]; {
		case serve == nil:
			etcdHandler.ServeHTTP(writer, request)
		case !task.TryReceive(d.server.ReadyNotify()): // Until then, a resumed member may have an old disk.
			http.Error(writer, "the member has applied no entry that was committed after its start", http.StatusConflict)
		default:
			if err := serve(writer, request); err != nil {
				http.Error(writer, err.Error(), http.StatusConflict)
			}
		}
	})
}

func (d donor) serveFence(writer http.ResponseWriter, request *http.Request) error {
	term, err := strconv.ParseUint(request.FormValue("term"), 10, 64)
	if err != nil {
		return err
	}
	report, err := d.fence(request.Context(), term)
	if err != nil {
		return err
	}
	return json.NewEncoder(writer).Encode(report)
}

// fence returns once term is durable. The log then has every entry that the member acknowledges in an earlier term.
func (d donor) fence(ctx context.Context, term uint64) (donorReport, error) {
	ownID := uint64(d.server.MemberID())
	if term > 0 {
		// A higher term makes Raft a follower. In any other case, it ignores a response from a sender that is no member.
		message := &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(raft.LocalAppendThread), To: &ownID, Term: &term}
		if err := d.server.Process(ctx, message); err != nil {
			return donorReport{}, err
		}
	}
	for ok := true; ok; ok = task.System.Sleep(ctx, retryDelay) {
		appliedIndex, voters := d.server.AppliedIndex(), listVoterIDs(d.server)
		if confirmed, err := readLocalKey(ctx, d.server, confirmedVotersKey); err != nil || confirmed != formatVoters(voters) {
			return donorReport{}, errors.Join(errors.New("the last change of the voters is not confirmed"), err)
		}
		log, err := readLog(d.dataDirectory)
		if err != nil {
			return donorReport{}, err
		}
		if log.state.GetTerm() < term || log.snapshot.GetIndex() > appliedIndex {
			continue
		}
		report := donorReport{ClusterID: log.metadata.GetClusterID(), MemberID: ownID, Term: log.state.GetTerm(), Voters: voters}
		report.StoredIndexes, report.Site = d.histories.getStoredIndexes(), d.site
		report.LastTerm, report.LastIndex = log.getLastEntry()
		report.Memberships, err = listPossibleMemberships(slices.Sorted(maps.Values(voters)), log.listEntriesAfter(appliedIndex))
		return report, err
	}
	return donorReport{}, ctx.Err()
}

// listPossibleMemberships returns voterIDs, and their successor if unapplied changes them. etcd can reject
// a change when it applies it, so the memberships after several changes are unknown.
func listPossibleMemberships(voterIDs []uint64, unapplied []*raftpb.Entry) ([][]uint64, error) {
	memberships := [][]uint64{voterIDs}
	for _, entry := range unapplied {
		if entry.GetType() == raftpb.EntryNormal {
			continue
		}
		var change raftpb.ConfChange
		if err := proto.Unmarshal(entry.Data, &change); err != nil {
			return nil, fmt.Errorf("decode entry %d: %w", entry.GetIndex(), err)
		}
		others := slices.DeleteFunc(slices.Clone(voterIDs), func(id uint64) bool { return id == change.GetNodeId() })
		switch change.GetType() { //nolint:exhaustive // The other types change no voter.
		case raftpb.ConfChangeAddNode:
			memberships = append(memberships, append(others, change.GetNodeId()))
		case raftpb.ConfChangeRemoveNode:
			memberships = append(memberships, others)
		}
	}
	if len(memberships) > 2 {
		return nil, fmt.Errorf("the log has %d changes of the voters that are not applied", len(memberships)-1)
	}
	return memberships, nil
}

func (d donor) serveCopy(writer http.ResponseWriter, _ *http.Request) error {
	firstIndex := d.server.AppliedIndex()
	voters := &raftpb.ConfState{}
	for _, member := range d.server.Cluster().Members() {
		if member.IsLearner {
			voters.Learners = append(voters.Learners, uint64(member.ID))
		} else {
			voters.Voters = append(voters.Voters, uint64(member.ID))
		}
	}
	database := d.server.Backend().Snapshot()
	defer database.Close()
	// The database has applied the entries up to firstIndex, and none after commitIndex.
	commitIndex := d.server.CommittedIndex()
	log, err := readLog(d.dataDirectory)
	if err != nil {
		return err
	}
	firstTerm, hasFirst := log.findTerm(firstIndex)
	// An entry can be applied before it is in the log. The fence has written the commit index of that time.
	if !hasFirst || log.state.GetCommit() < commitIndex {
		return fmt.Errorf("the log does not have the committed entries %d to %d", firstIndex, commitIndex)
	}
	header := copyHeader{Term: log.state.GetTerm(), Commit: commitIndex, Entries: log.listEntriesAfter(firstIndex), DatabaseBytes: database.Size(),
		Snapshot: &walpb.Snapshot{Index: &firstIndex, Term: &firstTerm, ConfState: voters}}
	if err := json.NewEncoder(writer).Encode(header); err != nil {
		return err
	}
	_, err = database.WriteTo(writer)
	return err
}

// listVoterIDs returns the voters that server has applied, by peer URL.
func listVoterIDs(server *etcdserver.EtcdServer) map[string]uint64 {
	voters := map[string]uint64{}
	for _, member := range server.Cluster().Members() {
		if !member.IsLearner {
			voters[member.PeerURLs[0]] = uint64(member.ID)
		}
	}
	return voters
}

func formatVoters(voters map[string]uint64) string {
	return fmt.Sprintf("%x", slices.Sorted(maps.Values(voters)))
}

// confirmVoters records that no leader commits with an earlier membership any more, whose quorums the donors might not intersect.
// A leader does so until it has applied the change. It accepts another change only after that, so an empty one is the proof.
func confirmVoters(ctx context.Context, server *etcdserver.EtcdServer) error {
	voters, own := listVoterIDs(server), server.Cluster().Member(server.MemberID())
	// Only an even number of voters recovers in this way. Two are a group of three during a rejoin.
	if own == nil || len(voters) <= 2 || cluster.IntersectingQuorum(len(voters)) == cluster.Majority(len(voters)) {
		return nil
	}
	if confirmed, err := readLocalKey(ctx, server, confirmedVotersKey); err != nil || confirmed == formatVoters(voters) {
		return err
	}
	if _, err := server.UpdateMember(newRequestContext(ctx), *own); err != nil {
		return err
	}
	_, err := server.Put(newRequestContext(ctx), &etcdserverpb.PutRequest{Key: []byte(confirmedVotersKey), Value: []byte(formatVoters(voters))})
	return err
}

// confirmVotersAsLeader covers the changes that no joining member has confirmed, until ctx ends.
func confirmVotersAsLeader(ctx context.Context, server *etcdserver.EtcdServer) {
	task.System.Repeat(ctx, confirmationInterval, func() {
		if server.Leader() == server.MemberID() {
			_ = confirmVoters(ctx, server) // The next call retries.
		}
	})
}
