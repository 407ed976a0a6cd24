package etcdmember

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// addressKeyPrefix and a member's name form the key for the peer URL of its last join.
// The membership alone does not suffice, because it lacks the name during each rejoin.
const addressKeyPrefix = "/phasordb/rejoin/"

// replacedKeyPrefix, a member's name and a peer URL form the key which records that a member at another URL has taken the name.
// An empty or damaged disk at the replaced URL would otherwise count as the next replacement.
const replacedKeyPrefix = "/phasordb/replaced/"

// reclaimFileName names the file in the data directory with which an operator returns a member to a replaced address. It applies to one join.
const reclaimFileName = "reclaim-name"

// ownerProbeTimeout is the silence after which a member may be replaced from another address.
const ownerProbeTimeout = 3 * time.Second

var errNameInUse = errors.New("a coordinator at another address has this --name")

// claimName returns errNameInUse if a join would remove the successor of this member, or a member that answers.
// The two would otherwise remove each other at every start. It records each address that this member replaces.
func (s *starter) claimName(ctx context.Context, client *clientv3.Client, disk diskState) error {
	listing, err := client.MemberList(newRequestContext(ctx))
	if err != nil {
		return fmt.Errorf("list the members: %w", err)
	}
	// A member writes its key before it removes its entry, so one of the two reads has its URL.
	lastJoin, err := client.Get(newRequestContext(ctx), addressKeyPrefix+s.Name)
	if err != nil {
		return fmt.Errorf("read the address of the last join: %w", err)
	}
	ownURL := toPeerURL(s.Peers[s.Name])
	var ownerURLs []string
	for _, member := range listing.Members {
		// A learner without a name never started, and can remain after a replacement of the member that added it.
		if member.Name == s.Name || (member.Name != "" && slices.Contains(member.PeerURLs, ownURL)) {
			ownerURLs = append(ownerURLs, member.PeerURLs...)
		}
	}
	for _, entry := range lastJoin.Kvs {
		ownerURLs = append(ownerURLs, string(entry.Value))
	}
	if slices.Contains(ownerURLs, ownURL) {
		return nil
	}
	keyPrefix, reclaimPath := replacedKeyPrefix+s.Name+"/", filepath.Join(s.DataDirectory, reclaimFileName)
	replaced, err := client.Get(newRequestContext(ctx), keyPrefix+ownURL)
	if err != nil {
		return fmt.Errorf("read whether %s was replaced: %w", ownURL, err)
	}
	// The owner's own directory may move to any address, also during an unfinished join.
	isOwnerDirectory := (disk.IsVoter && slices.Contains(ownerURLs, disk.Voters[s.Name])) || slices.Contains(ownerURLs, s.joinVoters[s.Name])
	// A successor of an earlier release wrote no key.
	isReplaced := disk.Voters[s.Name] == ownURL || (replaced.Count > 0 && !isOwnerDirectory)
	for _, ownerURL := range slices.Compact(ownerURLs) {
		if isReplaced && !fileutil.Exist(reclaimPath) {
			return fmt.Errorf("%w: %s has replaced this one; disable this one, or stop that one and create the file %s", errNameInUse, ownerURL, reclaimPath)
		}
		probeContext, cancel := context.WithTimeout(ctx, ownerProbeTimeout)
		owner := probePeer(probeContext, s.peerClient, ownerURL)
		cancel()
		isRunning := owner.mayBeMember(s.Name, ownerURL) && (!s.isURLOfOtherPeer(ownerURL) || s.isNameServing(ctx, client, listing.Members))
		if clusterID := owner.getClusterID(); isRunning && (clusterID == 0 || clusterID == listing.Header.ClusterId) {
			return fmt.Errorf("%w: %s is running; disable one of the two", errNameInUse, ownerURL)
		}
		if _, err := client.Put(newRequestContext(ctx), keyPrefix+ownerURL, ownURL); err != nil {
			return fmt.Errorf("record the replacement of %s: %w", ownerURL, err)
		}
		// Each later join would wait for the timeout of a request to such a learner.
		for _, member := range listing.Members {
			if owner == nil && member.IsLearner && member.Name == "" && slices.Contains(member.PeerURLs, ownerURL) {
				if _, err := client.MemberRemove(newRequestContext(ctx), member.ID); err != nil {
					return fmt.Errorf("remove the learner at the replaced address %s: %w", ownerURL, err)
				}
			}
		}
	}
	return nil
}

// isURLOfOtherPeer reports whether --peers has peerURL under another name. A member that has
// resumed there still lists the previous one at peerURL, so its answer does not identify it.
func (s *starter) isURLOfOtherPeer(peerURL string) bool {
	for name, address := range s.Peers {
		if name != s.Name && toPeerURL(address) == peerURL {
			return true
		}
	}
	return false
}

// isNameServing reports whether the entry of members with this member's name answers with its own ID at a client URL.
func (s *starter) isNameServing(ctx context.Context, client *clientv3.Client, members []*etcdserverpb.Member) bool {
	ctx, cancel := context.WithTimeout(ctx, ownerProbeTimeout)
	defer cancel()
	return slices.ContainsFunc(members, func(member *etcdserverpb.Member) bool {
		return member.Name == s.Name && slices.ContainsFunc(member.ClientURLs, func(clientURL string) bool {
			status, err := client.Status(ctx, clientURL)
			return err == nil && status.Header.GetMemberId() == member.ID
		})
	})
}

// mayBeMember reports whether peer, the answer from peerURL, can come from a member that has name and peerURL.
// A former address can reach the starting member itself, or belong to another member by now. peer may be nil.
func (peer *peerState) mayBeMember(name, peerURL string) bool {
	switch {
	case peer == nil:
		return false
	case peer.Disk != nil:
		return peer.Disk.Name == "" || (peer.Disk.Name == name && peer.Disk.PeerURL == peerURL)
	default:
		return !slices.ContainsFunc(peer.Members, func(member memberRecord) bool {
			return slices.Contains(member.PeerURLs, peerURL) && member.Name != "" && member.Name != name
		})
	}
}
