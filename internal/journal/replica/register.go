package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/configstore"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/server"
	"github.com/phasordb/phasordb/internal/vfs"
)

const registrationRetryDelay = 500 * time.Millisecond

// registerDisk makes the disk the member of its group. It returns a state that shows this.
func registerDisk(ctx context.Context, env *server.Environment, directory vfs.FS, config store.Config, groupSize int) (*cluster.State, error) {
	state := env.Config.Snapshot()
	saved, err := checkHistory(directory, config, state)
	if err != nil {
		return nil, err
	}
	registration := cluster.Registration{ID: config.ID, GroupSize: groupSize, Address: env.Address, RandomDiskID: max(rand.Uint64(), 1)}
	if registration.StoredDiskID, err = store.ReadDiskID(directory, config.ID, state.ClusterID); err != nil {
		return nil, err
	}
	if saved != nil && saved.Generation < state.Generation {
		if err := checkRestoredDisk(registration, state); err != nil {
			return nil, err
		}
	}
	state, err = commitRegistration(ctx, env, registration)
	if errors.Is(err, cluster.ErrSuperseded) {
		return nil, fmt.Errorf("%w; to replace that disk by this one, delete the file \"identity\" and start again", err)
	}
	if err != nil {
		return nil, err
	}
	if diskID := state.Replicas[config.ID].DiskID; diskID != registration.StoredDiskID {
		err = store.WriteDiskID(directory, config.ID, state.ClusterID, diskID)
	}
	return state, err
}

// checkRestoredDisk refuses a disk of an earlier generation that the restore has not
// inspected. Its journals can end elsewhere than the restored ones.
func checkRestoredDisk(registration cluster.Registration, state *cluster.State) error {
	record := state.Replicas[registration.ID]
	// The restore records only the address of a disk whose ID it could not read.
	wasInspectedWithoutID := record != nil && record.DiskID == 0 && record.Address == registration.Address
	if registration.Continues(record) || wasInspectedWithoutID {
		return nil
	}
	return fmt.Errorf("the restore of generation %d did not include this disk of replica %v, so the writes that only it holds are missing; "+
		"empty its directory to give them up", state.Generation, registration.ID)
}

// commitRegistration waits while the disk that it replaces runs and is still needed.
func commitRegistration(ctx context.Context, env *server.Environment, registration cluster.Registration) (*cluster.State, error) {
	for {
		state := env.Config.Snapshot()
		current := state.Replicas[registration.ID]
		isRegistered := registration.Continues(current) && current.Address == registration.Address
		if current != nil && !isRegistered && !group.IsRunning(ctx, env.Dialer, state, current.ID) {
			registration.SilentDiskID = current.DiskID
		}
		state, err := env.Config.Update(ctx, registration.Decide)
		if !errors.Is(err, cluster.ErrGroupRebuilding) {
			return state, err
		}
		slog.Warn("waiting until the other members are rebuilt", "reason", err)
		if !clock.Sleep(ctx, registrationRetryDelay) {
			return nil, ctx.Err()
		}
	}
}

// checkHistory fails if, by state, the replica would delete data or take freed data
// for absent. It returns the disk's checkpoint of this cluster, or nil.
func checkHistory(directory vfs.FS, config store.Config, state *cluster.State) (*cluster.State, error) {
	data, err := readCheckpoint(directory)
	if err != nil || data == nil {
		return nil, err
	}
	saved, err := configstore.DecodeCheckpoint(data)
	if err != nil {
		slog.Warn("replacing a damaged file", "file", checkpointName, "error", err)
		return nil, checkStoredEpochs(directory, config, state)
	}
	if saved.ClusterID != state.ClusterID && !saved.IsUsed() && len(saved.Journals) == 0 {
		// Coordinators that lost their disks create an empty cluster until the restore.
		if journals, err := store.Inspect(directory, config); err != nil || len(journals) > 0 {
			return nil, err
		}
		return nil, store.RemoveDiskID(directory)
	}
	if err := state.CheckSucceeds(saved); err != nil {
		return nil, fmt.Errorf("%w; run 'phasordb restore'", err)
	}
	return saved, checkStoredEpochs(directory, config, state)
}

// checkStoredEpochs fails if the disk has writes of an epoch that state lacks, which no
// replay would read. The checkpoint cannot show that, because it may precede their takeover.
func checkStoredEpochs(directory vfs.FS, config store.Config, state *cluster.State) error {
	journals, err := store.Inspect(directory, config)
	for _, journal := range journals {
		for position, index := range journal.Ranges {
			if epoch := journal.Epochs[position]; int(index) < len(state.Ranges) && epoch > state.Ranges[index].Epoch {
				return fmt.Errorf("the config store went backward: range %d has epoch %d, but this replica has writes of epoch %d; run 'phasordb restore'",
					index, state.Ranges[index].Epoch, epoch)
			}
		}
	}
	return err
}
