package transport

import (
	"encoding/binary"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPollerIsBusyOnlyWithoutAPause(t *testing.T) {
	var activity pollActivity
	now := time.Now()
	for range busyPollCount {
		require.False(t, activity.isBusy())
		now = now.Add(runtimeTimeSlice - 1)
		activity.recordPoll(now)
	}
	require.True(t, activity.isBusy())
	activity.recordPoll(now.Add(runtimeTimeSlice))
	require.False(t, activity.isBusy())
}

func TestPollerLosesNoEventBetweenItsModesAndStopsInEach(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorsPerLoop))
	for name, eventCount := range map[string]int{"idle": 1000, "busy": 1001} {
		t.Run(name, func(t *testing.T) {
			p, err := newPoller()
			require.NoError(t, err)
			source, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
			require.NoError(t, err)
			defer unix.Close(source)
			event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(source)}
			require.NoError(t, unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, source, &event))

			handled, isBusy := make(chan struct{}), false
			go func() {
				defer close(handled)
				p.run(func(events []unix.EpollEvent) {
					if len(events) == 0 || events[0].Fd == stopEventID {
						return
					}
					isBusy = !isBusy // Each event changes the mode.
					p.activity.pollCount = 0
					if isBusy {
						p.activity.pollCount = busyPollCount
					}
					handled <- struct{}{}
				})
			}()
			for range eventCount {
				_, err := unix.Write(source, binary.NativeEndian.AppendUint64(nil, 1))
				require.NoError(t, err)
				_, isRunning := <-handled
				require.True(t, isRunning)
			}
			p.stop()
			_, isRunning := <-handled
			require.False(t, isRunning)
		})
	}
}
