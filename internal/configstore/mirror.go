package configstore

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
)

const (
	listTimeout  = 3 * time.Second
	rewatchDelay = 200 * time.Millisecond
	// A snapshot costs time in proportion to the range count, on every server. After
	// snapshotBurst of them, which cover a takeover, revisions therefore share snapshots.
	snapshotBurst            = 8
	snapshotIntervalPerRange = 2 * time.Microsecond
)

var errRedundantWatch = errors.New("another member delivers the revisions earlier")

type snapshot struct {
	state      *cluster.State
	superseded chan struct{}
}

// Load waits until the cluster exists, reads it linearizably, and starts the
// mirror. The mirror watches every member, and then only the one that delivers a
// revision first, until that one is late or disconnects.
func (s *Store) Load(ctx context.Context) error {
	if err := s.list(ctx); err != nil {
		return err
	}
	s.snapshotLimiter = rate.NewLimiter(rate.Every(snapshotIntervalPerRange*time.Duration(len(s.Snapshot().Ranges))), snapshotBurst)
	for index := range s.members {
		go s.follow(index)
		go s.monitorJournals(index)
		go s.monitorConnection(index)
	}
	go s.monitorIdentity()
	return nil
}

// Snapshot returns the latest known state.
func (s *Store) Snapshot() *cluster.State { return s.current.Load().state }

// ClusterID returns the ID of the cluster, or zero until a state is loaded.
func (s *Store) ClusterID() uint64 {
	if current := s.current.Load(); current != nil {
		return current.state.ClusterID
	}
	return 0
}

// Watch returns the latest known state, and a channel that is closed when a
// newer one exists.
func (s *Store) Watch() (*cluster.State, <-chan struct{}) {
	current := s.current.Load()
	return current.state, current.superseded
}

// WaitUntil returns the first state that it observes to satisfy condition.
func (s *Store) WaitUntil(ctx context.Context, condition func(*cluster.State) bool) (*cluster.State, error) {
	for {
		state, superseded := s.Watch()
		if condition(state) {
			return state, nil
		}
		select {
		case <-superseded:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Follow calls apply with the current state and with later ones, until ctx
// ends. It skips states that were superseded while apply ran.
func (s *Store) Follow(ctx context.Context, apply func(*cluster.State)) {
	_, _ = s.WaitUntil(ctx, func(state *cluster.State) bool {
		apply(state)
		return false
	})
}

// ReadState returns a state that includes every change committed before the
// call. It reads all keys, and bypasses the mirror.
func (s *Store) ReadState(ctx context.Context) (*cluster.State, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*listTimeout)
	defer cancel()
	return s.readState(ctx)
}

func (s *Store) readState(ctx context.Context) (state *cluster.State, err error) {
	err = s.retry(ctx, "list the cluster state", listTimeout, func(ctx context.Context, member *clientv3.Client) error {
		earlier := s.current.Load()
		response, err := member.Get(ctx, statePrefix, clientv3.WithPrefix())
		if err != nil {
			return err
		}
		if err := s.checkIdentity(response); err != nil {
			return err
		}
		if state, err = decodeState(response.Kvs, response.Header.Revision); err != nil {
			return err
		}
		if earlier != nil && !continuesHistory(state, earlier.state) {
			s.markReplaced()
			return ErrReplaced
		}
		s.identity.CompareAndSwap(nil, &identity{response.Header.ClusterId, string(response.Kvs[0].Value)})
		return nil
	})
	return state, err
}

func (s *Store) list(ctx context.Context) error {
	state, err := s.readState(ctx)
	if err != nil {
		return err
	}
	s.mirrorMutex.Lock()
	defer s.mirrorMutex.Unlock()
	if previous := s.current.Load(); previous == nil || (state.Revision > s.receivedRevision.Load() && state.ClusterID == previous.state.ClusterID) {
		s.publish(state)
	}
	return nil
}

// publish replaces the snapshot and the unpublished state. It requires mirrorMutex.
func (s *Store) publish(state *cluster.State) {
	s.unpublished = nil
	s.receivedRevision.Store(state.Revision)
	if previous := s.current.Swap(&snapshot{state, make(chan struct{})}); previous != nil {
		close(previous.superseded)
	}
}

func (s *Store) follow(index int) {
	ctx := s.members[index].Ctx()
	for {
		err := s.watchMember(ctx, index)
		isRedundant := errors.Is(err, errRedundantWatch)
		if !isRedundant {
			s.resumeWatches()
		}
		if errors.Is(err, rpctypes.ErrCompacted) {
			_ = s.list(ctx) // It fails only when ctx ends.
		}
		if !clock.Sleep(ctx, rewatchDelay) || (isRedundant && !s.resumeSignals[index].Wait(ctx)) {
			return
		}
	}
}

// watchMember applies the events of one member until its watch ends.
func (s *Store) watchMember(ctx context.Context, index int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for response := range s.members[index].Watch(ctx, statePrefix, clientv3.WithPrefix(), clientv3.WithRev(s.receivedRevision.Load()+1)) {
		if err := response.Err(); err != nil {
			return err
		}
		if s.isForeign(response) {
			s.markReplaced()
			return ErrReplaced
		}
		if err := s.applyEvents(index, response.Events); err != nil {
			return err
		}
	}
	return nil
}

// applyEvents relies on two guarantees of etcd: a watch has no gaps, and the
// events of one revision arrive in one response.
func (s *Store) applyEvents(member int, events []*clientv3.Event) error {
	s.mirrorMutex.Lock()
	defer s.mirrorMutex.Unlock()
	known := s.receivedRevision.Load()
	if len(events) == 0 || events[len(events)-1].Kv.ModRevision <= known {
		if s.MinimizesLag || member == s.sourceMember {
			return nil
		}
		return errRedundantWatch
	}
	isScheduled := s.unpublished != nil
	if !isScheduled {
		s.unpublished = s.Snapshot().Clone()
	}
	for _, event := range events {
		if event.Kv.ModRevision > known {
			if err := applyEntry(s.unpublished, event.Kv, event.Type == clientv3.EventTypeDelete); err != nil {
				slog.Error("config store mirror cannot advance", "error", err)
				s.publish(s.Snapshot()) // Every watch fails at this event, and restarts from the snapshot.
				return err
			}
			s.unpublished.Revision = event.Kv.ModRevision
		}
	}
	s.receivedRevision.Store(s.unpublished.Revision)
	s.sourceMember = member
	s.preferred.Store(int32(member))
	if !isScheduled {
		s.schedulePublication()
	}
	return nil
}

// schedulePublication requires mirrorMutex.
func (s *Store) schedulePublication() {
	delay := s.snapshotLimiter.Reserve().Delay()
	if delay == 0 || s.MinimizesLag {
		s.publish(s.unpublished)
		return
	}
	time.AfterFunc(delay, func() {
		s.mirrorMutex.Lock()
		defer s.mirrorMutex.Unlock()
		if s.unpublished != nil {
			s.publish(s.unpublished)
		}
	})
}
