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
)

// commitUpdates writes the new trees, and then commits their roots, which
// releases the journal records. It skips a range that has changed since its base.
func (inc *incarnation) commitUpdates(updates []writebuffer.Update) error {
	err := inc.flushTrees(updates, tree.Maintenance{})
	inc.flushHealth.record(err)
	if err == nil && slices.ContainsFunc(updates, func(update writebuffer.Update) bool { return len(update.Deltas) > 0 }) {
		inc.flushCount.Add(1) // The controller takes this as proof that the object store works.
	}
	return err
}

// flushTrees is commitUpdates with maintenance. Unless the incarnation has
// ended, no transaction of it can commit after it returns.
func (inc *incarnation) flushTrees(updates []writebuffer.Update, work tree.Maintenance) error {
	objectPrefix, settle := inc.pins.BeginFlush(inc.journal.ID)
	defer settle()
	hold := inc.pins.NewHold(inc.journal.ID)
	defer hold.Release()
	inputs := make([]tree.RangeUpdate, len(updates))
	for position, update := range updates {
		hold.PinRange(update.Base.Index)
		inputs[position] = tree.RangeUpdate{RangeState: tree.RangeState{Root: update.Base.Root, Deltas: update.Deltas},
			Range: update.Base.Index, Epoch: update.Base.Flushed.Epoch, Sequence: update.Sequence, Maintenance: work}
	}
	roots, err := inc.trees.Flush(inc.ctx, objectPrefix, inputs)
	if err != nil {
		return err
	}
	var flushes []cluster.Flush
	for position, update := range updates {
		if work == (tree.Maintenance{}) || !bytes.Equal(roots[position], update.Base.Root) {
			flushes = append(flushes, cluster.Flush{Base: update.Base, Root: roots[position], Sequence: update.Sequence})
		}
	}
	_, err = inc.Config.Update(inc.ctx, cluster.CommitFlushes(inc.journal.ID, flushes))
	return err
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
