package configstore

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

var errRestoreConflict = errors.New("the config store changed during the restore; run it again")

// Restore is a replacement of the whole state. Until Discard, Abort undoes it.
type Restore struct {
	scheduler task.Scheduler
	pool      *memberPool
	// config is the value of clusterKey. Its RestoreId keeps every server from using the state.
	config      *pb.ClusterConfig
	isDiscarded bool
}

func newRestoreID(scheduler task.Scheduler) uint64 { return max(scheduler.Random().Uint64(), 1) }

// BeginRestore passes the current state to accept, or nil if there is none. If
// accept returns nil, it suspends that state. Nodes and replicas then exit, and
// every starting server waits until a restore finishes or is aborted.
func (s *Store) BeginRestore(ctx context.Context, accept func(*cluster.State) error) (*Restore, error) {
	listing, err := listState(ctx, s.pool)
	if err != nil {
		return nil, err
	}
	if _, err := decodeClusterConfig(listing.Entries); errors.Is(err, ErrUnsupportedVersion) {
		return nil, err
	}
	config, current := decodeSuspendedState(listing)
	if err := accept(current); err != nil {
		return nil, err
	}
	config.RestoreId = newRestoreID(s.scheduler)
	r := &Restore{scheduler: s.scheduler, pool: s.pool, config: config}
	marker := marshalMessage(config)
	// A live cluster keeps changing. The replicas' and the object store's checkpoints cover that.
	// The comparison keeps a delayed duplicate from suspending the restored state.
	isUnchanged := etcd.Comparison{Kind: etcd.ModRevisionAtMost, Key: clusterKey, Revision: listing.Revision}
	err = r.commit(ctx, "begin the restore", isUnchanged, []etcd.Operation{makePut(clusterKey, marker)}, marker)
	if errors.Is(err, errRestoreConflict) {
		return s.BeginRestore(ctx, accept) // A coordinator or another restore has written clusterKey.
	}
	return r, err
}

func listState(ctx context.Context, pool *memberPool) (listing *etcd.GetResponse, err error) {
	err = pool.retry(ctx, "list the cluster state", listHedgeDelay, func(ctx context.Context, member etcd.Member) (err error) {
		listing, err = member.Get(ctx, etcd.GetRequest{Key: statePrefix, IsPrefix: true})
		if err != nil {
			return err
		}
		return pool.confirmIdentity(ctx, listing)
	})
	return listing, err
}

// decodeSuspendedState also decodes a state that an interrupted restore has suspended.
// The state is nil if it is absent, discarded or damaged.
func decodeSuspendedState(listing *etcd.GetResponse) (*pb.ClusterConfig, *cluster.State) {
	config, err := decodeClusterConfig(listing.Entries)
	if err == nil && config.RangeCount > 0 {
		if state, err := decodeRecords(config, listing.Entries, listing.Revision); err == nil {
			return config, state
		}
	}
	return &pb.ClusterConfig{FormatVersion: uint32(cluster.FormatVersion1)}, nil
}

// ID returns the value that ReadRestoreID returns between BeginRestore and Discard.
func (r *Restore) ID() uint64 { return r.config.RestoreId }

// ReadRestoreID returns the ID of the unfinished restore, or zero.
func (s *Store) ReadRestoreID(ctx context.Context) (uint64, error) {
	var config pb.ClusterConfig
	err := s.pool.retry(ctx, "read the restore ID", requestHedgeDelay, func(ctx context.Context, member etcd.Member) error {
		response, err := member.Get(ctx, etcd.GetRequest{Key: clusterKey})
		if err != nil || len(response.Entries) == 0 {
			return err
		}
		return config.UnmarshalVT(response.Entries[0].Value)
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
	var deletions []etcd.Operation
	prefixes := []string{
		journalPrefix, rangePrefix, transferPrefix, rootPrefix, replicaPrefix, quarantinePrefix, snapshotPrefix, savedPrefix, writerPrefix,
		storesKey, // The restored generation begins with the one store on which the restore runs.
	}
	for _, prefix := range prefixes {
		deletions = append(deletions, etcd.Operation{Kind: etcd.DeletePrefix, Key: prefix})
	}
	// The new ID keeps a delayed duplicate from deleting a part of the restored state.
	empty := &pb.ClusterConfig{FormatVersion: r.config.FormatVersion, RestoreId: newRestoreID(r.scheduler)}
	if err := r.replaceConfig(ctx, "discard the previous state", empty, deletions...); err != nil {
		return err
	}
	err := r.deleteUnknownKeys(ctx)
	r.isDiscarded = err == nil
	return err
}

// deleteUnknownKeys names each key, because a deletion of statePrefix would include clusterKey.
func (r *Restore) deleteUnknownKeys(ctx context.Context) error {
	listing, err := listState(ctx, r.pool)
	if err != nil {
		return err
	}
	var deletions []etcd.Operation
	for _, entry := range listing.Entries {
		if key := string(entry.Key); isUnknownKey(key) {
			deletions = append(deletions, etcd.Operation{Kind: etcd.Delete, Key: key})
		}
	}
	for batch := range slices.Chunk(deletions, maxTransactionComparisons) {
		if err := r.commit(ctx, "discard the previous state", r.makeGuard(), batch, marshalMessage(r.config)); err != nil {
			return err
		}
	}
	return nil
}

func (r *Restore) replaceConfig(ctx context.Context, operation string, next *pb.ClusterConfig, operations ...etcd.Operation) error {
	value := marshalMessage(next)
	operations = append(operations, makePut(clusterKey, value))
	if err := r.commit(ctx, operation, r.makeGuard(), operations, value); err != nil {
		return err
	}
	r.config = next
	return nil
}

// commit returns errRestoreConflict if condition is false, unless clusterKey has
// committedValue, which shows that an earlier attempt has committed.
func (r *Restore) commit(
	ctx context.Context, operation string, condition etcd.Comparison, operations []etcd.Operation, committedValue string,
) error {
	isCommitted := false
	err := r.pool.retry(ctx, operation, listHedgeDelay, func(ctx context.Context, member etcd.Member) error {
		response, err := member.Commit(ctx, etcd.Transaction{If: []etcd.Comparison{condition}, Then: operations})
		if err != nil || response.Succeeded {
			isCommitted = err == nil
			return err
		}
		current, err := member.Get(ctx, etcd.GetRequest{Key: clusterKey})
		isCommitted = err == nil && hasValue(current, committedValue)
		return err
	})
	if err == nil && !isCommitted {
		return errRestoreConflict
	}
	return err
}

// makeGuard returns a comparison that fails once another restore has begun.
func (r *Restore) makeGuard() etcd.Comparison { return compareClusterKey(marshalMessage(r.config)) }

// Finish stores state. The servers see none of it until all of it is stored.
func (r *Restore) Finish(ctx context.Context, state *cluster.State) error {
	if err := r.Discard(ctx); err != nil {
		return err
	}
	var operations []etcd.Operation
	for key, value := range listEntries(state) {
		operations = append(operations, makePut(string(key), string(value)))
	}
	clusterValue := operations[0].Value
	slices.Reverse(operations) // clusterKey comes last.
	var batches []*batch
	for _, operation := range operations {
		batches = appendOperation(batches, operation, 0)
	}
	// The guard replaces the comparisons of each batch, which a repeated request would fail.
	for _, b := range batches {
		if err := r.commit(ctx, "store the restored state", r.makeGuard(), b.operations, clusterValue); err != nil {
			return err
		}
	}
	return nil
}
