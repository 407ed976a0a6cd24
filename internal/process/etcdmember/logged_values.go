package etcdmember

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// putSet has the hashPut of each put in either branch of some transactions.
type putSet map[uint64]bool

func hashPut(key, value []byte) uint64 { return hashEntry(&mvccpb.KeyValue{Key: key, Value: value}) }

func (s putSet) addPut(put *etcdserverpb.PutRequest) {
	if put != nil {
		s[hashPut(put.Key, put.Value)] = true
	}
}

func (s putSet) addTransaction(transaction *etcdserverpb.TxnRequest) {
	for _, operation := range slices.Concat(transaction.GetSuccess(), transaction.GetFailure()) {
		s.addPut(operation.GetRequestPut())
		s.addTransaction(operation.GetRequestTxn())
	}
}

// verifyLoggedValues requires that entries have a put of each value that is newer than checksum, which is zero if there is none.
// It verifies nothing unless entries are all that the database has applied since then.
func verifyLoggedValues(transaction *bbolt.Tx, checksum contentChecksum, entries []*raftpb.Entry) error {
	if len(entries) == 0 || entries[0].GetIndex() > checksum.AppliedIndex+1 || !hasLastAppliedEntry(transaction, entries) {
		return nil
	}
	puts := putSet{}
	for _, entry := range entries {
		var request etcdserverpb.InternalRaftRequest
		if entry.GetType() == raftpb.EntryNormal && proto.Unmarshal(entry.Data, &request) == nil {
			puts.addPut(request.Put)
			puts.addTransaction(request.Txn)
		}
	}
	return transaction.Bucket(schema.Key.Name()).ForEach(func(key, value []byte) error {
		revision := mvcc.BytesToRev(key).Main
		if revision <= checksum.Revision || mvcc.IsTombstone(key) {
			return nil
		}
		var stored mvccpb.KeyValue
		if proto.Unmarshal(value, &stored) != nil || stored.ModRevision != revision || !puts[hashPut(stored.Key, stored.Value)] {
			return fmt.Errorf("the value of %q at revision %d of the database is in no entry of the log", stored.Key, revision)
		}
		return nil
	})
}

// hasLastAppliedEntry is false after a crash that follows the application of an entry, and precedes its write to the log.
func hasLastAppliedEntry(transaction *bbolt.Tx, entries []*raftpb.Entry) bool {
	meta := transaction.Bucket(schema.Meta.Name())
	index, term := meta.Get(schema.MetaConsistentIndexKeyName), meta.Get(schema.MetaTermKeyName)
	return len(index) == 8 && len(term) == 8 && slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() == binary.BigEndian.Uint64(index) && entry.GetTerm() == binary.BigEndian.Uint64(term)
	})
}
