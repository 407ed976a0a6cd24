package replica

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// fullConfigStore serves reads and commits nothing, as etcd does under a NOSPACE alarm.
type fullConfigStore struct{ *testGroup }

func (s fullConfigStore) Update(ctx context.Context, decide cluster.Decision) (*cluster.State, error) {
	if steps, err := decide(s.Snapshot()); err != nil || len(steps) == 0 {
		return s.Snapshot(), err
	}
	<-ctx.Done()
	return nil, fmt.Errorf("the config store is full: %w", ctx.Err())
}

func TestKnownIssueReplicaWaitsWhileTheConfigStoreIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, disk := &testGroup{t: t, state: cluster.NewState(1, 1)}, memfs.New()
		require.NoError(t, g.openDisk(disk))
		directory, err := disk.Open()
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		r := New(Dependencies{Scheduler: task.System, Network: g, ConfigStore: fullConfigStore{g}, Directory: directory}, firstMember)
		expectedfailure.RequireFailure(t, r.openStore(ctx), "the config store is full")
	})
}
