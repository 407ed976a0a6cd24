package replica

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// refusalName is the file with the reason for which the replica has refused the generation of its checkpoint.
const refusalName = "refusal"

// checkSuccession is state.CheckSucceeds(saved) for the disk's checkpoint. Without the version vector, a
// later change of a record can erase the evidence of a rollback, so a refusal then lasts until the next generation.
func (r *Replica) checkSuccession(state, saved *cluster.State) error {
	refusal := state.CheckSucceeds(saved)
	if state.ClusterID != saved.ClusterID || state.Generation != saved.Generation || saved.Permits(cluster.FormatVersion3) {
		if refusal != nil {
			return refusal
		}
		return r.removeFile(refusalName)
	}
	if refusal != nil {
		return errors.Join(refusal, vfs.PublishDurably(r.directory, refusalName, []byte(refusal.Error())))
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
