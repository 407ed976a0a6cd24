package etcdmember

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"time"

	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// This file has what a promotion changes in the start of a member. The supervisor of each method may be nil.

// promotionsHeader has the lineage of a member in each response at its peer address, as JSON. It is absent without a promotion.
const promotionsHeader = "X-Phasordb-Promotions"

// promotedPeerTimeout covers several probes, because one can time out on a busy host.
const promotedPeerTimeout = 5 * time.Second

func (v *supervisor) getRecord() (_ promotionRecord, isPromoted bool) {
	if v == nil {
		return promotionRecord{}, false
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.record, v.isPromoted
}

// addPromotionsHeader wraps a handler of the peer address. The lineage does not change while that serves.
func (v *supervisor) addPromotionsHeader(next http.Handler) http.Handler {
	record, _ := v.getRecord()
	if len(record.Promotions) == 0 {
		return next
	}
	encoded, _ := json.Marshal(record.Promotions) // A list of numbers has an encoding.
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(promotionsHeader, string(encoded))
		next.ServeHTTP(writer, request)
	})
}

func parsePromotionsHeader(header http.Header) (promotions lineage.Promotions) {
	_ = json.Unmarshal([]byte(header.Get(promotionsHeader)), &promotions) // An absent header is the empty list.
	return promotions
}

// discountOtherLineages returns peers with a damaged disk in place of each member that is not of the newest lineage
// that continues the own one, self included. If two such lineages have diverged, every member counts as damaged.
func (v *supervisor) discountOtherLineages(self string, peers map[string]*peerState) map[string]*peerState {
	record, _ := v.getRecord()
	result := maps.Clone(peers)
	own := *peers[self]
	own.Promotions = record.Promotions
	result[self] = &own
	var continuations []lineage.Promotions
	for _, peer := range result {
		if peer != nil && peer.Promotions.Compare(own.Promotions) != lineage.Diverged {
			continuations = append(continuations, peer.Promotions)
		}
	}
	newest, isFound := lineage.FindNewest(continuations)
	for name, peer := range result {
		if peer != nil && (!isFound || peer.Promotions.Compare(newest) != lineage.Same) {
			result[name] = &peerState{Disk: &diskState{IsDamaged: true}, Promotions: newest}
		}
	}
	return result
}

func (v *supervisor) isFenced() bool {
	record, _ := v.getRecord()
	return record.Fence != 0
}

// applyFence returns what the member does instead of next, for which it has reason.
func (v *supervisor) applyFence(next action, reason string) (action, string) {
	switch record, isPromoted := v.getRecord(); {
	case isPromoted:
		return actionResume, ""
	case record.Fence != 0 && next != actionJoin:
		return actionWait, "a promotion has stopped this member; if that was interrupted, run 'phasordb promote' again"
	default:
		return next, reason
	}
}

// recordJoin follows the removal of the disk for a join or a recovery. own is this member in the result of discountOtherLineages.
func (v *supervisor) recordJoin(own *peerState) error {
	if v == nil {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.hasVoted, v.storedReport = false, nil
	return v.saveRecord(promotionRecord{Promotions: own.Promotions})
}

// hasPromotedPeer reports whether a promotion without this member explains the end of its etcd.
func (v *supervisor) hasPromotedPeer(ctx context.Context) bool {
	v.mutex.Lock()
	running, own := v.running, v.record.Promotions
	v.mutex.Unlock()
	if running == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, promotedPeerTimeout)
	defer cancel()
	for hasSilentPeer := true; hasSilentPeer && task.System.Sleep(ctx, retryDelay); {
		hasSilentPeer = false
		for _, peer := range running.probePeers(ctx, diskState{}) {
			if peer != nil && peer.Promotions.Compare(own) == lineage.Descendant {
				return true
			}
			hasSilentPeer = hasSilentPeer || peer == nil
		}
	}
	return false
}
