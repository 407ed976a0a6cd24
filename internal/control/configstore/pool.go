package configstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// etcd holds a proposal that went to a dead leader for 7 s, so requests are
	// abandoned early, with a timeout that grows for a store that is merely slow.
	minRequestTimeout = 200 * time.Millisecond
	maxRequestTimeout = 5 * time.Second
	listTimeout       = 3 * time.Second
	retryDelay        = 10 * time.Millisecond
	maxRetryDelay     = 250 * time.Millisecond
	// A request is blocked after this many failures, which take about 2 s if they are timeouts.
	blockedAttemptCount = 6
	attemptsPerWarning  = 16
)

// memberPool sends each request to one member, and fails over to the next.
type memberPool struct {
	scheduler    task.Scheduler
	members      []etcd.Member
	preferred    atomic.Int32
	blockedCount atomic.Int32
	isHedged     bool

	mutex           sync.Mutex
	runningAttempts []*context.CancelFunc
}

// requestFunc is one attempt of an idempotent request.
type requestFunc func(context.Context, etcd.Member) error

// pickMember returns the preferred member, or the next one that is connected.
func (p *memberPool) pickMember() (index int, _ etcd.Member) {
	preferred := int(p.preferred.Load())
	for offset := range p.members {
		index := (preferred + offset) % len(p.members)
		if p.members[index].IsConnected() {
			return index, p.members[index]
		}
	}
	return preferred, p.members[preferred]
}

func (p *memberPool) preferMember(index int) { p.preferred.Store(int32(index)) }

// retry runs request until it succeeds or ctx ends.
func (p *memberPool) retry(ctx context.Context, operation string, timeout time.Duration, request requestFunc) error {
	return p.runAttempts(ctx, operation, timeout, request, &p.blockedCount)
}

// retryAdvisory is retry for a request on which no work waits. Its failures do
// not count for Store.IsBlocked, so they get no node sealed.
func (p *memberPool) retryAdvisory(ctx context.Context, operation string, request requestFunc) error {
	return p.runAttempts(ctx, operation, minRequestTimeout, request, new(atomic.Int32))
}

func (p *memberPool) runAttempts(
	ctx context.Context, operation string, timeout time.Duration, request requestFunc, blockedCount *atomic.Int32,
) error {
	for attempt := 1; ; attempt++ {
		index, member := p.pickMember()
		if p.isHedged {
			member = p.hedgeMember(index, attempt)
		}
		cause, err := p.runAttempt(ctx, member, timeout, request)
		if err == nil {
			return nil
		}
		if errors.Is(cause, context.DeadlineExceeded) {
			timeout = max(timeout, min(timeout*5/4, maxRequestTimeout))
		}
		p.preferMember((index + 1) % len(p.members))
		if attempt == blockedAttemptCount {
			blockedCount.Add(1)
			defer blockedCount.Add(-1)
		}
		if attempt%attemptsPerWarning == 0 {
			slog.Warn("config store request keeps failing", "operation", operation, "attempts", attempt, "error", err)
		}
		delay := min(retryDelay*time.Duration(attempt), maxRetryDelay)
		if errors.Is(cause, context.Canceled) {
			delay = 0 // etcd has a new leader.
		}
		if !p.scheduler.Sleep(ctx, delay) {
			return fmt.Errorf("%s: %w (last error: %w)", operation, ctx.Err(), err)
		}
	}
}

// runAttempt also returns the cause for which the context of the attempt has ended, or nil.
func (p *memberPool) runAttempt(
	ctx context.Context, member etcd.Member, timeout time.Duration, request requestFunc,
) (cause, err error) {
	ctx, cancel := p.scheduler.WithTimeout(ctx, timeout)
	defer cancel()
	p.addAttempt(&cancel)
	defer p.removeAttempt(&cancel)
	err = request(ctx, member)
	return context.Cause(ctx), err
}

func (p *memberPool) addAttempt(cancel *context.CancelFunc) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.runningAttempts = append(p.runningAttempts, cancel)
}

func (p *memberPool) removeAttempt(cancel *context.CancelFunc) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.runningAttempts, cancel)
	p.runningAttempts = slices.Delete(p.runningAttempts, index, index+1)
}

func (p *memberPool) cancelAttempts() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, cancel := range p.runningAttempts {
		(*cancel)()
	}
}
