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
	// retentionEndName has a result of cluster.State.GetRetentionID, from the replica's own end of that retention until the config store has that.
	retentionEndName       = "retention-ended"
	retentionCheckInterval = 100 * time.Millisecond
	// The nodes have retentionEndTimeout to commit the end.
	retentionEndTimeout = time.Second
)

// limitFlushRetention frees the retained flushes if the nodes cannot end cluster.StoreList.RetainsFlushes in time, as without a quorum of the config store.
func (r *Replica) limitFlushRetention(ctx context.Context) {
	content, err := vfs.ReadFile(r.directory, retentionEndName)
	id := string(content)
	if errors.Is(err, fs.ErrNotExist) {
		id = r.waitUntilRetentionIsOverdue(ctx)
	}
	for ; ctx.Err() == nil; id = r.waitUntilRetentionIsOverdue(ctx) {
		for r.endFlushRetention(ctx, id) != nil {
			if !r.scheduler.Sleep(ctx, retentionEndTimeout) {
				return
			}
		}
	}
}

// waitUntilRetentionIsOverdue returns its ID, unless ctx ends first.
func (r *Replica) waitUntilRetentionIsOverdue(ctx context.Context) (id string) {
	isRetaining := func(state *cluster.State) bool { return state.Stores.RetainsFlushes }
	for overdue := time.Duration(0); overdue < retentionEndTimeout; {
		if _, err := r.configStore.WaitUntil(ctx, isRetaining); err != nil || !r.scheduler.Sleep(ctx, retentionCheckInterval) {
			return ""
		}
		usage := r.store.GetUsage()
		quota := admission.Space{UsedBytes: usage.UsedBytes, LimitBytes: usage.QuotaBytes}
		id = r.configStore.Snapshot().GetRetentionID()
		if overdue += retentionCheckInterval; id == "" || quota.LimitBytes == 0 || quota.GetUtilization() < admission.RetentionWatermark {
			overdue = 0
		}
	}
	return id
}

// endFlushRetention first records the end on the disk, so that neither a restore nor a later status claims that the journals have the flushes.
func (r *Replica) endFlushRetention(ctx context.Context, id string) error {
	if id != "" && r.configStore.Snapshot().GetRetentionID() == id {
		err := vfs.PublishDurably(r.directory, retentionEndName, []byte(id))
		if err == nil {
			err = r.checkpoints.omitRetention(id)
		}
		if err != nil {
			r.logFailure("end the retention of flushes", store.WrapWriteError(err))
			return err
		}
		r.store.EndFlushRetention(id)
		if _, err := r.configStore.Update(ctx, cluster.EndFlushRetentionWithID(id)); err != nil {
			return err
		}
		slog.Error("the journals no longer keep the flushes that only one object store has", "cause", "this replica has needed their space")
	}
	if err := r.directory.Remove(retentionEndName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return r.directory.SyncDirectory()
}
