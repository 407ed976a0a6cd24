//go:build e2e

package etcdmember

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/process/access"
)

// fakePeers answers probes by address. Each value is a diskState or a []memberRecord.
type fakePeers map[string]any

func (peers fakePeers) RoundTrip(request *http.Request) (*http.Response, error) {
	answer, isReachable := peers[request.URL.Host]
	if !isReachable {
		return nil, syscall.ECONNREFUSED
	}
	recorder := httptest.NewRecorder()
	if _, isWaiting := answer.(diskState); isWaiting {
		recorder.WriteHeader(waitingStatus)
	}
	err := json.NewEncoder(recorder).Encode(answer)
	return recorder.Result(), err
}

// The first letter of an address is the member's name. Member a decides, and c2 has replaced c.
func TestMembershipOverridesOutdatedPeers(t *testing.T) {
	newMembers := func(addresses string) (members []memberRecord) {
		for address := range strings.FieldsSeq(addresses) {
			members = append(members, memberRecord{Name: address[:1], PeerURLs: []string{toPeerURL(address)}, ClientURLs: []string{address}})
		}
		return members
	}
	newDisk := func(index uint64, addresses string) diskState {
		return diskState{Term: 2, Index: index, IsVoter: true, Voters: listVoterURLs(newMembers(addresses))}
	}
	const three, five, replaced = "a b c", "a b c d e", "a b c2"
	for name, test := range map[string]struct {
		configured string
		disk       diskState
		others     fakePeers
		expected   action
	}{
		"the third of five resumes": {three, newDisk(9, five),
			fakePeers{"b": newMembers(five), "c": newMembers(five), "d": newDisk(9, five), "e": newDisk(9, five)}, actionResume},
		"added members have newer logs": {three, newDisk(6, three),
			fakePeers{"b": newDisk(5, three), "c": newDisk(9, five), "d": newDisk(9, five), "e": newDisk(9, five)}, actionWait},
		"an added member is silent": {three, newDisk(9, five),
			fakePeers{"b": newDisk(9, five), "c": newDisk(9, five), "d": newDisk(9, five)}, actionWait},
		"only an old disk lists more members": {three, newDisk(9, three),
			fakePeers{"b": newDisk(9, three), "c": newDisk(5, five)}, actionResume},
		"the successor completes a quorum": {three, newDisk(9, replaced),
			fakePeers{"b": newMembers(replaced), "c": newDisk(5, three), "c2": newMembers(replaced)}, actionJoin},
		"a replaced member in --peers does not answer for its successor": {three, newDisk(6, three),
			fakePeers{"b": newMembers(replaced), "c": newDisk(5, three)}, actionWait},
		"a replaced member on an old disk does not answer for its successor": {replaced, newDisk(6, three),
			fakePeers{"b": newMembers(replaced), "c": newDisk(5, three)}, actionWait},
		"an empty replacement does not answer for a lost member": {replaced, newDisk(9, three),
			fakePeers{"b": newMembers(three), "c2": diskState{}}, actionWait},
		"removed members do not raise the majority": {"a b c d e f", newDisk(5, three),
			fakePeers{"b": newDisk(9, three), "c": newDisk(8, three), "d": diskState{}, "e": diskState{}, "f": diskState{}}, actionWait},
	} {
		t.Run(name, func(t *testing.T) {
			s := &starter{Config: Config{Name: "a", Peers: map[string]string{}}, peerClient: &http.Client{Transport: test.others}}
			for address := range strings.FieldsSeq(test.configured) {
				s.Peers[address[:1]] = address
			}
			actual, reason := chooseAction(s.Name, s.probePeers(t.Context(), test.disk))
			require.Equal(t, test.expected, actual, reason)
		})
	}
}

func TestAllMembersRestartBeforeTheirPeersListTheAddedOnes(t *testing.T) {
	t.Parallel()
	original, added := makeConfigs(t, "a", "b", "c"), makeConfigs(t, "d", "e")
	maps.Copy(added[0].Peers, original[0].Peers) // Both added members share the map.
	var stopping sync.WaitGroup
	for _, stop := range slices.Concat(startMembers(t, original...), startMembers(t, added[0]), startMembers(t, added[1])) {
		stopping.Go(stop)
	}
	stopping.Wait()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	configs := slices.Concat(original, added)
	results := make(chan error, len(configs))
	for _, config := range configs {
		running.Go(func() {
			stop, err := Start(ctx, config, access.Policy{}, func(error) {})
			if results <- err; err == nil {
				<-ctx.Done()
				stopMember(t, config, stop)
			}
		})
	}
	for range cluster.Majority(len(configs)) {
		require.NoError(t, <-results)
	}
}

func TestMemberRejoinsIfItsPeersListNoRunningVoter(t *testing.T) {
	t.Parallel()
	original, added := makeConfigs(t, "a")[0], makeConfigs(t, "b", "c")
	maps.Copy(added[0].Peers, original.Peers) // Both added members share the map.
	stopOriginal := startMembers(t, original)[0]
	startMembers(t, added...)
	stopOriginal()
	startMembers(t, original)
}

// A member with a longer --peers applies the same log entries, and must reach the same result.
func TestMemberAcceptsMoreLearnersThanItsPeersList(t *testing.T) {
	t.Parallel()
	config := makeConfigs(t, "a")[0]
	startMembers(t, config)
	client, err := clientv3.NewFromURL(config.ClientListen)
	require.NoError(t, err)
	defer client.Close()
	for _, added := range makeConfigs(t, "b", "c") {
		_, err := client.MemberAddAsLearner(t.Context(), []string{toPeerURL(added.PeerListen)})
		require.NoError(t, err)
	}
}

func TestInterruptedRejoinCreatesNoSecondConfigStore(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkInterruptedRejoin(t, false))
}

func TestRevertedPeersAfterAnInterruptedRejoinCreateNoSecondConfigStore(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkInterruptedRejoin(t, true))
}

// checkInterruptedRejoin grows a config store to 3 members, interrupts a rejoin of the first, and restarts that with its original peers.
func checkInterruptedRejoin(t *testing.T, rejoinsWithAllPeers bool) error {
	original, added := makeConfigs(t, "a")[0], makeConfigs(t, "b", "c")
	maps.Copy(added[0].Peers, original.Peers) // Both added members share the map.
	stopOriginal := startMembers(t, original)[0]
	startMembers(t, added...)
	stopOriginal()

	// The occupied client address fails the rejoin after it has discarded the disk.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	interrupted := original
	if rejoinsWithAllPeers {
		interrupted.Peers = added[0].Peers
	}
	interrupted.ClientListen = listener.Addr().String()
	require.ErrorContains(t, startMember(t, interrupted), interrupted.ClientListen)

	startMembers(t, original)
	client, err := clientv3.NewFromURL(original.ClientListen)
	require.NoError(t, err)
	defer client.Close()
	listing, err := client.MemberList(t.Context())
	require.NoError(t, err)
	if count := len(listing.Members); count != 3 {
		return fmt.Errorf("the config store has %d members, expected 3", count)
	}
	return nil
}
