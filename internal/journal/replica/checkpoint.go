package replica

import (
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/configstore"
	"github.com/phasordb/phasordb/internal/vfs"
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
