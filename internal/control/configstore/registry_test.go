package configstore

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
)

func (s testStore) readRegistry() *Registry {
	s.t.Helper()
	registry, err := s.ReadRegistry(s.t.Context())
	require.NoError(s.t, err)
	return registry
}

func TestStoppedServerDoesNotDeregisterItsReplacement(t *testing.T) {
	s := startTestStore(t, 1)
	original, replacement := Registration{RoleNode, "rack/a", "host-1:1"}, Registration{RoleNode, "rack/a", "host-2:1"}
	require.NoError(t, s.Register(t.Context(), original))
	require.NoError(t, s.Register(t.Context(), replacement))
	require.NoError(t, s.Deregister(t.Context(), original))
	require.Equal(t, []Registration{replacement}, s.readRegistry().Nodes)
	require.NoError(t, s.Deregister(t.Context(), replacement))
	require.Empty(t, s.readRegistry().Nodes)
}

// recordingMember keeps the last transaction.
type recordingMember struct {
	etcd.Member
	last etcd.Transaction
}

func (m *recordingMember) Commit(ctx context.Context, transaction etcd.Transaction) (*etcd.TransactionResponse, error) {
	m.last = transaction
	return m.Member.Commit(ctx, transaction)
}

func TestDelayedDeregistrationKeepsTheRegistrationOfAReturnedServer(t *testing.T) {
	s := startTestStore(t, 1)
	members, err := s.connect()
	require.NoError(t, err)
	recorder := &recordingMember{Member: members[0]}
	operator, err := Open(task.System, func() ([]etcd.Member, error) { return []etcd.Member{recorder}, nil })
	require.NoError(t, err)
	defer operator.Close()
	registration := Registration{RoleNode, "a", "host:1"}
	require.NoError(t, s.Register(t.Context(), registration))
	require.NoError(t, operator.Deregister(t.Context(), registration))
	require.NoError(t, s.Register(t.Context(), registration))
	_, err = recorder.Commit(t.Context(), recorder.last)
	require.NoError(t, err)
	require.Equal(t, []Registration{registration}, s.readRegistry().Nodes)
}

func TestMembershipRevisionIsOneThatTheMirrorReaches(t *testing.T) {
	s := startTestStore(t, 1)
	s.update(cluster.BeginSeal(2))
	require.NoError(t, s.Register(t.Context(), Registration{RoleNode, "a", "host:1"}))
	require.Equal(t, s.Snapshot().Journals[2].Revision, s.readRegistry().MembershipRevision)
}

func TestFailingAdvisoryRequestDoesNotBlockTheStore(t *testing.T) {
	s := startTestStore(t, 1)
	attemptCount, startTime := 0, time.Now()
	require.NoError(t, s.pool.retryAdvisory(t.Context(), "test", func(context.Context, etcd.Member) error {
		attemptCount++
		require.False(t, s.IsBlocked(), "attempt %d", attemptCount)
		if time.Since(startTime) <= blockedRequestAge+requestBackoff.Max {
			return errors.New("injected failure")
		}
		return nil
	}))
}

func TestNoSpaceAlarmIsReportedAndPermitsARestart(t *testing.T) {
	member, _ := startEtcd(t, t.TempDir(), "127.0.0.1:0")
	s := createTestCluster(t, member, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	require.False(t, s.ProbeMembers(ctx)[0].HasNoSpaceAlarm)
	_, err := member.Server.Alarm(ctx,
		&etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE})
	require.NoError(t, err)
	require.True(t, s.ProbeMembers(ctx)[0].HasNoSpaceAlarm)
	require.NoError(t, s.CreateCluster(ctx, 1))
}
