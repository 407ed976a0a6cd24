package checkpoint

import (
	"context"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	// SuccessionPrefix starts the name of each object that RecordSuccession stores.
	SuccessionPrefix = "successions/"
	successionFormat = SuccessionPrefix + "%016x-%016x-%016x"
)

// RecordSuccession stores that restored has replaced the generation of base, if it has. The
// common disks prove that only until they move or are replaced.
func RecordSuccession(ctx context.Context, objects objectstore.Store, restored, base *cluster.State) error {
	if !hasCommonDisk(restored, base) {
		return nil
	}
	return objects.Put(ctx, fmt.Sprintf(successionFormat, restored.ClusterID, restored.Generation, base.Generation), configstore.EncodeCheckpoint(base))
}

// IsSuccessor reports whether restores onto objects have replaced the generation of earlier by that
// of state. A restore that includes no disk of a cluster leaves that cluster able to run.
func IsSuccessor(ctx context.Context, objects objectstore.Store, state, earlier *cluster.State) (bool, error) {
	oldest, err := traceSuccessions(ctx, objects, state, earlier.Generation)
	if err != nil {
		return false, err
	}
	if oldest != nil && oldest.predecessor <= earlier.Generation {
		return oldest.predecessor == earlier.Generation, nil
	}
	// The restore of an earlier release records no succession, but leaves a checkpoint, or a fence if it is interrupted.
	// A generation without either began in another object store, which can have been outdated.
	entries, err := List(ctx, objects)
	if err != nil {
		return false, err
	}
	endGeneration := state.Generation
	if oldest != nil {
		endGeneration = oldest.predecessor
		if !slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Version.Generation == endGeneration && !entry.IsFence() }) {
			return false, nil
		}
	}
	for generation := earlier.Generation + 1; generation < endGeneration; generation++ {
		if !slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Version.Generation == generation }) {
			return false, nil
		}
	}
	return hasCommonDisk(state, earlier), nil
}

// FindSuccession returns the record of the restore that ended earlierGeneration, if such records lead from there
// to state. The result has no Version, and Read returns the base of that restore for it.
func FindSuccession(ctx context.Context, objects objectstore.Store, state *cluster.State, earlierGeneration uint64) (_ Entry, isFound bool, _ error) {
	oldest, err := traceSuccessions(ctx, objects, state, earlierGeneration)
	if oldest == nil || oldest.predecessor != earlierGeneration {
		return Entry{}, false, err
	}
	return Entry{ObjectInfo: oldest.object}, true, nil
}

// traceSuccessions follows the records backward from state, until one is missing or has a
// predecessor of at most earlierGeneration. It returns the last one that it found, or nil.
func traceSuccessions(ctx context.Context, objects objectstore.Store, state *cluster.State, earlierGeneration uint64) (*succession, error) {
	successions, err := listSuccessions(ctx, objects)
	records := map[uint64]*succession{}
	for _, record := range successions {
		if record.clusterID == state.ClusterID {
			records[record.generation] = &record
		}
	}
	oldest := records[state.Generation]
	for oldest != nil && oldest.predecessor > earlierGeneration && records[oldest.predecessor] != nil {
		oldest = records[oldest.predecessor]
	}
	return oldest, err
}

// FindGenerationAfterSuccessions returns the lowest generation above those of all successions, or 0 if there are none.
func FindGenerationAfterSuccessions(ctx context.Context, objects objectstore.Store) (generation uint64, _ error) {
	successions, err := listSuccessions(ctx, objects)
	for _, record := range successions {
		generation = max(generation, record.generation+1)
	}
	return generation, err
}

// succession is an object of RecordSuccession, with the fields of its name.
type succession struct {
	object                             objectstore.ObjectInfo
	clusterID, generation, predecessor uint64
}

func listSuccessions(ctx context.Context, objects objectstore.Store) (successions []succession, _ error) {
	for info, err := range objects.List(ctx, SuccessionPrefix) {
		if err != nil {
			return nil, fmt.Errorf("list the successions: %w", err)
		}
		var clusterID, generation, predecessor uint64
		_, err := fmt.Sscanf(info.Name, successionFormat, &clusterID, &generation, &predecessor)
		if err == nil && predecessor < generation && info.Name == fmt.Sprintf(successionFormat, clusterID, generation, predecessor) {
			successions = append(successions, succession{info, clusterID, generation, predecessor})
		}
	}
	return successions, nil
}

func hasCommonDisk(state, earlier *cluster.State) bool {
	return slices.ContainsFunc(earlier.ListReplicas(), func(before *cluster.Replica) bool {
		// A restore keeps the records of a drained group without inspecting its disks.
		return !state.IsGroupDrained(before.ID.Group) && cluster.Registration{StoredDiskID: before.DiskID}.Continues(state.Replicas[before.ID])
	})
}
