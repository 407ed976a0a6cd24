package configstore

import (
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/phasordb/phasordb/internal/clock"
)

const identityCheckInterval = time.Second

// ErrReplaced means that the endpoints no longer continue the history that the mirror shows.
var ErrReplaced = errors.New("the config store was replaced or restored, so this process must start again")

// identity names one history of the config store. Revisions of two histories do
// not compare, so a Store neither reads nor changes any history but its first.
type identity struct {
	etcdClusterID uint64
	clusterValue  string
}

// Replaced returns a channel that is closed when a loaded Store finds another history.
func (s *Store) Replaced() <-chan struct{} { return s.replaced }

func compareClusterKey(expected string) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(clusterKey), "=", expected)
}

// checkIdentity takes a read whose first key should be clusterKey.
func (s *Store) checkIdentity(response *clientv3.GetResponse) error {
	expected := s.identity.Load()
	if expected == nil || (len(response.Kvs) > 0 && *expected == identity{response.Header.ClusterId, string(response.Kvs[0].Value)}) {
		return nil
	}
	s.markReplaced()
	return ErrReplaced
}

func (s *Store) isForeign(response clientv3.WatchResponse) bool {
	return len(response.Events) > 0 && (response.Header.ClusterId != s.identity.Load().etcdClusterID ||
		slices.ContainsFunc(response.Events, func(event *clientv3.Event) bool { return string(event.Kv.Key) == clusterKey }))
}

// monitorIdentity polls, because a watch of a younger etcd waits silently for its start revision.
func (s *Store) monitorIdentity() {
	ctx := s.members[0].Ctx()
	clock.Repeat(ctx, identityCheckInterval, func() {
		ctx, cancel := context.WithTimeout(ctx, identityCheckInterval)
		defer cancel()
		knownRevision := s.Snapshot().Revision
		response, err := s.members[s.pickMember()].Get(ctx, clusterKey)
		if err == nil && s.checkIdentity(response) == nil && response.Header.Revision < knownRevision {
			s.markReplaced()
		}
	})
}
