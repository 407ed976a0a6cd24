package task

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"
)

// System is the scheduler of a real process: goroutines and the system's clock.
var System = Scheduler{systemDriver{}}

var systemRandom = rand.New(runtimeSource{})

// runtimeSource is a rand.Source that is safe for concurrent use.
type runtimeSource struct{}

func (runtimeSource) Uint64() uint64 { return rand.Uint64() }

type systemDriver struct{}

func (systemDriver) Now() time.Time { return time.Now() }

func (systemDriver) Go(body func()) { go body() }

func (systemDriver) Select(channels Channels) int {
	select {
	case <-channels[0]:
		return 0
	case <-channels[1]:
		return 1
	case <-channels[2]:
		return 2
	case <-channels[3]:
		return 3
	}
}

func (systemDriver) Sleep(ctx context.Context, duration time.Duration) bool {
	if duration <= 0 { // With testing/synctest, concurrent receives from expired timers crash the race detector of Go 1.26.
		runtime.Gosched()
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func (systemDriver) Repeat(ctx context.Context, interval time.Duration, step func()) {
	now := time.Now()
	dueAt := now.Add(AlignDelay(now, interval))
	timer := time.NewTimer(time.Until(dueAt))
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			dueAt = dueAt.Add(time.Since(dueAt).Truncate(interval) + interval)
			timer.Reset(time.Until(dueAt))
			step()
		}
	}
}

func (systemDriver) AfterFunc(delay time.Duration, action func()) Timer {
	return time.AfterFunc(delay, action)
}

func (systemDriver) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timeout)
}

func (systemDriver) AfterDone(ctx context.Context, action func()) (stop func() bool) {
	return context.AfterFunc(ctx, action)
}

func (systemDriver) Random() *rand.Rand { return systemRandom }
