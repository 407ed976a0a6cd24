package databackup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

// docs/formats/snapshot.md specifies the objects of a backup.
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

func hasObject(ctx context.Context, objects objectstore.Store, name string) (bool, error) {
	_, err := objects.ReadAt(ctx, name, 0, 1)
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// claimDestination fails unless destination is empty or belongs to the backups of the cluster sourceID.
func claimDestination(ctx context.Context, destination objectstore.Store, sourceID uint64) error {
	name := fmt.Sprintf("%s%016x", sourcePrefix, sourceID)
	if isClaimed, err := hasObject(ctx, destination, name); isClaimed || err != nil {
		return err
	}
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
		return series.Errorf(series.CodeInvalid, "the destination is neither empty nor a backup of cluster %016x", sourceID)
	}
	return destination.Put(ctx, name, []byte("\n"))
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
		return cluster.NewState(source.ClusterID^xxhash.Sum64String(destinationURL), len(source.Ranges)), nil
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
