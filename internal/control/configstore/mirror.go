package configstore

import (
	"context"
	"errors"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	rewatchDelay          = 200 * time.Millisecond
	identityCheckInterval = time.Second
)

// mirror feeds a publisher with one history of etcd. It watches every member, and then
// only the one that delivers a revision first, until that one is late or disconnects.
type mirror struct {
	scheduler task.Scheduler
	pool      *memberPool
	history   *history
	snapshots *publisher
	failover  *watchFailover
}

func newMirror(scheduler task.Scheduler, pool *memberPool, history *history, snapshots *publisher) *mirror {
	failover := newWatchFailover(scheduler, len(pool.members), snapshots.getReceivedRevision)
	return &mirror{scheduler: scheduler, pool: pool, history: history, snapshots: snapshots, failover: failover}
}

// start requires a successful reload. Its tasks end with ctx.
func (m *mirror) start(ctx context.Context) {
	for index, member := range m.pool.members {
		m.scheduler.Go(func() { m.followMember(ctx, index) })
		m.scheduler.Go(func() { m.failover.monitorJournals(ctx, member) })
		m.scheduler.Go(func() { m.failover.monitorConnection(ctx, member) })
	}
	m.scheduler.Go(func() { m.monitorIdentity(ctx) })
}

// reload publishes a new listing. It fails only when ctx ends.
func (m *mirror) reload(ctx context.Context) error {
	state, err := m.readState(ctx)
	if err != nil {
		return err
	}
	m.snapshots.applyListing(state)
	return nil
}

func (m *mirror) readState(ctx context.Context) (state *cluster.State, err error) {
	err = m.pool.retry(ctx, "list the cluster state", listTimeout, func(ctx context.Context, member etcd.Member) error {
		earlier := m.snapshots.getCurrent()
		listing, err := member.Get(ctx, etcd.GetRequest{Key: statePrefix, IsPrefix: true})
		if err != nil {
			return err
		}
		if !m.history.matchesIdentity(listing) {
			m.history.markReplaced()
			return ErrReplaced
		}
		state, err = decodeState(listing.Entries, listing.Revision)
		if err != nil {
			return err
		}
		if earlier != nil && !continuesHistory(state, earlier.state) {
			m.history.markReplaced()
			return ErrReplaced
		}
		m.history.recordListing(listing)
		return nil
	})
	return state, err
}

func (m *mirror) followMember(ctx context.Context, index int) {
	for ctx.Err() == nil {
		err := m.watchMember(ctx, index)
		isRedundant := errors.Is(err, errRedundantWatch)
		if !isRedundant {
			m.failover.resumeWatches()
		}
		if errors.Is(err, etcd.ErrCompacted) {
			_ = m.reload(ctx)
		}
		m.scheduler.Sleep(ctx, rewatchDelay)
		if isRedundant {
			m.failover.waitUntilResumed(ctx, index)
		}
	}
}

// watchMember applies the events of one member until its watch ends.
func (m *mirror) watchMember(ctx context.Context, index int) error {
	startRevision := m.snapshots.getReceivedRevision() + 1
	member, isVerified := m.pool.members[index], false
	return member.Watch(ctx, statePrefix, startRevision, func(response etcd.WatchResponse) error {
		if err := m.history.recordEvents(response); err != nil {
			m.history.markReplaced()
			return err
		}
		if !isVerified && getLastRevision(response.Events) > m.snapshots.getReceivedRevision() {
			if err := m.verifyHistory(ctx, member); err != nil {
				return err
			}
			isVerified = true
		}
		hasAdvanced, err := m.snapshots.applyEvents(index, response.Events)
		if hasAdvanced {
			m.pool.preferMember(index)
		}
		return err
	})
}

// verifyHistory must follow the first response of a watch. A new etcd can have the cluster ID
// of the lost one, and a watch that starts after its restore shows no change of clusterKey.
func (m *mirror) verifyHistory(ctx context.Context, member etcd.Member) error {
	ctx, cancel := m.scheduler.WithTimeout(ctx, maxRequestTimeout)
	defer cancel()
	response, err := member.Get(ctx, etcd.GetRequest{Key: clusterKey, IsSerializable: true})
	if err == nil && !m.history.matchesIdentity(response) {
		return ErrReplaced // Only the linearizable read of pollIdentity proves it.
	}
	return err
}

// monitorIdentity polls, because a watch of a younger etcd waits silently for its start revision.
// It asks the members in turn, so that a revision that the mirror lacks also reveals a silent source.
func (m *mirror) monitorIdentity(ctx context.Context) {
	var index int
	var polledRevision int64
	m.scheduler.Repeat(ctx, identityCheckInterval, func() {
		index = (index + 1) % len(m.pool.members)
		revision, err := m.pollIdentity(ctx, m.pool.members[index])
		if err != nil {
			m.failover.reportSilence()
			return
		}
		// Once only, because the mirror never reaches a revision that changed no key of the state.
		if revision > polledRevision {
			polledRevision = revision
			m.failover.expectRevision(revision)
		}
	})
}

// pollIdentity marks the history as replaced if etcd does not continue it, and returns etcd's revision.
func (m *mirror) pollIdentity(ctx context.Context, member etcd.Member) (int64, error) {
	knownRevision := m.snapshots.getCurrent().state.Revision
	isContinuation := func(response *etcd.GetResponse) bool {
		return response.Revision >= knownRevision && m.history.matchesIdentity(response)
	}
	response, err := m.readOnce(ctx, member, etcd.GetRequest{Key: clusterKey, IsSerializable: true})
	if err == nil && isContinuation(response) {
		return response.Revision, nil
	}
	// A linearizable read costs a round of Raft messages, but only it proves a replacement.
	_, member = m.pool.pickMember()
	response, err = m.readOnce(ctx, member, etcd.GetRequest{Key: clusterKey})
	if err != nil {
		return 0, err
	}
	if !isContinuation(response) {
		m.history.markReplaced()
	}
	return response.Revision, nil
}

func (m *mirror) readOnce(ctx context.Context, member etcd.Member, request etcd.GetRequest) (*etcd.GetResponse, error) {
	ctx, cancel := m.scheduler.WithTimeout(ctx, identityCheckInterval/2)
	defer cancel()
	return member.Get(ctx, request)
}
