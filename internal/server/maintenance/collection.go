package maintenance

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/server/node/flush"
)

const maxCollectionInterval = 10 * time.Second

// markedStateReader gives the garbage collector states that can justify a deletion.
type markedStateReader struct{ ConfigStore }

func (r markedStateReader) ReadState(ctx context.Context) (*cluster.State, error) {
	return r.ReadMarkedState(ctx)
}

// runGarbageCollector runs the cluster's garbage collector once the journal of owner is
// the oldest open one, which it then is until its seal ends ctx.
func (s *Service) runGarbageCollector(ctx context.Context, owner Owner) {
	journal := owner.GetJournal().ID
	_, err := s.ConfigStore.WaitUntil(ctx, func(state *cluster.State) bool { return state.IsOldestOpen(journal) })
	if err != nil {
		return
	}
	if err := owner.WaitUntilStoreConfirmed(ctx); err != nil {
		return
	}
	config := gc.Config{
		Interval:        max(min(s.FlushInterval, maxCollectionInterval), minMaintenanceInterval),
		CompactionDelay: s.FlushInterval,
		BeforeDelete:    s.Objects.SaveCheckpoint,
		AfterCycle:      s.Diagnostics.RecordCollection,
	}
	defer config.AfterCycle(nil) // Another node takes the collection over.
	s.Scheduler.Go(func() { s.runCheckpoints(ctx, config.Interval) })
	s.Scheduler.Go(func() { s.runRegistryCopy(ctx, config.Interval) })
	s.Scheduler.Go(func() { gc.CollectOrphans(ctx, s.Scheduler, s.Objects) })
	objects := s.Objects.GetCollectorView()
	collector := gc.New(gc.Dependencies{
		Scheduler: s.Scheduler, Objects: objects, Trees: s.NewTreeStore(objects, gc.CacheBytes),
		Cluster: gc.RemoteCluster{StateReader: markedStateReader{s.ConfigStore}, Scheduler: s.Scheduler, Network: s.Network},
	}, config)
	defer collector.Close()
	s.Scheduler.Go(func() { s.reclaimSnapshots(ctx, journal, config.Interval, collector.ReadSavedState) })
	collector.Run(ctx)
}

// runCheckpoints saves the state within interval of each change, such as a flush whose node has stopped before its checkpoint.
// It does not depend on the collector, which can be suspended.
func (s *Service) runCheckpoints(ctx context.Context, interval time.Duration) {
	defer s.Diagnostics.RecordCheckpoint(nil) // Another node takes this task over.
	s.Scheduler.Repeat(ctx, interval, func() {
		version, err := s.ConfigStore.ReadVersion(ctx)
		if err == nil {
			err = s.SaveRevision(ctx, version.GetLastChangeRevision())
		}
		s.Diagnostics.RecordCheckpoint(err)
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot save a checkpoint; retrying", "error", err)
		}
	})
}

// runRegistryCopy saves the registered nodes within interval of each change, so that a restore knows those that are down.
func (s *Service) runRegistryCopy(ctx context.Context, interval time.Duration) {
	var saved []configstore.Registration
	s.Scheduler.Repeat(ctx, interval, func() {
		nodes, err := s.ConfigStore.ListRegisteredNodes(ctx)
		if err == nil && !slices.Equal(nodes, saved) {
			err = checkpoint.SaveNodes(ctx, s.Objects, nodes)
		}
		if err == nil {
			saved = nodes
		} else if ctx.Err() == nil {
			slog.Warn("cannot save the registered nodes; retrying", "error", err)
		}
	})
}

// reclaimSnapshots runs beside the garbage collector of journal, until ctx ends.
func (s *Service) reclaimSnapshots(ctx context.Context, journal cluster.JournalID, interval time.Duration,
	readSavedState func(context.Context) (*cluster.State, error),
) {
	objects := s.Objects.GetCollectorView()
	trees := s.NewTreeStore(objects, 0)
	hintDifferences := func(ctx context.Context, roots, bases [][]byte) error {
		objectPrefix, settle := s.Pins.BeginFlush(journal)
		settle() // It stores no root, and a long comparison must not delay the collection of later flushes.
		return trees.HintDifferences(ctx, objectPrefix, roots, bases)
	}
	reclaimer := snapshot.Reclaimer{
		Dependencies: s.Snapshots.Dependencies, ReadSavedState: readSavedState, HintDifferences: hintDifferences,
	}
	reclaimer.Objects = objects
	reclaimer.Run(ctx, interval)
}

// RequestRelocation asks the node to compact the named objects. The collector repeats its request while they are sparse.
func (s *Service) RequestRelocation(names []string) { s.relocations.Offer(names) }

// runRelocations applies the collector's relocations to the node's ranges until ctx ends.
func (s *Service) runRelocations(ctx context.Context) {
	for s.Scheduler.Wait(ctx, s.relocations.IsFull) {
		names := s.relocations.Take()
		s.runMaintenance(ctx, func(*cluster.Journal) (work flush.Maintenance, err error) {
			work.Relocation, err = s.Trees.PlanRelocation(ctx, names)
			return work, err
		})
	}
}
