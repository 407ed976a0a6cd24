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
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// requestTimeout ends the first attempt with all of its hedges. It doubles each time that it expires, because slow disks
	// would otherwise fail every attempt. The hedges continue meanwhile, so a longer one delays no recovery.
	requestTimeout    = 5 * time.Second
	maxRequestTimeout = 4 * requestTimeout
	// The timeout of a listing doubles up to maxListingDoublingCount times, while etcd answers small reads.
	maxListingDoublingCount = 4
	// blockedRequestAge is far above the time of an election.
	blockedRequestAge      = 2 * time.Second
	failureWarningInterval = 4 * time.Second
)

var requestBackoff = retry.Backoff{Initial: 10 * time.Millisecond, Max: 250 * time.Millisecond}

// memberPool sends each request to one member, and fails over to the next.
type memberPool struct {
	scheduler    task.Scheduler
	members      []etcd.Member
	preferred    atomic.Int32
	blockedCount atomic.Int32
	hedges       *retry.Budget
	// commitLatency is the time.Duration of the last successful call of Commit.
	commitLatency atomic.Int64
	// listingDoublingCount is how often the timeout and the hedge delay of a listing are doubled. Its hedges would share a slow link.
	listingDoublingCount atomic.Int32

	history *history
	// getKnownRevision returns a revision that the history has reached, or zero.
	getKnownRevision func() int64
	// divergedAt has the time at which each member last contradicted the history, or nil.
	divergedAt []atomic.Pointer[time.Time]
	// hasDivergence is notified of each such contradiction, and hasNewDivergence only of a member's first.
	hasDivergence, hasNewDivergence task.Signal

	mutex           sync.Mutex
	runningAttempts []*context.CancelFunc
}

func newMemberPool(scheduler task.Scheduler, members []etcd.Member, history *history, getKnownRevision func() int64) *memberPool {
	return &memberPool{
		scheduler: scheduler, members: members, hedges: retry.NewBudget(scheduler, hedgeBudget),
		history: history, getKnownRevision: getKnownRevision,
		divergedAt: make([]atomic.Pointer[time.Time], len(members)), hasDivergence: task.NewSignal(), hasNewDivergence: task.NewSignal(),
	}
}

// requestFunc is one attempt of an idempotent request. It returns ErrReplaced if the last answer contradicts the history.
type requestFunc func(context.Context, etcd.Member) error

// retryFunc is memberPool.retry or memberPool.runAttempts.
type retryFunc func(ctx context.Context, operation string, hedgeDelay time.Duration, request requestFunc) error

// pickMember returns the preferred member, or the next one that is connected and has not diverged.
func (p *memberPool) pickMember() (index int, _ etcd.Member) {
	preferred := int(p.preferred.Load())
	for offset := range p.members {
		index := (preferred + offset) % len(p.members)
		if p.members[index].IsConnected() && !p.isDiverged(index) {
			return index, p.getCheckedMember(index)
		}
	}
	return preferred, p.getCheckedMember(preferred)
}

func (p *memberPool) preferMember(index int) { p.preferred.Store(int32(index)) }

// retry runs request until it succeeds or ctx ends. Each of its calls is hedged after hedgeDelay.
func (p *memberPool) retry(ctx context.Context, operation string, hedgeDelay time.Duration, request requestFunc) error {
	timer := p.scheduler.AfterFunc(blockedRequestAge, func() { p.blockedCount.Add(1) })
	defer func() {
		if !timer.Stop() {
			p.blockedCount.Add(-1)
		}
	}()
	return p.runAttempts(ctx, operation, hedgeDelay, request)
}

// retryAdvisory is retry for a request on which no work waits. Its failures do
// not count for Store.IsBlocked, so they get no node sealed.
func (p *memberPool) retryAdvisory(ctx context.Context, operation string, request requestFunc) error {
	return p.runAttempts(ctx, operation, requestHedgeDelay, request)
}

func (p *memberPool) runAttempts(ctx context.Context, operation string, hedgeDelay time.Duration, request requestFunc) error {
	warnedAt, timeout := p.scheduler.Now(), requestTimeout
	isListing := hedgeDelay >= listHedgeDelay
	for attempt := 1; ; attempt++ {
		var doublingCount int32
		if isListing {
			doublingCount = p.listingDoublingCount.Load()
		}
		startTime := p.scheduler.Now()
		cause, err := p.runAttempt(ctx, max(timeout, requestTimeout<<doublingCount), hedgeDelay<<doublingCount, request)
		if err == nil {
			if isListing {
				p.recordListingTime(doublingCount, p.scheduler.Since(startTime))
			}
			return nil
		}
		if p.scheduler.Since(warnedAt) >= failureWarningInterval {
			slog.Warn("config store request keeps failing", "operation", operation, "attempts", attempt, "error", err)
			warnedAt = p.scheduler.Now()
		}
		if errors.Is(cause, context.DeadlineExceeded) {
			if isListing && doublingCount < maxListingDoublingCount && p.answersSmallRead(ctx) {
				p.listingDoublingCount.CompareAndSwap(doublingCount, doublingCount+1)
			} else if timeout < maxRequestTimeout {
				timeout *= 2
			}
		}
		failureCount := attempt
		if errors.Is(cause, context.Canceled) {
			failureCount = 0 // etcd has a new leader.
		}
		if !requestBackoff.Wait(ctx, p.scheduler, failureCount) {
			return fmt.Errorf("%s: %w (last error: %w)", operation, ctx.Err(), err)
		}
	}
}

// recordListingTime moves the hedge delay towards the duration of a listing.
func (p *memberPool) recordListingTime(doublingCount int32, duration time.Duration) {
	switch hedgeDelay := listHedgeDelay << doublingCount; {
	case doublingCount > 0 && duration < hedgeDelay/4:
		p.listingDoublingCount.CompareAndSwap(doublingCount, doublingCount-1)
	case doublingCount < maxListingDoublingCount && duration > hedgeDelay+hedgeDelay/2:
		p.listingDoublingCount.CompareAndSwap(doublingCount, doublingCount+1)
	}
}

// getListingSlowdown returns the factor by which the timeout of a listing exceeds requestTimeout.
func (p *memberPool) getListingSlowdown() time.Duration { return 1 << p.listingDoublingCount.Load() }

func (p *memberPool) answersSmallRead(ctx context.Context) bool {
	_, err := p.runAttempt(ctx, requestTimeout, requestHedgeDelay, checkQuorum)
	return err == nil
}

// runAttempt also returns the cause for which the context of the attempt has ended, or nil.
func (p *memberPool) runAttempt(ctx context.Context, timeout, hedgeDelay time.Duration, request requestFunc) (cause, err error) {
	ctx, cancel := p.scheduler.WithTimeout(ctx, timeout)
	defer cancel()
	p.addAttempt(&cancel)
	defer p.removeAttempt(&cancel)
	member := p.newHedgedMember(hedgeDelay)
	err = request(ctx, member)
	switch index := int(member.lastAnswerIndex.Load()); {
	case errors.Is(err, ErrReplaced):
		p.markDiverged(index)
	case errors.Is(err, errDivergedMember):
		p.preferMember((index + 1) % len(p.members))
	}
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
