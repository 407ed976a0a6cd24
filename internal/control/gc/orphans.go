package gc

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const orphanInterval = 10 * time.Second

// CollectOrphans deletes probes, and unfinished uploads of markers and checkpoints, until
// ctx ends. It deletes those that two successive passes list. If one was still in use, its writer retries.
func CollectOrphans(ctx context.Context, scheduler task.Scheduler, objects objectstore.Store) {
	var previous []string
	scheduler.Repeat(ctx, orphanInterval, func() {
		current, err := listOrphans(ctx, objects)
		abandoned := slices.DeleteFunc(previous, func(name string) bool { return !slices.Contains(current, name) })
		previous = current
		if len(abandoned) > 0 {
			err = objects.Delete(ctx, abandoned)
		}
		if err != nil {
			slog.Debug("cannot collect orphans", "error", err) // The collector's cycles report a failing store.
		}
	})
}

func listOrphans(ctx context.Context, objects objectstore.Store) (names []string, _ error) {
	for _, prefix := range []string{markerPrefix, checkpoint.Prefix, checkpoint.SuccessionPrefix, storeidentity.ProbePrefix} {
		for info, err := range objects.List(ctx, prefix) {
			if err != nil {
				return nil, err
			}
			if prefix == storeidentity.ProbePrefix || strings.Contains(info.Name, vfs.TemporarySuffix) {
				names = append(names, info.Name)
			}
		}
	}
	return names, nil
}
