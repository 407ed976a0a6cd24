package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/checkpoint"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storeidentity"
	"github.com/phasordb/phasordb/series"
)

const storeCheckTimeout = 10 * time.Second

// commitUpdates writes the new trees, and then commits their roots, which
// releases the journal records. It skips a range that has changed since its base.
// The ranges in unreadable are not committed. They do not count against the node's
// health, because any other owner would fail on them too. Some ranges can be
// committed in spite of an error.
func (inc *incarnation) commitUpdates(updates []writebuffer.Update) (unreadable tree.SkippedRangesError, err error) {
	unreadable, err = inc.flushTrees(updates, maintenance{})
	inc.flushHealth.record(err)
	if err != nil {
		return nil, err
	}
	inc.recordUnreadable(updates, unreadable)
	if slices.ContainsFunc(updates, func(update writebuffer.Update) bool {
		return len(update.Deltas) > 0 && unreadable[update.Base.Index] == nil
	}) {
		inc.flushCount.Add(1) // The controller takes this as proof that the object store works.
	}
	return unreadable, nil
}

func (inc *incarnation) recordUnreadable(updates []writebuffer.Update, unreadable tree.SkippedRangesError) {
	if unreadable != nil {
		failedFlushes.Inc()
	}
	inc.mutex.Lock()
	defer inc.mutex.Unlock()
	for _, update := range updates {
		if owned := inc.ranges[update.Base.Index]; owned != nil {
			err := unreadable[owned.Range]
			if owned.flushError == nil && err != nil {
				slog.Error("cannot flush a range", "range", owned.Range, "error", describeSkippedRange(owned.Range, err))
			}
			owned.flushError = err
		}
	}
}

func describeSkippedRange(index uint32, err error) string {
	if series.HasCode(err, series.CodeDataLoss) {
		return fmt.Sprintf("range %d is damaged (see 'phasordb verify --range %[1]d'): %v", index, err)
	}
	return fmt.Sprintf("the object store fails to return data of range %d: %v", index, err)
}

// flushTrees is commitUpdates with maintenance. Unless the incarnation has
// ended, no transaction of it can commit after it returns.
func (inc *incarnation) flushTrees(updates []writebuffer.Update, work maintenance) (tree.SkippedRangesError, error) {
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
	progress := inc.trackFlush(updates)
	defer progress.markEnded()
	hooks := tree.FlushHooks{OnProgress: progress.markAdvanced, CheckStore: inc.requireReadableStore}
	if work == (maintenance{}) {
		hooks.CommitStep = func(roots [][]byte) error { return inc.commitRoots(updates, roots, work) }
	}
	roots, err := inc.trees.FlushWithHooks(inc.ctx, objectPrefix, inputs, hooks)
	skipped, isPartial := errors.AsType[tree.SkippedRangesError](err)
	if err != nil && !isPartial {
		return nil, err
	}
	if err := inc.commitRoots(updates, roots, work); err != nil {
		return nil, err
	}
	for _, err := range skipped {
		if errors.Is(err, tree.ErrUploadFailed) {
			return nil, err // That is no property of the range.
		}
	}
	return skipped, nil
}

// requireReadableStore distinguishes an unreadable range from an outage, and from
// an unmounted store, which also lacks the old objects and must not receive new ones.
func (inc *incarnation) requireReadableStore() error {
	ctx, cancel := context.WithTimeout(inc.ctx, storeCheckTimeout)
	defer cancel()
	if err := storeidentity.RequireCheckpoint(ctx, inc.config.Objects); err != nil {
		return err
	}
	entries, err := checkpoint.List(ctx, inc.config.Objects)
	if newest, isFound := checkpoint.FindNewest(entries); isFound {
		_, err = inc.config.Objects.ReadAt(ctx, newest.Name, 0, 1)
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil // A newer checkpoint has replaced it.
	}
	return err
}

// commitRoots commits roots[i] for updates[i], unless it is nil.
func (inc *incarnation) commitRoots(updates []writebuffer.Update, roots [][]byte, work maintenance) error {
	var flushes []cluster.Flush
	for position, root := range roots {
		update := updates[position]
		if root != nil && (work == (maintenance{}) || !bytes.Equal(root, update.Base.Root)) {
			flushes = append(flushes, cluster.Flush{Base: update.Base, Root: root, Sequence: update.Sequence})
		}
	}
	decide := cluster.CommitFlushes(inc.journal.ID, flushes)
	if work.ExpireBefore != nil {
		decide = cluster.RequireSettings(work.settings, decide)
	}
	_, err := inc.Config.Update(inc.ctx, decide)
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
