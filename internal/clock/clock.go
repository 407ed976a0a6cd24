// Package clock provides cancellable waits for the I/O drivers. Protocol state
// machines never read a clock: their callers pass the time.
package clock

import (
	"context"
	"time"
)

// Sleep waits for duration. It returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// Repeat calls step every interval until ctx ends.
func Repeat(ctx context.Context, interval time.Duration, step func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			step()
		}
	}
}

// Signal wakes one goroutine. Notifications that arrive while it runs coalesce.
type Signal chan struct{}

// NewSignal returns a Signal with no notification pending.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait returns true after a notification, and false if ctx ends first.
func (s Signal) Wait(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-s:
		return true
	}
}

// Broadcast wakes all waiting goroutines. The zero value is ready. Its owner's
// mutex must be held for both methods.
type Broadcast struct{ channel chan struct{} }

// Next returns a channel that the next call of Notify closes.
func (b *Broadcast) Next() <-chan struct{} {
	if b.channel == nil {
		b.channel = make(chan struct{})
	}
	return b.channel
}

// Notify wakes the waiting goroutines.
func (b *Broadcast) Notify() {
	if b.channel != nil {
		close(b.channel)
		b.channel = nil
	}
}
