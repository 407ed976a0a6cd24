package maintenance

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
)

func TestExpiryClockAdvancesOnlyByElapsedOrConfirmedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const startTime, fastTime = 1000 * time.Hour, 9000 * time.Hour
		objects := memory.New()
		readTime := func(clock *expiryClock, wallTime time.Duration, isConfirmed bool) time.Duration {
			actual, err := clock.readTime(t.Context(), int64(wallTime), isConfirmed)
			require.NoError(t, err)
			return time.Duration(actual)
		}
		first, restarted := newExpiryClock(task.System, objects), newExpiryClock(task.System, objects)
		require.Equal(t, startTime, readTime(first, startTime, false))
		time.Sleep(time.Hour)
		require.Equal(t, startTime+time.Hour, readTime(first, fastTime, false))
		require.Equal(t, startTime+time.Hour, readTime(restarted, fastTime, false))

		require.Equal(t, fastTime, readTime(restarted, fastTime, true))
		require.Equal(t, fastTime, readTime(first, 0, false), "another node adopts the confirmed time")

		names := []string{expiryClockObject, expiryClockCopy}
		damageObject := func(name string) { require.NoError(t, objects.Put(t.Context(), name, make([]byte, expiryClockBytes))) }
		for _, name := range names {
			damageObject(name)
			require.Equal(t, fastTime, readTime(newExpiryClock(task.System, objects), 2*fastTime, false), "%s is damaged", name)
		}
		for _, name := range names {
			require.NoError(t, objects.Delete(t.Context(), []string{name}))
			require.Equal(t, fastTime, readTime(newExpiryClock(task.System, objects), 2*fastTime, false), "%s is missing", name)
		}

		for _, name := range names {
			damageObject(name)
		}
		third := newExpiryClock(task.System, objects)
		require.Zero(t, readTime(third, fastTime, false), "damaged objects expire nothing")
		require.Equal(t, fastTime, readTime(first, 0, false))
		require.Equal(t, fastTime, readTime(third, 0, false), "a running node has replaced the damaged object")
	})
}
