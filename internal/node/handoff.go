package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/placement"
)

// A drain that takes longer is abandoned, and the ranges move by takeover.
const drainTimeout = 3 * time.Second

// handOff stops serving ranges, and transfers them with their unflushed slices.
// Once begun, it ends only with the transfer or with the incarnation.
func (inc *incarnation) handOff(moves []cluster.Move) error {
	inc.mutex.Lock()
	moves = slices.DeleteFunc(moves, func(move cluster.Move) bool {
		owned := inc.ranges[move.Range]
		return owned == nil || owned.Epoch != move.Epoch || !owned.buffer.StopServing()
	})
	inc.version++
	inc.mutex.Unlock()
	if len(moves) == 0 {
		return nil
	}
	var end uint64
	if err := inc.closeSegment(func(last uint64) { end = last }); err != nil {
		return err
	}
	_, err := inc.Config.Update(inc.ctx, cluster.HandOff(inc.journal.ID, end, moves))
	return err
}

// drain hands every range to the other nodes, if there are any.
func (inc *incarnation) drain() {
	ctx, cancel := context.WithTimeout(inc.ctx, drainTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, inc.stop)()
	// No range can be assigned to the node after this, because that compares its journal's revision.
	state, err := inc.Config.Update(ctx, cluster.BeginDrain(inc.journal.ID))
	for err == nil {
		owned := slices.DeleteFunc(slices.Clone(state.Ranges), func(r *cluster.Range) bool { return r.Owner != inc.journal.ID })
		moves := placement.Planner{}.Evacuate(state, inc.journal.ID, owned)
		if len(moves) == 0 {
			slog.Info("drained", "remaining_ranges", len(owned))
			return
		}
		inc.waitForRanges(ctx, func() bool { return inc.revision >= state.Revision })
		if err = inc.handOff(moves); err == nil {
			err = ctx.Err()
		}
		state = inc.Config.Snapshot()
	}
	slog.Warn("stopping without a complete drain", "error", err)
}
