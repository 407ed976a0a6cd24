// Package admin serves the administrative calls of a node: snapshots, data backups, verification, repair, undo, preferences and settings.
//
// Invariant: it changes a tree only through an Owner, and the object store only after that has confirmed the store.
package admin

import (
	"context"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/databackup"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/control/salvage"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/maintenance"
	"github.com/phasordb/phasordb/internal/server/node/flush"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// Owner is a node during the life of one journal. Its changes fail once that journal is closed.
type Owner interface {
	maintenance.Owner
	// Like FlushRanges, the next two methods fail instead of waiting for the end of an outage of the object store.
	// ReadFlushedRanges returns, for each of indexes, a record whose root holds every write acknowledged before the call.
	ReadFlushedRanges(ctx context.Context, indexes []uint32, pinRange func(uint32) *cluster.State) ([]*cluster.Range, error)
	// HoldRestoredNames is that of ingest.Sequencer.
	HoldRestoredNames(ctx context.Context, streams []series.Stream) (release func(), _ error)
	// CommitUndoStep is that of flush.Flusher.
	CommitUndoStep([]flush.RangeUndo) ([]flush.RangeUndo, error)
	// CommitRepair commits a root of the range index without the damage of step.
	CommitRepair(index uint32, step *tree.Verification) error
}

// TreeStore is the part of *tree.Store that a Service uses.
type TreeStore interface {
	databackup.TreeStore
	ListStreams(ctx context.Context, state tree.RangeState, isMatch func(series.Stream) bool) ([]series.Stream, error)
	ListDeletions(ctx context.Context, state tree.RangeState) ([]series.Deletion, error)
	VisitObjectIndexes(ctx context.Context, names []string, visit func([]*tree.ObjectIndex) error) error
	RepairIndex(ctx context.Context, name string) (isRepaired bool, _ error)
	VerifyRange(ctx context.Context, rangeIndex uint32, root []byte, result *tree.Verification) error
	Copy(ctx context.Context, objectPrefix string, roots [][]byte, selection tree.CopySelection) ([][]byte, series.SnapshotCost, error)
	CountContent(ctx context.Context, roots [][]byte) (series.SnapshotCost, error)
	RequireAppliedDeletions(ctx context.Context, root []byte) error
	EstimateExpiry(ctx context.Context, root []byte, getCutoffs func(series.Stream) tree.Cutoffs) ([]series.ExpiringStream, error)
	ListRestoredStreams(ctx context.Context, root []byte, requested tree.DeletionSet) ([]series.Stream, error)
	PlanUndo(ctx context.Context, root []byte, requested tree.DeletionSet) (*tree.Undo, error)
	PlanPreference(ids []series.StreamID, intervals []series.Interval, run, copyID series.RunID) *tree.Preference
}

// Dependencies are a Service's access to its node.
type Dependencies struct {
	Scheduler   task.Scheduler
	Network     peer.Network
	ConfigStore snapshot.ConfigStore
	Objects     *storeset.Set
	// Trees shares the cache of the node's queries, unlike the results of NewTreeStore.
	Trees        TreeStore
	NewTreeStore func(objectstore.Store) databackup.TreeStore
	Pins         *gc.Tracker
	// Address is that of the node.
	Address string
	// GetOwner fails while the node has no open journal.
	GetOwner func() (Owner, error)
	// SaveCheckpoint makes a state of the mirror survive a restore.
	SaveCheckpoint func(context.Context, *cluster.State) error
	// OpenBackupStore is backends.Open.
	OpenBackupStore func(ctx context.Context, storeURL string) (objectstore.Store, error)
	// EncodeParquet is table.EncodeParquet.
	EncodeParquet func(context.Context, series.Stream, series.Points) ([]byte, error)
	// IsAuditObjectIntact is audit.IsIntact.
	IsAuditObjectIntact func(name string, content []byte) bool
}

// Service implements the administrative calls of peer.Node, and pbconnect.TicketServiceHandler. It is safe for concurrent use.
type Service struct {
	scheduler      task.Scheduler
	network        peer.Network
	configStore    snapshot.ConfigStore
	objects        *storeset.Set
	trees          TreeStore
	pins           *gc.Tracker
	address        string
	getOwner       func() (Owner, error)
	saveCheckpoint func(context.Context, *cluster.State) error

	isAuditObjectIntact func(name string, content []byte) bool

	salvage     salvage.Storage
	snapshots   *snapshot.Service
	backups     *databackup.Service
	maintenance *maintenance.Service
}

// NewService returns the service of a node. newMaintenance receives its snapshots, which the node's maintenance reclaims.
func NewService(dependencies Dependencies, newMaintenance func(*snapshot.Service) *maintenance.Service) *Service {
	s := &Service{
		scheduler: dependencies.Scheduler, network: dependencies.Network, configStore: dependencies.ConfigStore,
		objects: dependencies.Objects, trees: dependencies.Trees, pins: dependencies.Pins, address: dependencies.Address,
		getOwner: dependencies.GetOwner, saveCheckpoint: dependencies.SaveCheckpoint, isAuditObjectIntact: dependencies.IsAuditObjectIntact,
	}
	s.salvage = salvage.Storage{
		Scheduler: s.scheduler, Objects: s.objects, VisitObjectIndexes: s.trees.VisitObjectIndexes, EncodeParquet: dependencies.EncodeParquet,
	}
	s.snapshots = snapshot.NewService(snapshot.Dependencies{
		Scheduler: s.scheduler, Network: s.network, ConfigStore: s.configStore, Objects: s.objects, ListStreams: s.trees.ListStreams,
		WaitUntilWritable: s.waitUntilWritable, ResolveTicket: s.resolveTicket, SaveCheckpoint: s.saveCheckpoint,
	})
	s.backups = &databackup.Service{Service: s.snapshots, OpenStore: dependencies.OpenBackupStore, NewTreeStore: dependencies.NewTreeStore}
	s.maintenance = newMaintenance(s.snapshots)
	return s
}
