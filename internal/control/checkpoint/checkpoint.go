// Package checkpoint keeps a copy of the cluster state in the object store.
//
// Invariant: the garbage collector saves the state that justifies a deletion
// before it deletes, so every object that the newest checkpoint, or any later
// state, refers to exists.
package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	// Prefix starts the name of every checkpoint and fence.
	Prefix     = "checkpoints/"
	nameFormat = Prefix + "%016x-%016x-%016x"
)

// Entry describes a checkpoint object. One with the revision 0 is a fence: it
// holds no state, and stops the collectors of earlier generations.
type Entry struct {
	objectstore.ObjectInfo
	// Version has only the cluster ID, the generation and the revision.
	Version *cluster.State
}

// IsFence reports whether the object holds no state.
func (e Entry) IsFence() bool { return e.Version.Revision == 0 }

func formatName(state *cluster.State) string {
	return fmt.Sprintf(nameFormat, state.ClusterID, state.Generation, state.Revision)
}

// List returns the checkpoints and fences of every cluster.
func List(ctx context.Context, objects objectstore.Store) (entries []Entry, _ error) {
	for info, err := range objects.List(ctx, Prefix) {
		if err != nil {
			return nil, fmt.Errorf("list the checkpoints: %w", err)
		}
		version := new(cluster.State)
		_, err := fmt.Sscanf(strings.TrimPrefix(info.Name, Prefix), "%x-%x-%x", &version.ClusterID, &version.Generation, &version.Revision)
		if err == nil && formatName(version) == info.Name { // Not an unfinished upload.
			entries = append(entries, Entry{info, version})
		}
	}
	return entries, nil
}

// ErrDamaged means that a checkpoint exists and cannot be decoded.
var ErrDamaged = errors.New("the checkpoint is damaged")

// Read returns the state in a checkpoint.
func Read(ctx context.Context, objects objectstore.Store, entry Entry) (*cluster.State, error) {
	data, err := objects.ReadAt(ctx, entry.Name, 0, int(entry.Size))
	if err != nil && !errors.Is(err, objectstore.ErrOutOfRange) { // An empty object has no range.
		return nil, err
	}
	state, err := configstore.DecodeCheckpoint(data)
	if errors.Is(err, configstore.ErrUnsupportedVersion) {
		return nil, fmt.Errorf("read object %q: %w", entry.Name, err)
	}
	if err != nil {
		return nil, fmt.Errorf("read object %q: %w: %w", entry.Name, ErrDamaged, err)
	}
	return state, nil
}

// FindNewest returns the newest of entries that is not a fence.
func FindNewest(entries []Entry) (newest Entry, isFound bool) {
	for _, entry := range entries {
		if !entry.IsFence() && (!isFound || cluster.CompareVersions(entry.Version, newest.Version) > 0) {
			newest, isFound = entry, true
		}
	}
	return newest, isFound
}

// ReadSavedRevision returns the revision of the newest checkpoint of the cluster and the generation
// of state. It returns 0 if there is none, or if a restore, which may not have seen it, has begun.
func ReadSavedRevision(ctx context.Context, objects objectstore.Store, state *cluster.State) (revision int64, _ error) {
	entries, err := List(ctx, objects)
	for _, entry := range entries {
		switch {
		case entry.Version.ClusterID != state.ClusterID:
		case entry.Version.Generation > state.Generation:
			return 0, nil
		case entry.Version.Generation == state.Generation:
			revision = max(revision, entry.Version.Revision)
		}
	}
	return revision, err
}

// Save stores state, and deletes the older checkpoints of its generation. It fails
// if a restore has begun a later generation, which may not have seen this checkpoint.
func Save(ctx context.Context, objects objectstore.Store, state *cluster.State) error {
	if state.IsPartial {
		return fmt.Errorf("save a checkpoint: the state of revision %d lacks the roots of other nodes", state.Revision)
	}
	if err := objects.Put(ctx, formatName(state), configstore.EncodeCheckpoint(state)); err != nil {
		return fmt.Errorf("save a checkpoint: %w", err)
	}
	return deleteObsolete(ctx, objects, state)
}

