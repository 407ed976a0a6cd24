package writebuffer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

func TestApplicationThatOvertakesAReaderIsNotPaced(t *testing.T) {
	set := NewSet(task.System, 1<<20, 1)
	isWaiting, isApplied := make(chan struct{}), make(chan struct{})
	set.stopPacing = func() { close(isWaiting) }
	set.applyMutex.Lock()
	go func() {
		set.ApplyQueued()
		close(isApplied)
	}()
	<-isWaiting
	overtaking, stopPacing := set.startPacing(t.Context())
	defer stopPacing()
	set.applyMutex.Unlock()
	require.Error(t, overtaking.pacing.Err())

	<-isApplied
	later, stopPacing := set.startPacing(t.Context())
	defer stopPacing()
	require.NoError(t, later.pacing.Err())
}

func TestOnlyBackfillsArePaced(t *testing.T) {
	for liveBytes, isPaced := range map[int64]bool{0: true, 50: true, 200: false} {
		set := NewSet(task.System, 1<<20, 1)
		set.Enqueue([]Mutation{
			{Mutation: new(pb.Mutation), Columns: new(Columns), reservedBytes: liveBytes, IsLive: true},
			{Mutation: new(pb.Mutation), Columns: new(Columns), reservedBytes: 100},
		}, 0)
		next, stopPacing := set.startPacing(t.Context())
		require.Equal(t, isPaced, next.pacing.Err() == nil, "liveBytes=%d", liveBytes)
		stopPacing()
	}
}

func TestWaitingReaderAppliesNoChangeThatFollowsItsCall(t *testing.T) {
	set := NewSet(task.System, 1<<20, 1)
	isWaiting, isApplied := make(chan struct{}), make(chan struct{})
	set.stopPacing = func() { close(isWaiting) }
	set.applyMutex.Lock()
	go func() {
		set.ApplyQueued()
		close(isApplied)
	}()
	<-isWaiting
	set.applyQueue(application{t.Context(), urgentBytesPerWorker}) // That of an earlier reader.
	later := new(Range)
	set.queue.addedRanges = append(set.queue.addedRanges, later)
	set.applyMutex.Unlock()
	<-isApplied
	require.False(t, set.ranges[later])

	set.stopPacing = func() {}
	set.ApplyQueued()
	require.True(t, set.ranges[later])
}
