package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/series"
)

func TestDeletionIsCheckedByTheExpiryClockWhileAllWallClocksAreSlow(t *testing.T) {
	objects, slowTime := memory.New(), time.Now().UnixNano()
	_, err := newExpiryClock(task.System, objects).readTime(t.Context(), slowTime+int64(24*time.Hour), true)
	require.NoError(t, err)
	service := &Service{expiryClock: newExpiryClock(task.System, objects)}
	_, err = service.expiryClock.readTime(t.Context(), slowTime, false)
	require.NoError(t, err)
	interval := series.Interval{Start: slowTime + int64(time.Hour), End: slowTime + int64(48*time.Hour)}
	require.Equal(t, []int64{interval.Start}, service.ListCheckedBounds(interval, slowTime))
}
