package configstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

var errRestoreConflict = errors.New("the config store changed during the restore; run it again")

// Restore is a replacement of the whole state. Until Discard, Abort undoes it.
type Restore struct {
	store *Store
	// config is the value of clusterKey. Its RestoreId keeps every server from using the state.
	config      *pb.ClusterConfig
	isDiscarded bool
}

func newRestoreID() uint64 { return max(rand.Uint64(), 1) }

// BeginRestore passes the current state to accept, or nil if there is none. If
// accept returns nil, it suspends that state. Nodes and replicas then exit, and
// every starting server waits until a restore finishes or is aborted.
func (s *Store) BeginRestore(ctx context.Context, accept func(*cluster.State) error) (*Restore, error) {
	var listing *clientv3.GetResponse
	if err := s.retry(ctx, "list the cluster state", listTimeout, func(ctx context.Context, member *clientv3.Client) (err error) {
		listing, err = member.Get(ctx, statePrefix, clientv3.WithPrefix())
		return err
	}); err != nil {
		return nil, err
	}
	config, current := decodeSuspendedState(listing)
	if err := accept(current); err != nil {
		return nil, err
	}
	config.RestoreId = newRestoreID()
	r := &Restore{store: s, config: config}
	marker := marshalMessage(config)
	// A live cluster keeps changing. The replicas' and the object store's checkpoints cover that.
	// The comparison keeps a delayed duplicate from suspending the restored state.
	isUnchanged := clientv3.Compare(clientv3.ModRevision(clusterKey), "<", listing.Header.Revision+1)
	err := r.commit(ctx, "begin the restore", isUnchanged, []clientv3.Op{clientv3.OpPut(clusterKey, marker)}, []byte(marker))
	if errors.Is(err, errRestoreConflict) {
		return s.BeginRestore(ctx, accept) // A coordinator or another restore has written clusterKey.
	}
	return r, err
}

// decodeSuspendedState also decodes a state that an interrupted restore has suspended.
// The state is nil if it is absent, discarded or damaged.
func decodeSuspendedState(listing *clientv3.GetResponse) (*pb.ClusterConfig, *cluster.State) {
	config, err := decodeClusterConfig(listing.Kvs)
	if err == nil && config.RangeCount > 0 {
		if state, err := decodeRecords(config, listing.Kvs[1:], listing.Header.Revision); err == nil {
			return config, state
		}
	}
	return &pb.ClusterConfig{FormatVersion: formatVersion}, nil
}

// ID returns the value that ReadRestoreID returns between BeginRestore and Discard.
func (r *Restore) ID() uint64 { return r.config.RestoreId }

// ReadRestoreID returns the ID of the unfinished restore, or zero.
func (s *Store) ReadRestoreID(ctx context.Context) (uint64, error) {
	var config pb.ClusterConfig
	err := s.retry(ctx, "read the restore ID", minRequestTimeout, func(ctx context.Context, member *clientv3.Client) error {
		response, err := member.Get(ctx, clusterKey)
		if err != nil || len(response.Kvs) == 0 {
			return err
		}
		return config.UnmarshalVT(response.Kvs[0].Value)
	})
	return config.RestoreId, err
}

// Abort lets the servers continue on the suspended state.
func (r *Restore) Abort(ctx context.Context) error {
	original := proto.CloneOf(r.config)
	original.RestoreId = 0
	return r.replaceConfig(ctx, "abort the restore", original)
}

// Discard deletes the suspended state.
func (r *Restore) Discard(ctx context.Context) error {
	if r.isDiscarded {
		return nil
	}
	var deletions []clientv3.Op
	for _, prefix := range []string{journalPrefix, rangePrefix, replicaPrefix} {
		deletions = append(deletions, clientv3.OpDelete(prefix, clientv3.WithPrefix()))
	}
	// The new ID keeps a delayed duplicate from deleting a part of the restored state.
	empty := &pb.ClusterConfig{FormatVersion: r.config.FormatVersion, RestoreId: newRestoreID()}
	err := r.replaceConfig(ctx, "discard the previous state", empty, deletions...)
	r.isDiscarded = err == nil
	return err
}

func (r *Restore) replaceConfig(ctx context.Context, operation string, next *pb.ClusterConfig, operations ...clientv3.Op) error {
	value := marshalMessage(next)
	operations = append(operations, clientv3.OpPut(clusterKey, value))
	if err := r.commit(ctx, operation, compareClusterKey(marshalMessage(r.config)), operations, []byte(value)); err != nil {
		return err
	}
	r.config = next
	return nil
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
	if err := r.Discard(ctx); err != nil {
		return err
	}
	var operations []clientv3.Op
	for key, value := range listEntries(state) {
		operations = append(operations, clientv3.OpPut(string(key), string(value)))
	}
	clusterValue := operations[0].ValueBytes()
	slices.Reverse(operations) // clusterKey comes last.
	for batch := range slices.Chunk(operations, maxTransactionComparisons) {
		if err := r.commit(ctx, "store the restored state", compareClusterKey(marshalMessage(r.config)), batch, clusterValue); err != nil {
			return err
		}
	}
	return nil
}
