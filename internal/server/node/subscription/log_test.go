package subscription

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

func TestFlushStampOfASlowClockFollowsTheLatestTime(t *testing.T) {
	log, latestTime := NewLog(task.System, 1, 1, testLogBytes), time.Now().AddDate(1, 0, 0).UnixNano()
	flushStamp := log.TakeFlushStamp(cluster.NewState(1, 1), latestTime)
	require.GreaterOrEqual(t, flushStamp.Time, latestTime-int64(maxFlushStampLag))
	require.True(t, flushStamp.Before(log.takeStamp()))
}
