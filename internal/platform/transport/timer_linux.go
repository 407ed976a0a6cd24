package transport

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// loopTimer is a timerfd of an event loop. A timer of the runtime wakes three threads: one for the
// timer, one for its goroutine, and the monitor thread. This one wakes only that of the loop.
type loopTimer struct {
	callback func()

	mutex      sync.Mutex
	descriptor int // Negative once it is closed.
	isArmed    bool
}

// AfterFuncOnLoop is time.AfterFunc for a frequent timer whose callback does not block. The end of ctx releases the timer.
func AfterFuncOnLoop(ctx context.Context, delay time.Duration, callback func()) task.Timer {
	timer, err := newLoopTimer(ctx, callback)
	if err != nil { // The process is out of descriptors.
		return time.AfterFunc(delay, callback)
	}
	timer.Reset(delay)
	return timer
}

func newLoopTimer(ctx context.Context, callback func()) (*loopTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	t := &loopTimer{callback: callback, descriptor: descriptor}
	// Each expiry is an edge, and each Reset clears the count of expiries, so the descriptor is never read.
	loop, err := joinEventLoop(descriptor, unix.EPOLLIN|unix.EPOLLET, t, false)
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	context.AfterFunc(ctx, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		loop.removeSource(descriptor)
		_ = unix.Close(descriptor)
		t.descriptor, t.isArmed = -1, false
	})
	return t, nil
}

// Reset implements task.Timer. A call at the time of an expiry can make the callback run early.
func (t *loopTimer) Reset(delay time.Duration) bool { return t.setDelay(max(delay, 1)) }

// Stop implements task.Timer.
func (t *loopTimer) Stop() bool { return t.setDelay(0) }

// setDelay disarms t if delay is 0.
func (t *loopTimer) setDelay(delay time.Duration) (wasArmed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.descriptor >= 0 {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
		// It cannot fail for an open timerfd. Like socket.invoke, it does not involve the scheduler.
		_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		wasArmed, t.isArmed = t.isArmed, delay > 0
	}
	return wasArmed
}

func (t *loopTimer) handleEvents(uint32, time.Time) {
	t.mutex.Lock()
	wasArmed := t.isArmed
	t.isArmed = false
	t.mutex.Unlock()
	if wasArmed {
		t.callback()
	}
}
