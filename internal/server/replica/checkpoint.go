package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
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
// No record is written while the copy lacks a state of saveOrDefer.
type checkpointWriter struct {
	directory vfs.FS
	mutex     task.Mutex
	// saved is readable without mutex, so that no seal waits for the fsync of a checkpoint.
	saved atomic.Pointer[cluster.State]
	// isFromPeer is set while saved is a peer's checkpoint. The mirror has not verified that history.
	isFromPeer atomic.Bool
	// deferred is the newest state of saveOrDefer that did not fit on the disk, or nil.
	deferred atomic.Pointer[cluster.State]
	// endedRetentionID is that of a cluster.StoreList.RetainsFlushes in spite of which the replica frees records. mutex guards it.
	endedRetentionID string
	// sizeBytes is the size of the last checkpoint that was encoded.
	sizeBytes atomic.Int64
}

// errOtherHistory means that a peer's checkpoint and a state of the mirror do not follow one another.
var errOtherHistory = errors.New("a peer's checkpoint is from another history of the config store")

func (w *checkpointWriter) save(state *cluster.State) error { return w.publishState(state, false) }

// saveOrDefer leaves state to saveDeferred if the disk is full, and has an earlier state of that generation.
// Until then the disk gains no record, so a restore finds what a stopped replica would have left. Seals and reads continue.
func (w *checkpointWriter) saveOrDefer(state *cluster.State) error {
	err := w.save(state)
	if !errors.Is(err, vfs.ErrDiskFull) || w.saved.Load() == nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if deferred := w.deferred.Load(); deferred == nil || state.Revision > deferred.Revision {
		w.deferred.Store(state)
	}
	return nil
}

// saveDeferred must succeed before each write of records.
func (w *checkpointWriter) saveDeferred() error {
	if deferred := w.deferred.Load(); deferred != nil && deferred.Revision > w.saved.Load().Revision {
		return w.save(deferred)
	}
	return nil
}

// saveFromPeer requires an earlier save.
func (w *checkpointWriter) saveFromPeer(checkpoint *cluster.State) error {
	return w.publishState(checkpoint, true)
}

func (w *checkpointWriter) publishState(state *cluster.State, isFromPeer bool) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	saved := w.saved.Load()
	if (isFromPeer || w.isFromPeer.Load()) && state.Revision >= saved.Revision {
		if err := lineage.CheckDescent(state, saved); err != nil {
			return fmt.Errorf("%w: %w", errOtherHistory, err)
		}
	}
	if saved != nil && state.Revision <= saved.Revision {
		return nil
	}
	if err := w.writeState(state); err != nil {
		return err
	}
	w.isFromPeer.Store(isFromPeer)
	return nil
}

// writeState requires the mutex.
func (w *checkpointWriter) writeState(state *cluster.State) error {
	if state.Stores.RetainsFlushes && state.GetRetentionID() == w.endedRetentionID {
		state = state.Clone()
		state.Stores.RetainsFlushes = false
	}
	encoded := configstore.EncodeCheckpoint(state)
	w.sizeBytes.Store(int64(len(encoded)))
	if err := vfs.PublishDurably(w.directory, checkpointName, encoded); err != nil {
		return err
	}
	w.saved.Store(state)
	return nil
}

// omitRetention sets endedRetentionID, and applies it to the saved checkpoint. It requires an earlier save.
func (w *checkpointWriter) omitRetention(id string) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.endedRetentionID = id; w.saved.Load().GetRetentionID() != id {
		return nil
	}
	return w.writeState(w.saved.Load())
}

// saveIfUrgent saves state at once if it has another disk of a replica, or another format version.
// A restore that reaches only replaced disks then learns of their successors, and every restore
// learns the version that this disk's records need. The end of a rebuild or of an exclusion is urgent too, because a
// restore would count that disk as lost again. So is a saved start, by which a restore recognizes an earlier copy
// of a disk, and the first state after a peer's checkpoint, which it must succeed. It requires an earlier save.
func (w *checkpointWriter) saveIfUrgent(state *cluster.State) error {
	saved := w.saved.Load()
	hasSameDisk := func(a, b *cluster.Replica) bool {
		return a.DiskID == b.DiskID && a.Rebuilding == b.Rebuilding && a.IsExcluded == b.IsExcluded && a.SavedStartToken == b.SavedStartToken
	}
	hasSameDisks := maps.EqualFunc(saved.Replicas, state.Replicas, hasSameDisk)
	// With the checkpoint of an unused cluster, the disk would give up its ID when the coordinators are lost.
	isFirstUse := !saved.IsUsed() && state.IsUsed()
	if saved.FormatVersion == state.FormatVersion && hasSameDisks && !isFirstUse && !w.isFromPeer.Load() {
		return nil
	}
	return w.saveOrDefer(state)
}

func readCheckpoint(directory vfs.FS) ([]byte, error) {
	data, err := vfs.ReadFile(directory, checkpointName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}
