package databackup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

// docs/internals/formats/snapshot.md specifies the objects of a backup.
const (
	sourcePrefix    = "backup/source-"
	inventoryPrefix = "backup/inventory/"
)

func (s *Service) openDestination(ctx context.Context, destinationURL string) (objectstore.Store, error) {
	destination, err := s.OpenStore(ctx, destinationURL)
	if err != nil {
		return nil, series.Errorf(series.CodeInvalid, "%w", err)
	}
	return destination, nil
}

// hasObject counts an empty object as absent: only damage produces one, and a new copy loses nothing.
func hasObject(ctx context.Context, objects objectstore.Store, name string) (bool, error) {
	_, err := objects.ReadAt(ctx, name, 0, 1)
	if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrOutOfRange) {
		return false, nil
	}
	return err == nil, err
}

// claimDestination fails unless destination is empty or belongs to the backups of the cluster sourceID.
// The store has no conditional write. So a cluster announces its claim, and then checks that it sees no
// object of another one. Of two concurrent clusters, at least one sees the other.
func claimDestination(ctx context.Context, scheduler task.Scheduler, destination objectstore.Store, sourceID uint64) error {
	isClaimed, err := hasObject(ctx, destination, formatSourceName(sourceID))
	if err != nil {
		return err
	}
	if isClaimed {
		return checkSingleSource(ctx, destination, sourceID)
	}
	if err := checkUnused(ctx, destination, sourceID); err != nil {
		return err
	}
	announcement := fmt.Sprintf("%s-claim-%016x", formatSourceName(sourceID), scheduler.Random().Uint64())
	err = destination.Put(ctx, announcement, []byte("\n"))
	if err == nil {
		err = checkUnused(ctx, destination, sourceID)
	}
	if err == nil {
		err = destination.Put(ctx, formatSourceName(sourceID), []byte("\n"))
		if err != nil {
			return err // The object may still be stored, so the announcement must stay.
		}
	}
	return cmp.Or(err, destination.Delete(ctx, []string{announcement}))
}

func formatSourceName(sourceID uint64) string { return fmt.Sprintf("%s%016x", sourcePrefix, sourceID) }

// checkUnused fails if destination has an object that is not of a backup of the cluster sourceID.
func checkUnused(ctx context.Context, destination objectstore.Store, sourceID uint64) error {
	name := formatSourceName(sourceID)
	for info, err := range destination.List(ctx, "") {
		if err != nil {
			return err
		}
		if strings.HasPrefix(info.Name, name) {
			continue
		}
		// A concurrent backup of this cluster may have claimed the destination since the first read.
		if isClaimed, err := hasObject(ctx, destination, name); isClaimed || err != nil {
			return err
		}
		return series.Errorf(series.CodeInvalid, "the destination is neither empty nor a backup of cluster %016x: it has the object %q",
			sourceID, info.Name)
	}
	return nil
}

// checkSingleSource fails if another cluster has completed a claim too, which the second release permitted.
func checkSingleSource(ctx context.Context, destination objectstore.Store, sourceID uint64) error {
	name := formatSourceName(sourceID)
	for info, err := range destination.List(ctx, sourcePrefix) {
		if err != nil {
			return err
		}
		if len(info.Name) == len(name) && info.Name != name {
			return series.Errorf(series.CodeInvalid, "object %q shows that another cluster uses the destination; back up to an empty one", info.Name)
		}
	}
	return nil
}

// computeBackupID hashes both arguments together, so that a backup of a backup cannot regain the ID of the original.
func computeBackupID(sourceID uint64, destinationURL string) uint64 {
	return xxhash.Sum64String(formatSourceName(sourceID) + destinationURL)
}

// readBackup returns the state of the last backup in destination. Without
// one, that is an empty cluster like source, with an ID that follows from destinationURL.
func readBackup(ctx context.Context, destination objectstore.Store, destinationURL string, source *cluster.State) (*cluster.State, error) {
	entries, err := checkpoint.List(ctx, destination)
	if err != nil {
		return nil, err
	}
	newest, isFound := checkpoint.FindNewest(entries)
	if !isFound {
		return cluster.NewState(computeBackupID(source.ClusterID, destinationURL), len(source.Ranges)), nil
	}
	state, err := checkpoint.Read(ctx, destination, newest)
	if err == nil && (len(state.Journals)+len(state.Replicas) > 0 || slices.ContainsFunc(entries, checkpoint.Entry.IsFence)) {
		return nil, series.Errorf(series.CodeInvalid, "a cluster has opened the destination; back up to an empty one")
	}
	return state, err
}

// formatRunName returns the start of the names of the inventories of one backup. The names of later backups are greater.
func formatRunName(state *cluster.State) string {
	return fmt.Sprintf("%s%016x-%016x", inventoryPrefix, state.Generation, state.Revision)
}

// writeInventory records objects that the backup may stop needing, before they are copied or replaced.
func (s *Service) writeInventory(ctx context.Context, destination objectstore.Store, runName string, names []string) error {
	if len(names) == 0 {
		return nil
	}
	name := fmt.Sprintf("%s-%016x", runName, s.Scheduler.Random().Uint64())
	return destination.Put(ctx, name, []byte(strings.Join(names, "\n")))
}
