package storesync

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

const fullStoreInterval = 30 * time.Second

// fullStoreCleaner frees a store that lacks the space to join. Such a store receives no checkpoint, and so no deletion of the garbage collector.
// It loses only those of the missed deletions whose data the cluster no longer has at all, so it remains the second copy of the rest.
type fullStoreCleaner struct {
	*Service
	member *storeset.Member
	// isExamined has names with storeset.MissedPrefix.
	isExamined map[string]bool
	lastTime   time.Time
}

// freeIfFull follows a failure of a join. It does nothing more often than fullStoreInterval.
func (c *fullStoreCleaner) freeIfFull(ctx context.Context) error {
	if c.Scheduler.Since(c.lastTime).Abs() < fullStoreInterval {
		return nil
	}
	defer func() { c.lastTime = c.Scheduler.Now() }()
	infos, err := objectstore.ListAll(ctx, c.Stores, storeset.MissedPrefix)
	infos = slices.DeleteFunc(infos, func(info objectstore.ObjectInfo) bool { return c.isExamined[info.Name] })
	if err != nil || len(infos) == 0 {
		return err
	}
	if _, _, err := c.readAncestor(ctx, c.member); err != nil {
		return nil //nolint:nilerr // The join reports that the store is down, or has another history.
	}
	if c.testUpload(ctx, &pb.CheckStoreRequest{Store: c.member.Name, UploadBytes: maxProbeBytes}) == nil {
		return nil
	}
	for len(infos) > 0 {
		missed, readCount, err := c.readMissedDeletions(ctx, infos)
		if err != nil {
			return err
		}
		// A catalog can have been collected since the read of the state, so the next call repeats the lists that meet damage.
		if err = c.deleteObsoleteObjects(ctx, missed.ListObjects()); err != nil && !isDamage(err) {
			return err
		}
		for _, info := range infos[:readCount] {
			c.isExamined[info.Name] = err == nil
		}
		infos = infos[readCount:]
	}
	return nil
}

func (c *fullStoreCleaner) deleteObsoleteObjects(ctx context.Context, names []string) error {
	return c.NewTreeStore(joiningStore{c.member}).VisitObjectIndexes(ctx, names, func(indexes []*tree.ObjectIndex) error {
		state, err := c.ConfigStore.ReadState(ctx)
		if err != nil {
			return err
		}
		obsolete, err := c.NewTreeStore(c.Stores).SelectObsoleteObjects(ctx, indexes, state.ListRoots())
		if err != nil || len(obsolete) == 0 {
			return err
		}
		slog.Warn("deleting expired and deleted data from a full object store", "store", c.member.Name, "object_count", len(obsolete))
		return c.member.Delete(ctx, obsolete)
	})
}
