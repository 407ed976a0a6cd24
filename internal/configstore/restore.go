package configstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

var errRestoreConflict = errors.New("the config store changed during the restore; run it again")

// Restore is a replacement of the whole state.
type Restore struct {
	store  *Store
	marker string // The value of clusterKey until Finish.
}

// BeginRestore passes the current state to accept, or nil if there is none. If
// accept returns nil, it deletes that state. Nodes and replicas then exit, and
// every starting server waits until a restore finishes.
func (s *Store) BeginRestore(ctx context.Context, accept func(*cluster.State) error) (*Restore, error) {
	var listing *clientv3.GetResponse
	if err := s.retry(ctx, "list the cluster state", listTimeout, func(ctx context.Context, member *clientv3.Client) (err error) {
		listing, err = member.Get(ctx, statePrefix, clientv3.WithPrefix())
		return err
	}); err != nil {
		return nil, err
	}
	current, _ := decodeState(listing.Kvs, listing.Header.Revision) // An unfinished restore or a damaged key leaves no state.
	if err := accept(current); err != nil {
		return nil, err
	}
	r := &Restore{s, marshalMessage(&pb.ClusterConfig{FormatVersion: formatVersion, RestoreId: max(rand.Uint64(), 1)})}
	operations := []clientv3.Op{clientv3.OpPut(clusterKey, r.marker)}
	for _, prefix := range []string{journalPrefix, rangePrefix, replicaPrefix} {
		operations = append(operations, clientv3.OpDelete(prefix, clientv3.WithPrefix()))
	}
	// A live cluster keeps changing. The replicas' and the object store's checkpoints cover that.
	// The comparison keeps a delayed duplicate from deleting the restored state.
	isUnchanged := clientv3.Compare(clientv3.ModRevision(clusterKey), "<", listing.Header.Revision+1)
	err := r.commit(ctx, "begin the restore", isUnchanged, operations, []byte(r.marker))
	if errors.Is(err, errRestoreConflict) {
		return s.BeginRestore(ctx, accept) // A coordinator or another restore has written clusterKey.
	}
	return r, err
}

// commit returns errRestoreConflict if condition is false, unless clusterKey has
// committedValue, which shows that an earlier attempt has committed.
func (r *Restore) commit(ctx context.Context, operation string, condition clientv3.Cmp, operations []clientv3.Op, committedValue []byte) error {
	var response *clientv3.TxnResponse
	if err := r.store.retry(ctx, operation, listTimeout, func(ctx context.Context, member *clientv3.Client) (err error) {
		response, err = member.Txn(ctx).If(condition).Then(operations...).Else(clientv3.OpGet(clusterKey)).Commit()
		return err
	}); err != nil || response.Succeeded {
		return err
	}
	if found := response.Responses[0].GetResponseRange().Kvs; len(found) == 0 || !slices.Equal(found[0].Value, committedValue) {
		return errRestoreConflict
	}
	return nil
}

// Finish stores state. The servers see none of it until all of it is stored.
func (r *Restore) Finish(ctx context.Context, state *cluster.State) error {
	var operations []clientv3.Op
	for key, value := range listEntries(state) {
		operations = append(operations, clientv3.OpPut(string(key), string(value)))
	}
	clusterValue := operations[0].ValueBytes()
	slices.Reverse(operations) // clusterKey comes last.
	for batch := range slices.Chunk(operations, maxTransactionComparisons) {
		if err := r.commit(ctx, "store the restored state", compareClusterKey(r.marker), batch, clusterValue); err != nil {
			return err
		}
	}
	return nil
}
