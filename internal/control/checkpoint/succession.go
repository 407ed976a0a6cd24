package checkpoint

import (
	"context"
	"errors"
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
	// generationIDsFormat follows successionFormat unless both IDs are zero.
	generationIDsFormat = "-%016x-%016x"
)

// RecordSuccession stores that restored has replaced the generation of base, if it has. The
// common disks prove that only until they move or are replaced.
func RecordSuccession(ctx context.Context, objects objectstore.Store, restored, base *cluster.State) error {
	if !hasCommonDisk(restored, base) {
		return nil
	}
	record := succession{clusterID: restored.ClusterID, generation: getGenerationKey(restored), predecessor: getGenerationKey(base)}
	return objects.Put(ctx, record.formatName(), configstore.EncodeCheckpoint(base))
}

// IsSuccessor reports whether restores onto objects have replaced the generation of earlier by that
// of state. A restore that includes no disk of a cluster leaves that cluster able to run.
func IsSuccessor(ctx context.Context, objects objectstore.Store, state, earlier *cluster.State) (bool, error) {
	oldest, err := traceSuccessions(ctx, objects, state, earlier.Generation)
	if err != nil {
		return false, err
	}
	if oldest != nil && oldest.predecessor.number <= earlier.Generation {
		return oldest.predecessor == getGenerationKey(earlier), nil
	}
	// The restore of an earlier release records no succession, but leaves a checkpoint, or a fence if it is interrupted.
	// A generation without either began in another object store, which can have been outdated.
	entries, err := List(ctx, objects)
	if err != nil {
		return false, err
	}
	endGeneration := getGenerationKey(state)
	if oldest != nil {
		endGeneration = oldest.predecessor
		if isSaved, err := hasCheckpoint(ctx, objects, entries, endGeneration); !isSaved {
			return false, err
		}
	}
	// The trace found no record of endGeneration, so one with its number shows that this store began another generation.
	successions, err := listSuccessions(ctx, objects)
	if err != nil || slices.ContainsFunc(successions, func(record succession) bool { return record.generation.number == endGeneration.number }) {
		return false, err
	}
	for generation := earlier.Generation + 1; generation < endGeneration.number; generation++ {
		if !slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Version.Generation == generation }) {
			return false, nil
		}
	}
	return hasCommonDisk(state, earlier), nil
}

// hasCheckpoint reports whether one of entries is a readable checkpoint of generation.
func hasCheckpoint(ctx context.Context, objects objectstore.Store, entries []Entry, generation generationKey) (bool, error) {
	for _, entry := range entries {
		if entry.Version.Generation != generation.number || entry.IsFence() {
			continue
		}
		if saved, err := Read(ctx, objects, entry); !errors.Is(err, ErrDamaged) {
			return err == nil && getGenerationKey(saved) == generation, err
		}
	}
	return false, nil
}

// FindSuccession returns the record of the restore that ended earlierGeneration, if such records lead from there
// to state. The result has no Version, and Read returns the base of that restore for it.
func FindSuccession(ctx context.Context, objects objectstore.Store, state *cluster.State, earlierGeneration uint64) (_ Entry, isFound bool, _ error) {
	oldest, err := traceSuccessions(ctx, objects, state, earlierGeneration)
	if oldest == nil || oldest.predecessor.number != earlierGeneration {
		return Entry{}, false, err
	}
	return Entry{ObjectInfo: oldest.object}, true, nil
}

// traceSuccessions follows the records backward from state, until one is missing or has a
// predecessor of at most earlierGeneration. It returns the last one that it found, or nil.
func traceSuccessions(ctx context.Context, objects objectstore.Store, state *cluster.State, earlierGeneration uint64) (*succession, error) {
	successions, err := listSuccessions(ctx, objects)
	records := map[generationKey]*succession{}
	for _, record := range successions {
		if record.clusterID == state.ClusterID {
			records[record.generation] = &record
		}
	}
	oldest := records[getGenerationKey(state)]
	for oldest != nil && oldest.predecessor.number > earlierGeneration && records[oldest.predecessor] != nil {
		oldest = records[oldest.predecessor]
	}
	return oldest, err
}

// FindGenerationAfterSuccessions returns the lowest generation above those of all successions, or 0 if there are none.
func FindGenerationAfterSuccessions(ctx context.Context, objects objectstore.Store) (generation uint64, _ error) {
	successions, err := listSuccessions(ctx, objects)
	for _, record := range successions {
		generation = max(generation, record.generation.number+1)
	}
	return generation, err
}

// generationKey identifies a generation. Restores onto two copies of an object store can choose the same number.
type generationKey struct{ number, id uint64 }

func getGenerationKey(state *cluster.State) generationKey {
	return generationKey{state.Generation, state.GenerationID}
}

// succession is an object of RecordSuccession, with the fields of its name.
type succession struct {
	object                  objectstore.ObjectInfo
	clusterID               uint64
	generation, predecessor generationKey
}

func (s succession) formatName() string {
	name := fmt.Sprintf(successionFormat, s.clusterID, s.generation.number, s.predecessor.number)
	if s.generation.id != 0 || s.predecessor.id != 0 {
		name += fmt.Sprintf(generationIDsFormat, s.generation.id, s.predecessor.id)
	}
	return name
}

func listSuccessions(ctx context.Context, objects objectstore.Store) (successions []succession, _ error) {
	for info, err := range objects.List(ctx, SuccessionPrefix) {
		if err != nil {
			return nil, fmt.Errorf("list the successions: %w", err)
		}
		record := succession{object: info}
		// The scan of a name without IDs ends early. The comparison with formatName validates both forms.
		_, _ = fmt.Sscanf(info.Name, successionFormat+generationIDsFormat,
			&record.clusterID, &record.generation.number, &record.predecessor.number, &record.generation.id, &record.predecessor.id)
		if record.predecessor.number < record.generation.number && info.Name == record.formatName() {
			successions = append(successions, record)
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
