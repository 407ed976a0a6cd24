//go:build e2e

package etcdmember

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/process/access"
	"github.com/phasordb/phasordb/test/clustertest/testport"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestJoinRemovesItsOwnEntryBeforeAnotherVoterAtItsAddress(t *testing.T) {
	members := []*etcdserverpb.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	for _, own := range members {
		sorted := sortOwnMemberFirst(members, own.Name)
		require.Same(t, own, sorted[0])
		require.ElementsMatch(t, members, sorted)
	}
	require.Equal(t, members, sortOwnMemberFirst(members, "d"))
}

// If b and c both resume, each sends the other's Raft messages to itself.
func TestMembersWithSwappedAddressesDoNotBothResume(t *testing.T) {
	addresses := map[string]string{"a": "a", "b": "c", "c": "b"}
	voters := map[string]string{"a": toPeerURL("a"), "b": toPeerURL("b"), "c": toPeerURL("c")}
	disks, peers := map[string]diskState{}, fakePeers{}
	for name, index := range map[string]uint64{"a": 5, "b": 9, "c": 9} {
		disks[name] = diskState{Term: 2, Index: index, IsVoter: true, Voters: voters, Name: name, PeerURL: toPeerURL(addresses[name])}
		peers[addresses[name]] = disks[name]
	}
	var actions []action
	for _, name := range []string{"b", "c"} {
		s := &starter{Config: Config{Name: name, Peers: addresses}, peerClient: &http.Client{Transport: peers}}
		next, _ := chooseAction(name, s.probePeers(t.Context(), disks[name]))
		actions = append(actions, next)
	}
	var checkError error
	if slices.Equal(actions, []action{actionResume, actionResume}) {
		checkError = errors.New("both resume with outdated peer URLs")
	}
	expectedfailure.RequireFailure(t, checkError, "both resume")
}

// Both resume, and the membership keeps their former URLs. They then reach a, but not each other.
// The failure needs one of them to remain the leader, which the load of the machine can prevent.
func TestKnownIssueTwoMembersMoveAtOnce(t *testing.T) {
	t.Parallel()
	expectedfailure.RequireIntermittentFailure(t, 20, func(int) (err error) {
		t.Run("Attempt", func(t *testing.T) { err = moveTwoMembers(t) })
		return err
	}, errMovedMemberNotReady.Error())
}

func moveTwoMembers(t *testing.T) error {
	configs := makeConfigs(t, "a", "b", "c")
	stops, peers := startMembers(t, configs...), maps.Clone(configs[0].Peers)
	for index := 1; index < len(configs); index++ {
		stops[index]()
		configs[index].PeerListen, configs[index].Peers = testport.ReserveAddress(t), peers
		peers[configs[index].Name] = configs[index].PeerListen
	}
	startMovedMember := func(config Config) error {
		ctx, cancel := context.WithCancelCause(t.Context())
		defer time.AfterFunc(5*time.Second, func() { cancel(errMovedMemberNotReady) }).Stop()
		stop, err := Start(ctx, config, access.Policy{}, func(error) {})
		if err != nil {
			stop = func() {}
		}
		t.Cleanup(func() { stopMember(t, config, stop) })
		return err
	}
	var starts errgroup.Group
	for _, config := range configs[1:] {
		starts.Go(func() error { return startMovedMember(config) })
	}
	err := starts.Wait()
	if err == nil {
		err = readUnderMovedLeader(t, configs[0], configs[1], configs[2])
	}
	return err
}

var errMovedMemberNotReady = errors.New("a moved member is not ready")

// readUnderMovedLeader asks unmoved to transfer the leadership to leader, and then reads through follower.
func readUnderMovedLeader(t *testing.T, unmoved, leader, follower Config) error {
	connect := func(config Config) *clientv3.Client {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{config.ClientListen}, Logger: zap.NewNop()})
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	client := connect(unmoved)
	if status, err := client.Status(newRequestContext(t.Context()), leader.ClientListen); err == nil {
		_, _ = client.MoveLeader(newRequestContext(t.Context()), status.Header.MemberId) // It fails if a moved member leads already.
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if _, err := connect(follower).Get(ctx, "key"); err != nil {
		return errors.Join(errMovedMemberNotReady, err)
	}
	return nil
}

// Member b has resumed at the former address of a, and its membership still lists a there.
func TestMemberMovesAlthoughAnotherHasResumedAtItsFormerAddress(t *testing.T) {
	t.Parallel()
	const movedID, resumedID = 1, 2
	resumed := fakePeers{"former": []memberRecord{{Name: "a", PeerURLs: []string{toPeerURL("former")}}}}
	claimName := func(peers map[string]string, answeringID uint64) error {
		formerClientURL := (&fakeMembershipServer{ownID: answeringID}).startServing(t)
		moved := &etcdserverpb.Member{ID: movedID, Name: "a", PeerURLs: []string{toPeerURL("former")}, ClientURLs: []string{formerClientURL}}
		client, err := clientv3.NewFromURL((&fakeMembershipServer{members: []*etcdserverpb.Member{moved}}).startServing(t))
		require.NoError(t, err)
		defer client.Close()
		s := &starter{Config: Config{Name: "a", Peers: peers}, peerClient: &http.Client{Transport: resumed}}
		require.Eventually(t, func() bool {
			err = s.claimName(t.Context(), client, diskState{})
			return err == nil || errors.Is(err, errNameInUse)
		}, time.Minute, retryDelay)
		return err
	}
	require.ErrorIs(t, claimName(map[string]string{"a": "new", "b": "other"}, resumedID), errNameInUse)
	require.NoError(t, claimName(map[string]string{"a": "new", "b": "former"}, resumedID))
	require.ErrorIs(t, claimName(map[string]string{"a": "new", "b": "former"}, movedID), errNameInUse, "--peers is wrong, and a is running")
}
