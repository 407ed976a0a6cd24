package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/checkpoint"
	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/configstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	checkpointTimeout = 3 * time.Second
	// A listing can miss both the old and the new checkpoint during a replacement.
	checkpointListAttempts = 3
)

var errNoCheckpoint = errors.New("the object store has no checkpoint, so it is not the store of this cluster: check --object-store and its mount")

// requireCheckpoint returns errNoCheckpoint unless objects has a checkpoint. A
// cluster saves one before any range has an owner.
func requireCheckpoint(ctx context.Context, objects objectstore.Store) error {
	for range checkpointListAttempts {
		if entries, err := checkpoint.List(ctx, objects); err != nil || len(entries) > 0 {
			return err
		}
	}
	return errNoCheckpoint
}

// checkObjectStore fails if the object store holds data that the config store
// does not know, which queries would silently omit, or if it is not the store
// that the other nodes read, in which flushed writes would be lost.
func checkObjectStore(ctx context.Context, config *configstore.Store, objects objectstore.Store) error {
	for {
		conflict, err := findConflict(ctx, config, objects)
		if conflict != nil {
			return fmt.Errorf("%w; run 'phasordb restore', or give a new cluster an empty --object-store", conflict)
		}
		if err == nil || errors.Is(err, errNoCheckpoint) {
			return err
		}
		// A used cluster has passed this check before, and accepts writes while the object store is down.
		if slog.Error("cannot check that the object store belongs to this cluster", "error", err); config.Snapshot().IsUsed() {
			return nil
		}
		if !clock.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
}

func findConflict(ctx context.Context, config *configstore.Store, objects objectstore.Store) (conflict, _ error) {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	if config.Snapshot().IsUsed() {
		if err := requireCheckpoint(ctx, objects); err != nil {
			return nil, err
		}
	}
	entries, err := checkpoint.List(ctx, objects)
	if err != nil {
		return nil, err
	}
	state := config.Snapshot()
	for _, entry := range entries {
		if entry.Version.ClusterID != state.ClusterID {
			return fmt.Errorf("object %q belongs to another cluster than %016x", entry.Name, state.ClusterID), nil
		}
		if entry.IsFence() {
			continue
		}
		saved, err := checkpoint.Read(ctx, objects, entry)
		if errors.Is(err, objectstore.ErrNotFound) {
			return findConflict(ctx, config, objects) // A newer one has replaced it.
		}
		if err == nil && state.CheckSucceeds(saved) != nil { // The mirror may be behind.
			state, err = config.ReadState(ctx)
		}
		if err != nil {
			return nil, err
		}
		if err := state.CheckSucceeds(saved); err != nil {
			return fmt.Errorf("compare with object %q: %w", entry.Name, err), nil
		}
	}
	return nil, nil
}

// announceGroup saves a checkpoint before the first journal of a group opens, so
// that a restore knows every replica that can hold a write.
func (n *node) announceGroup(ctx context.Context, state *cluster.State, group string) error {
	if slices.ContainsFunc(state.ListJournals(), func(journal *cluster.Journal) bool { return journal.Group == group }) {
		return nil
	}
	saveContext, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	err := checkpoint.Save(saveContext, n.config.Objects, state)
	if err != nil {
		slog.Error("waiting for the object store before opening a journal", "group", group, "error", err)
		clock.Sleep(ctx, time.Second)
	}
	return err
}
