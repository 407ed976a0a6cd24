package client

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Beyond unpacedCalls, the number of running calls to a node rises by at most one in each callGrowthInterval.
const (
	unpacedCalls       = 64
	callGrowthInterval = 5 * time.Millisecond
)

// callPacer limits how fast the concurrency of the calls to one node rises. Each
// additional call needs a connection, and a burst of TLS handshakes delays the
// node's writes and heartbeats. A fixed limit would let the calls that wait for
// a replay block all others. See journal/decisions/query-admission.md.
type callPacer struct {
	mutex             sync.Mutex
	runningCount      int
	waiting           []chan struct{} // In order of arrival. Closing one starts its call.
	isGrowthScheduled bool
}

// beginCall waits until a call may start. Unless it fails, endCall must follow.
func (p *callPacer) beginCall(ctx context.Context) error {
	p.mutex.Lock()
	if p.runningCount < unpacedCalls {
		p.runningCount++
		p.mutex.Unlock()
		return nil
	}
	started := make(chan struct{})
	p.waiting = append(p.waiting, started)
	p.scheduleGrowth()
	p.mutex.Unlock()
	select {
	case <-started:
		return nil
	case <-ctx.Done():
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.waiting, started)
	if index < 0 {
		return nil // It has started meanwhile.
	}
	p.waiting = slices.Delete(p.waiting, index, index+1)
	return ctx.Err()
}

func (p *callPacer) endCall() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.runningCount--
	p.startNextCall()
}

// startNextCall requires the mutex.
func (p *callPacer) startNextCall() {
	if len(p.waiting) > 0 {
		close(p.waiting[0])
		p.waiting, p.runningCount = p.waiting[1:], p.runningCount+1
	}
}

// scheduleGrowth requires the mutex.
func (p *callPacer) scheduleGrowth() {
	if p.isGrowthScheduled || len(p.waiting) == 0 {
		return
	}
	p.isGrowthScheduled = true
	time.AfterFunc(callGrowthInterval, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isGrowthScheduled = false
		p.startNextCall()
		p.scheduleGrowth()
	})
}
