package replica

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// refusalName is the file in which a replica at format version 2 stored its refusal of a rolled back config store.
const refusalName = "refusal"

// checkStoredRefusal keeps such a refusal in force across the migration, which can erase the evidence of the rollback.
func (r *Replica) checkStoredRefusal(state, saved *cluster.State) error {
	if state.ClusterID != saved.ClusterID || state.Generation != saved.Generation || saved.Permits(cluster.FormatVersion3) {
		return nil
	}
	reason, err := vfs.ReadFile(r.directory, refusalName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("at an earlier start, %s", reason)
}

// removeFile durably removes the file name, if it exists.
func (r *Replica) removeFile(name string) error {
	err := r.directory.Remove(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return r.directory.SyncDirectory()
}
