package configstore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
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

// matchesIdentity takes a read whose first key should be clusterKey.
func (s *Store) matchesIdentity(response *clientv3.GetResponse) bool {
	expected := s.identity.Load()
	return expected == nil || (len(response.Kvs) > 0 && *expected == identity{response.Header.ClusterId, string(response.Kvs[0].Value)})
}

// checkIdentity takes a linearizable read.
func (s *Store) checkIdentity(response *clientv3.GetResponse) error {
	if s.matchesIdentity(response) {
		return nil
	}
	s.markReplaced()
	return ErrReplaced
}

// continuesHistory reports whether state, which was read after earlier, has all of its
// changes. A snapshot that etcdutl restores with --bump-revision has the same identity
// and a higher revision, but its records are older than they were in earlier.
func continuesHistory(state, earlier *cluster.State) bool {
	isReverted := func(revision, earlierRevision int64) bool {
		return revision <= earlier.Revision && revision != earlierRevision
	}
	if state.CheckSucceeds(earlier) != nil || isReverted(state.Settings.Revision, earlier.Settings.Revision) {
		return false
	}
	for index, r := range state.Ranges {
		if isReverted(r.Revision, earlier.Ranges[index].Revision) {
			return false
		}
	}
	for id, journal := range state.Journals {
		if isReverted(journal.Revision, cmp.Or(earlier.Journals[id], &cluster.Journal{}).Revision) {
			return false
		}
	}
	return true
}

func (s *Store) isForeign(response clientv3.WatchResponse) bool {
	return len(response.Events) > 0 && (response.Header.ClusterId != s.identity.Load().etcdClusterID ||
		slices.ContainsFunc(response.Events, func(event *clientv3.Event) bool { return string(event.Kv.Key) == clusterKey }))
}

// monitorIdentity polls, because a watch of a younger etcd waits silently for its start revision.
// It asks the members in turn, so that a revision that the mirror lacks also reveals a silent source.
func (s *Store) monitorIdentity() {
	ctx, index := s.members[0].Ctx(), 0
	var polledRevision int64
	clock.Repeat(ctx, identityCheckInterval, func() {
		index = (index + 1) % len(s.members)
		knownRevision := s.Snapshot().Revision
		// A linearizable read costs a round of Raft messages, but only it proves a replacement.
		response, err := s.readClusterKey(index, clientv3.WithSerializable())
		if err != nil || response.Header.Revision < knownRevision || !s.matchesIdentity(response) {
			if response, err = s.readClusterKey(s.pickMember()); err != nil {
				s.reportSilence()
				return
			}
		}
		if s.checkIdentity(response) == nil && response.Header.Revision < knownRevision {
			s.markReplaced()
		}
		// Once only, because the mirror never reaches a revision that changed no key of the state.
		if response.Header.Revision > polledRevision {
			polledRevision = response.Header.Revision
			s.expectRevision(polledRevision)
		}
	})
}

func (s *Store) readClusterKey(index int, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	ctx, cancel := context.WithTimeout(s.members[index].Ctx(), identityCheckInterval/2)
	defer cancel()
	return s.members[index].Get(ctx, clusterKey, options...)
}
