// Package snapshot creates, lists and deletes named snapshots, and reclaims their objects.
//
// Invariant: while the config store has a complete snapshot, every object that its
// roots reach exists. A whole snapshot shares the objects of the live trees, and the
// garbage collector searches its roots. A partial one is a copy in its own objects.
package snapshot

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// maxCachedManifests bounds the cache, in which a manifest takes up to 100 bytes for each range.
const maxCachedManifests = 16

// ConfigStore is the part of *configstore.Store that this package uses.
type ConfigStore interface {
	Snapshot() *cluster.State
	ReadState(context.Context) (*cluster.State, error)
	SynchronizeSnapshots(context.Context) (*cluster.State, error)
	WaitUntil(context.Context, func(*cluster.State) bool) (*cluster.State, error)
	Update(context.Context, cluster.Decision) (*cluster.State, error)
}

// Dependencies are a Service's access to the outside.
type Dependencies struct {
	Scheduler   task.Scheduler
	Network     peer.Network
	ConfigStore ConfigStore
	Objects     objectstore.Store
	// ListStreams is that of tree.Store.
	ListStreams func(context.Context, tree.RangeState, func(series.Stream) bool) ([]series.Stream, error)
	// WaitUntilWritable returns the node's open journal, once the node may change Objects.
	WaitUntilWritable func(context.Context) (cluster.JournalID, error)
	// ResolveTicket returns the ticket of a call, or a new one if message is nil.
	ResolveTicket func(message *pb.CallTicket) (cluster.Ticket, error)
	// SaveCheckpoint makes a state of the mirror survive a restore.
	SaveCheckpoint func(context.Context, *cluster.State) error
}

// Service implements pbconnect.SnapshotServiceHandler on one node. It is safe for concurrent use.
type Service struct {
	Dependencies

	mutex     sync.Mutex
	isRunning map[series.SnapshotID]bool // The snapshots that this node is creating.
	manifests []cachedManifest           // The most recently read one is last.
	// hasUnlistedNames caches the results of HasUnlistedNames.
	hasUnlistedNames map[series.SnapshotID]bool
}

type cachedManifest struct {
	id    series.SnapshotID
	roots Roots
}

// NewService returns the service of a node, which must also call DeleteAbandoned for each of its journals.
func NewService(dependencies Dependencies) *Service {
	return &Service{Dependencies: dependencies, isRunning: map[series.SnapshotID]bool{}, hasUnlistedNames: map[series.SnapshotID]bool{}}
}

// ListSnapshots implements pbconnect.SnapshotServiceHandler.
func (s *Service) ListSnapshots(ctx context.Context, request *pb.ListSnapshotsRequest) (*pb.ListSnapshotsResponse, error) {
	state, err := s.ConfigStore.SynchronizeSnapshots(ctx)
	if err != nil {
		return nil, series.AsError(err).WithPrefix("read the snapshots from the config store")
	}
	response := new(pb.ListSnapshotsResponse)
	for _, record := range state.ListSnapshots() {
		if record.IsComplete() && (request.Name == "" || request.Name == record.Name) {
			response.Snapshots = append(response.Snapshots, pb.NewSnapshot(record.Snapshot))
		}
	}
	if request.InspectsNames && len(response.Snapshots) == 1 {
		listed := response.Snapshots[0]
		listed.HasUnlistedNames, err = s.HasUnlistedNames(ctx, series.SnapshotID(listed.Id))
	}
	return response, err
}

// DeleteSnapshot implements pbconnect.SnapshotServiceHandler.
func (s *Service) DeleteSnapshot(ctx context.Context, request *pb.DeleteSnapshotRequest) (*pb.DeleteSnapshotResponse, error) {
	if _, err := s.ConfigStore.SynchronizeSnapshots(ctx); err != nil {
		return nil, err
	}
	id := series.SnapshotID(request.Id)
	hasID := func(_ *cluster.State, record *cluster.Snapshot) bool { return record.ID == id }
	state, err := s.ConfigStore.Update(ctx, cluster.DeleteSnapshots(hasID))
	if err != nil {
		return nil, err
	}
	slog.Info("deleted a snapshot", "id", id.String())
	return &pb.DeleteSnapshotResponse{}, s.SaveCheckpoint(ctx, state)
}

// LoadRoots returns the roots of a snapshot, which the caller must not modify. A node
// may still serve a snapshot shortly after its deletion: see ExplainFailure.
func (s *Service) LoadRoots(ctx context.Context, id series.SnapshotID) (Roots, error) {
	if !isComplete(s.ConfigStore.Snapshot(), id) {
		if err := s.RequireSnapshot(ctx, id); err != nil {
			return nil, err
		}
	}
	if roots := s.findCachedRoots(id); roots != nil {
		return roots, nil
	}
	roots, err := ReadManifest(ctx, s.Objects, id)
	if err != nil {
		return nil, s.ExplainFailure(ctx, id, err)
	}
	s.cacheRoots(id, roots)
	return roots, nil
}

// ExplainFailure takes the error of a read of a snapshot. If that is a loss of data
// because the snapshot was deleted, it returns one with series.CodeNotFound instead.
func (s *Service) ExplainFailure(ctx context.Context, id series.SnapshotID, failure error) error {
	if series.HasCode(failure, series.CodeDataLoss) {
		if err := s.RequireSnapshot(ctx, id); err != nil {
			return err
		}
	}
	return failure
}

// RequireSnapshot fails with series.CodeNotFound unless the config store has the complete snapshot id.
func (s *Service) RequireSnapshot(ctx context.Context, id series.SnapshotID) error {
	state, err := s.ConfigStore.SynchronizeSnapshots(ctx)
	if err == nil && !isComplete(state, id) {
		return series.Errorf(series.CodeNotFound, "snapshot %v does not exist, or was deleted", id)
	}
	return err
}

func isComplete(state *cluster.State, id series.SnapshotID) bool {
	record := state.FindSnapshot(id)
	return record != nil && record.IsComplete()
}

func (s *Service) findCachedRoots(id series.SnapshotID) Roots {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, cached := range s.manifests {
		if cached.id == id {
			return cached.roots
		}
	}
	return nil
}

func (s *Service) cacheRoots(id series.SnapshotID, roots Roots) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.manifests = slices.DeleteFunc(s.manifests, func(cached cachedManifest) bool { return cached.id == id })
	if len(s.manifests) == maxCachedManifests {
		s.manifests = slices.Delete(s.manifests, 0, 1)
	}
	s.manifests = append(s.manifests, cachedManifest{id, roots})
}
