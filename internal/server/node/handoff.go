package node

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/server/node/flush"
)

// A drain that takes longer is abandoned, and the ranges move by takeover. It outlasts the wait of the other coordinators for a failed leader.
const drainTimeout = 5 * time.Second

// handOff stops serving ranges, and transfers them with their unflushed slices.
// Once begun, it ends only with the transfer or with the incarnation.
func (inc *incarnation) handOff(moves []cluster.Move) error {
	moves = inc.sequencer.StopServing(moves)
	if len(moves) == 0 {
		return nil
	}
	finish := inc.health.BeginHandoff()
	defer finish()
	var end uint64
	err := flush.CloseSegment(inc.ctx, inc.scheduler, inc.writer, func(last uint64) { end = last })
	if err != nil {
		return err
	}
	_, err = inc.configStore.Update(inc.ctx, cluster.HandOff(inc.journal.ID, end, moves))
	return err
}

// drain waits until a coordinator has moved every range, if other nodes exist.
// Only the coordinators know which of those can serve them.
func (inc *incarnation) drain() {
	ctx, cancel := inc.scheduler.WithTimeout(inc.ctx, drainTimeout)
	defer cancel()
	// No range can be assigned to the node after this, because that compares its journal's revision.
	state, err := inc.configStore.Update(ctx, cluster.BeginDrain(inc.journal.ID))
	if err == nil {
		state, err = inc.configStore.WaitUntil(ctx, func(state *cluster.State) bool {
			isSuccessor := func(journal *cluster.Journal) bool { return !journal.Draining }
			return !state.OwnsRanges(inc.journal.ID) || !slices.ContainsFunc(state.ListOpenJournals(), isSuccessor)
		})
	}
	if err != nil {
		slog.Warn("stopping without a complete drain", "error", err)
		return
	}
	owned := slices.DeleteFunc(slices.Clone(state.Ranges), func(r *cluster.Range) bool { return r.Owner != inc.journal.ID })
	slog.Info("drained", "remaining_ranges", len(owned))
}

// trackJournal retains the last state that has the journal, or nil, until stop is called. It outlives the incarnation, because
// a paused node can learn of its seal before it learns of a drain, and the record of a drained journal is soon deleted.
func (inc *incarnation) trackJournal() (getLastState func() *cluster.State, stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	var last atomic.Pointer[cluster.State]
	inc.scheduler.Go(func() {
		inc.configStore.Follow(ctx, func(state *cluster.State) {
			if state.Journals[inc.journal.ID] != nil {
				last.Store(state)
			}
		})
	})
	return last.Load, stop
}
