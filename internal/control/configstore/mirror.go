package configstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	rewatchDelay          = 200 * time.Millisecond
	identityCheckInterval = time.Second
	// rootReadHedgeDelay is how long a watch leaves a read of root keys to the member that began it. That member has just
	// delivered the event first, so it is rarely at fault. All successors of a rack read at once, and earlier hedges tripled that load.
	rootReadHedgeDelay = 150 * time.Millisecond
	// A member that is minDistanceGain closer reads at once, because a leader in another site often delivers an event first.
	minDistanceGain = 10 * time.Millisecond
)

// mirror feeds a publisher with one history of etcd. It watches every member, so a silent one delays nothing.
// A limited mirror, of which a cluster has hundreds, suspends the slower watches while the events are large.
type mirror struct {
	scheduler task.Scheduler
	pool      *memberPool
	history   *history
	snapshots *publisher

	// roots is nil if the mirror watches the root keys too. watches, runningFlushCount and rootRead are then unused.
	roots             *rootReader
	watches           *watchLimiter
	runningFlushCount atomic.Int32

	mutex sync.Mutex
	// rootRead is the latest read of root keys that a watch has begun.
	rootRead struct {
		revision  int64
		roundTrip time.Duration
		// waiterCount is the number of watches that have left that read to it.
		waiterCount int
	}
	roundTrips []cluster.RoundTripMeter // By member.
}

// start requires a successful reload. Its tasks end with ctx.
func (m *mirror) start(ctx context.Context) {
	for index := range m.pool.members {
		m.scheduler.Go(func() { m.followMember(ctx, index) })
	}
	m.scheduler.Go(func() { m.monitorHistory(ctx) })
	m.scheduler.Go(func() { m.confirmDivergences(ctx) })
	m.scheduler.Go(func() { m.detectReplacement(ctx) })
}

func selectKeys(omitsRoots bool) etcd.KeyRange {
	if omitsRoots {
		return etcd.KeyRange{Start: statePrefix, End: rootPrefix}
	}
	return etcd.MakePrefixRange(statePrefix)
}

// reload publishes a new listing. It fails only when ctx ends.
func (m *mirror) reload(ctx context.Context) error {
	state, listing, err := m.readState(ctx, m.roots != nil, m.pool.retry)
	if err != nil {
		return err
	}
	m.snapshots.applyListing(state, listing)
	return nil
}

func (m *mirror) readState(ctx context.Context, isLimited bool, retry retryFunc) (state *cluster.State, listing *etcd.GetResponse, err error) {
	keys := selectKeys(isLimited)
	if m.snapshots.getCurrent() == nil {
		// A small read finds a member that answers much sooner than the hedge of a listing. The listing reports any error.
		_, _ = m.pool.runAttempt(ctx, listHedgeDelay, requestHedgeDelay, checkQuorum)
	}
	err = retry(ctx, "list the cluster state", listHedgeDelay, func(ctx context.Context, member etcd.Member) (err error) {
		earlier := m.snapshots.getCurrent()
		listing, err = member.Get(ctx, etcd.GetRequest{Key: keys.Start, End: keys.End})
		if err != nil {
			return err
		}
		if !m.history.matchesIdentity(listing) {
			return ErrReplaced
		}
		if err := m.pool.confirmIdentity(ctx, listing); err != nil {
			return err
		}
		state, err = decodeState(listing.Entries, listing.Revision)
		if err != nil {
			return err
		}
		state.IsPartial = isLimited
		if state.IsPartial {
			if err := m.roots.completeListing(ctx, member, state); err != nil {
				return err
			}
		}
		if earlier != nil && lineage.CheckDescent(state, earlier.state) != nil {
			return ErrReplaced
		}
		m.history.recordListing(listing)
		return nil
	})
	return state, listing, err
}

func (m *mirror) followMember(ctx context.Context, index int) {
	for ctx.Err() == nil {
		delay := rewatchDelay
		switch err := m.watchMember(ctx, index); {
		case errors.Is(err, errRedundantWatch):
			delay = watchSuspensionTime
		case errors.Is(err, etcd.ErrCompacted):
			_ = m.reload(ctx)
		case errors.Is(err, ErrReplaced):
			m.pool.markDiverged(index)
		}
		m.scheduler.Sleep(ctx, delay)
	}
}

