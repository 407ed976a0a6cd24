package etcdmember

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/phasordb/phasordb/internal/pb"
)

// promotionTermStep exceeds many recoveries, so the promoted member takes no former leader for its own while it applies the removals.
const promotionTermStep = termsPerRecovery << 12

// storedLog is the log of a member whose etcd does not run.
type storedLog struct {
	*raftLog
	// members includes the learners, and the changes of the whole log.
	members     map[types.ID]*membership.Member
	memberships []*pb.Membership
}

// readStoredLog requires that inspectDisk has accepted dataDirectory.
func readStoredLog(dataDirectory string) (*storedLog, error) {
	content, err := readLog(dataDirectory)
	if err != nil {
		return nil, err
	}
	log := &storedLog{raftLog: content}
	return log, log.readMemberships(dataDirectory)
}

// readMemberships begins with the membership in the database, and applies the later changes in the log.
func (l *storedLog) readMemberships(dataDirectory string) error {
	appliedIndex, err := l.readAppliedMembers(dataDirectory)
	if err != nil {
		return err
	}
	l.memberships = []*pb.Membership{listVoters(slices.Collect(maps.Values(l.members)))}
	for _, entry := range l.listEntriesAfter(appliedIndex) {
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		var change raftpb.ConfChange
		if err := proto.Unmarshal(entry.Data, &change); err != nil {
			return fmt.Errorf("decode the change of membership at index %d: %w", entry.GetIndex(), err)
		}
		switch id := types.ID(change.GetNodeId()); change.GetType() {
		case raftpb.ConfChangeRemoveNode:
			delete(l.members, id)
		case raftpb.ConfChangeAddNode, raftpb.ConfChangeAddLearnerNode:
			if l.members[id] == nil {
				l.members[id] = &membership.Member{ID: id}
			}
			l.members[id].IsLearner = change.GetType() == raftpb.ConfChangeAddLearnerNode
		default:
		}
		if change.GetId() == 0 {
			l.memberships = nil // No request has proposed it, so an interrupted promotion has ended the earlier memberships.
		}
		l.memberships = append(l.memberships, listVoters(slices.Collect(maps.Values(l.members))))
	}
	return nil
}

func (l *storedLog) readAppliedMembers(dataDirectory string) (appliedIndex uint64, _ error) {
	database, err := bbolt.Open(datadir.ToBackendFileName(dataDirectory), 0o600, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return 0, err
	}
	defer database.Close()
	l.members = map[types.ID]*membership.Member{}
	err = database.View(func(transaction *bbolt.Tx) error {
		meta, members := transaction.Bucket(schema.Meta.Name()), transaction.Bucket(schema.Members.Name())
		if meta == nil || members == nil {
			return errors.New("the database has no membership")
		}
		if index := meta.Get(schema.MetaConsistentIndexKeyName); len(index) == 8 {
			appliedIndex = binary.BigEndian.Uint64(index)
		}
		return members.ForEach(func(_, value []byte) error {
			member := new(membership.Member)
			err := json.Unmarshal(value, member)
			l.members[member.ID] = member
			return err
		})
	})
	return appliedIndex, err
}

func listVoters(members []*membership.Member) *pb.Membership {
	voters := &pb.Membership{}
	for _, member := range members {
		if !member.IsLearner {
			voters.Voters = append(voters.Voters, pb.NewVoter(uint64(member.ID), member.Name, member.ClientURLs))
		}
	}
	return voters
}

// makeSoleVoter commits the whole log, followed by the removal of every other member. etcd's own
// --force-new-cluster would discard the entries that this member does not know to be committed.
func makeSoleVoter(dataDirectory string) error {
	log, err := readStoredLog(dataDirectory)
	if err != nil {
		return err
	}
	var ids []uint64
	for _, id := range slices.Sorted(maps.Keys(log.members)) {
		ids = append(ids, uint64(id))
	}
	lastTerm, lastIndex := log.getLastEntry()
	term, ownID := max(log.state.GetTerm(), lastTerm)+promotionTermStep, log.metadata.GetNodeID()
	removals := storage.CreateConfigChangeEnts(zap.NewNop(), ids, ownID, term, lastIndex)
	writer, err := wal.Open(zap.NewNop(), datadir.ToWALDir(dataDirectory), log.snapshot)
	if err != nil {
		return err
	}
	defer writer.Close()
	if _, _, _, err := writer.ReadAll(); err != nil { // It positions the writer at the end.
		return err
	}
	state := &raftpb.HardState{Term: &term, Vote: &ownID, Commit: new(lastIndex + uint64(len(removals)))}
	return errors.Join(writer.Save(state, removals), writer.Sync())
}
