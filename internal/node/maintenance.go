package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/checkpoint"
	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/gc"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/node/writebuffer"
	"github.com/phasordb/phasordb/internal/peer"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/task"
)

const (
	minMaintenanceInterval = 100 * time.Millisecond
	maxCollectionInterval  = 10 * time.Second
	// minExpiriesPerRetention bounds the expired points of a retention that is near the flush interval.
	minExpiriesPerRetention = 4
)

// maintenance is work on trees apart from writes. The zero value is none.
type maintenance struct {
	tree.Maintenance
	// settings are those from which ExpireBefore was computed.
	settings cluster.Settings
}

// runGarbageCollector runs the cluster's garbage collector once this node has the
// oldest open journal, which it then has until the incarnation ends.
func (inc *incarnation) runGarbageCollector() {
	if _, err := inc.Config.WaitUntil(inc.ctx, func(state *cluster.State) bool { return state.IsOldestOpen(inc.journal.ID) }); err != nil {
		return
	}
	if inc.waitUntilStoreIsConfirmed(inc.ctx) != nil {
		return
	}
	saveCheckpoint := checkpoint.NewSaver(task.System, inc.config.Objects)
	config := gc.Config{CompactionDelay: inc.config.FlushInterval, BeforeDelete: saveCheckpoint,
		Interval: max(min(inc.config.FlushInterval, maxCollectionInterval), minMaintenanceInterval)}
	config.AfterCycle = inc.diagnostics.garbageCollection.recordResult
	defer config.AfterCycle(nil) // Another node takes the collection over.
	go inc.runCheckpoints(config.Interval, saveCheckpoint)
	go gc.CollectLeftovers(inc.ctx, inc.config.Objects)
	collector := gc.New(config, gc.RemoteCluster{Store: inc.Config, Dialer: inc.Dialer}, inc.config.Objects)
	defer collector.Close()
	collector.Run(inc.ctx)
}

// runCheckpoints saves the state within interval of each change. It does not depend on the
// collector, which can be suspended: without its checkpoint, a flush is lost with the config store.
func (inc *incarnation) runCheckpoints(interval time.Duration, save func(context.Context, *cluster.State) error) {
	var saved *cluster.State
	clock.Repeat(inc.ctx, interval, func() {
		state := inc.Config.Snapshot()
		if state == saved {
			return
		}
		err := save(inc.ctx, state)
		if err == nil {
			saved = state
		} else if inc.ctx.Err() == nil {
			slog.Warn("cannot save a checkpoint; retrying", "error", err)
		}
	})
}

// runRelocations applies the collector's relocations to the node's ranges until ctx ends.
func (n *node) runRelocations(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case names := <-n.relocations:
			n.runMaintenance(ctx, func(inc *incarnation) error {
				relocation, err := n.trees.PlanRelocation(ctx, names)
				if err != nil {
					return err
				}
				return inc.flusher.maintainTrees(maintenance{Maintenance: tree.Maintenance{Relocation: relocation}})
			})
		}
	}
}

// runRetention deletes the expired points of the node's ranges, idle ones
// included, periodically and after each change of the settings, until ctx ends.
func (n *node) runRetention(ctx context.Context) {
	startTime := time.Now()
	for ctx.Err() == nil {
		settings, interval := n.Config.Snapshot().Settings, n.config.FlushInterval
		if settings.Retention > 0 {
			interval = min(interval, settings.Retention/minExpiriesPerRetention)
			n.runMaintenance(ctx, func(inc *incarnation) error {
				clocks, err := (group.Client{Scheduler: task.System, Network: peer.NewNetwork(n.Dialer)}).ReadClocks(ctx, n.Config.Snapshot(), inc.journal.Group)
				if err != nil {
					return err
				}
				// The monotonic clock keeps a forward step of all wall clocks from deleting points.
				clocks = append(clocks, time.Now().UnixNano(), startTime.Add(time.Since(startTime)).UnixNano())
				cutoff := cluster.ComputeExpiryCutoff(settings.Retention, clocks)
				return inc.flusher.maintainTrees(maintenance{tree.Maintenance{ExpireBefore: &cutoff}, settings})
			})
		}
		waitContext, cancel := context.WithTimeout(ctx, max(interval, minMaintenanceInterval))
		_, _ = n.Config.WaitUntil(waitContext, func(state *cluster.State) bool { return state.Settings != settings })
		cancel()
	}
}

// runMaintenance calls maintain if the node has an open journal, and logs its failure.
func (n *node) runMaintenance(ctx context.Context, maintain func(*incarnation) error) {
	if inc, err := n.getIncarnation(); err == nil {
		if err := maintain(inc); err != nil && ctx.Err() == nil {
			slog.Warn("tree maintenance failed and will be retried", "error", err)
		}
	}
}

// maintainTrees commits new roots at unchanged positions. A failure does not
// count against the node's health: damage in old data must not get it sealed.
func (f *flusher) maintainTrees(work maintenance) error {
	f.flushMutex.Lock()
	defer f.flushMutex.Unlock()
	var updates []writebuffer.Update
	for _, record := range f.Config.Snapshot().Ranges {
		isAffected := work.ExpireBefore != nil || work.Relocation.AffectsRange(record.Index)
		if isAffected && record.Owner == f.journal.ID && len(record.Pending) == 0 && len(record.Root) > 0 {
			updates = append(updates, writebuffer.Update{Base: record, Sequence: record.Flushed.Sequence})
		}
	}
	damage, err := f.flushTrees(updates, work)
	if err == nil && damage != nil {
		return damage
	}
	return err
}

// dropDamage commits a root without the damaged data of a range, at an unchanged
// position, so that its replay and its flushes can proceed.
func (f *flusher) dropDamage(index uint32) error {
	f.flushMutex.Lock()
	defer f.flushMutex.Unlock()
	ranges := f.Config.Snapshot().Ranges
	if int(index) >= len(ranges) || ranges[index].Owner != f.journal.ID {
		return writebuffer.NewNotServedError(index)
	}
	slog.Warn("dropping the damaged data of a range", "range", index)
	update := writebuffer.Update{Base: ranges[index], Sequence: ranges[index].Flushed.Sequence}
	damage, err := f.flushTrees([]writebuffer.Update{update}, maintenance{Maintenance: tree.Maintenance{DropsDamage: true}})
	if damage != nil {
		return damage
	}
	return err
}
