package configstore

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// slowMember has an empty cluster. Its running listings share a link, on which one takes listingTime.
type slowMember struct {
	etcd.Member
	listingTime time.Duration

	mutex                      sync.Mutex
	isDown                     bool
	revision                   int64
	listingCount, runningCount int
}

func (m *slowMember) IsConnected() bool { return true }

func (m *slowMember) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

func (m *slowMember) Get(ctx context.Context, request etcd.GetRequest) (*etcd.GetResponse, error) {
	const step = 10 * time.Millisecond
	entry := &mvccpb.KeyValue{Key: []byte(clusterKey), Value: []byte(encodeClusterConfig(cluster.NewState(1, 1))), ModRevision: 1}
	response := &etcd.GetResponse{Entries: []*mvccpb.KeyValue{entry}}
	var isDown bool
	if m.update(func() { response.Revision, isDown = m.revision, m.isDown }); isDown {
		<-ctx.Done()
	}
	if request.End == "" {
		return response, ctx.Err()
	}
	m.update(func() { m.listingCount++; m.runningCount++ })
	defer m.update(func() { m.runningCount-- })
	for remaining := m.listingTime; remaining > 0 && task.System.Sleep(ctx, step); {
		m.update(func() { remaining -= step / time.Duration(m.runningCount) })
	}
	return response, ctx.Err()
}

func openSlowStore(t *testing.T, listingTime time.Duration) (*Store, *slowMember) {
	member := &slowMember{listingTime: listingTime, revision: 1}
	s, err := Open(task.System, func() ([]etcd.Member, error) { return []etcd.Member{member, member, member}, nil })
	require.NoError(t, err)
	return s, member
}

func TestConcurrentReadsShareAListingThatBeganAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, member := openSlowStore(t, 100*time.Millisecond)
		var readers sync.WaitGroup
		for revision := range int64(50) {
			member.update(func() { member.revision = revision + 1 })
			readers.Go(func() {
				if state, err := s.ReadState(t.Context()); assert.NoError(t, err) {
					assert.Greater(t, state.Revision, revision)
				}
			})
			time.Sleep(time.Millisecond)
		}
		readers.Wait()
		require.Equal(t, 2, member.listingCount)
		require.Nil(t, s.listings.last, "no state stays in memory")
	})
}

func TestListingOnASlowLinkCompletesAndIsThenNotHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, member := openSlowStore(t, 7*time.Second)
		timer := time.AfterFunc(4*time.Second, func() { assert.False(t, s.IsBlocked()) })
		defer timer.Stop()
		_, err := s.ReadState(t.Context())
		require.NoError(t, err)
		_, err = s.ReadState(t.Context())
		require.NoError(t, err)
		synctest.Wait()
		earlierCount := member.listingCount
		_, err = s.ReadState(t.Context())
		require.NoError(t, err)
		require.Equal(t, earlierCount+1, member.listingCount)
	})
}

func TestReadsFailAfterTheirTimeoutWhileEtcdIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, member := openSlowStore(t, 0)
		member.isDown = true
		start := time.Now()
		var readers sync.WaitGroup
		for range 3 {
			readers.Go(func() {
				_, err := s.ReadState(t.Context())
				assert.ErrorIs(t, err, context.DeadlineExceeded)
			})
		}
		readers.Wait()
		require.Equal(t, readTimeout, time.Since(start))
	})
}

func TestReadsOfSingleKeysAgreeWithTheListing(t *testing.T) {
	s := startTestStore(t, 4)
	s.update(cluster.BeginSeal(2))
	_, err := s.AdvanceCheckpointedRevision(t.Context(), s.Snapshot().Revision, func(context.Context, *cluster.State) error { return nil })
	require.NoError(t, err)
	expected := s.readState()
	actual, err := s.ReadVersion(t.Context())
	require.NoError(t, err)
	require.Empty(t, actual.Ranges)
	require.NotEmpty(t, actual.Writers)
	require.Equal(t, []any{expected.Revision, expected.Writers, expected.Checkpointed}, []any{actual.Revision, actual.Writers, actual.Checkpointed})
	for id, expected := range map[cluster.JournalID]bool{1: true, 2: false, 3: false} {
		isOpen, err := s.ReadIsOpen(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, expected, isOpen, "journal %v", id)
	}
}
