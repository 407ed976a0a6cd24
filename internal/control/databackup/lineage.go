package databackup

import (
	"context"
	"errors"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

// checkLineage fails unless source, a complete state that was read after the backup previous, descends from the state
// of that backup. A cluster that is opened from a copy of an object store has the cluster ID of the original.
func checkLineage(ctx context.Context, sourceObjects objectstore.Store, source, previous *cluster.State) error {
	if previous.Revision == 0 {
		return nil // The destination has no backup.
	}
	ancestor, err := findAncestor(ctx, sourceObjects, source, previous.Generation)
	if err != nil {
		return err
	}
	if ancestor == nil || !includesBackup(ancestor, previous) {
		return series.Errorf(series.CodeInvalid, "the destination has a backup of generation %d revision %d that this cluster does not continue, "+
			"as when one of two clusters was opened from a copy; back up to an empty one", previous.Generation, previous.Revision)
	}
	return nil
}

// includesBackup takes a state with the generation number of backup. The backup of an earlier release has no GenerationID.
func includesBackup(state, backup *cluster.State) bool {
	isSameGeneration := backup.GenerationID == 0 || backup.GenerationID == state.GenerationID
	return isSameGeneration && state.Revision >= backup.Revision && lineage.IncludesWriters(state.Writers, backup.Writers)
}

// findAncestor returns the last state of generation that source continues, or nil unless source has taken the place of that generation.
func findAncestor(ctx context.Context, objects objectstore.Store, source *cluster.State, generation uint64) (*cluster.State, error) {
	if source.Generation == generation {
		return source, nil
	}
	succession, isFound, err := checkpoint.FindSuccession(ctx, objects, source, generation)
	if err != nil {
		return nil, err
	}
	if isFound {
		if base, err := checkpoint.Read(ctx, objects, succession); !errors.Is(err, checkpoint.ErrDamaged) {
			return base, err
		}
	}
	return findAncestorCheckpoint(ctx, objects, source, generation)
}

// findAncestorCheckpoint is findAncestor for a restore whose succession is missing or damaged.
func findAncestorCheckpoint(ctx context.Context, objects objectstore.Store, source *cluster.State, generation uint64) (*cluster.State, error) {
	entries, err := checkpoint.List(ctx, objects)
	hasOtherGeneration := func(entry checkpoint.Entry) bool { return entry.Version.Generation != generation }
	last, isFound := checkpoint.FindNewest(slices.DeleteFunc(entries, hasOtherGeneration))
	if !isFound || source.Generation < generation {
		return nil, err
	}
	saved, err := checkpoint.Read(ctx, objects, last)
	if errors.Is(err, checkpoint.ErrDamaged) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if isSuccessor, err := checkpoint.IsSuccessor(ctx, objects, source, saved); !isSuccessor {
		return nil, err
	}
	return saved, nil
}
