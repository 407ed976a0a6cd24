package configstore

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// ErrReplaced means that the endpoints no longer continue the history that the mirror shows.
var ErrReplaced = errors.New("the config store was replaced or restored, or was finalized by a later release, " +
	"so this process must start again")

// identity names one history of the config store. Revisions of two histories do
// not compare, so a Store neither reads nor changes any history but its first.
// A finalization continues the history for every program that supports its version.
type identity struct {
	lineage.Identity
	etcdClusterID uint64
}

// decodeIdentity returns the zero value unless entries has a clusterKey under which this program can run.
func decodeIdentity(header etcd.Header, entries ...*mvccpb.KeyValue) identity {
	config, err := decodeClusterConfig(entries)
	if err != nil || config.RestoreId != 0 {
		return identity{}
	}
	return identity{lineage.Identity{ClusterID: config.Id, Generation: config.Generation, GenerationID: config.GenerationId, RangeCount: int(config.RangeCount)}, header.ClusterID}
}

// HistoryKey is the key in etcd whose value DecodeHistory takes.
const HistoryKey = clusterKey

// DecodeHistory returns the zero value if value is empty or damaged, and during a restore.
func DecodeHistory(value []byte) lineage.History {
	var config pb.ClusterConfig
	if config.UnmarshalVT(value) != nil || config.RestoreId != 0 {
		return lineage.History{}
	}
	return lineage.History{ClusterID: config.Id, Generation: config.Generation, GenerationID: config.GenerationId, Promotions: config.Promotions}
}

func findHistory(entries []*mvccpb.KeyValue) lineage.History {
	return DecodeHistory(findClusterEntry(entries).GetValue())
}

// history records which history a Store uses, and whether etcd has left it.
type history struct {
	identity     atomic.Pointer[identity]
	replaced     chan struct{}
	markReplaced func()

	mutex sync.Mutex
	// clusterEntry is clusterKey, at least as new as in every published state.
	clusterEntry *mvccpb.KeyValue
}

func newHistory() *history {
	replaced := make(chan struct{})
	return &history{replaced: replaced, markReplaced: sync.OnceFunc(func() { close(replaced) })}
}

// recordListing takes a listing that matches the identity. The first one defines that.
func (h *history) recordListing(listing *etcd.GetResponse) {
	h.recordClusterEntry(findClusterEntry(listing.Entries))
	h.identity.CompareAndSwap(nil, new(decodeIdentity(listing.Header, listing.Entries...)))
}

func (h *history) recordClusterEntry(entry *mvccpb.KeyValue) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.clusterEntry == nil || entry.ModRevision > h.clusterEntry.ModRevision {
		h.clusterEntry = entry
	}
}

// getCurrent requires a recorded listing.
func (h *history) getCurrent() lineage.History {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return DecodeHistory(h.clusterEntry.Value)
}

func (h *history) matchesIdentity(response *etcd.GetResponse) bool {
	expected := h.identity.Load()
	return expected == nil || (*expected == decodeIdentity(response.Header, response.Entries...) && h.acceptPromotions(response.Entries...))
}

// decodePromotions returns nil unless entries has clusterKey.
func decodePromotions(entries []*mvccpb.KeyValue) lineage.Promotions {
	config, _ := decodeClusterConfig(entries) // It is nil after an error.
	return config.GetPromotions()
}

// acceptPromotions ends the history if entries are from another promoted part of the cluster. Both parts have
// the same cluster ID, so a client that reaches both would mix their routes. Neither may serve until one is stopped.
func (h *history) acceptPromotions(entries ...*mvccpb.KeyValue) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if decodePromotions(entries).Compare(decodePromotions([]*mvccpb.KeyValue{h.clusterEntry})) != lineage.Diverged {
		return true
	}
	if !task.TryReceive(h.replaced) {
		slog.Error("an endpoint serves another config store", "error", lineage.ErrPromotedTwice)
	}
	h.markReplaced()
	return false
}

// recordEvents returns ErrReplaced if response belongs to another history, or begins one.
func (h *history) recordEvents(response etcd.WatchResponse) error {
	expected := *h.identity.Load()
	if response.ClusterID != expected.etcdClusterID {
		return ErrReplaced
	}
	for _, event := range response.Events {
		if string(event.Kv.Key) != clusterKey {
			continue
		}
		if event.Type == mvccpb.Event_DELETE || decodeIdentity(response.Header, event.Kv) != expected || !h.acceptPromotions(event.Kv) {
			return ErrReplaced
		}
		h.recordClusterEntry(event.Kv)
	}
	return nil
}

// makeGuard returns a comparison that fails after a restore has begun, and in another
// cluster. After a finalization, it fails until the mirror has received that.
func (h *history) makeGuard() etcd.Comparison {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return compareClusterKey(string(h.clusterEntry.Value))
}

func compareClusterKey(expected string) etcd.Comparison {
	return etcd.Comparison{Kind: etcd.ValueEquals, Key: clusterKey, Value: expected}
}
