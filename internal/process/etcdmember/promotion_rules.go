package etcdmember

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// This file has what a promotion changes in the start of a member. The supervisor of each method may be nil.

// promotionsHeader has the lineage of a member in each response at its peer address, as JSON. It is absent without a promotion.
const promotionsHeader = "X-Phasordb-Promotions"

// supersessionProbeInterval separates the probes of a promoted member that no other has joined yet.
const supersessionProbeInterval = 2 * time.Second

var errOnlyPromotedVoter = status.Error(codes.Unavailable, "the promoted etcd member waits until another coordinator has joined it")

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

// inspectDisk adds the record to the result of the function of that name.
func (v *supervisor) inspectDisk(dataDirectory string) diskState {
	record, _ := v.getRecord()
	disk := inspectDisk(dataDirectory)
	disk.IsUnfenced, disk.MemberID = record.Fence == 0 && record.FileIdentity != "", cmp.Or(disk.MemberID, record.MemberID)
	disk.RecordedClusterID = record.ClusterID
	return disk
}

func (v *supervisor) getSite() string {
	if v == nil {
		return ""
	}
	return string(v.identity.Location.GetSite())
}

// discountOtherLineages returns peers with a damaged disk in place of each member that is not of the current etcd cluster, or not of its newest
// lineage that continues the own one, self included. If two such lineages have diverged, every member counts as damaged.
func (v *supervisor) discountOtherLineages(self string, peers map[string]*peerState) map[string]*peerState {
	record, _ := v.getRecord()
	result := maps.Clone(peers)
	own := new(*peers[self])
	if own.Promotions = record.Promotions; record.isSuperseded(peers) {
		own.Promotions = own.Promotions[:len(own.Promotions)-1] // That promotion has served no client.
	}
	result[self] = own
	for name, peer := range result {
		// Each has writes that the other lacks, so no number of members may make one join the other.
		if member := peer.describeMember(); member.EtcdClusterID != own.Disk.ClusterID && member.History.Compare(own.Disk.History) == lineage.Diverged {
			result[name] = &peerState{Disk: &diskState{IsDamaged: true}}
		}
	}
	// A restore begins an etcd cluster without promotions, so the lists of two clusters do not compare.
	result = discountForeignMembers(result)
	own = result[self]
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

// recordJoin follows the removal of the disk for a join or a recovery. peers is the result of discountOtherLineages.
func (v *supervisor) recordJoin(self string, peers map[string]*peerState) error {
	if v == nil {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.hasVoted, v.storedReport = false, nil
	return v.saveRecord(promotionRecord{Promotions: peers[self].Promotions, ClusterID: findCurrentClusterID(peers), MemberID: v.record.MemberID})
}

// isOnlyPromotedVoter reports whether no survivor has joined this promoted member yet. Until then, a repeated
// promotion can count all others and continue without it, so it must serve nothing that this would contradict.
func (v *supervisor) isOnlyPromotedVoter() bool {
	if v == nil || len(v.config.Peers) <= 2 { // One of two members continues alone.
		return false
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.isPromoted && (v.server == nil || len(listVoters(v.server.Cluster().Members()).Voters) < 2)
}

// refuseUntilJoined lets the only voter of a promotion answer no read and no transaction, other than those of a join.
func (v *supervisor) refuseUntilJoined(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	_, usesState := request.(*etcdserverpb.RangeRequest)
	if transaction, isTransaction := request.(*etcdserverpb.TxnRequest); isTransaction {
		usesState = len(transaction.Success) == 0 || !bytes.HasPrefix(transaction.Success[0].GetRequestRange().GetKey(), []byte(removedKeyPrefix))
	}
	if usesState && v.isOnlyPromotedVoter() {
		return nil, errOnlyPromotedVoter
	}
	return handle(ctx, request)
}

// refuseStreamUntilJoined keeps a watch from delivering an entry that only this member has.
func (v *supervisor) refuseStreamUntilJoined(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if v.isOnlyPromotedVoter() {
		return errOnlyPromotedVoter
	}
	return handle(service, stream)
}

// waitForSecondVoter returns errMemberStopped if another promotion has continued without this member.
func (v *supervisor) waitForSecondVoter(ctx context.Context, running *starter) error {
	for nextProbe := time.Now().Add(supersessionProbeInterval); v.isOnlyPromotedVoter(); {
		if time.Now().After(nextProbe) {
			if record, _ := v.getRecord(); record.isSuperseded(running.probePeers(ctx, diskState{})) {
				return errMemberStopped
			}
			nextProbe = time.Now().Add(supersessionProbeInterval)
		}
		if !task.System.Sleep(ctx, retryDelay) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// isSuperseded reports whether the last promotion of this member never got a second voter, while that of one of peers did.
func (r promotionRecord) isSuperseded(peers map[string]*peerState) bool {
	isUnfinished := len(r.Promotions) > 0 && r.Promotions[len(r.Promotions)-1] == r.Fence
	return isUnfinished && slices.ContainsFunc(slices.Collect(maps.Values(peers)), func(peer *peerState) bool {
		return peer != nil && peer.IsVoter && countVoters(peer.Members) > 1 && peer.Promotions.Compare(r.Promotions) == lineage.Diverged
	})
}
