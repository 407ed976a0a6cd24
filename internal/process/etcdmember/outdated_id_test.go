//go:build e2e

package etcdmember

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/version"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/clustertest/testport"
)

// A request that timed out has left a learner at the joining member's address, and a lagging member still lists it after its removal.
// As a deposed leader does, that member also sends heartbeats for the removed ID, at which Raft panics if its log is empty.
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

	ctx, cancel := context.WithCancel(t.Context())
	var heartbeats sync.WaitGroup
	defer heartbeats.Wait()
	defer cancel()
	heartbeats.Go(func() { task.System.Repeat(ctx, retryDelay, func() { sendHeartbeat(t, joining.PeerListen, outdated) }) })
	startMembers(t, joining)
	require.False(t, hasAnswered.Load(), "etcd asks each member in turn, and waits up to 19 s for a silent one")
}

// sendHeartbeat returns when the request is written or has failed. The member at address reads it only after its etcd has started.
func sendHeartbeat(t *testing.T, address string, receiver *clientv3.MemberAddResponse) {
	body, err := proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: &receiver.Header.MemberId, To: &receiver.Member.ID, Term: &receiver.Header.RaftTerm, Commit: new(uint64(1000)),
	})
	assert.NoError(t, err)
	writeContext, endWrite := context.WithCancel(t.Context())
	defer endWrite()
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { endWrite() }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, toPeerURL(address)+rafthttp.RaftPrefix, bytes.NewReader(body))
	if !assert.NoError(t, err) {
		return
	}
	request.Header.Set("X-Etcd-Cluster-ID", fmt.Sprintf("%x", receiver.Header.ClusterId))
	request.Header.Set("X-Server-Version", version.Version)
	request.Header.Set("X-Min-Cluster-Version", version.MinClusterVersion)
	go func() {
		defer endWrite()
		roundTripper := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
		if response, err := roundTripper.RoundTrip(request); err == nil {
			_ = response.Body.Close()
		}
	}()
	<-writeContext.Done()
}
