package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// A decision to seal is dropped unless the config store takes it, or the detector repeats it,
	// in this time, because the node may have recovered.
	beginSealTimeout = 2 * time.Second
	// A journal is marked if its replicas take directSealTimeout, so that the other coordinators seal it too.
	// That repeats the transfer of its tail, so each other running seal, which shares the network, adds sharedSealTime.
	directSealTimeout = 250 * time.Millisecond
	sharedSealTime    = 20 * time.Millisecond
	// After a start of all servers, every journal can be blocked. The delay for each bounds the calls to the replicas that start.
	sealRetryDelay       = 50 * time.Millisecond
	retryDelayPerSeal    = time.Millisecond
	sealAttemptsPerError = 100
)

// sealer takes journals from Open to Sealed, directly or through the mark Sealing.
type sealer struct {
	scheduler    task.Scheduler
	store        configStore
	groups       group.Client
	proposals    *endProposals
	majority     *majorityProbe
	onDirectSeal func(cluster.JournalID) // It may be nil.
	// directSeals maps the ID of each journal for which sealDirectly runs to the time.Time of the last decision to seal it.
	directSeals sync.Map
}

// beginSeals ignores a journal whose seal is running. If a seal does not begin, the caller decides again.
func (s *sealer) beginSeals(ctx context.Context, failures []cluster.Failure) {
	state := s.store.Snapshot()
	var direct []cluster.Failure
	for _, failure := range failures {
		if !state.IsOpen(failure.Journal) {
			continue
		}
		_, isRunning := s.directSeals.Swap(failure.Journal, s.scheduler.Now())
		if isRunning {
			continue
		}
		direct = append(direct, failure)
		logSeal(state, state.Journals[failure.Journal], failure.Reason)
	}
	if len(direct) > 0 {
		s.scheduler.Go(func() { s.sealDirectly(ctx, state, direct) })
	}
}

func (s *sealer) markJournals(ctx context.Context, failures ...cluster.Failure) {
	ctx, cancel := s.scheduler.WithTimeout(ctx, beginSealTimeout)
	defer cancel()
	_, _ = s.store.Update(ctx, cluster.SealAndQuarantine(s.scheduler.Now(), failures))
}

// sealDirectly saves the commit of the marks, unless the seals are slow or a replica restarts meanwhile.
func (s *sealer) sealDirectly(ctx context.Context, state *cluster.State, failures []cluster.Failure) {
	for _, failure := range failures {
		defer s.directSeals.Delete(failure.Journal)
		if s.onDirectSeal != nil {
			s.onDirectSeal(failure.Journal)
		}
	}
	if failures = s.waitForQuorum(ctx, failures); len(failures) == 0 {
		return
	}
	waitContext, cancel := s.scheduler.WithTimeout(ctx, beginSealTimeout)
	defer cancel()
	for _, failure := range failures {
		s.scheduler.Go(func() { s.proposeDirectSeal(ctx, state, failure) })
	}
	_, _ = s.store.WaitUntil(waitContext, func(current *cluster.State) bool {
		return !slices.ContainsFunc(failures, func(failure cluster.Failure) bool {
			members := state.ListMembers(state.Journals[failure.Journal].Group)
			return current.IsOpen(failure.Journal) && !current.HasAnyReplicaChanged(members)
		})
	})
	s.markJournals(ctx, failures...)
}

// waitForQuorum returns the failures that still hold once the config store answers.
// Without a config store, no other node could take the ranges of one that recovers.
func (s *sealer) waitForQuorum(ctx context.Context, failures []cluster.Failure) []cluster.Failure {
	if !s.majority.waitForMajority(ctx) {
		return nil
	}
	return slices.DeleteFunc(failures, func(failure cluster.Failure) bool {
		decidedAt, _ := s.directSeals.Load(failure.Journal)
		return s.scheduler.Since(decidedAt.(time.Time)) >= beginSealTimeout
	})
}

