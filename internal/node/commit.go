package node

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storeidentity"
)

// commitUpdates writes the new trees, and then commits their roots, which
// releases the journal records. It skips a range that has changed since its base.
// The ranges in damage are not committed. They do not count against the node's
// health, because any other owner would fail on them too.
func (inc *incarnation) commitUpdates(updates []writebuffer.Update) (damage tree.DamageError, err error) {
	damage, err = inc.flushTrees(updates, maintenance{})
	if inc.flushHealth.record(err); err != nil {
		return nil, err
	}
	inc.recordDamage(updates, damage)
	if slices.ContainsFunc(updates, func(update writebuffer.Update) bool {
		return len(update.Deltas) > 0 && damage[update.Base.Index] == nil
	}) {
		inc.flushCount.Add(1) // The controller takes this as proof that the object store works.
	}
	return damage, nil
}

func (inc *incarnation) recordDamage(updates []writebuffer.Update, damage tree.DamageError) {
	if damage != nil {
		failedFlushes.Inc()
	}
	inc.mutex.Lock()
	defer inc.mutex.Unlock()
	for _, update := range updates {
		if owned := inc.ranges[update.Base.Index]; owned != nil {
			if owned.damage == nil && damage[owned.Range] != nil {
				slog.Error("cannot flush a damaged range; run phasordb verify", "range", owned.Range, "error", damage[owned.Range])
			}
			owned.damage = damage[owned.Range]
		}
	}
}

// flushTrees is commitUpdates with maintenance. Unless the incarnation has
// ended, no transaction of it can commit after it returns.
func (inc *incarnation) flushTrees(updates []writebuffer.Update, work maintenance) (tree.DamageError, error) {
	objectPrefix, settle := inc.pins.BeginFlush(inc.journal.ID)
	defer settle()
	hold := inc.pins.NewHold(inc.journal.ID)
	defer hold.Release()
	inputs := make([]tree.RangeUpdate, len(updates))
	for position, update := range updates {
		hold.PinRange(update.Base.Index)
		inputs[position] = tree.RangeUpdate{RangeState: tree.RangeState{Root: update.Base.Root, Deltas: update.Deltas},
			Range: update.Base.Index, Epoch: update.Base.Flushed.Epoch, Sequence: update.Sequence, Maintenance: work.Maintenance}
	}
	roots, err := inc.trees.Flush(inc.ctx, objectPrefix, inputs)
	damage, isDamaged := errors.AsType[tree.DamageError](err)
	if isDamaged {
		// An unmounted store also lacks the old objects, and must not receive the other ranges.
		err = storeidentity.RequireCheckpoint(inc.ctx, inc.config.Objects)
	}
	if err != nil {
		return nil, err
	}
	var flushes []cluster.Flush
	for position, update := range updates {
		if damage[update.Base.Index] == nil && (work == (maintenance{}) || !bytes.Equal(roots[position], update.Base.Root)) {
			flushes = append(flushes, cluster.Flush{Base: update.Base, Root: roots[position], Sequence: update.Sequence})
		}
	}
	decide := cluster.CommitFlushes(inc.journal.ID, flushes)
	if work.ExpireBefore != nil {
		decide = cluster.RequireSettings(work.settings, decide)
	}
	_, err = inc.Config.Update(inc.ctx, decide)
	return damage, err
}

// health records for how long flushes have been failing.
type health struct {
	mutex        sync.Mutex
	failingSince time.Time
	lastError    error
}

func (h *health) record(err error) {
	if errors.Is(err, context.Canceled) || errors.Is(err, cluster.ErrFenced) {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err != nil {
		failedFlushes.Inc()
	}
	if h.lastError == nil && err != nil {
		slog.Error("cannot flush; retrying", "error", err)
		h.failingSince = time.Now()
	}
	h.lastError = err
}

func (h *health) getFailure() (time.Duration, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.lastError == nil {
		return 0, nil
	}
	return time.Since(h.failingSince), h.lastError
}
