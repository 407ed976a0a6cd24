package configstore

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/configstore/etcd"
)

// ErrReplaced means that the endpoints no longer continue the history that the mirror shows.
var ErrReplaced = errors.New("the config store was replaced or restored, so this process must start again")

// identity names one history of the config store. Revisions of two histories do
// not compare, so a Store neither reads nor changes any history but its first.
type identity struct {
	etcdClusterID uint64
	clusterValue  string
}

// decodeIdentity takes a read whose first key should be clusterKey.
func decodeIdentity(response *etcd.GetResponse) identity {
	if len(response.Entries) == 0 {
		return identity{}
	}
	return identity{response.ClusterID, string(response.Entries[0].Value)}
}

// history records which history a Store uses, and whether etcd has left it.
type history struct {
	identity     atomic.Pointer[identity]
	replaced     chan struct{}
	markReplaced func()
}

func newHistory() *history {
	replaced := make(chan struct{})
	return &history{replaced: replaced, markReplaced: sync.OnceFunc(func() { close(replaced) })}
}

// initializeIdentity has an effect only for the first listing of the state.
func (h *history) initializeIdentity(listing *etcd.GetResponse) {
	h.identity.CompareAndSwap(nil, new(decodeIdentity(listing)))
}

func (h *history) matchesIdentity(response *etcd.GetResponse) bool {
	expected := h.identity.Load()
	return expected == nil || *expected == decodeIdentity(response)
}

// isForeign reports whether response belongs to another history, or begins one.
func (h *history) isForeign(response etcd.WatchResponse) bool {
	changesClusterKey := func(event *mvccpb.Event) bool { return string(event.Kv.Key) == clusterKey }
	return response.ClusterID != h.identity.Load().etcdClusterID || slices.ContainsFunc(response.Events, changesClusterKey)
}

// makeGuard returns a comparison that fails after a restore has begun, and in another cluster.
func (h *history) makeGuard() etcd.Comparison {
	return compareClusterKey(h.identity.Load().clusterValue)
}

func compareClusterKey(expected string) etcd.Comparison {
	return etcd.Comparison{Kind: etcd.ValueEquals, Key: clusterKey, Value: expected}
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
