package configstore

import (
	"context"
	"errors"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
)

const (
	leaderLeaseSeconds = 3
	campaignRetryDelay = time.Second
)

// Lead runs work whenever this process holds the named lease, until ctx ends.
// The context of work ends when the lease is lost. Two holders can overlap, so
// the lease only prevents redundant work, and safety must not depend on it.
func (s *Store) Lead(ctx context.Context, name string, candidate *pb.CandidateRecord, work func(context.Context)) {
	for ctx.Err() == nil {
		_, member := s.pool.pickMember()
		member.Campaign(ctx, leaderPrefix+name, marshalMessage(candidate), leaderLeaseSeconds, func(ctx context.Context) {
			// A foreign etcd grants its own lease.
			if !errors.Is(checkQuorum(ctx, member), errDivergedMember) {
				work(ctx)
			}
		})
		s.scheduler.Sleep(ctx, campaignRetryDelay)
	}
}
