// Package task is the only source of time, concurrency and randomness for the
// components that both the servers and the simulation run.
//
// Invariant: such a component starts goroutines and blocks only through its
// Scheduler, and holds no sync.Mutex while it blocks. A Driver that runs one task
// at a time therefore determines the whole execution.
package task

import (
	"context"
	"math/rand/v2"
	"time"
)

// Driver supplies the primitives of a Scheduler.
type Driver interface {
	// Now is time.Now.
	Now() time.Time
	// Go runs body as a new task.
	Go(body func())
	// Select blocks until it has received from one of channels, and returns its
	// index. It ignores nil channels.
	Select(channels Channels) int
	// Sleep waits for duration. It returns false if ctx ends first.
	Sleep(ctx context.Context, duration time.Duration) bool
	// Repeat calls step every interval until ctx ends. It drops the calls that a slow step has missed.
	// AlignDelay may postpone the first call.
	Repeat(ctx context.Context, interval time.Duration, step func())
	// AfterFunc is time.AfterFunc.
	AfterFunc(delay time.Duration, action func()) Timer
	// WithTimeout is context.WithTimeout.
	WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc)
	// AfterDone is context.AfterFunc.
	AfterDone(ctx context.Context, action func()) (stop func() bool)
	// Random returns a generator that all tasks may use.
	Random() *rand.Rand
}

// Channels is the argument of Select. It is an array, so that a call does not allocate.
type Channels [4]<-chan struct{}

// Timer is the result of AfterFunc. Its methods are those of time.Timer.
type Timer interface {
	Stop() bool
	Reset(delay time.Duration) bool
}

// Scheduler runs the tasks of one process.
type Scheduler struct{ Driver }

// Since is time.Since.
func (s Scheduler) Since(start time.Time) time.Duration { return s.Now().Sub(start) }

// Wait receives from channel. It returns false if ctx ends first.
func (s Scheduler) Wait(ctx context.Context, channel <-chan struct{}) bool {
	return s.Select(Channels{channel, ctx.Done()}) == 0
}
