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

// MarkReplaced closes the channel of Replaced, for a later history that cause has found elsewhere than at an endpoint.
func (s *Store) MarkReplaced(cause error) {
	slog.Error("another config store has replaced this one", "error", cause)
	s.history.markReplaced()
}

// markDiverged excludes a member that has proved not to continue the history.
func (p *memberPool) markDiverged(index int) {
	if !p.isDiverged(index) {
		slog.Warn("ignoring a config store endpoint", "endpoint", p.members[index].Endpoint(), "error", errDivergedMember)
		defer p.hasNewDivergence.Notify()
	}
	p.divergedAt[index].Store(new(p.scheduler.Now()))
	p.hasDivergence.Notify()
}

// isReplaced reads the history of each diverged member. One later generation or other promotion ends the own history, and no number of
// earlier histories does. Among the others, one member cannot overrule the rest, so most connected members must have diverged.
func (p *memberPool) isReplaced(ctx context.Context) bool {
	ctx, cancel := p.scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var diverged []etcd.Member
	agreeingCount, opposingCount, own := 0, 0, p.history.getCurrent()
	for index, member := range p.members {
		if p.isDiverged(index) {
			diverged = append(diverged, member)
		} else if member.IsConnected() {
			agreeingCount++
		}
	}
	votes := p.requestVotes(ctx, diverged)
	for range diverged {
		_, vote := votes.Next()
		if vote == nil {
			continue
		}
		other := findHistory(vote.Entries)
		if other.Compare(own) != lineage.Ancestor {
			opposingCount++
		}
		if !p.history.acceptPromotions(vote.Entries...) || other.IsRestoreOf(own) || opposingCount > agreeingCount {
			return true
		}
	}
	return false
}

// requestVotes reads clusterKey from each of members. A serializable read also gets the vote of a member without a leader. A failed one is nil.
func (p *memberPool) requestVotes(ctx context.Context, members []etcd.Member) task.Calls[*etcd.GetResponse] {
	return task.StartCalls(p.scheduler, len(members), func(index int) *etcd.GetResponse {
		vote, _ := members[index].Get(ctx, etcd.GetRequest{Key: clusterKey, IsSerializable: true})
		return vote
	})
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

// confirmIdentity is for a Store that has no history yet. response includes clusterKey if that exists. It fails if a member has a later
// history, and unless the members that agree with response outnumber those that store neither its history nor an earlier one.
func (p *memberPool) confirmIdentity(ctx context.Context, response *etcd.GetResponse) error {
	if len(p.members) == 1 || p.history.identity.Load() != nil {
		return nil
	}
	voteContext, cancel := p.scheduler.WithTimeout(ctx, identityVoteTimeout)
	defer cancel()
	votes := p.requestVotes(voteContext, p.members)
	expected := decodeIdentity(response.Header, response.Entries...)
	var agreeingCount, opposingCount int
	for range p.members {
		_, vote := votes.Next()
		if vote == nil {
			continue
		}
		switch relation := findHistory(vote.Entries).Compare(findHistory(response.Entries)); {
		case decodePromotions(vote.Entries).Compare(decodePromotions(response.Entries)) == lineage.Diverged:
			return lineage.ErrPromotedTwice
		case relation == lineage.Descendant:
			return fmt.Errorf("%w: another endpoint has a later generation or promotion", errDivergedMember)
		case vote.ClusterID == response.ClusterID && decodeIdentity(vote.Header, vote.Entries...) == expected:
			agreeingCount++
		case relation == lineage.Ancestor:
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
