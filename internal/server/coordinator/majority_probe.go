package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// quorumTimeout leaves slow disks the time for a read of the config store, which can wait for several syncs.
	quorumTimeout = 30 * time.Second
	// maxProbeAge is below the silence that seals a node, so a probe of that age began after the node's fault.
	maxProbeAge = 120 * time.Millisecond
	// probeInterval separates the checks while a node stays overdue.
	probeInterval = maxProbeAge / 2
)

// majorityProbe checks the config store before a seal. The check begins while a node is becoming silent,
// so that its round trip adds nothing to the takeover.
type majorityProbe struct {
	scheduler task.Scheduler
	store     configStore
	// reachVoters may be nil. Unlike a read, it does not wait for the election that follows the loss of a site.
	reachVoters func(context.Context) bool

	mutex sync.Mutex
	// previous has ended, and precedes prepared. Both may be nil.
	previous, prepared *majorityCheck
}

type majorityCheck struct {
	startedAt time.Time
	// done is closed after err is set.
	done chan struct{}
	err  error
}

func (p *majorityProbe) startCheck(ctx context.Context) *majorityCheck {
	check := &majorityCheck{startedAt: p.scheduler.Now(), done: make(chan struct{})}
	p.scheduler.Go(func() {
		timeoutContext, cancel := p.scheduler.WithTimeout(ctx, quorumTimeout)
		defer cancel()
		readContext, endRead := context.WithCancel(timeoutContext)
		defer endRead()
		if p.reachVoters != nil {
			p.scheduler.Go(func() {
				if p.reachVoters(readContext) {
					endRead()
				}
			})
		}
		_ = p.store.WaitForQuorum(readContext) // It fails only when readContext ends.
		check.err = timeoutContext.Err()
		close(check.done)
	})
	return check
}

func (p *majorityProbe) isYounger(check *majorityCheck, maxAge time.Duration) bool {
	return check != nil && p.scheduler.Since(check.startedAt).Abs() < maxAge
}

// prepareCheck starts a check, unless the previous one is recent or running.
func (p *majorityProbe) prepareCheck(ctx context.Context) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.prepared == nil || (!p.isYounger(p.prepared, probeInterval) && task.TryReceive(p.prepared.done)) {
		p.previous, p.prepared = p.prepared, p.startCheck(ctx)
	}
}

// waitForMajority reports whether the oldest recent check succeeds, or else a new one.
func (p *majorityProbe) waitForMajority(ctx context.Context) bool {
	p.mutex.Lock()
	check := p.previous
	if !p.isYounger(check, maxProbeAge) {
		check = p.prepared
	}
	p.mutex.Unlock()
	if !p.isYounger(check, maxProbeAge) {
		check = p.startCheck(ctx)
	}
	return p.scheduler.Wait(ctx, check.done) && check.err == nil
}
