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
	predecessors, records := map[uint64]uint64{}, map[uint64]objectstore.ObjectInfo{}
	for info, err := range objects.List(ctx, SuccessionPrefix) {
		if err != nil {
			return Entry{}, false, fmt.Errorf("list the successions: %w", err)
		}
		var clusterID, generation, predecessor uint64
		_, err := fmt.Sscanf(info.Name, successionFormat, &clusterID, &generation, &predecessor)
		if err == nil && predecessor < generation && info.Name == fmt.Sprintf(successionFormat, state.ClusterID, generation, predecessor) {
			predecessors[generation], records[generation] = predecessor, info
		}
	}
	for generation := state.Generation; ; generation = predecessors[generation] {
		if record, isFound := records[generation]; !isFound || predecessors[generation] == earlierGeneration {
			return Entry{ObjectInfo: record}, isFound, nil
		}
	}
}

func hasCommonDisk(state, earlier *cluster.State) bool {
	return slices.ContainsFunc(earlier.ListReplicas(), func(before *cluster.Replica) bool {
		// A restore keeps the records of a drained group without inspecting its disks.
		return !state.IsGroupDrained(before.ID.Group) && cluster.Registration{StoredDiskID: before.DiskID}.Continues(state.Replicas[before.ID])
	})
}
