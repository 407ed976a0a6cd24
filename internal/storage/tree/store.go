// Package tree stores each stream as a copy-on-write tree over time, in an
// object store, and answers queries over a tree and its unflushed deltas.
//
// Invariant: the entries of a node are disjoint and ordered by time, and each
// holds the exact summary and the checksum of what it points to. Stored bytes
// never change. Queries depend on nothing else: the shape of a tree is a policy
// of Flush.
//
// This package writes trees, and reads their changes and undo logs. It builds on
// treeformat, treeload, treeread and treewalk, each of which imports only earlier ones.
package tree

import (
	"sync"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/internal/storage/tree/workgroup"
)

// Store reads and writes the trees in one object store. It is safe for
// concurrent use.
type Store struct {
	treewalk.Walker
	latePoints *sync.Map // From series.StreamID to latePoints.
}

// NewStore returns a store that caches at most cacheBytes of parsed blobs.
func NewStore(objects objectstore.Store, cacheBytes int64) *Store {
	store := newUncachedStore(task.System, objects, workgroup.Executor{})
	store.Cache, store.RunningReads = treeload.NewCache(cacheBytes), new(sync.Map)
	return store
}

func newUncachedStore(scheduler task.Scheduler, objects objectstore.Store, executor workgroup.Executor) *Store {
	store := &Store{latePoints: new(sync.Map)}
	store.Storage = treeload.Storage{
		Blobs:     blobio.Source{Objects: objects, Executor: executor, MaxConcurrentReads: blobio.DefaultConcurrentReads},
		Scheduler: scheduler, Executor: executor, Shape: defaultShape, MaxPassPoints: treeread.DefaultMaxPassPoints,
		MaxGroupBytes: treeread.DefaultMaxGroupBytes,
	}
	return store
}

// NewPresenceCheck returns a check of objects.
func NewPresenceCheck(objects objectstore.Store) *treewalk.PresenceCheck {
	return NewStore(objects, 0).NewPresenceCheck()
}

// NewSerialPresenceCheck returns a check on a NewSerialStore. Only one task may use it at a time.
func NewSerialPresenceCheck(scheduler task.Scheduler, objects objectstore.Store) *treewalk.PresenceCheck {
	return NewSerialStore(scheduler, objects).NewPresenceCheck()
}
