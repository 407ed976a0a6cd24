package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/checkpoint"
	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/configstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const claimTimeout = 3 * time.Second

// claimObjectStore fails if the object store holds data that the config store
// does not know, which queries would silently omit. It stores the first checkpoint.
func claimObjectStore(ctx context.Context, config *configstore.Store, objects objectstore.Store) error {
	for {
		conflict, err := tryClaim(ctx, config, objects)
		if conflict != nil {
			return fmt.Errorf("%w; run 'phasordb restore', or give a new cluster an empty --object-store", conflict)
		}
		if err == nil {
			return nil
		}
		// A used cluster has made its claim, and accepts writes while the object store is down.
		if slog.Error("cannot check that the object store belongs to this cluster", "error", err); config.Snapshot().IsUsed() {
			return nil
		}
		if !clock.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
}

func tryClaim(ctx context.Context, config *configstore.Store, objects objectstore.Store) (conflict, _ error) {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	entries, err := checkpoint.List(ctx, objects)
	if err != nil {
		return nil, err
	}
	state := config.Snapshot()
	if len(entries) == 0 {
		return nil, checkpoint.Save(ctx, objects, state)
	}
	for _, entry := range entries {
		if entry.Version.ClusterID != state.ClusterID {
			return fmt.Errorf("object %q belongs to another cluster than %016x", entry.Name, state.ClusterID), nil
		}
		if entry.IsFence() {
			continue
		}
		saved, err := checkpoint.Read(ctx, objects, entry)
		if errors.Is(err, objectstore.ErrNotFound) {
			return tryClaim(ctx, config, objects) // A newer one has replaced it.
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
