package coordinator

import (
	"context"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/placement"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const reassignRetryDelay = 100 * time.Millisecond

// reassigner gives every orphaned range an owner.
type reassigner struct {
	scheduler  task.Scheduler
	store      configStore
	getPlanner func() placement.Planner

	joins joinTracker
	// orphanedSince is the zero time while every range has an owner.
	orphanedSince time.Time
}

func (r *reassigner) run(ctx context.Context) {
	for ctx.Err() == nil {
		state, superseded := r.store.Watch()
		if len(placement.ListOrphans(state)) == 0 {
			r.orphanedSince = time.Time{}
			r.scheduler.Wait(ctx, superseded)
			continue
		}
		r.reassignOrphans(ctx, state)
		retryContext, cancel := r.scheduler.WithTimeout(ctx, reassignRetryDelay)
		r.scheduler.Wait(retryContext, superseded)
		cancel()
	}
}

func (r *reassigner) reassignOrphans(ctx context.Context, state *cluster.State) {
	now := r.scheduler.Now()
	if r.orphanedSince.IsZero() {
		r.orphanedSince = now
	}
	r.joins.observeState(now, state)
	waited := min(now.Sub(r.orphanedSince), now.Sub(r.joins.lastJoinTime))
	steps := r.getPlanner().Reassign(state, waited)
	if len(steps) > 0 {
		slog.Info("reassigning ranges", "ranges", len(steps))
		_ = r.store.Commit(ctx, state, steps) // It fails only when ctx ends.
	}
}

// joinTracker records when the newest journal was first observed.
type joinTracker struct {
	lastJoinRevision int64
	lastJoinTime     time.Time
}

func (t *joinTracker) observeState(now time.Time, state *cluster.State) {
	for _, journal := range state.Journals {
		if journal.CreateRevision > t.lastJoinRevision {
			t.lastJoinRevision = journal.CreateRevision
			t.lastJoinTime = now
		}
	}
}
