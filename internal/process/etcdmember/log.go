package etcdmember

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// raftLog is the content of a member's write-ahead log, from its last snapshot record.
type raftLog struct {
	metadata etcdserverpb.Metadata
	state    *raftpb.HardState
	snapshot *walpb.Snapshot
	entries  []*raftpb.Entry
}

// readLog also reads the log of a running member.
func readLog(dataDirectory string) (*raftLog, error) {
	directory := datadir.ToWALDir(dataDirectory)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), directory)
	if err != nil || len(snapshots) == 0 {
		return nil, errors.Join(fmt.Errorf("the log in %s has no valid snapshot record", directory), err)
	}
	log := &raftLog{snapshot: snapshots[len(snapshots)-1]}
	reader, err := wal.OpenForRead(zap.NewNop(), directory, log.snapshot)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var encodedMetadata []byte
	if encodedMetadata, log.state, log.entries, err = reader.ReadAll(); err != nil {
		return nil, err
	}
	if err := proto.Unmarshal(encodedMetadata, &log.metadata); err != nil {
		return nil, fmt.Errorf("decode the metadata of the log in %s: %w", directory, err)
	}
	return log, nil
}

func (l *raftLog) getLastEntry() (term, index uint64) {
	index = l.snapshot.GetIndex() + uint64(len(l.entries))
	term, _ = l.findTerm(index)
	return term, index
}

func (l *raftLog) findTerm(index uint64) (term uint64, isFound bool) {
	switch first := l.snapshot.GetIndex(); {
	case index < first || index > first+uint64(len(l.entries)):
		return 0, false
	case index == first:
		return l.snapshot.GetTerm(), true
	default:
		return l.entries[index-first-1].GetTerm(), true
	}
}

func (l *raftLog) listEntriesAfter(index uint64) []*raftpb.Entry {
	return slices.DeleteFunc(slices.Clone(l.entries), func(entry *raftpb.Entry) bool { return entry.GetIndex() <= index })
}
