package storeset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const headReadTimeout = 15 * time.Second

// SelectNewest returns the store whose head descends from those of the others, for a restore. It omits a store whose head
// is unreadable: if that was newer, the replicas have freed by it, and the restore reports the loss. It also omits one that was emptied or reverted before it received its head.
func SelectNewest(ctx context.Context, scheduler task.Scheduler, stores []Config) (newest Config, failure error) {
	if len(stores) == 1 {
		return stores[0], nil
	}
	var newestHead *cluster.State
	for _, store := range stores {
		head, err := readTrustedHead(ctx, scheduler, store)
		if err != nil {
			slog.Warn("omitting an object store", "store", store.Name, "error", err)
			failure = errors.Join(failure, storeFailure{store.Name, err})
			continue
		}
		older, olderHead := store, head
		if newestHead == nil || cluster.CompareVersions(head, newestHead) > 0 {
			older, olderHead, newest, newestHead = newest, newestHead, store, head
		}
		if olderHead == nil {
			continue
		}
		if err := lineage.CheckDescent(newestHead, olderHead); err != nil {
			return Config{}, fmt.Errorf("the checkpoints of object stores %q and %q have diverged (%w); run the restore with each alone, "+
				"and keep the other store: it succeeds without --accept-data-loss only for one that has every acknowledged write", newest.Name, older.Name, err)
		}
	}
	if newestHead == nil {
		return Config{}, failure
	}
	return newest, nil
}

func readTrustedHead(ctx context.Context, scheduler task.Scheduler, store Config) (*cluster.State, error) {
	ctx, cancel := scheduler.WithTimeout(ctx, headReadTimeout)
	defer cancel()
	member := newMember(scheduler, store)
	head, entry, err := readHead(ctx, store.Objects)
	if err != nil {
		return nil, err
	}
	if isEmptied, err := member.wasEmptiedBefore(ctx, head); err != nil || (!isEmptied && !entry.IsDetached(head)) {
		return head, err
	}
	return nil, errors.New("it was emptied or reverted before it received its last checkpoint, so it lacks objects; to restore from it anyway, pass it alone")
}

func readHead(ctx context.Context, objects objectstore.Store) (*cluster.State, checkpoint.Entry, error) {
	for {
		entries, err := checkpoint.List(ctx, objects)
		newest, isFound := checkpoint.FindNewest(entries)
		if !isFound {
			return nil, newest, cmp.Or(err, errors.New("it has no checkpoint"))
		}
		// A running cluster can replace it.
		if head, err := checkpoint.Read(ctx, objects, newest); !errors.Is(err, objectstore.ErrNotFound) {
			return head, newest, err
		}
	}
}
