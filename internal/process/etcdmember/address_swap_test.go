package etcdmember

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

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
