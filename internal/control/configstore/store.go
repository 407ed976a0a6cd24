// Package configstore keeps the cluster state in etcd. Every server mirrors the
// state in memory, decides from the mirror, and commits its decisions by
// compare-and-swap, so a stale mirror can delay a change but not corrupt it.
package configstore

import (
	"context"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// Store is a connection to the config store, with its mirror.
type Store struct {
	scheduler task.Scheduler
	connect   etcd.Connector
	pool      *memberPool
	history   *history
	snapshots *publisher
	mirror    *mirror
	writers   *writerPool
	unlisted  *unlistedMembers
	listings  *sharedListings
	migrate   Migration // It is nil outside a server.
	// checkpointDuration is the time.Duration of the last checkpoint of AdvanceCheckpointedRevision.
	checkpointDuration atomic.Int64
	// lifetime is the context of the mirror's tasks. Close ends it.
	lifetime context.Context
	cancel   context.CancelFunc
}

// Open returns a Store that is not loaded. It does not wait for etcd.
func Open(scheduler task.Scheduler, connect etcd.Connector) (*Store, error) {
	members, err := connect()
	if err != nil {
		return nil, err
	}
	s := &Store{
		scheduler: scheduler,
		connect:   connect,
		history:   newHistory(),
		unlisted:  &unlistedMembers{byEndpoint: map[string]etcd.Coordinator{}},
		listings:  &sharedListings{mutex: scheduler.NewMutex()},
		writers:   &writerPool{scheduler: scheduler},
		snapshots: &publisher{scheduler: scheduler},
	}
	s.pool = newMemberPool(scheduler, members, s.history, s.getKnownRevision)
	s.mirror = &mirror{scheduler: scheduler, pool: s.pool, history: s.history, snapshots: s.snapshots, roundTrips: make([]cluster.RoundTripMeter, len(members))}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

// Redial returns a new Store with the same members and the same Migration.
func (s *Store) Redial() (*Store, error) {
	other, err := Open(s.scheduler, s.connect)
	if err != nil {
		return nil, err
	}
	other.migrate = s.migrate
	return other, nil
}

// Close ends the mirror and the connections.
func (s *Store) Close() {
	s.cancel()
	s.unlisted.closeAll()
	for _, member := range s.pool.members {
		member.Close()
	}
}

// CreateCluster initializes the config store, unless that was done before.
func (s *Store) CreateCluster(ctx context.Context, rangeCount int) error {
	state := cluster.NewState(s.scheduler.Random().Uint64(), rangeCount)
	creation := etcd.Transaction{
		If: []etcd.Comparison{{Kind: etcd.ModRevisionEquals, Key: clusterKey, Revision: 0}},
		Then: []etcd.Operation{
			makePut(clusterKey, encodeClusterConfig(state)), makePut(settingsKey, encodeSettings(&cluster.Settings{FormerNames: formernames.None, OwnIDs: ownids.Empty})),
		},
	}
	return s.pool.retry(ctx, "create the cluster", requestHedgeDelay, func(ctx context.Context, member etcd.Member) error {
		// Under a NOSPACE alarm, etcd refuses a transaction with a put in either branch.
		existing, err := member.Get(ctx, etcd.GetRequest{Key: clusterKey})
		if err == nil {
			err = s.pool.confirmIdentity(ctx, existing)
		}
		if err != nil || len(existing.Entries) > 0 {
			return err
		}
		_, err = member.Commit(ctx, creation)
		return err
	})
}

// MinimizeLag makes the mirror publish each revision at once. Call it before Load.
// It is too costly to use on every server.
func (s *Store) MinimizeLag() { s.snapshots.minimizesLag = true }

// Load waits until the cluster exists, reads it linearizably, starts the mirror, and runs the Migration if one is due.
func (s *Store) Load(ctx context.Context) error {
	if err := s.mirror.reload(ctx); err != nil {
		return err
	}
	s.mirror.start(s.lifetime)
	return s.runMigration(ctx)
}

// Snapshot returns the latest known state.
func (s *Store) Snapshot() *cluster.State { return s.snapshots.getCurrent().state }

// ClusterID returns the ID of the cluster, or zero until a state is loaded.
func (s *Store) ClusterID() uint64 {
	if current := s.snapshots.getCurrent(); current != nil {
		return current.state.ClusterID
	}
	return 0
}

func (s *Store) getKnownRevision() int64 {
	if current := s.snapshots.getCurrent(); current != nil {
		return current.state.Revision
	}
	return 0
}

// Watch returns the latest known state, and a channel that is closed when a
// newer one exists.
func (s *Store) Watch() (*cluster.State, <-chan struct{}) {
	current := s.snapshots.getCurrent()
	return current.state, current.superseded
}

// WaitUntil returns the first state that it observes to satisfy condition.
func (s *Store) WaitUntil(ctx context.Context, condition func(*cluster.State) bool) (*cluster.State, error) {
	return s.snapshots.waitUntil(ctx, condition)
}

// Follow calls apply with the current state and with later ones, until ctx
// ends. It skips states that were superseded while apply ran.
func (s *Store) Follow(ctx context.Context, apply func(*cluster.State)) {
	_, _ = s.WaitUntil(ctx, func(state *cluster.State) bool {
		apply(state)
		return false
	})
}

// Replaced returns a channel that is closed when a loaded Store finds another history.
func (s *Store) Replaced() <-chan struct{} { return s.history.replaced }

// IsBlocked reports whether a running request has failed repeatedly.
func (s *Store) IsBlocked() bool { return s.pool.blockedCount.Load() > 0 }

// RetryRequests ends the running attempt of each request. Call it when etcd has a
// new leader, because an attempt that went to the previous one gets no answer.
func (s *Store) RetryRequests() { s.pool.cancelAttempts() }
