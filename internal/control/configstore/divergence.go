package configstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// divergenceLifetime is how long a member gets no request after it has contradicted the history.
	// The polls of the mirror renew that time until the member is repaired.
	divergenceLifetime = 10 * time.Second
	// identityVoteTimeout bounds the wait of confirmIdentity for members that do not answer.
	identityVoteTimeout = time.Second
)

var errDivergedMember = errors.New("the endpoint serves an empty, foreign or outdated config store")

// markDiverged excludes a member that has proved not to continue the history. One member cannot
// overrule the others, so the history counts as replaced only once most connected members have diverged.
func (p *memberPool) markDiverged(divergedIndex int) {
	if !p.isDiverged(divergedIndex) {
		slog.Warn("ignoring a config store endpoint", "endpoint", p.members[divergedIndex].Endpoint(), "error", errDivergedMember)
		defer p.hasNewDivergence.Notify()
	}
	p.divergedAt[divergedIndex].Store(new(p.scheduler.Now()))
	var divergedCount, otherCount int
	for index, member := range p.members {
		switch {
		case index != divergedIndex && !member.IsConnected():
		case p.isDiverged(index):
			divergedCount++
		default:
			otherCount++
		}
	}
	if divergedCount > otherCount {
		p.history.markReplaced()
	}
}

func (p *memberPool) isDiverged(index int) bool {
	divergedAt := p.divergedAt[index].Load()
	return divergedAt != nil && p.scheduler.Since(*divergedAt) < divergenceLifetime
}

// checkedMember fails the reads and transactions of a member that has diverged, or whose response shows that.
type checkedMember struct {
	etcd.Member
	pool  *memberPool
	index int
}

func (p *memberPool) getCheckedMember(index int) checkedMember {
	return checkedMember{Member: p.members[index], pool: p, index: index}
}

func (m checkedMember) Get(ctx context.Context, request etcd.GetRequest) (*etcd.GetResponse, error) {
	// After a replacement no better member exists, and a replica still tells a restore that it must restart.
	if m.pool.isDiverged(m.index) && !task.TryReceive(m.pool.history.replaced) {
		return nil, errDivergedMember
	}
	var minRevision int64
	if !request.IsSerializable {
		minRevision = m.pool.getKnownRevision()
	}
	response, err := m.Member.Get(ctx, request)
	if err != nil {
		return nil, err
	}
	return response, m.checkHeader(response.Header, minRevision)
}

func (m checkedMember) Commit(ctx context.Context, transaction etcd.Transaction) (*etcd.TransactionResponse, error) {
	if m.pool.isDiverged(m.index) {
		return nil, errDivergedMember
	}
	minRevision := m.pool.getKnownRevision()
	response, err := m.Member.Commit(ctx, transaction)
	if err != nil {
		return nil, err
	}
	return response, m.checkHeader(response.Header, minRevision)
}

func (m checkedMember) checkHeader(header etcd.Header, minRevision int64) error {
	expected := m.pool.history.identity.Load()
	if expected == nil || (header.ClusterID == expected.etcdClusterID && header.Revision >= minRevision) {
		return nil
	}
	m.pool.markDiverged(m.index)
	return errDivergedMember
}

// confirmIdentity is for a Store that has no history yet. It fails unless the members that agree with response,
// which includes clusterKey if that exists, outnumber those that store another cluster or generation.
func (p *memberPool) confirmIdentity(ctx context.Context, response *etcd.GetResponse) error {
	if len(p.members) == 1 || p.history.identity.Load() != nil {
		return nil
	}
	voteContext, cancel := p.scheduler.WithTimeout(ctx, identityVoteTimeout)
	defer cancel()
	// A serializable read also gets the vote of a member that is electing a leader.
	votes := task.StartCalls(p.scheduler, len(p.members), func(index int) *etcd.GetResponse {
		vote, _ := p.members[index].Get(voteContext, etcd.GetRequest{Key: clusterKey, IsSerializable: true}) // It is nil after an error.
		return vote
	})
	expected := decodeIdentity(response.Header, response.Entries...)
	var agreeingCount, opposingCount int
	for range p.members {
		_, vote := votes.Next()
		if vote == nil {
			continue
		}
		switch relation := decodePromotions(vote.Entries).Compare(decodePromotions(response.Entries)); {
		case relation == lineage.Diverged:
			return lineage.ErrPromotedTwice
		case relation == lineage.Descendant && decodeIdentity(vote.Header, vote.Entries...) == expected:
			return fmt.Errorf("%w: another endpoint has a later promotion", errDivergedMember)
		case vote.ClusterID == response.ClusterID && decodeIdentity(vote.Header, vote.Entries...) == expected:
			agreeingCount++
		case len(vote.Entries) > 0:
			opposingCount++
		}
		if 2*agreeingCount > len(p.members) {
			return nil
		}
	}
	if opposingCount > 0 && opposingCount >= agreeingCount {
		return fmt.Errorf("%w: %d endpoints agree with it, and %d do not", errDivergedMember, agreeingCount, opposingCount)
	}
	return ctx.Err()
}
