package client

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	maxProbesPerSecond = 500
	// maxProbesPerTurn start in the time for which a runnable goroutine waits for a processor.
	maxProbesPerTurn = 4
)

// sharedProbeLimiter serves all clients, because all of their owners look late when the process lacks CPU time.
var sharedProbeLimiter = newProbeLimiter(waitInRunQueue)

// probeLimiter slows probes down while the process lacks CPU time. At a fixed rate, their
// TLS handshakes would sustain that shortage. See journal/decisions/connection-storms.md.
type probeLimiter struct {
	rate        *rate.Limiter
	turnPermits task.Semaphore
	waitForTurn func()
}

func newProbeLimiter(waitForTurn func()) *probeLimiter {
	return &probeLimiter{
		rate:        rate.NewLimiter(maxProbesPerSecond, maxProbesPerSecond),
		turnPermits: task.System.NewSemaphore(maxProbesPerTurn), waitForTurn: waitForTurn,
	}
}

// waitForStart returns false if ctx ends first, or if isAwaited returns false. Such a probe delays no other one:
// a race whose first probe waits here adds 15 more, so a queue that retained them would never become empty.
func (l *probeLimiter) waitForStart(ctx context.Context, isAwaited func() bool) bool {
	if !l.turnPermits.AcquireUnlessDone(ctx) {
		return false
	}
	defer l.turnPermits.Release()
	if !isAwaited() || l.rate.Wait(ctx) != nil {
		return false
	}
	l.waitForTurn()
	return isAwaited()
}

// waitInRunQueue waits behind the runnable threads of the host, and then behind the runnable goroutines.
func waitInRunQueue() {
	time.Sleep(time.Millisecond)
	runtime.Gosched()
}
