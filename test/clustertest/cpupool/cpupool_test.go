package cpupool

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newIdlePool(directory string, cpus ...uint64) *pool {
	return &pool{directory: directory, cpus: cpus, countIdleCPUs: func() float64 { return float64(len(cpus)) }}
}

func requireReservation(t *testing.T, p *pool, count int) {
	t.Helper()
	reservation, err := p.reserve(count)
	require.NoError(t, err)
	require.Len(t, reservation, count)
	t.Cleanup(reservation.Release)
}

// Each pool stands for a process, because they share only the directory.
func TestPoolsInOneDirectoryNeverExceedTheirSize(t *testing.T) {
	const size = 4
	directory := t.TempDir()
	var reservedCount atomic.Int64
	var holders sync.WaitGroup
	for _, count := range []int{3, 3, 2, 2, 1, size + 1} {
		holders.Go(func() {
			locks, err := newIdlePool(directory, 0, 1, 2, 3).reserve(count)
			assert.NoError(t, err)
			defer locks.Release()
			assert.Len(t, locks, min(count, size))
			assert.LessOrEqual(t, reservedCount.Add(int64(len(locks))), int64(size))
			time.Sleep(pollInterval)
			reservedCount.Add(-int64(len(locks)))
		})
	}
	holders.Wait()
}

func TestReservationsThatFitAreHeldTogether(t *testing.T) {
	directory := t.TempDir()
	requireReservation(t, newIdlePool(directory, 0, 1, 2, 3), 3)
	requireReservation(t, newIdlePool(directory, 0, 1, 2, 3), 1)
	requireReservation(t, newIdlePool(directory, 4, 5), 2)
}

func TestOnlyTheFirstReservationIgnoresBusyCPUs(t *testing.T) {
	busyPool, idleCount := newIdlePool(t.TempDir(), 0, 1, 2, 3), 0.0
	busyPool.countIdleCPUs = func() float64 {
		idleCount += 0.5
		return idleCount
	}
	requireReservation(t, busyPool, 2)
	require.Zero(t, idleCount)
	requireReservation(t, busyPool, 2)
	require.InDelta(t, 2, idleCount, 0)
}
