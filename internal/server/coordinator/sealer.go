package coordinator

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// A decision to seal is dropped if the config store does not take it in this
	// time, because the node may have recovered.
	beginSealTimeout     = 2 * time.Second
	sealRetryDelay       = 50 * time.Millisecond
	sealAttemptsPerError = 100
)

// beginSealsFunc is sealer.beginSeals.
type beginSealsFunc func(ctx context.Context, failures []cluster.Failure)

// sealer takes journals from Open through Sealing to Sealed.
type sealer struct {
	scheduler task.Scheduler
	store     configStore
	groups    group.Client
	proposals *endProposals
}

// beginSeals records the seals in the config store. After a failure, the caller decides again.
func (s *sealer) beginSeals(ctx context.Context, failures []cluster.Failure) {
	if len(failures) == 0 {
		return
	}
	state := s.store.Snapshot()
	for _, failure := range failures {
		if state.IsOpen(failure.Journal) {
			logSeal(state, state.Journals[failure.Journal], failure.Reason)
		}
	}
	ctx, cancel := s.scheduler.WithTimeout(ctx, beginSealTimeout)
	defer cancel()
	_, _ = s.store.Update(ctx, cluster.SealAndQuarantine(s.scheduler.Now(), failures))
}

func listFailures(reasons map[cluster.JournalID]string) (failures []cluster.Failure) {
	for _, id := range slices.Sorted(maps.Keys(reasons)) {
		failures = append(failures, cluster.Failure{Journal: id, Reason: reasons[id]})
	}
	return failures
}

func logSeal(state *cluster.State, journal *cluster.Journal, reason string) {
	if journal.Draining && !state.OwnsRanges(journal.ID) {
		slog.Info("sealing the journal of a node that left after a complete drain", "node", journal.Node, "journal", journal.ID)
	} else {
		slog.Warn("sealing a node's journal", "node", journal.Node, "journal", journal.ID, "reason", reason)
	}
}

// run finishes every seal that any coordinator has begun.
func (s *sealer) run(ctx context.Context) {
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

func (s *sealer) finishSeal(ctx context.Context, id cluster.JournalID) {
	for attempt := 0; ctx.Err() == nil; attempt++ {
		state := s.store.Snapshot()
		journal := state.Journals[id]
		if journal == nil || journal.State != cluster.Sealing {
			return
		}
		err := s.proposals.runSeal(id, func() (cluster.Decision, error) {
			end, err := s.groups.Seal(ctx, state, journal)
			if err == nil {
				slog.Info("sealed a journal", "node", journal.Node, "journal", id, "end", end)
			}
			return cluster.DecideEnd(id, end), err
		})
		if err == nil {
			return
		}
		if attempt%sealAttemptsPerError == 0 {
			slog.Error("a seal is blocked", "node", journal.Node, "journal", id, "error", err)
		}
		s.scheduler.Sleep(ctx, sealRetryDelay)
	}
}
