package storeidentity

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

// moveCheck checks in the background that a store at a new location is complete. No node is confirmed meanwhile, so no root changes.
type moveCheck struct {
	dependencies Dependencies
	journal      cluster.JournalID
	objects      objectstore.Store
	// checkedRoots has the encoded roots that a run has found complete, so that the run after an outage omits them.
	checkedRoots sync.Map
	// finished is nil unless a run has begun. err is its result.
	finished task.Signal
	err      error
}

// waitForResult starts a run unless one is in progress. It returns ErrUnconfirmed if ctx ends first.
func (m *moveCheck) waitForResult(ctx context.Context) error {
	if m.finished == nil {
		slog.Info("--object-store has changed, so flushes wait until every object is found in the new store")
		finished := task.NewSignal()
		m.finished = finished
		m.dependencies.Scheduler.Go(func() {
			m.err = m.checkAllRoots(context.WithoutCancel(ctx))
			finished.Notify()
		})
	}
	if !m.dependencies.Scheduler.Wait(ctx, m.finished) {
		return fmt.Errorf("%w: the check of the moved object store is in progress", ErrUnconfirmed)
	}
	m.finished = nil
	if series.HasCode(m.err, series.CodeDataLoss) {
		return fmt.Errorf("%w: --object-store has changed, and the new store lacks the last flush or an earlier object (%w); "+
			"complete the copy, or repair the previous store first; if that is lost, run 'phasordb restore --replace --accept-data-loss' with the same --object-store", ErrWrongStore, m.err)
	}
	return m.err
}

func (m *moveCheck) checkAllRoots(ctx context.Context) error {
	state, err := m.dependencies.ConfigStore.ReadState(ctx)
	if err != nil {
		return err
	}
	presence, roots := m.dependencies.NewPresenceCheck(m.objects), state.ListRoots()
	if err := m.checkRoots(ctx, presence, roots, make([][]byte, len(roots))); err != nil {
		return err
	}
	for _, record := range state.ListSnapshots() {
		err := CheckSnapshot(ctx, m.objects, record, func(snapshotRoots [][]byte) error { return m.checkRoots(ctx, presence, snapshotRoots, roots) })
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckSnapshot passes the roots of record to checkRoots, if a copy of the object store must have that snapshot.
func CheckSnapshot(ctx context.Context, objects objectstore.Store, record *cluster.Snapshot, checkRoots func([][]byte) error) error {
	if !record.IsComplete() || series.IsBackupSnapshotName(record.Name) {
		return nil
	}
	roots, err := snapshot.ReadManifest(ctx, objects, record.ID)
	if err == nil {
		err = checkRoots(roots)
	}
	if err != nil {
		return fmt.Errorf("check snapshot %q: %w", record.Name, err)
	}
	return nil
}

// checkRoots omits the subtrees that a root shares with its base.
func (m *moveCheck) checkRoots(ctx context.Context, presence PresenceCheck, roots, bases [][]byte) error {
	return m.dependencies.Scheduler.ForEach(ctx, len(roots), maxConcurrentRanges, func(ctx context.Context, index int) error {
		if !m.dependencies.ConfigStore.Snapshot().IsOpen(m.journal) {
			return cluster.ErrFenced
		}
		if _, isChecked := m.checkedRoots.Load(string(roots[index])); isChecked {
			return nil
		}
		if err := presence.CheckCopy(ctx, roots[index], bases[index]); err != nil {
			return fmt.Errorf("check range %d: %w", index, err)
		}
		m.checkedRoots.Store(string(roots[index]), true)
		return nil
	})
}