// SaveInHistory is Save for a running node, which can miss a rollback of etcd. It fails if state has diverged from
// the newest checkpoint of its generation, which is the evidence that the objects of the lost flushes are in use.
func SaveInHistory(ctx context.Context, objects objectstore.Store, state *cluster.State) error {
	if err := checkStoredHistory(ctx, objects, state); err != nil {
		return fmt.Errorf("save a checkpoint: %w", err)
	}
	return Save(ctx, objects, state)
}

func checkStoredHistory(ctx context.Context, objects objectstore.Store, state *cluster.State) error {
	var missingName string
	for {
		entries, err := List(ctx, objects)
		newest, isFound := FindNewest(slices.DeleteFunc(entries, func(entry Entry) bool {
			return entry.Version.ClusterID != state.ClusterID || entry.Version.Generation != state.Generation
		}))
		if err != nil || !isFound {
			return err
		}
		stored, err := Read(ctx, objects, newest)
		switch isMissing := errors.Is(err, objectstore.ErrNotFound); {
		case isMissing && newest.Name != missingName:
			missingName = newest.Name // A newer one has replaced it, unless the next listing has it too.
			continue
		case isMissing, errors.Is(err, ErrDamaged):
			return nil // Only a Save replaces it.
		case err == nil:
			err = checkSameHistory(state, stored)
		}
		if err != nil {
			return fmt.Errorf("compare with object %q: %w", newest.Name, err)
		}
		return nil
	}
}

// checkSameHistory fails unless the newer of state and saved descends from the other.
func checkSameHistory(state, saved *cluster.State) error {
	newer, older := state, saved
	if state.Revision < saved.Revision {
		newer, older = saved, state
	}
	if err := newer.CheckSucceeds(older); err != nil {
		return fmt.Errorf("%w; after a rollback of etcd, run 'phasordb restore --replace'", err)
	}
	return nil
}

// NewSaver returns a SaveInHistory that uploads no state unless it is newer than the last one,
// but checks for a later generation on every call. It is safe for concurrent use.
func NewSaver(scheduler task.Scheduler, objects objectstore.Store) func(context.Context, *cluster.State) error {
	mutex := scheduler.NewMutex()
	var saved *cluster.State
	return func(ctx context.Context, state *cluster.State) error {
		mutex.Lock()
		defer mutex.Unlock()
		if saved != nil {
			if err := checkSameHistory(state, saved); err != nil {
				return fmt.Errorf("save a checkpoint: %w", err)
			}
			if state.Revision <= saved.Revision {
				return deleteObsolete(ctx, objects, state)
			}
		}
		err := SaveInHistory(ctx, objects, state)
		if err == nil {
			saved = state
		}
		return err
	}
}

// deleteObsolete deletes the checkpoints before state, or fails if a later generation exists.
// It keeps those of earlier generations, which may be the only record of data that a restore left out.
func deleteObsolete(ctx context.Context, objects objectstore.Store, state *cluster.State) error {
	entries, err := List(ctx, objects)
	if err != nil {
		return err
	}
	var obsolete []string
	for _, entry := range entries {
		switch {
		case entry.Version.ClusterID != state.ClusterID:
		case entry.Version.Generation > state.Generation && entry.IsFence():
			return fmt.Errorf("object %q shows that a restore is superseding generation %d; if that restore was abandoned, delete the object",
				entry.Name, state.Generation)
		case entry.Version.Generation > state.Generation:
			return fmt.Errorf("object %q shows that a restore has superseded generation %d", entry.Name, state.Generation)
		case entry.Version.Generation == state.Generation && entry.Version.Revision < state.Revision:
			obsolete = append(obsolete, entry.Name)
		}
	}
	if len(obsolete) == 0 {
		return nil
	}
	return objects.Delete(ctx, obsolete)
}

// Fence makes every later Save of an earlier generation fail. A List that
// follows it shows each checkpoint whose Save succeeded, or a newer one.
func Fence(ctx context.Context, objects objectstore.Store, clusterID, generation uint64) error {
	return objects.Put(ctx, formatName(&cluster.State{ClusterID: clusterID, Generation: generation}), []byte{0})
}

// RemoveFence undoes Fence, for a restore that has changed nothing else.
func RemoveFence(ctx context.Context, objects objectstore.Store, clusterID, generation uint64) error {
	return objects.Delete(ctx, []string{formatName(&cluster.State{ClusterID: clusterID, Generation: generation})})
}
