// Package maintenance does the periodic work of a node on stored data: retention, the expiry of undo records, compaction and
// migrations for its own ranges, and on the node with the oldest open journal, garbage collection and checkpoints for the cluster.
//
// Invariant: it changes a tree only through an Owner, and the object store only after that has confirmed the store.
package maintenance

import (
	"context"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/diagnostics"
	"github.com/phasordb/phasordb/internal/server/node/flush"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// Owner is a node during the life of one journal. Its changes fail once that journal is closed.
type Owner interface {
	GetJournal() *cluster.Journal
	// WaitUntilStoreConfirmed must precede every change to the object store.
	WaitUntilStoreConfirmed(context.Context) error
	// MaintainTrees and ApplyDeferred are those of flush.Flusher.
	MaintainTrees(flush.Maintenance) error
	ApplyDeferred() error
	// FlushRanges flushes the node, and ignores the failure of a range that is not in indexes.
	FlushRanges(ctx context.Context, indexes []uint32) error
}

// ConfigStore is the part of *configstore.Store that a Service uses.
type ConfigStore interface {
	gc.StateReader
	WaitUntil(context.Context, func(*cluster.State) bool) (*cluster.State, error)
	ReadMarkedState(context.Context) (*cluster.State, error)
	ReadVersion(context.Context) (*cluster.State, error)
	ListRegisteredNodes(context.Context) ([]configstore.Registration, error)
}

// TreeStore is the part of *tree.Store that a Service uses.
type TreeStore interface {
	gc.TreeStore
	PlanRelocation(ctx context.Context, names []string) (*tree.Relocation, error)
	PlanExpiry(ctx context.Context, root []byte, policy tree.ExpiryPolicy, emit func(tree.ExpiryChanges) error) (hasMore bool, _ error)
	HasRollups(ctx context.Context, root []byte, id series.StreamID) (bool, error)
	PlanUndoExpiry(ctx context.Context, expiry *tree.UndoExpiry, root []byte, cutoff int64) error
	HintDifferences(ctx context.Context, objectPrefix string, roots, bases [][]byte) error
}

// Dependencies are a Service's access to its node.
type Dependencies struct {
	Scheduler   task.Scheduler
	Network     peer.Network
	ConfigStore ConfigStore
	Objects     *storeset.Set
	// Trees shares the cache of the node's queries, unlike the results of NewTreeStore.
	Trees        TreeStore
	NewTreeStore func(objects objectstore.Store, cacheBytes int64) TreeStore
	Pins         *gc.Tracker
	Snapshots    *snapshot.Service
	Diagnostics  *diagnostics.Recorder
	// GetOwner fails while the node has no open journal.
	GetOwner func() (Owner, error)
	// ReadFlags is that of tree.ExpiryPolicy.
	ReadFlags func(context.Context, []series.Stream, series.Interval) ([]*rollup.Flags, error)
	// CollectTaggedStatusNames asks the owners of all ranges.
	CollectTaggedStatusNames func(context.Context) (TaggedStatusNames, error)
	// SaveRevision returns once a checkpoint has at least revision.
	SaveRevision  func(ctx context.Context, revision int64) error
	FlushInterval time.Duration
}

// Service is safe for concurrent use.
type Service struct {
	Dependencies
	// UndoMutex keeps undo records from expiring while it is locked.
	UndoMutex task.Mutex

	expiryClock *expiryClock
	relocations *task.Mailbox[[]string] // The objects that the collector asks to compact.
	// flushedScope is that of the last pass of the retention whose flush has succeeded.
	flushedScope     expiryScope
	pendingDeletions pendingDeletions
}

// NewService returns a Service that does nothing before Start.
func NewService(dependencies Dependencies) *Service {
	return &Service{
		Dependencies: dependencies, UndoMutex: dependencies.Scheduler.NewMutex(),
		expiryClock: newExpiryClock(dependencies.Scheduler, dependencies.Objects), relocations: task.NewMailbox[[]string](),
	}
}

// Start starts the tasks that outlive a journal. They end with ctx.
func (s *Service) Start(ctx context.Context) {
	s.Scheduler.Go(func() { s.runRelocations(ctx) })
	s.Scheduler.Go(func() { s.runRetention(ctx) })
}

// StartForJournal starts the tasks of one journal. ctx must end when that is closed.
func (s *Service) StartForJournal(ctx context.Context, owner Owner) {
	s.Scheduler.Go(func() { s.runExpiryClock(ctx, owner.GetJournal()) })
	s.Scheduler.Go(func() { s.runSecondCopies(ctx, owner.GetJournal()) })
	s.Scheduler.Go(func() { s.runIndexing(ctx, owner.GetJournal()) })
	s.Scheduler.Go(func() { s.runGarbageCollector(ctx, owner) })
	readWallTime := func(ctx context.Context) (int64, error) { return s.readWallTime(ctx, owner.GetJournal()) }
	s.Scheduler.Go(func() { s.Snapshots.DeleteAbandoned(ctx, owner.GetJournal().ID, readWallTime) })
}

// runMaintenance does the work that plan returns, if the node has an open journal, and logs a failure.
func (s *Service) runMaintenance(ctx context.Context, plan func(*cluster.Journal) (flush.Maintenance, error)) {
	owner, err := s.GetOwner()
	if err != nil {
		return
	}
	work, err := plan(owner.GetJournal())
	if err == nil {
		err = owner.MaintainTrees(work)
	}
	if err != nil && ctx.Err() == nil {
		slog.Warn("tree maintenance failed and will be retried", "error", err)
	}
}

// ApplyDeferred completes the repair of a range that receives no further writes.
func (s *Service) ApplyDeferred(ctx context.Context) {
	owner, err := s.GetOwner()
	if err != nil {
		return
	}
	if err := owner.ApplyDeferred(); err != nil && ctx.Err() == nil {
		slog.Warn("cannot apply the deferred writes of a damaged range; retrying", "error", err)
	}
}
