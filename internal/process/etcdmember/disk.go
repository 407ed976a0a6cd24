package etcdmember

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/phasordb/phasordb/internal/cluster/lineage"
)

const (
	// AttestFileName names the file in the data directory with which an operator
	// declares that the disk is intact. It applies to one start, and a running member deletes it.
	AttestFileName = "attest"
	// discardedName names the directory that discardDisk leaves in the data directory.
	discardedName = "discarded"
)

// inspectDisk enforces this invariant: a data directory that has belonged to a config store, or has begun to join one,
// never counts as empty. Its store may still run on members that --peers lacks, so it must not allow the creation of another.
func inspectDisk(dataDirectory string) diskState {
	state, err := readDisk(dataDirectory)
	if err != nil {
		slog.Error("the etcd member's disk is damaged", "directory", dataDirectory, "error", err)
		return diskState{IsDamaged: true}
	}
	// An interrupted creation leaves neither path, because only a voter writes the checksum.
	if state.Index == 0 && (fileutil.Exist(filepath.Join(dataDirectory, discardedName)) || fileutil.Exist(getChecksumPath(dataDirectory))) {
		return diskState{IsDamaged: true}
	}
	return state
}

// readDisk verifies the checksums of the log and the structure and the content of the database.
func readDisk(dataDirectory string) (state diskState, err error) {
	// Both readers panic on some corrupt inputs, and the database is memory-mapped.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("read corrupt data: %v", cause)
		}
	}()
	if !wal.Exist(datadir.ToWALDir(dataDirectory)) {
		return diskState{}, nil
	}
	log, err := readLog(dataDirectory)
	if err != nil {
		return diskState{}, err
	}
	members, history, err := readDatabase(dataDirectory, log.entries)
	own := members[string(schema.BackendMemberKey(types.ID(log.metadata.GetNodeID())))]
	state = diskState{IsVoter: own.isVoter(), ClusterID: log.metadata.GetClusterID(), Voters: listVoterURLs(slices.Collect(maps.Values(members)))}
	state.Term, state.Index = log.getLastEntry()
	state.raftTerm, state.MemberID, state.History = log.state.GetTerm(), log.metadata.GetNodeID(), history
	if state.IsVoter {
		state.Name, state.PeerURL = own.Name, own.PeerURLs[0]
	}
	return state, err
}

// readDatabase visits every key, and returns the members by their keys. entries are those of the log.
func readDatabase(dataDirectory string, entries []*raftpb.Entry) (_ map[string]memberRecord, history lineage.History, _ error) {
	path := datadir.ToBackendFileName(dataDirectory)
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return nil, history, fmt.Errorf("open %s: %w", path, err)
	}
	defer database.Close()
	members := map[string]memberRecord{}
	err = database.View(func(transaction *bbolt.Tx) error {
		checksum, isValid := readChecksum(dataDirectory)
		if isValid {
			if err := verifyContent(transaction, checksum); err != nil {
				return err
			}
		}
		if err := verifyLoggedValues(transaction, checksum, entries); err != nil {
			return err
		}
		history = readStoredHistory(transaction)
		return transaction.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			return bucket.ForEach(func(key, value []byte) error {
				if !bytes.Equal(name, schema.Members.Name()) {
					return nil
				}
				var record memberRecord
				err := json.Unmarshal(value, &record)
				members[string(key)] = record
				return err
			})
		})
	})
	return members, history, err
}

// discardDisk replaces the member's state by the empty directory discardedName, atomically and durably.
// It needs no free space if there is a state.
func discardDisk(dataDirectory string) error {
	discarded := filepath.Join(dataDirectory, discardedName)
	if err := clearDirectory(discarded); err != nil {
		return err
	}
	err := syscall.Rename(datadir.ToMemberDir(dataDirectory), discarded) // os.Rename does not replace a directory.
	if errors.Is(err, fs.ErrNotExist) {
		err = os.MkdirAll(discarded, 0o700)
	}
	if err != nil {
		return fmt.Errorf("move the member's state to %s: %w", discarded, err)
	}
	if err := syncDirectory(dataDirectory); err != nil {
		return err
	}
	return clearDirectory(discarded)
}

// createEmptyLog gives a discarded disk the IDs of a new learner. Without a log, etcd would ask the members
// for them in turn: it waits up to 19 s for each silent one, and a lagging one can answer with a removed ID.
func createEmptyLog(dataDirectory string, metadata *etcdserverpb.Metadata) error {
	if err := os.MkdirAll(datadir.ToMemberDir(dataDirectory), 0o700); err != nil {
		return err
	}
	log, err := createLog(dataDirectory, metadata)
	if err != nil {
		return fmt.Errorf("create the log of a learner in %s: %w", dataDirectory, err)
	}
	return log.Close()
}

func syncDirectory(path string) error {
	directory, err := fileutil.OpenDir(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// clearDirectory removes the entries of directory, if that exists.
func clearDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}

// removeInterruptedCreation removes a state without log entries. It begins with the log, which is damaged without its database.
func removeInterruptedCreation(dataDirectory string) error {
	if err := os.RemoveAll(datadir.ToWALDir(dataDirectory)); err != nil {
		return err
	}
	return os.RemoveAll(datadir.ToMemberDir(dataDirectory))
}

// consumeAttestation reports whether the attest file existed, and removes it.
func consumeAttestation(dataDirectory string) bool {
	return os.Remove(filepath.Join(dataDirectory, AttestFileName)) == nil
}
