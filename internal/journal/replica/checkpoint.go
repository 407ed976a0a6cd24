package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/configstore"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/server"
	"github.com/phasordb/phasordb/internal/transport"
	"github.com/phasordb/phasordb/internal/vfs"
	"github.com/phasordb/phasordb/series"
)

const (
	checkpointName = "checkpoint"
	// checkpointInterval applies to changes that free nothing on this replica.
	checkpointInterval = 5 * time.Second
)

// checkpointWriter keeps a copy of the cluster state on the replica's disk.
//
// Invariant: the copy is at least as new as every state by which the replica has
// deleted data, so a restore from the newest copy finds all that it has not released.
type checkpointWriter struct {
	directory vfs.FS
	mutex     sync.Mutex
	revision  int64
}

func (w *checkpointWriter) save(state *cluster.State) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if state.Revision <= w.revision {
		return nil
	}
	if err := vfs.Publish(w.directory, checkpointName, configstore.EncodeCheckpoint(state)); err != nil {
		return err
	}
	if err := w.directory.SyncDirectory(); err != nil {
		return err
	}
	w.revision = state.Revision
	return nil
}

func readCheckpoint(directory vfs.FS) ([]byte, error) {
	data, err := vfs.ReadFile(directory, checkpointName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// restoreService implements pbconnect.RestoreServiceHandler.
type restoreService struct {
	directory vfs.FS
	config    store.Config
	mutex     sync.Mutex
	isClosed  bool
}

func (s *restoreService) InspectDisk(context.Context, *pb.InspectDiskRequest) (_ *pb.DiskInventory, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, series.Errorf(series.CodeUnavailable, "replica %v is still running on a config store", s.config.ID)
	}
	inventory := &pb.DiskInventory{Group: s.config.ID.Group, Member: uint32(s.config.ID.Member)}
	if inventory.Checkpoint, err = readCheckpoint(s.directory); err == nil {
		inventory.Journals, err = store.Inspect(s.directory, s.config)
	}
	return inventory, err
}

// loadConfigStore serves a restore until the config store has a state. It fails
// if, by that state, the replica would delete data or take freed data for absent.
func loadConfigStore(ctx context.Context, env *server.Environment, directory vfs.FS, config store.Config) error {
	service := &restoreService{directory: directory, config: config}
	env.Mux.Handle(pbconnect.NewRestoreServiceHandler(service, transport.HandlerOptions()))
	if err := env.Config.Load(ctx); err != nil {
		return err
	}
	service.mutex.Lock()
	defer service.mutex.Unlock()
	service.isClosed = true

	data, err := readCheckpoint(directory)
	if err != nil || data == nil {
		return err
	}
	state := env.Config.Snapshot()
	saved, err := configstore.DecodeCheckpoint(data)
	switch {
	case err != nil:
		slog.Warn("replacing a damaged file", "file", checkpointName, "error", err)
		return nil
	case saved.ClusterID != state.ClusterID && !saved.IsUsed() && len(saved.Journals) == 0:
		// Coordinators that lost their disks create an empty cluster until the restore.
		if journals, err := store.Inspect(directory, config); err != nil || len(journals) > 0 {
			return err
		}
		return store.RemoveDiskID(directory)
	case saved.Generation < state.Generation && state.Replicas[config.ID] == nil:
		return fmt.Errorf("the restore of generation %d did not know replica %v, so its writes are missing; delete its data to give them up", state.Generation, config.ID)
	}
	if err := state.CheckSucceeds(saved); err != nil {
		return fmt.Errorf("%w; run 'phasordb restore'", err)
	}
	return checkStoredEpochs(directory, config, state)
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
