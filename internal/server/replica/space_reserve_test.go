package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestFullDiskStoresCheckpointsThatExceedTheDefaultSpaceReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, replicas := startGroup(t)
		r, state := replicas[0], g.Snapshot()
		require.NoError(t, g.storeRecord(r))
		saveMarks := func(sizeBytes int) error {
			marked := *state.Ranges[0]
			marked.Marks = make([]byte, sizeBytes)
			state = state.Clone()
			state.Revision++
			state.Ranges[0] = &marked
			return r.makeStoreConfig().BeforeDelete(state)
		}
		require.NoError(t, saveMarks(spaceReserveBytes))
		for range 3 {
			time.Sleep(3 * time.Second)
			synctest.Wait()
			r.disk.SetCapacity(r.disk.UsedBytes())
			require.NoError(t, saveMarks(spaceReserveBytes/4*5))
		}
	})
}

func TestKnownIssueCheckpointOutgrowsTheSpaceReserveAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, replicas := startGroup(t)
		r, state := replicas[0], g.Snapshot().Clone()
		require.NoError(t, g.storeRecord(r))
		time.Sleep(3 * time.Second)
		synctest.Wait()
		r.disk.SetCapacity(r.disk.UsedBytes())
		marked := *state.Ranges[0]
		marked.Marks = make([]byte, spaceReserveBytes/4*5)
		state.Revision++
		state.Ranges[0] = &marked
		expectedfailure.RequireFailure(t, r.makeStoreConfig().BeforeDelete(state), vfs.ErrDiskFull.Error())
	})
}
