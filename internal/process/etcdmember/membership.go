package etcdmember

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

// A member is its name and its peer URL, and neither changes. Only Remove frees them.
const (
	// addressKeyPrefix and a member's name form the key for its peer URL.
	// The membership alone does not suffice, because it lacks the name during each rejoin.
	addressKeyPrefix = "/phasordb/rejoin/"
	// removedKeyPrefix and the peer URL of a removed member form the key for its name.
	removedKeyPrefix = "/phasordb/removed/"
)

// errJoinRefused ends a start, because only an operator can resolve its cause.
var errJoinRefused = errors.New("this coordinator may not be a member of the config store")

func newRemovedError(name string) error {
	return fmt.Errorf("%w: it has been removed; disable it, or run 'phasordb readmit --coordinator %s'", errJoinRefused, name)
}

func (s *starter) newMovedError(memberName, memberURL string) error {
	return fmt.Errorf("%w: --name and --peers make it %s at %s, but the member is %s at %s. A member keeps its name and its peer address: "+
		"correct the flags, or run 'phasordb remove --coordinator %s' and start this one with an empty --data-dir",
		errJoinRefused, s.Name, s.getPeerURL(), memberName, memberURL, memberName)
}

func (s *starter) getPeerURL() string { return toPeerURL(s.Peers[s.Name]) }

// checkDiskOwner refuses the disk of a member with another name or peer URL. A sole voter may change both.
func (s *starter) checkDiskOwner(disk diskState) error {
	if disk.IsVoter && len(disk.Voters) > 1 && (disk.Name != s.Name || disk.PeerURL != s.getPeerURL()) {
		return s.newMovedError(disk.Name, disk.PeerURL)
	}
	return nil
}

// checkAdmission refuses a member that has been removed, or that shares only its name or only its peer URL with another.
func (s *starter) checkAdmission(ctx context.Context, client *clientv3.Client) error {
	listing, err := client.MemberList(newRequestContext(ctx))
	if err != nil {
		return fmt.Errorf("list the members: %w", err)
	}
	// A member writes its key before it removes its entry, so one of the two reads has its URL.
	keys, err := client.Txn(newRequestContext(ctx)).Then(clientv3.OpGet(removedKeyPrefix+s.getPeerURL()), clientv3.OpGet(addressKeyPrefix+s.Name)).Commit()
	if err != nil {
		return fmt.Errorf("read the keys of member %s: %w", s.Name, err)
	}
	if removed := keys.Responses[0].GetResponseRange().Kvs; len(removed) > 0 {
		return newRemovedError(string(removed[0].Value))
	}
	for _, entry := range keys.Responses[1].GetResponseRange().Kvs {
		if string(entry.Value) != s.getPeerURL() {
			return s.newMovedError(s.Name, string(entry.Value))
		}
	}
	for _, member := range listing.Members {
		// A learner that never started has no name.
		if member.Name != "" && (member.Name == s.Name) != slices.Contains(member.PeerURLs, s.getPeerURL()) {
			return s.newMovedError(member.Name, member.PeerURLs[0])
		}
	}
	return nil
}

// recordAddresses writes the key of each voter that has never joined, such as the creator of the config store.
// Without it, Remove would not know a member that a promotion has taken out of the membership. A sole voter may still move.
func recordAddresses(ctx context.Context, server *etcdserver.EtcdServer) (err error) {
	voters := server.Cluster().Members()
	for _, voter := range voters {
		key, peerURL := addressKeyPrefix+voter.Name, voter.PeerURLs[0]
		if stored, readError := readLocalKey(ctx, server, key); readError != nil || stored != "" || voter.Name == "" || len(voters) == 1 {
			err = errors.Join(err, readError)
			continue
		}
		isNotRemoved := clientv3.Compare(clientv3.Version(removedKeyPrefix+peerURL), "=", 0)
		put := &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: []byte(key), Value: []byte(peerURL)}}
		_, writeError := server.Txn(newRequestContext(ctx), &etcdserverpb.TxnRequest{
			Compare: []*etcdserverpb.Compare{isNotRemoved.GetCompare()}, Success: []*etcdserverpb.RequestOp{{Request: put}}})
		err = errors.Join(err, writeError)
	}
	return err
}

// leaveIfRemoved completes a Remove that listed the members before this one had added itself.
func (s *starter) leaveIfRemoved(ctx context.Context, server *etcdserver.EtcdServer) error {
	removed, err := readLocalKey(ctx, server, removedKeyPrefix+s.getPeerURL())
	if err != nil || removed == "" {
		return err
	}
	_, err = server.RemoveMember(newRequestContext(ctx), uint64(server.MemberID()))
	return errors.Join(newRemovedError(removed), err)
}

// readLocalKey returns the value that server has applied, which is empty for an absent key.
func readLocalKey(ctx context.Context, server *etcdserver.EtcdServer, key string) (string, error) {
	response, err := readRange(ctx, server, &etcdserverpb.RangeRequest{Key: []byte(key), Serializable: true})
	if err != nil || len(response.Kvs) == 0 {
		return "", err
	}
	return string(response.Kvs[0].Value), nil
}
