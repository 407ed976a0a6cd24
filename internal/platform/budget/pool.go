// Package budget shares a fixed amount of memory among the requests in progress.
//
// Invariants:
//   - The leases of a Pool, apart from one, total at most its limit. That one
//     overdraft lets requests grow in steps without a deadlock.
//   - Large leases leave a quarter of the limit to small ones.
//   - While a lease waits for memory, leases whose peers have stalled are revoked.
//
// See journal/decisions/request-memory.md.
package budget

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// Config describes a Pool.
type Config struct {
	// Purpose completes the phrase "memory for" in errors.
	Purpose    string
	LimitBytes int64
	// A lease of at most SmallBytes never waits behind a larger one.
	SmallBytes int64
	// StallTimeout is the time without progress after which a lease can be revoked.
	StallTimeout time.Duration
	// QueueTimeout is the time after which Lease.Grow fails.
	QueueTimeout time.Duration
}

// Pool is safe for concurrent use.
type Pool struct {
	scheduler task.Scheduler
	config    Config

	mutex sync.Mutex
	// usedBytes and its part largeBytes omit overdraft.
	usedBytes, largeBytes int64
	overdraft             *Lease
	leases                map[*Lease]struct{}
	waiting               []*Lease // Oldest first, so that memory goes to the requests that are nearly done.
	lastSequence          uint64
	isCheckScheduled      bool
}

// NewPool returns a pool without leases.
func NewPool(scheduler task.Scheduler, config Config) *Pool {
	return &Pool{scheduler: scheduler, config: config, leases: map[*Lease]struct{}{}}
}

// The remaining methods require the mutex, apart from checkStalls.

func (p *Pool) isLarge(sizeBytes int64) bool { return sizeBytes > p.config.SmallBytes }

func (p *Pool) hasSpaceFor(sizeBytes int64) bool {
	if p.isLarge(sizeBytes) && p.largeBytes+sizeBytes > p.config.LimitBytes/4*3 {
		return false
	}
	return p.usedBytes+sizeBytes <= p.config.LimitBytes
}

// addUsage adds sign times the size of l to the totals.
func (p *Pool) addUsage(l *Lease, sign int64) {
	if l == p.overdraft {
		return
	}
	p.usedBytes += sign * l.sizeBytes
	if p.isLarge(l.sizeBytes) {
		p.largeBytes += sign * l.sizeBytes
	}
}

// tryResize reports whether it has set the size of l.
func (p *Pool) tryResize(l *Lease, sizeBytes int64, mayOverdraw bool) bool {
	p.addUsage(l, -1)
	defer p.addUsage(l, 1)
	switch hasSpace := p.hasSpaceFor(sizeBytes); {
	case hasSpace && l == p.overdraft:
		p.overdraft = nil
	case hasSpace || sizeBytes <= l.sizeBytes:
	case mayOverdraw && (p.overdraft == nil || p.overdraft == l):
		p.overdraft = l
	default:
		return false
	}
	l.sizeBytes = sizeBytes
	return true
}

// tryGrow is tryResize, except that a large lease does not overtake an older one.
func (p *Pool) tryGrow(l *Lease, sizeBytes int64, mayOverdraw bool) bool {
	isBehind := len(p.waiting) > 0 && p.waiting[0].sequence < l.sequence
	if isBehind && p.isLarge(sizeBytes) && l != p.overdraft {
		return false
	}
	return p.tryResize(l, sizeBytes, mayOverdraw)
}

func (p *Pool) enqueueLease(l *Lease, sizeBytes int64) {
	l.requestedBytes, l.dequeued, l.blockedSince = sizeBytes, make(chan struct{}), p.scheduler.Now()
	index, _ := slices.BinarySearchFunc(p.waiting, l, func(a, b *Lease) int { return cmp.Compare(a.sequence, b.sequence) })
	p.waiting = slices.Insert(p.waiting, index, l)
	p.scheduleCheck()
}

func (p *Pool) dequeueLease(l *Lease) {
	index := slices.Index(p.waiting, l)
	p.waiting = slices.Delete(p.waiting, index, index+1)
	l.requestedBytes, l.blockedSince = 0, time.Time{}
	close(l.dequeued)
}

func (p *Pool) grantWaiting() {
	for index := 0; index < len(p.waiting); {
		l := p.waiting[index]
		isGranted := p.tryGrow(l, l.requestedBytes, true)
		if isGranted {
			p.dequeueLease(l)
		} else {
			index++
		}
	}
}

func (p *Pool) scheduleCheck() {
	if !p.isCheckScheduled && len(p.waiting) > 0 {
		p.isCheckScheduled = true
		p.scheduler.AfterFunc(p.config.StallTimeout/10, p.checkStalls)
	}
}

// checkStalls revokes as many stalled leases as the waiting ones need, largest first.
func (p *Pool) checkStalls() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var neededBytes int64
	for _, l := range p.waiting {
		neededBytes += l.requestedBytes - l.sizeBytes
	}
	for _, l := range p.listStalled() {
		if neededBytes <= 0 {
			break
		}
		neededBytes -= l.sizeBytes
		if l.requestedBytes > 0 {
			p.dequeueLease(l)
		} else {
			l.isRevoked, l.blockedSince = true, time.Time{}
			l.interrupt()
		}
	}
	p.grantWaiting()
	p.isCheckScheduled = false
	p.scheduleCheck()
}

// listStalled includes the leases that wait to become large, if a small one waits too.
func (p *Pool) listStalled() (stalled []*Lease) {
	isSmallWaiting := slices.ContainsFunc(p.waiting, func(l *Lease) bool { return !p.isLarge(l.requestedBytes) })
	for l := range p.leases {
		isBlocked := l.sizeBytes > 0 && !l.blockedSince.IsZero() && p.scheduler.Since(l.blockedSince) >= p.config.StallTimeout
		if isBlocked && (l.requestedBytes == 0 || (isSmallWaiting && p.isLarge(l.requestedBytes))) {
			stalled = append(stalled, l)
		}
	}
	slices.SortFunc(stalled, func(a, b *Lease) int { return cmp.Compare(b.sizeBytes, a.sizeBytes) })
	return stalled
}
