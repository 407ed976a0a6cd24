package replica

import (
	"context"
	"sync"

	"github.com/phasordb/phasordb/internal/configstore"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/server"
	"github.com/phasordb/phasordb/internal/transport"
	"github.com/phasordb/phasordb/internal/vfs"
	"github.com/phasordb/phasordb/series"
)

// restoreService implements pbconnect.RestoreServiceHandler.
type restoreService struct {
	configStore *configstore.Store
	directory   vfs.FS
	config      store.Config
	mutex       sync.Mutex
	isClosed    bool
}

func (s *restoreService) InspectDisk(ctx context.Context, request *pb.InspectDiskRequest) (*pb.DiskInventory, error) {
	// A replica of another config store would continue on that one after it has answered.
	restoreID, err := s.configStore.ReadRestoreID(ctx)
	if err != nil {
		return nil, err
	}
	if restoreID != request.RestoreId {
		return nil, series.Errorf(series.CodeNotOwner, "replica %v has another config store than this restore: compare their --etcd", s.config.ID)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, series.Errorf(series.CodeUnavailable, "replica %v has not restarted since the restore began", s.config.ID)
	}
	inventory := &pb.DiskInventory{Group: s.config.ID.Group, Member: uint32(s.config.ID.Member)}
	if inventory.Checkpoint, err = readCheckpoint(s.directory); err != nil {
		return nil, err
	}
	if saved, err := configstore.DecodeCheckpoint(inventory.Checkpoint); err == nil {
		inventory.DiskId, _ = store.ReadDiskID(s.directory, s.config.ID, saved.ClusterID) // Without an ID, the disk counts as lost.
	}
	inventory.Journals, err = store.Inspect(s.directory, s.config)
	return inventory, err
}

// loadConfigStore serves a restore until the config store has a state.
func loadConfigStore(ctx context.Context, env *server.Environment, directory vfs.FS, config store.Config) error {
	service := &restoreService{configStore: env.Config, directory: directory, config: config}
	env.Mux.Handle(pbconnect.NewRestoreServiceHandler(service, transport.HandlerOptions()))
	err := env.Config.Load(ctx)
	service.mutex.Lock()
	defer service.mutex.Unlock()
	service.isClosed = true
	return err
}
