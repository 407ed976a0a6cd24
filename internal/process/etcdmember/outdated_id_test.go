package etcdmember

import (
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/phasordb/phasordb/test/clustertest/testport"
)

// A request that timed out has left a learner at the joining member's address, and a lagging member still lists it after its removal.
func TestJoinSucceedsIfALaggingMemberListsARemovedID(t *testing.T) {
	t.Parallel()
	voter, joining := makeConfigs(t, "a")[0], makeConfigs(t, "b")[0]
	laggingAddress := testport.ReserveAddress(t)
	// etcd asks the members in the order of their URLs.
	laggingAddress, voter.PeerListen = min(laggingAddress, voter.PeerListen), max(laggingAddress, voter.PeerListen)
	voter.Peers[voter.Name] = voter.PeerListen
	maps.Copy(joining.Peers, voter.Peers)
	startMembers(t, voter)

	client, err := clientv3.NewFromURL(voter.ClientListen)
	require.NoError(t, err)
	defer client.Close()
	_, err = client.MemberAddAsLearner(t.Context(), []string{toPeerURL(laggingAddress)})
	require.NoError(t, err)
	outdated, err := client.MemberAddAsLearner(t.Context(), []string{toPeerURL(joining.PeerListen)})
	require.NoError(t, err)

	var hasAnswered atomic.Bool
	lagging := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != membersPath || hasAnswered.Swap(true) {
			panic(http.ErrAbortHandler)
		}
		writer.Header().Set("X-Etcd-Cluster-ID", fmt.Sprintf("%x", outdated.Header.ClusterId))
		_ = json.NewEncoder(writer).Encode(outdated.Members)
	}))
	require.NoError(t, lagging.Listener.Close())
	lagging.Listener, err = net.Listen("tcp", laggingAddress)
	require.NoError(t, err)
	lagging.StartTLS()
	defer lagging.Close()

	startMembers(t, joining)
	require.True(t, hasAnswered.Load())
}
