package configstore

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// delayedMember answers each call after a fixed latency.
type delayedMember struct {
	etcd.Member
	readLatency, commitLatency time.Duration
	commitCount                atomic.Int32
}

func (m *delayedMember) IsConnected() bool { return true }

func (m *delayedMember) Get(ctx context.Context, _ etcd.GetRequest) (*etcd.GetResponse, error) {
	task.System.Sleep(ctx, m.readLatency)
	return new(etcd.GetResponse), ctx.Err()
}

func (m *delayedMember) Commit(ctx context.Context, _ etcd.Transaction) (*etcd.TransactionResponse, error) {
	m.commitCount.Add(1)
	task.System.Sleep(ctx, m.commitLatency)
	return new(etcd.TransactionResponse), ctx.Err()
}

func openMembers(t *testing.T, members ...etcd.Member) *Store {
	store, err := Open(task.System, func() ([]etcd.Member, error) { return members, nil })
	require.NoError(t, err)
	return store
}

func measureRequest(t *testing.T, request func(context.Context) error) time.Duration {
	startTime := time.Now()
	require.NoError(t, request(t.Context()))
	return time.Since(startTime)
}

func TestSlowEtcdCostsItsLatencyOnceAndGetsNoDuplicates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncTime = 250 * time.Millisecond
		slow := &delayedMember{readLatency: syncTime, commitLatency: 2 * syncTime}
		store := openMembers(t, slow, slow, slow)
		for range 10 {
			require.Equal(t, slow.commitLatency, measureRequest(t, store.ProbeCommit))
		}
		require.EqualValues(t, 11, slow.commitCount.Load(), "only the first commit cannot tell slow disks from an election")
	})
}

func TestSilentMemberCostsOneHedgeDelayOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent, healthy := &delayedMember{readLatency: time.Hour, commitLatency: time.Hour}, new(delayedMember)
		for _, request := range []func(context.Context) error{
			openMembers(t, silent, healthy, healthy).ProbeCommit, openMembers(t, silent, healthy, healthy).WaitForQuorum,
		} {
			require.Equal(t, requestHedgeDelay, measureRequest(t, request))
			require.Zero(t, measureRequest(t, request))
		}
	})
}

// learnerMember refuses each call at once.
type learnerMember struct{ delayedMember }

func (*learnerMember) Get(context.Context, etcd.GetRequest) (*etcd.GetResponse, error) {
	return nil, rpctypes.ErrGRPCNotSupportedForLearner
}

func TestRefusalOfALearnerCancelsNoCallToAVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 5 * requestHedgeDelay
		voter := &delayedMember{readLatency: latency, commitLatency: latency}
		store := openMembers(t, voter, voter, new(learnerMember))
		ctx, cancel := context.WithTimeout(t.Context(), 3*latency)
		defer cancel()
		require.NoError(t, store.ProbeCommit(ctx))
		require.NoError(t, store.WaitForQuorum(ctx))
	})
}

// slowListingMember delays only the reads of several keys.
type slowListingMember struct{ delayedMember }

func (m *slowListingMember) Get(ctx context.Context, request etcd.GetRequest) (*etcd.GetResponse, error) {
	if !request.IsPrefix {
		return new(etcd.GetResponse), nil
	}
	return m.delayedMember.Get(ctx, request)
}

func TestListingThatExceedsTheRequestTimeoutCompletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openMembers(t, &slowListingMember{delayedMember{readLatency: 3 * requestTimeout}})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := listState(ctx, store.pool)
		require.NoError(t, err)
	})
}