// watchMember applies the events of one member until its watch ends.
func (m *mirror) watchMember(ctx context.Context, index int) error {
	if m.pool.isDiverged(index) {
		return errDivergedMember
	}
	if m.watches != nil {
		defer m.watches.endWatch(index)
	}
	startRevision := m.snapshots.getReceivedRevision() + 1
	member, isVerified := m.pool.members[index], false
	return member.Watch(ctx, selectKeys(m.roots != nil), startRevision, func(response etcd.WatchResponse) error {
		if m.pool.isDiverged(index) {
			return errDivergedMember
		}
		if err := m.history.recordEvents(response); err != nil {
			if isVerified {
				m.history.markReplaced() // A quorum of this history has committed its end.
			}
			return err
		}
		if m.watches != nil && !m.watches.admitEvents(m.scheduler.Now(), index, response.Events) {
			return errRedundantWatch
		}
		var samples []historySample
		if !isVerified {
			samples = m.snapshots.listHistorySamples() // Before the next check, so that they precede the last event.
		}
		if getLastRevision(response.Events) <= m.snapshots.getReceivedRevision() {
			return nil
		}
		if !isVerified {
			if err := m.verifyHistory(ctx, member, samples, response.Events); err != nil {
				return err
			}
			isVerified = true
		}
		roots, err := m.readRootsForEvents(ctx, index, response.Events)
		if err != nil {
			return err
		}
		hasAdvanced, err := m.snapshots.applyEvents(response.Events, roots)
		if hasAdvanced {
			m.pool.preferMember(index)
		}
		return err
	})
}

// readRootsForEvents returns the root keys without which a limited mirror must not publish events.
func (m *mirror) readRootsForEvents(ctx context.Context, index int, events []*mvccpb.Event) (roots journalRoots, err error) {
	if m.roots == nil {
		return roots, nil
	}
	isFlushing := m.runningFlushCount.Load() > 0
	journals := m.roots.findWritersForEvents(m.snapshots.getCurrent().state, events, isFlushing)
	m.snapshots.omitFinalJournals(journals)
	if len(journals) == 0 {
		return roots, nil
	}
	revision := getLastRevision(events)
	if delay := m.scheduleRootRead(index, revision); delay > 0 {
		hedgeContext, cancel := m.scheduler.WithTimeout(ctx, delay)
		defer cancel()
		_, err := m.snapshots.waitUntil(hedgeContext, func(state *cluster.State) bool { return state.Revision >= revision })
		if err == nil {
			return roots, nil
		}
	}
	entries, err := m.roots.readRoots(ctx, m.pool.members[index], journals, revision)
	return journalRoots{journals, entries}, err
}

// scheduleRootRead returns zero unless a member that is about as close as that at index already reads the root keys of revision.
// The members then repeat that read one after another, because all at once would multiply the load of a slow etcd.
func (m *mirror) scheduleRootRead(index int, revision int64) (delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	roundTrip := m.roundTrips[index].GetNormal()
	if m.rootRead.revision >= revision && m.rootRead.roundTrip < roundTrip+minDistanceGain {
		m.rootRead.waiterCount = min(m.rootRead.waiterCount+1, len(m.roundTrips))
		return time.Duration(m.rootRead.waiterCount) * rootReadHedgeDelay
	}
	m.rootRead.revision, m.rootRead.roundTrip, m.rootRead.waiterCount = revision, roundTrip, 0
	return 0
}

// verifyHistory returns an error unless events, which are the first new ones of a watch, continue the mirror's history.
func (m *mirror) verifyHistory(ctx context.Context, member etcd.Member, samples []historySample, events []*mvccpb.Event) error {
	if err := m.verifyIdentity(ctx, member); err != nil {
		return err
	}
	ctx, cancel := m.scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for _, sample := range samples {
		// A sample holds until the next event, and its own revision may be compacted.
		isLater := func(event *mvccpb.Event) bool { return event.Kv.ModRevision > sample.revision }
		if index := slices.IndexFunc(events, isLater); index >= 0 {
			sample.revision = events[index].Kv.ModRevision - 1
		}
		if err := checkHistorySample(ctx, member, sample, sample.revision); err != nil {
			return err
		}
	}
	return nil
}

