//go:build e2e

package etcdmember

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/phasordb/phasordb/internal/process/access"
)

// A promotion removes the absent members in the same way. No probe of their peers needs to succeed.
func TestSupervisedMemberRejoinsAfterItsEtcdHasStopped(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b", "c")
	startMembers(t, configs...)[2]()
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	failures := make(chan error, 1)
	stop, err := StartSupervised(ctx, configs[2], Identity{}, access.Policy{}, func(err error) { failures <- err })
	require.NoError(t, err)
	t.Cleanup(func() { stopMember(t, configs[2], stop) })
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{configs[0].ClientListen}, Logger: zap.NewNop()})
	require.NoError(t, err)
	defer client.Close()
	findVoter := func() uint64 {
		members, _ := listMembers(newRequestContext(ctx), client) // It is empty after an error.
		if index := slices.IndexFunc(members, func(member *etcdserverpb.Member) bool { return member.Name == "c" && !member.IsLearner }); index >= 0 {
			return members[index].ID
		}
		return 0
	}
	var formerID uint64
	require.Eventually(t, func() bool { formerID = findVoter(); return formerID != 0 }, time.Minute, retryDelay)
	require.Eventually(t, func() bool {
		_, _ = client.MemberRemove(newRequestContext(ctx), formerID) // The next poll repeats a failed call.
		id := findVoter()
		return len(failures) > 0 || (id != 0 && id != formerID)
	}, time.Minute, retryDelay)
	require.Empty(t, failures)
}

func TestWaitingServiceStopsDespiteASilentConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	isStopped := make(chan struct{})
	go func() {
		defer close(isStopped)
		(&supervisor{config: Config{DataDirectory: t.TempDir()}}).serveWaiting(ctx, listener)
	}()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Read(make([]byte, 1)) // The server sends its settings, and then waits for the client's preface.
	require.NoError(t, err)
	cancel()
	select {
	case <-isStopped:
	case <-time.After(time.Minute):
		t.Fatal("serveWaiting has not returned after the end of its context")
	}
}
