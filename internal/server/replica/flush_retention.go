package replica

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

const (
	// retentionEndName exists from the replica's own end of the retention until the config store has that.
	retentionEndName       = "retention-ended"
	retentionCheckInterval = 100 * time.Millisecond
	// The nodes have retentionEndTimeout to commit the end.
	retentionEndTimeout = time.Second
)

// limitFlushRetention frees the retained flushes if the nodes cannot end cluster.StoreList.RetainsFlushes in time, as without a quorum of the config store.
func (r *Replica) limitFlushRetention(ctx context.Context) {
	_, err := vfs.ReadFile(r.directory, retentionEndName)
	for hasEnded := !errors.Is(err, fs.ErrNotExist); hasEnded || r.waitUntilRetentionIsOverdue(ctx); hasEnded = false {
		for r.endFlushRetention(ctx) != nil {
			if !r.scheduler.Sleep(ctx, retentionEndTimeout) {
				return
			}
		}
	}
}

// waitUntilRetentionIsOverdue returns false if ctx ends first.
func (r *Replica) waitUntilRetentionIsOverdue(ctx context.Context) bool {
	isRetaining := func(state *cluster.State) bool { return state.Stores.RetainsFlushes }
	for overdue := time.Duration(0); overdue < retentionEndTimeout; {
		if _, err := r.configStore.WaitUntil(ctx, isRetaining); err != nil || !r.scheduler.Sleep(ctx, retentionCheckInterval) {
			return false
		}
		usage := r.store.GetUsage()
		quota := admission.Space{UsedBytes: usage.UsedBytes, LimitBytes: usage.QuotaBytes}
		if overdue += retentionCheckInterval; !isRetaining(r.configStore.Snapshot()) || quota.LimitBytes == 0 || quota.GetUtilization() < admission.RetentionWatermark {
			overdue = 0
		}
	}
	return true
}

// endFlushRetention first records the end on the disk, so that neither a restore nor a later status claims that the journals have the flushes.
func (r *Replica) endFlushRetention(ctx context.Context) error {
	if r.configStore.Snapshot().Stores.RetainsFlushes {
		err := vfs.PublishDurably(r.directory, retentionEndName, nil)
		if err == nil {
			err = r.checkpoints.omitRetention()
		}
		if err != nil {
			r.logFailure("end the retention of flushes", store.WrapWriteError(err))
			return err
		}
		r.store.EndFlushRetention()
		if _, err := r.configStore.Update(ctx, cluster.EndFlushRetention()); err != nil {
			return err
		}
		slog.Error("the journals no longer keep the flushes that only one object store has", "cause", "this replica has needed their space")
	}
	r.saveCheckpoint() // No earlier state can then replace it.
	r.checkpoints.omitsRetention.Store(false)
	if err := r.directory.Remove(retentionEndName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return r.directory.SyncDirectory()
}