// verifyIdentity must follow the response that it verifies. A new etcd can have the cluster ID
// of the lost one, and a watch that starts after its restore shows no change of clusterKey.
func (m *mirror) verifyIdentity(ctx context.Context, member etcd.Member) error {
	ctx, cancel := m.scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := member.Get(ctx, etcd.GetRequest{Key: clusterKey, IsSerializable: true})
	if err == nil && !m.history.matchesIdentity(response) {
		return errDivergedMember // The member may only be behind. The linearizable read of pollIdentity decides.
	}
	return err
}

// monitorHistory polls, because a watch of a younger etcd waits silently for its start revision.
func (m *mirror) monitorHistory(ctx context.Context) {
	var index int
	m.scheduler.Repeat(ctx, identityCheckInterval, func() {
		index = (index + 1) % len(m.pool.members)
		m.pollMember(ctx, index)
	})
}

// confirmDivergences polls the other members as soon as one has diverged, because they decide whether etcd was replaced.
func (m *mirror) confirmDivergences(ctx context.Context) {
	for m.scheduler.Wait(ctx, m.pool.hasNewDivergence) {
		for index := range m.pool.members {
			if !m.pool.isDiverged(index) {
				m.scheduler.Go(func() { m.pollMember(ctx, index) })
			}
		}
	}
}

func (m *mirror) detectReplacement(ctx context.Context) {
	for m.scheduler.Wait(ctx, m.pool.hasDivergence) {
		if m.pool.isReplaced(ctx) {
			m.history.markReplaced()
			return
		}
	}
}

// pollMember marks a member that does not continue the history. The next poll repeats a failed read.
func (m *mirror) pollMember(ctx context.Context, index int) {
	if m.pollIdentity(ctx, index) || m.pollHistorySamples(ctx, m.pool.members[index]) {
		m.pool.markDiverged(index)
	}
}

// pollIdentity reports whether the member at index has another identity than the history, or a lower revision.
func (m *mirror) pollIdentity(ctx context.Context, index int) (hasDiverged bool) {
	knownRevision := m.snapshots.getCurrent().state.Revision
	var isLaterGeneration bool
	isContradictedBy := func(request etcd.GetRequest) bool {
		startTime := m.scheduler.Now()
		response, err := m.readOnce(ctx, m.pool.members[index], request)
		if err == nil {
			m.recordRoundTrip(index, startTime)
			isLaterGeneration = findHistory(response.Entries).IsRestoreOf(m.history.getCurrent())
		}
		return err == nil && (response.Revision < knownRevision || !m.history.matchesIdentity(response))
	}
	// A linearizable read costs a round of Raft messages, but only it proves that a member is not merely behind.
	return isContradictedBy(etcd.GetRequest{Key: clusterKey, IsSerializable: true}) && (isLaterGeneration || isContradictedBy(etcd.GetRequest{Key: clusterKey}))
}

func (m *mirror) recordRoundTrip(index int, startTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.roundTrips[index].Record(m.scheduler.Now(), m.scheduler.Since(startTime).Abs())
}

// pollHistorySamples reports whether member lacks the newest change that the mirror has applied.
func (m *mirror) pollHistorySamples(ctx context.Context, member etcd.Member) (hasDiverged bool) {
	ctx, cancel := m.scheduler.WithTimeout(ctx, identityCheckInterval/2)
	defer cancel()
	return slices.ContainsFunc(m.snapshots.listHistorySamples(), func(sample historySample) bool {
		return errors.Is(checkHistorySample(ctx, member, sample, 0), ErrReplaced)
	})
}

func (m *mirror) readOnce(ctx context.Context, member etcd.Member, request etcd.GetRequest) (*etcd.GetResponse, error) {
	ctx, cancel := m.scheduler.WithTimeout(ctx, identityCheckInterval/2)
	defer cancel()
	return member.Get(ctx, request)
}
