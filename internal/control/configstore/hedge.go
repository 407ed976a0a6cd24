package configstore

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// requestHedgeDelay is several times the latency of a commit.
const requestHedgeDelay = 20 * time.Millisecond

// hedgedMember repeats a transaction on the other members, unless Member answers within delay.
// The preferred member is usually the leader, whose silence would otherwise cost a request timeout.
type hedgedMember struct {
	etcd.Member
	pool  *memberPool
	index int
	delay time.Duration
}

// hedgeMember returns the member for an attempt. A retry goes to all members at once.
func (p *memberPool) hedgeMember(index, attempt int) etcd.Member {
	member := hedgedMember{Member: p.members[index], pool: p, index: index}
	if attempt == 1 {
		member.delay = requestHedgeDelay
	}
	return member
}

func (m hedgedMember) Commit(ctx context.Context, transaction etcd.Transaction) (*etcd.TransactionResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		response *etcd.TransactionResponse
		err      error
	}
	calls := task.StartCalls(m.pool.scheduler, len(m.pool.members), func(index int) result {
		if index != m.index && !m.pool.scheduler.Sleep(ctx, m.delay) {
			return result{err: ctx.Err()}
		}
		response, err := m.pool.members[index].Commit(ctx, transaction)
		return result{response, err}
	})
	var last result
	for range m.pool.members {
		_, last = calls.Next()
		if last.err == nil {
			break
		}
	}
	return last.response, last.err
}
