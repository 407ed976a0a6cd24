package writebuffer

import (
	"testing"

	"github.com/stretchr/testify/require"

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
