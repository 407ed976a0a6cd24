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

// IsSuccessor reports whether restores have replaced the generation of earlier by that of
// state. A restore that includes no disk of a cluster leaves that cluster able to run.
func IsSuccessor(ctx context.Context, objects objectstore.Store, state, earlier *cluster.State) (bool, error) {
	if hasCommonDisk(state, earlier) { // The restore of an earlier release records no succession.
		return true, nil
	}
	_, isFound, err := FindSuccession(ctx, objects, state, earlier.Generation)
	return isFound, err
}

// FindSuccession returns the record of the restore that ended earlierGeneration, if such records lead from there
// to state. The result has no Version, and Read returns the base of that restore for it.
func FindSuccession(ctx context.Context, objects objectstore.Store, state *cluster.State, earlierGeneration uint64) (_ Entry, isFound bool, _ error) {
	successions, err := listSuccessions(ctx, objects)
	if err != nil {
		return Entry{}, false, err
	}
	records := map[uint64]succession{}
	for _, record := range successions {
		if record.clusterID == state.ClusterID {
			records[record.generation] = record
		}
	}
	record, isFound := records[state.Generation]
	for isFound && record.predecessor != earlierGeneration {
		record, isFound = records[record.predecessor]
	}
	return Entry{ObjectInfo: record.object}, isFound, nil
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
