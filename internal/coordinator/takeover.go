package coordinator

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/peer"
	"github.com/phasordb/phasordb/internal/placement"
	"github.com/phasordb/phasordb/internal/task"
)

const (
	sealRetryDelay     = 50 * time.Millisecond
	reassignRetryDelay = 100 * time.Millisecond
)

// runSeals finishes every seal that any coordinator has begun.
func (c *controller) runSeals(ctx context.Context) {
	isStarted := map[cluster.JournalID]bool{}
	c.Config.Follow(ctx, func(state *cluster.State) {
		maps.DeleteFunc(isStarted, func(id cluster.JournalID, _ bool) bool { return state.Journals[id] == nil })
		for id, journal := range state.Journals {
			if journal.State == cluster.Sealing && !isStarted[id] {
				isStarted[id] = true
				go c.finishSeal(ctx, id)
			}
		}
	})
}

func (c *controller) finishSeal(ctx context.Context, id cluster.JournalID) {
	for attempt := 0; ctx.Err() == nil; attempt++ {
		state := c.Config.Snapshot()
		journal := state.Journals[id]
		if journal == nil || journal.State != cluster.Sealing {
			return
		}
		end, err := (group.Client{Scheduler: task.System, Network: peer.NewNetwork(c.Dialer)}).Seal(ctx, state, journal)
		if err == nil {
			slog.Info("sealed a journal", "node", journal.Node, "journal", id, "end", end)
			_, _ = c.Config.Update(ctx, cluster.DecideEnd(id, end)) // It fails only when ctx ends.
			return
		}
		if attempt%100 == 0 {
			slog.Error("a seal is blocked", "node", journal.Node, "journal", id, "error", err)
		}
		clock.Sleep(ctx, sealRetryDelay)
	}
}

// runReassignment gives every orphaned range an owner.
func (c *controller) runReassignment(ctx context.Context) {
	var waitingSince time.Time
	var newestJoin int64
	for ctx.Err() == nil {
		state, superseded := c.Config.Watch()
		var retry <-chan time.Time
		if len(placement.ListOrphans(state)) == 0 {
			waitingSince = time.Time{}
		} else {
			for _, journal := range state.Journals {
				if waitingSince.IsZero() || journal.CreateRevision > newestJoin {
					waitingSince, newestJoin = time.Now(), max(newestJoin, journal.CreateRevision)
				}
			}
			if steps := c.getPlanner().Reassign(state, time.Since(waitingSince)); len(steps) > 0 {
				slog.Info("reassigning ranges", "ranges", len(steps))
				_ = c.Config.Commit(ctx, state, steps) // It fails only when ctx ends.
			}
			retry = time.After(reassignRetryDelay)
		}
		select {
		case <-superseded:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

func (c *controller) getPlanner() placement.Planner {
	planner := *c.planner.Load()
	planner.Excluded = placement.FindExcluded(c.Config.Snapshot(), c.detector.judge(), planner.Excluded)
	return planner
}
