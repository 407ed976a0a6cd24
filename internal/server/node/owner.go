package node

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/databackup"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/server/admin"
	"github.com/phasordb/phasordb/internal/server/maintenance"
	"github.com/phasordb/phasordb/internal/server/node/flush"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

func (n *Node) connectAdministration(dependencies Dependencies) {
	newMaintenance := func(snapshots *snapshot.Service) *maintenance.Service {
		n.maintenance = maintenance.NewService(maintenance.Dependencies{
			Scheduler: n.scheduler, Network: n.network, ConfigStore: n.configStore, Objects: n.objects, Trees: n.trees, Pins: n.pins,
			NewTreeStore: func(objects objectstore.Store, cacheBytes int64) maintenance.TreeStore {
				return dependencies.NewTreeStore(objects, cacheBytes)
			},
			Snapshots: snapshots, Diagnostics: n.diagnostics, GetOwner: func() (maintenance.Owner, error) { return n.getOwner() },
			ReadFlags: dependencies.ReadFlags, CollectTaggedStatusNames: n.collectTaggedStatusNames,
			SaveRevision: n.rootSaver.saveRevision, FlushInterval: n.config.FlushInterval,
		})
		return n.maintenance
	}
	n.Service = admin.NewService(admin.Dependencies{
		Scheduler: n.scheduler, Network: n.network, ConfigStore: n.configStore, Objects: n.objects, Trees: n.trees, Pins: n.pins,
		NewTreeStore: func(objects objectstore.Store) databackup.TreeStore { return dependencies.NewTreeStore(objects, 0) },
		Address:      n.config.Address, GetOwner: n.getOwner, SaveCheckpoint: n.SaveCheckpoint,
		OpenBackupStore: dependencies.OpenBackupStore, EncodeParquet: dependencies.EncodeParquet, IsAuditObjectIntact: dependencies.IsAuditObjectIntact,
	}, newMaintenance)
}

// getOwner returns the running incarnation, through which administration and maintenance change the node's trees.
func (n *Node) getOwner() (admin.Owner, error) {
	inc, err := n.getIncarnation()
	if err != nil {
		return nil, err
	}
	return inc, nil
}

// GetJournal implements maintenance.Owner.
func (inc *incarnation) GetJournal() *cluster.Journal { return inc.journal }

// WaitUntilStoreConfirmed implements maintenance.Owner.
func (inc *incarnation) WaitUntilStoreConfirmed(ctx context.Context) error {
	return inc.storeGate.WaitUntilConfirmed(ctx)
}

// MaintainTrees implements maintenance.Owner.
func (inc *incarnation) MaintainTrees(work flush.Maintenance) error {
	return inc.flusher.MaintainTrees(inc.ctx, work)
}

// ApplyDeferred implements maintenance.Owner.
func (inc *incarnation) ApplyDeferred() error { return inc.flusher.ApplyDeferred(inc.ctx) }

// FlushRanges implements maintenance.Owner.
func (inc *incarnation) FlushRanges(ctx context.Context, indexes []uint32) error {
	return inc.flushHealth.WaitUnlessFailing(ctx, func(ctx context.Context) error {
		err := inc.flushWithSpilled(ctx, func(index uint32) bool { return slices.Contains(indexes, index) })
		if skipped, isPartial := errors.AsType[tree.SkippedRangesError](err); isPartial {
			err = nil
			for _, index := range indexes {
				err = cmp.Or(err, skipped[index])
			}
		}
		return err
	})
}

// flushWithSpilled is flush.Flusher.Flush, but repeats that after the replay of the spilled mutations of the required ranges.
func (inc *incarnation) flushWithSpilled(ctx context.Context, isRequired func(rangeIndex uint32) bool) error {
	for {
		spilled, err := inc.flusher.Flush(inc.ctx, ctx)
		spilled = slices.DeleteFunc(spilled, func(index uint32) bool { return !isRequired(index) })
		if len(spilled) == 0 {
			return err
		}
		if err := inc.views.WaitForSpilled(ctx, spilled); err != nil {
			return err
		}
	}
}

// ReadFlushedRanges implements admin.Owner.
func (inc *incarnation) ReadFlushedRanges(ctx context.Context, indexes []uint32, pinRange func(uint32) *cluster.State,
) (records []*cluster.Range, _ error) {
	err := inc.flushHealth.WaitUnlessFailing(ctx, func(ctx context.Context) (err error) {
		records, err = inc.views.ReadFlushed(ctx, indexes, pinRange, func() error { return inc.FlushRanges(ctx, indexes) })
		return err
	})
	return records, err
}

// CommitUndoStep implements admin.Owner.
func (inc *incarnation) CommitUndoStep(undos []flush.RangeUndo) ([]flush.RangeUndo, error) {
	return inc.flusher.CommitUndoStep(inc.ctx, undos, inc.changeLog.Suspend)
}

// HoldRestoredNames implements admin.Owner.
func (inc *incarnation) HoldRestoredNames(ctx context.Context, streams []series.Stream) (release func(), _ error) {
	return inc.sequencer.HoldRestoredNames(ctx, streams)
}

// CommitRepair implements admin.Owner.
func (inc *incarnation) CommitRepair(index uint32, step *tree.Verification) error {
	if len(step.Damages) == 0 {
		return nil
	}
	resume := inc.changeLog.Suspend(index)
	defer resume()
	defer inc.sequencer.ForgetNames()
	return inc.flusher.DropDamage(inc.ctx, index, step)
}
