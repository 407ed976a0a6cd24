package replica

import (
	"context"

	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/journal/diskid"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// InspectDisk implements peer.Replica. It is served until the config store has a state.
func (r *Replica) InspectDisk(ctx context.Context, request *pb.InspectDiskRequest) (*pb.DiskInventory, error) {
	// A replica of another config store would continue on that one after it has answered.
	restoreID, err := r.configStore.ReadRestoreID(ctx)
	if err != nil {
		return nil, err
	}
	if restoreID != request.RestoreId {
		return nil, series.Errorf(series.CodeNotOwner, "replica %v has another config store than this restore: compare their --etcd", r.config.ID)
	}
	r.inspectionMutex.Lock()
	defer r.inspectionMutex.Unlock()
	if r.isLoaded {
		return nil, series.Errorf(series.CodeUnavailable, "replica %v has not restarted since the restore began", r.config.ID)
	}
	r.recovery = nil // The restore can add records.
	r.earlyTails.Store(nil)
	inventory := &pb.DiskInventory{Group: r.config.ID.Group, Member: uint32(r.config.ID.Member)}
	if inventory.Checkpoint, err = readCheckpoint(r.directory); err != nil {
		return nil, err
	}
	if saved, err := configstore.DecodeCheckpoint(inventory.Checkpoint); err == nil {
		// Without an ID, the disk counts as lost.
		if inventory.DiskId, inventory.RebuiltAt, err = diskid.InspectIdentity(r.directory, r.config.ID, saved.ClusterID); err != nil {
			return nil, err
		}
	}
	freed, err := store.ReadFreedSpans(r.directory)
	if err != nil {
		return nil, err
	}
	inventory.FreedBy = freed.FreedBy
	if len(request.Tails) > 0 {
		// Records on a disk without a checkpoint would make every later restore report a risk.
		if inventory.DiskId != request.DiskId {
			return nil, series.Errorf(series.CodeUnavailable, "replica %v is the disk %016x, expected the inspected disk %016x",
				r.config.ID, inventory.DiskId, request.DiskId)
		}
		if err := store.StoreTails(r.directory, r.makeStoreConfig(), request.Tails); err != nil {
			return nil, err
		}
	}
	recovery, err := store.Recover(r.directory, r.makeStoreConfig())
	if err != nil {
		return nil, err
	}
	if err := recovery.CheckComplete(); err != nil {
		return nil, err
	}
	inventory.Journals, err = recovery.ListJournals()
	return inventory, err
}

// loadConfigStore waits until the config store has a state, and neither recoverEarly nor a restore reads the disk.
func (r *Replica) loadConfigStore(ctx context.Context) error {
	err := r.configStore.Load(ctx)
	if err == nil {
		r.loaded.Store(r.configStore.Snapshot())
	}
	r.inspectionMutex.Lock()
	defer r.inspectionMutex.Unlock()
	r.isLoaded = true
	return err
}
