// Package etcd defines the part of etcd's API that the config store uses. Package
// etcdclient implements it over the network, and the simulation in memory.
package etcd

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// ErrCompacted ends a watch or a read whose revision has been compacted.
var ErrCompacted = errors.New("the required revision has been compacted")

// ErrRefused means that etcd will never accept a transaction: it exceeds a limit, or writes a key twice.
var ErrRefused = errors.New("etcd refuses the transaction")

// ErrFutureRevision ends a read of a revision that the member has yet to apply.
var ErrFutureRevision = errors.New("the required revision is a future revision")

// KeyRange is the keys in [Start, End).
type KeyRange struct{ Start, End string }

// MakePrefixRange returns the keys that start with prefix, which ends with an ASCII character.
func MakePrefixRange(prefix string) KeyRange {
	end := []byte(prefix)
	end[len(end)-1]++
	return KeyRange{prefix, string(end)}
}

// Connector returns a new connection to each member. It does not wait for them.
type Connector func() ([]Member, error)

// Member is a connection to one etcd member. Callers do not modify its results.
type Member interface {
	// Endpoint returns the member's address.
	Endpoint() string
	// Get is etcd's Range.
	Get(context.Context, GetRequest) (*GetResponse, error)
	// Commit is etcd's Txn. After an error, the transaction may have committed, or may commit later.
	Commit(context.Context, Transaction) (*TransactionResponse, error)
	// Watch passes consume the changes of keys from startRevision on, or from now on
	// if that is zero. It leaves no gap, and splits no revision between responses. It runs
	// until ctx ends, the watch fails or consume returns an error, which it then returns.
	// It fails with its connection, so all of its responses come from one process.
	Watch(ctx context.Context, keys KeyRange, startRevision int64, consume func(WatchResponse) error) error
	// IsConnected reports whether the connection is established. It does not block.
	IsConnected() bool
	// WaitForDisconnect returns true when an established connection is lost, and false when ctx ends.
	WaitForDisconnect(context.Context) bool
	// Campaign takes a lease, stores value in one key under election+"/" with it, and waits until no
	// older key is left there. It then calls work with a context that ends when the lease
	// is lost. It returns after work, or after a failure, and leaves the lease to expire.
	Campaign(ctx context.Context, election, value string, leaseSeconds int, work func(context.Context))
	// GetStatus is etcd's Status.
	GetStatus(context.Context) (*etcdserverpb.StatusResponse, error)
	// Close releases the connection.
	Close()
}

// Header describes the store at the time of a response.
type Header struct {
	ClusterID uint64
	Revision  int64
}

// GetRequest selects one key, all keys with a prefix, or a range of keys.
type GetRequest struct {
	Key      string
	IsPrefix bool
	// End, unless it is empty, selects the keys in [Key, End).
	End string
	// Revision is zero for the newest one.
	Revision int64
	// OmitsValues permits a response without the values.
	OmitsValues bool
	// IsSerializable permits a stale response, which needs no quorum.
	IsSerializable bool
}

// GetResponse has the selected entries in ascending order of their keys.
type GetResponse struct {
	Header
	Entries []*mvccpb.KeyValue
}

// WatchResponse has at least one event. The ModRevision of a deletion is that of its transaction.
type WatchResponse struct {
	Header
	Events []*mvccpb.Event
}
