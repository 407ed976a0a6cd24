package coordinator

import (
	"context"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/placement"
	"github.com/phasordb/phasordb/internal/task"
)

const (
	reassignRetryDelay = 100 * time.Millisecond
	// A plan waits up to sealJoinTimeout for the seals that are in progress, so that the nodes of a host share it.
	sealJoinTimeout = 40 * time.Millisecond
	// Competing plans of more than maxCompetingRanges delay each other in etcd, so the other
	// coordinators leave such a plan to the leader for followerDelay.
	maxCompetingRanges = 2 * placement.DefaultRangesPerNode
	followerDelay      = 150 * time.Millisecond
)

// reassigner gives every orphaned range an owner.
type reassigner struct {
	scheduler  task.Scheduler
	store      configStore
	getPlanner func() placement.Planner
	isLeader   func() bool

	joins joinTracker
	// orphanedSince is the zero time while every range has an owner.
	orphanedSince time.Time
}

func (r *reassigner) run(ctx context.Context) {
	for ctx.Err() == nil {
		state, superseded := r.store.Watch()
		orphanCount := len(placement.ListOrphans(state))
		if orphanCount == 0 {
			r.orphanedSince = time.Time{}
			r.scheduler.Wait(ctx, superseded)
			continue
		}
		if r.orphanedSince.IsZero() {
			r.orphanedSince = r.scheduler.Now()
		}
		delay := r.getPlanDelay(state, orphanCount) - r.scheduler.Since(r.orphanedSince)
		if delay <= 0 {
			r.reassignOrphans(ctx, state)
			delay = reassignRetryDelay
		}
		retryContext, cancel := r.scheduler.WithTimeout(ctx, delay)
		r.scheduler.Wait(retryContext, superseded)
		cancel()
	}
}

// getPlanDelay returns the time from the first orphan until this coordinator commits a plan.
func (r *reassigner) getPlanDelay(state *cluster.State, orphanCount int) time.Duration {
	switch {
	case orphanCount > maxCompetingRanges && !r.isLeader():
		return followerDelay
	case len(listSealingJournals(state)) > 0:
		return sealJoinTimeout
	default:
		return 0
	}
}

func (r *reassigner) reassignOrphans(ctx context.Context, state *cluster.State) {
	now := r.scheduler.Now()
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
