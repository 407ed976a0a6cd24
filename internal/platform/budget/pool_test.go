package budget

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

func runWithPool(t *testing.T, test func(*testing.T, *Pool)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, NewPool(task.System, Config{LimitBytes: 100, SmallBytes: 5, StallTimeout: time.Second, QueueTimeout: time.Minute}))
	})
}

func acquireLease(t *testing.T, pool *Pool, sizeBytes int64) (lease *Lease) {
	t.Helper()
	lease = pool.NewLease(func() { go lease.Release() })
	require.NoError(t, lease.Grow(t.Context(), sizeBytes))
	return lease
}

func TestLargeLeasesLeaveMemoryToSmallOnes(t *testing.T) {
	runWithPool(t, func(t *testing.T, pool *Pool) {
		acquireLease(t, pool, 75)
		acquireLease(t, pool, 1000)
		err := pool.NewLease(nil).Grow(t.Context(), 6)
		require.True(t, series.HasCode(err, series.CodeOverloaded), "err=%v", err)
		for range 5 {
			require.True(t, pool.NewLease(nil).TryGrow(5))
		}
		require.False(t, pool.NewLease(nil).TryGrow(1))
	})
}

func TestLeasesThatGrowInStepsAllFinishWithinTheLimit(t *testing.T) {
	runWithPool(t, func(t *testing.T, pool *Pool) {
		var requests errgroup.Group
		for range 30 {
			requests.Go(func() (err error) {
				lease := pool.NewLease(nil)
				defer lease.Release()
				for step := 0; step < 6 && err == nil; step++ {
					err = lease.Grow(t.Context(), 10)
					time.Sleep(time.Millisecond)
				}
				return err
			})
		}
		for range 200 {
			synctest.Wait()
			var totalBytes int64
			pool.mutex.Lock()
			for lease := range pool.leases {
				totalBytes += lease.sizeBytes
			}
			pool.mutex.Unlock()
			require.LessOrEqual(t, totalBytes, int64(75+60))
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, requests.Wait())
		require.Zero(t, pool.usedBytes)
	})
}

func TestOnlyAStalledTransferIsRevokedAndOnlyDuringAShortage(t *testing.T) {
	runWithPool(t, func(t *testing.T, pool *Pool) {
		stalled, active, computing := acquireLease(t, pool, 30), acquireLease(t, pool, 40), acquireLease(t, pool, 50)
		stalled.BeginTransfer()
		time.Sleep(time.Hour)
		require.NoError(t, stalled.EndTransfer())

		stalled.BeginTransfer()
		active.BeginTransfer()
		time.Sleep(time.Hour)
		stalled.RecordTransfer(1)
		active.RecordTransfer(minProgressBytes)
		acquireLease(t, pool, 30)
		require.Error(t, stalled.EndTransfer())
		require.NoError(t, active.EndTransfer())
		require.NoError(t, computing.EndTransfer())
	})
}

func TestLeasesThatWaitToBecomeLargeYieldToASmallOne(t *testing.T) {
	runWithPool(t, func(t *testing.T, pool *Pool) {
		acquireLease(t, pool, 1000)
		for range 20 {
			lease := acquireLease(t, pool, 5)
			go func() {
				defer lease.Release()
				_ = lease.Grow(t.Context(), 1000)
			}()
		}
		start := time.Now()
		acquireLease(t, pool, 5)
		require.Less(t, time.Since(start), 2*time.Second)
	})
}

func TestCapacityFollowsTheReceivedBytes(t *testing.T) {
	var actual []int
	for capacity := 0; capacity < 64<<20; {
		capacity = SelectCapacity(capacity, 64<<20)
		actual = append(actual, capacity)
	}
	require.Equal(t, []int{2 << 10, 64 << 10, 2 << 20, 64 << 20}, actual)
	require.Equal(t, MinBufferBytes, SelectCapacity(0, MinBufferBytes))
}
