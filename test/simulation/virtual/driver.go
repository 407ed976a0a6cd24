package virtual

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// StartTime is the wall clock at the virtual time zero.
var StartTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Now implements task.Driver.
func (p *Process) Now() time.Time { return StartTime.Add(p.loop.now + p.ClockOffset) }

// Random implements task.Driver.
func (p *Process) Random() *rand.Rand { return p.loop.random }

// Go implements task.Driver. It may be called from outside the process.
func (p *Process) Go(body func()) {
	if !p.isDead {
		p.makeReady(p.newTask(body))
		p.Wake()
	}
}

// Select implements task.Driver. Other tasks can run even if a channel is ready.
func (p *Process) Select(channels task.Channels) int {
	running := p.getRunningTask()
	p.blockedTasks = append(p.blockedTasks, blockedTask{channels, running})
	running.coroutine.yield(struct{}{})
	if p.isDead {
		panic(taskKilled{})
	}
	return running.selectedIndex
}

// Sleep implements task.Driver.
func (p *Process) Sleep(ctx context.Context, duration time.Duration) bool {
	c := p.getRunningTask().coroutine
	task.TryReceive(c.hasSlept) // The timer of an interrupted sleep may have fired.
	c.sleepTimer.process = p
	p.loop.startTimer(&c.sleepTimer, duration)
	defer c.sleepTimer.Stop()
	return p.Select(task.Channels{c.hasSlept, ctx.Done()}) == 0
}

// Repeat implements task.Driver. Like a time.Ticker, it keeps one missed tick.
func (p *Process) Repeat(ctx context.Context, interval time.Duration, step func()) {
	dueAt := p.loop.now + interval
	for p.Sleep(ctx, dueAt-p.loop.now) {
		dueAt += interval + (p.loop.now - dueAt).Truncate(interval)
		step()
	}
}

// AfterFunc implements task.Driver.
func (p *Process) AfterFunc(delay time.Duration, action func()) task.Timer {
	started := &timer{process: p, action: func() { p.Go(action) }}
	p.loop.startTimer(started, delay)
	return started
}

// AfterDone implements task.Driver.
func (p *Process) AfterDone(ctx context.Context, action func()) (stop func() bool) {
	waiting := blockedTask{task.Channels{ctx.Done()}, p.newTask(action)}
	p.blockedTasks = append(p.blockedTasks, waiting)
	return func() bool {
		if ctx.Err() != nil {
			return false
		}
		blockedCount := len(p.blockedTasks)
		p.blockedTasks = slices.DeleteFunc(p.blockedTasks, func(blocked blockedTask) bool { return blocked == waiting })
		return len(p.blockedTasks) < blockedCount
	}
}

// WithTimeout implements task.Driver. After the timeout, a context that is derived from the result
// by context.WithCancel has the error context.Canceled, with the cause context.DeadlineExceeded.
func (p *Process) WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	expiry := &timer{process: p, action: func() {
		cancel(context.DeadlineExceeded)
		p.Wake()
	}}
	p.loop.startTimer(expiry, timeout)
	deadline := p.Now().Add(timeout)
	if inherited, hasDeadline := parent.Deadline(); hasDeadline && inherited.Before(deadline) {
		deadline = inherited
	}
	return &timeoutContext{ctx, deadline}, func() {
		expiry.Stop()
		cancel(nil)
	}
}

type timeoutContext struct {
	context.Context
	deadline time.Time
}

func (c *timeoutContext) Deadline() (time.Time, bool) { return c.deadline, true }

func (c *timeoutContext) Err() error {
	err := c.Context.Err()
	if err != nil && errors.Is(context.Cause(c.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}
