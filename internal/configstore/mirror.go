package configstore

import (
	"context"
	"log/slog"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
)

const (
	listTimeout  = 3 * time.Second
	rewatchDelay = 200 * time.Millisecond
)

type snapshot struct {
	state      *cluster.State
	superseded chan struct{}
}

// Load waits until the cluster exists, reads it linearizably, and starts the
// mirror. The mirror watches every member and takes each revision from the
// first that delivers it, so a slow or dead member delays nothing.
func (s *Store) Load(ctx context.Context) error {
	if err := s.list(ctx); err != nil {
		return err
	}
	for index := range s.members {
		go s.follow(index)
	}
	go s.monitorIdentity()
	return nil
}

// Snapshot returns the latest known state.
func (s *Store) Snapshot() *cluster.State { return s.current.Load().state }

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
	s.publish(state)
	return nil
}

// publish replaces the snapshot, if state is a newer state of the same cluster.
func (s *Store) publish(state *cluster.State) {
	previous := s.current.Load()
	if previous != nil && (state.Revision <= previous.state.Revision || state.ClusterID != previous.state.ClusterID) {
		return
	}
	s.current.Store(&snapshot{state, make(chan struct{})})
	if previous != nil {
		close(previous.superseded)
	}
}

func (s *Store) follow(index int) {
	ctx := s.members[index].Ctx()
	for {
		if s.watchMember(ctx, index) {
			_ = s.list(ctx) // It fails only when ctx ends.
		}
		if !clock.Sleep(ctx, rewatchDelay) {
			return
		}
	}
}

// watchMember applies the events of one member until its watch ends.
func (s *Store) watchMember(ctx context.Context, index int) (isCompacted bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for response := range s.members[index].Watch(ctx, statePrefix, clientv3.WithPrefix(), clientv3.WithRev(s.Snapshot().Revision+1)) {
		if response.Err() != nil {
			return response.CompactRevision != 0
		}
		if s.isForeign(response) {
			s.markReplaced()
			return false
		}
		if err := s.applyEvents(index, response.Events); err != nil {
			slog.Error("config store mirror cannot advance", "error", err)
			return false
		}
	}
	return false
}

// applyEvents relies on two guarantees of etcd: a watch has no gaps, and the
// events of one revision arrive in one response.
func (s *Store) applyEvents(member int, events []*clientv3.Event) error {
	s.mirrorMutex.Lock()
	defer s.mirrorMutex.Unlock()
	previous := s.Snapshot()
	if len(events) == 0 || events[len(events)-1].Kv.ModRevision <= previous.Revision {
		return nil
	}
	state := previous.Clone()
	for _, event := range events {
		if event.Kv.ModRevision > previous.Revision {
			if err := applyEntry(state, event.Kv, event.Type == clientv3.EventTypeDelete); err != nil {
				return err
			}
			state.Revision = event.Kv.ModRevision
		}
	}
	s.preferred.Store(int32(member))
	s.publish(state)
	return nil
}
