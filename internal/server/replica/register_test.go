package replica

import (
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

func TestInterruptedFirstStartIsNotALostDisk(t *testing.T) {
	config := Config{ID: cluster.ReplicaID{Group: "a"}, GroupSize: 3, Address: "0"}
	for operationNumber, hasFailed := 1, true; hasFailed; operationNumber++ {
		g, disk := &testGroup{t: t, state: cluster.NewState(1, 1)}, memfs.New()
		openStore := func() error {
			directory, err := disk.Open()
			require.NoError(t, err)
			defer directory.Close()
			r := New(Dependencies{Scheduler: task.System, Network: g, ConfigStore: g, Directory: directory}, config)
			g.replicas.Store(config.Address, r)
			return r.openStore(t.Context())
		}
		disk.FailOperation(operationNumber, io.ErrShortWrite)
		hasFailed = openStore() != nil
		disk.InjectErrors(nil)
		disk.Crash(rand.New(rand.NewPCG(1, uint64(operationNumber))))
		require.NoError(t, openStore())
		require.False(t, g.Snapshot().Replicas[config.ID].Rebuilding, "operationNumber=%d", operationNumber)

		directory, err := disk.Open()
		require.NoError(t, err)
		require.NoError(t, store.RemoveDiskID(directory))
		require.NoError(t, directory.Close())
		require.NoError(t, openStore())
		require.True(t, g.Snapshot().Replicas[config.ID].Rebuilding, "a disk that may have served has lost its ID")
	}
}