func (s *sealer) proposeDirectSeal(ctx context.Context, state *cluster.State, failure cluster.Failure) {
	journal := state.Journals[failure.Journal]
	sealContext, endSeal := context.WithCancel(ctx)
	defer endSeal()
	markTimer := s.scheduler.AfterFunc(directSealTimeout, func() {
		if s.scheduler.Sleep(sealContext, time.Duration(s.proposals.countRunningSeals()-1)*sharedSealTime) && sealContext.Err() == nil {
			s.markJournals(ctx, failure)
		}
	})
	defer markTimer.Stop()
	err := s.proposals.runSeal(journal.ID, func() (cluster.Decision, error) {
		end, err := s.sealReplicas(ctx, state, journal)
		return cluster.SealDirectly(s.scheduler.Now(), failure, end, state.ListMembers(journal.Group)), err
	})
	if err != nil {
		s.markJournals(ctx, failure)
	}
}

func (s *sealer) sealReplicas(ctx context.Context, state *cluster.State, journal *cluster.Journal) (end uint64, err error) {
	end, err = s.groups.Seal(ctx, state, journal)
	if err == nil {
		slog.Info("sealed a journal", "node", journal.Node, "journal", journal.ID, "end", end)
	}
	return end, err
}

func logSeal(state *cluster.State, journal *cluster.Journal, reason string) {
	if journal.Draining && !state.OwnsRanges(journal.ID) {
		slog.Info("sealing the journal of a node that left after a complete drain", "node", journal.Node, "journal", journal.ID)
	} else {
		slog.Warn("sealing a node's journal", "node", journal.Node, "journal", journal.ID, "reason", reason)
	}
}

// sealJournalsWithoutQuorum ends the journals that a promotion has left without a majority. Their nodes are not at fault, and open new ones.
func (s *sealer) sealJournalsWithoutQuorum(ctx context.Context) {
	for {
		state, err := s.store.WaitUntil(ctx, func(state *cluster.State) bool { return len(state.ListJournalsWithoutQuorum()) > 0 })
		if err != nil {
			return
		}
		ids := state.ListJournalsWithoutQuorum()
		slog.Warn("sealing the journals that need excluded replicas", "journals", len(ids))
		_, _ = s.store.Update(ctx, cluster.BeginSeal(ids...)) // It fails only when ctx ends.
	}
}

// run finishes every seal that any coordinator has begun.
func (s *sealer) run(ctx context.Context) {
	s.scheduler.Go(func() { s.sealJournalsWithoutQuorum(ctx) })
	var started []cluster.JournalID
	s.store.Follow(ctx, func(state *cluster.State) {
		sealing := listSealingJournals(state)
		for _, id := range sealing {
			if !slices.Contains(started, id) {
				s.scheduler.Go(func() { s.finishSeal(ctx, id) })
			}
		}
		started = sealing
	})
}

func listSealingJournals(state *cluster.State) (ids []cluster.JournalID) {
	for id, journal := range state.Journals {
		if journal.State == cluster.Sealing {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// sealUntilReplicaChanges fails once a member has another record than in state. The attempt
// would otherwise wait for the timeouts of silent members, although a new disk completes a quorum.
func (s *sealer) sealUntilReplicaChanges(ctx context.Context, state *cluster.State, journal *cluster.Journal) (uint64, error) {
	sealContext, cancelSeal := context.WithCancel(ctx)
	s.scheduler.Go(func() {
		defer cancelSeal()
		members := state.ListMembers(journal.Group)
		_, _ = s.store.WaitUntil(sealContext, func(current *cluster.State) bool { return current.HasAnyReplicaChanged(members) })
	})
	end, err := s.sealReplicas(sealContext, state, journal)
	s.scheduler.AfterFunc(group.SealStepTimeout, cancelSeal) // Until then, the slower members still receive the seal.
	return end, err
}

func (s *sealer) finishSeal(ctx context.Context, id cluster.JournalID) {
	for attempt := 0; ctx.Err() == nil; attempt++ {
		state := s.store.Snapshot()
		journal := state.Journals[id]
		if journal == nil || journal.State != cluster.Sealing {
			return
		}
		err := s.proposals.runSeal(id, func() (cluster.Decision, error) {
			end, err := s.sealUntilReplicaChanges(ctx, state, journal)
			return cluster.DecideEnd(id, end), err
		})
		if err == nil {
			return
		}
		if attempt%sealAttemptsPerError == 0 {
			slog.Error("a seal is blocked", "node", journal.Node, "journal", id, "error", err)
		}
		s.scheduler.Sleep(ctx, sealRetryDelay+retryDelayPerSeal*time.Duration(len(listSealingJournals(state))-1))
	}
}
