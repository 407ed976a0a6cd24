package configstore

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/retry"
)

const (
	// requestHedgeDelay is several times the latency of a commit, and listHedgeDelay that of a listing of the state.
	requestHedgeDelay = 20 * time.Millisecond
	listHedgeDelay    = time.Second
	// maxHedgedCalls fill maxRequestTimeout.
	maxHedgedCalls = 56
)

var (
	// repetitionBackoff separates the calls once every member has one. etcd silently drops
	// a request that went to a failed leader, and electing another takes at least 100 ms.
	repetitionBackoff = retry.Backoff{Initial: 100 * time.Millisecond, Max: 500 * time.Millisecond}
	hedgeBudget       = retry.BudgetConfig{Burst: 20, PerSuccess: 1, PerSecond: 10}
)

// hedgedMember repeats a late read or transaction on the following members, and takes the first answer.
// The earlier calls continue, so a slow etcd costs its latency once.
type hedgedMember struct {
	etcd.Member
	pool  *memberPool
	delay time.Duration
	// index is the member that answered last. It gets the next call, because it has every revision that the caller has seen.
	index atomic.Int32
	// lastAnswerIndex is the source of the last result, which may be an error.
	lastAnswerIndex atomic.Int32
}

func (p *memberPool) newHedgedMember(delay time.Duration) *hedgedMember {
	index, member := p.pickMember()
	hedged := &hedgedMember{Member: member, pool: p, delay: delay}
	hedged.index.Store(int32(index))
	return hedged
}

func (m *hedgedMember) Get(ctx context.Context, request etcd.GetRequest) (*etcd.GetResponse, error) {
	return callMembers(ctx, m, func(ctx context.Context, member etcd.Member, _ bool) (*etcd.GetResponse, error) {
		return member.Get(ctx, request)
	})
}

func (m *hedgedMember) Commit(ctx context.Context, transaction etcd.Transaction) (*etcd.TransactionResponse, error) {
	var duplicateCount atomic.Int32
	return callMembers(ctx, m, func(ctx context.Context, member etcd.Member, isHedge bool) (*etcd.TransactionResponse, error) {
		if isHedge {
			if err := m.waitBeforeDuplicate(ctx, member, &duplicateCount); err != nil {
				return nil, err
			}
		}
		startTime := m.pool.scheduler.Now()
		response, err := member.Commit(ctx, transaction)
		if err == nil {
			m.pool.commitLatency.Store(int64(m.pool.scheduler.Since(startTime)))
		}
		return response, err
	})
}

// waitBeforeDuplicate returns once the earlier calls of a transaction appear lost, and not merely slow.
// A linearizable read writes nothing, but waits for the same disks and the same election as a commit.
func (m *hedgedMember) waitBeforeDuplicate(ctx context.Context, member etcd.Member, duplicateCount *atomic.Int32) error {
	scheduler := m.pool.scheduler
	for {
		earlierCount, startTime := duplicateCount.Load(), scheduler.Now()
		if err := checkQuorum(ctx, member); err != nil {
			return err
		}
		readLatency, commitLatency := scheduler.Since(startTime), time.Duration(m.pool.commitLatency.Load())
		// The read has waited for one sync, and the transaction can be in the next. After an election,
		// only the read is slow, and after the disks have recovered, only the previous commit.
		syncTime := min(4*readLatency, 2*commitLatency)
		if !scheduler.Sleep(ctx, max(syncTime, readLatency/4)) {
			return ctx.Err()
		}
		if duplicateCount.CompareAndSwap(earlierCount, earlierCount+1) {
			return nil
		}
	}
}

func (m *hedgedMember) getDelay(callIndex int) time.Duration {
	return max(m.delay, repetitionBackoff.ComputeLimit(callIndex+1-len(m.pool.members)))
}

// isFinalError is false for the refusal of a hedge, as by a learner, which must not cancel the calls to the other members.
func isFinalError(callIndex int, err error) bool {
	return callIndex == 0 || errors.Is(err, etcd.ErrCompacted) || errors.Is(err, etcd.ErrFutureRevision)
}

// callMembers returns the first result or final error of call.
func callMembers[Response any](
	ctx context.Context, m *hedgedMember, call func(_ context.Context, _ etcd.Member, isHedge bool) (Response, error),
) (Response, error) {
	type answer struct {
		response    Response
		memberIndex int
	}
	members, firstIndex := m.pool.members, int(m.index.Load())
	hedge := retry.Hedge[answer]{
		Scheduler: m.pool.scheduler, Budget: m.pool.hedges, MaxAttempts: maxHedgedCalls, GetDelay: m.getDelay,
		IsFinal: isFinalError,
	}
	first, err := hedge.Run(ctx, func(ctx context.Context, callIndex int) (answer, error) {
		index := (firstIndex + callIndex) % len(members)
		response, err := call(ctx, m.pool.getCheckedMember(index), callIndex > 0)
		return answer{response, index}, err
	})
	m.lastAnswerIndex.Store(int32(first.memberIndex))
	if err != nil {
		m.pool.preferMember((first.memberIndex + 1) % len(members))
	} else if first.memberIndex != firstIndex {
		m.index.Store(int32(first.memberIndex))
		m.pool.preferMember(first.memberIndex)
	}
	return first.response, err
}
