package databackup

import (
	"context"
	"errors"
	"strings"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const maxConcurrentAuditCopies = 16

// copyUnreferenced copies what no root reaches: the audit log, and the points that a repair has saved.
func copyUnreferenced(ctx context.Context, scheduler task.Scheduler, source, destination objectstore.Store) error {
	if err := copyListed(ctx, scheduler, source, destination, "audit/", ".json"); err != nil {
		return err
	}
	return copyListed(ctx, scheduler, source, destination, "salvage/", ".parquet")
}

// copyListed copies the immutable objects with prefix and suffix that destination lacks as a whole.
func copyListed(ctx context.Context, scheduler task.Scheduler, source, destination objectstore.Store, prefix, suffix string) error {
	copiedSizes := map[string]int64{}
	for info, err := range destination.List(ctx, prefix) {
		if err != nil {
			return err
		}
		copiedSizes[info.Name] = info.Size
	}
	var missing []objectstore.ObjectInfo
	for info, err := range source.List(ctx, prefix) {
		if err != nil {
			return err
		}
		if info.Size > copiedSizes[info.Name] && strings.HasSuffix(info.Name, suffix) { // Not an unfinished upload.
			missing = append(missing, info)
		}
	}
	return scheduler.ForEach(ctx, len(missing), maxConcurrentAuditCopies, func(ctx context.Context, index int) error {
		data, err := source.ReadAt(ctx, missing[index].Name, 0, int(missing[index].Size))
		if errors.Is(err, objectstore.ErrNotFound) {
			return nil // A lifecycle rule has expired it.
		}
		if err != nil {
			return err
		}
		return destination.Put(ctx, missing[index].Name, data)
	})
}
