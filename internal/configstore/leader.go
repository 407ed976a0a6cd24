package configstore

import (
	"context"
	"time"

	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/phasordb/phasordb/internal/clock"
)

const leaderLeaseSeconds = 3

// Lead runs work whenever this process holds the named lease, until ctx ends.
// The context of work ends when the lease is lost. Two holders can overlap, so
// the lease only prevents redundant work, and safety must not depend on it.
func (s *Store) Lead(ctx context.Context, name string, work func(context.Context)) {
	for ok := true; ok; ok = clock.Sleep(ctx, time.Second) {
		s.leadOnce(ctx, name, work)
	}
}

func (s *Store) leadOnce(ctx context.Context, name string, work func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	grantTimer := time.AfterFunc(maxRequestTimeout, cancel)
	session, err := concurrency.NewSession(s.members[s.pickMember()], concurrency.WithTTL(leaderLeaseSeconds), concurrency.WithContext(ctx))
	if grantTimer.Stop(); err != nil {
		return
	}
	// The lease is left to expire: revoking it blocks while etcd is down.
	defer session.Orphan()
	elected := make(chan error, 1)
	go func() { elected <- concurrency.NewElection(session, leaderPrefix+name).Campaign(ctx, "") }()
	go func() {
		<-session.Done()
		cancel()
	}()
	select {
	case err := <-elected:
		if err == nil {
			work(ctx)
		}
	case <-ctx.Done():
	}
}
