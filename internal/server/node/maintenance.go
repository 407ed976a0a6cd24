package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/server/node/flush"
	"github.com/phasordb/phasordb/internal/server/node/storegate"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const (
	minMaintenanceInterval = 100 * time.Millisecond
	maxCollectionInterval  = 10 * time.Second
	// minExpiriesPerRetention bounds the expired points of a retention that is near the flush interval.
	minExpiriesPerRetention = 4
	// maxSilentExpiryLag is the lag of the expiry clock above which the status reports a problem.
	maxSilentExpiryLag = 24 * time.Hour
)

// runGarbageCollector runs the cluster's garbage collector once journal is
// the oldest open one, which it then is until its seal ends ctx.
func (n *Node) runGarbageCollector(ctx context.Context, journal cluster.JournalID, gate *storegate.Gate) {
	_, err := n.configStore.WaitUntil(ctx, func(state *cluster.State) bool { return state.IsOldestOpen(journal) })
	if err != nil {
		return
	}
	if err := gate.WaitUntilConfirmed(ctx); err != nil {
		return
	}
	config := gc.Config{
		Interval:        max(min(n.config.FlushInterval, maxCollectionInterval), minMaintenanceInterval),
		CompactionDelay: n.config.FlushInterval,
		BeforeDelete:    n.rootSaver.chain.Save,
		AfterCycle:      n.diagnostics.RecordCollection,
	}
	defer config.AfterCycle(nil) // Another node takes the collection over.
	n.scheduler.Go(func() { n.runCheckpoints(ctx, config.Interval) })
	n.scheduler.Go(func() { n.runRegistryCopy(ctx, config.Interval) })
	n.scheduler.Go(func() { gc.CollectOrphans(ctx, n.scheduler, n.objects) })
	collector := gc.New(gc.Dependencies{
		Scheduler: n.scheduler, Objects: n.objects, Trees: n.newTreeStore(n.objects, gc.CacheBytes),
		Cluster: gc.RemoteCluster{StateReader: markedStateReader{n.configStore}, Scheduler: n.scheduler, Network: n.network},
	}, config)
	defer collector.Close()
	n.scheduler.Go(func() { n.reclaimSnapshots(ctx, journal, config.Interval, collector.ReadSavedState) })
	collector.Run(ctx)
}

// runCheckpoints saves the state within interval of each change, such as a flush whose node has stopped before its checkpoint.
// It does not depend on the collector, which can be suspended.
func (n *Node) runCheckpoints(ctx context.Context, interval time.Duration) {
	defer n.diagnostics.RecordCheckpoint(nil) // Another node takes this task over.
	n.scheduler.Repeat(ctx, interval, func() {
		state, err := configstore.CompleteState(ctx, n.configStore.Snapshot(), n.configStore.ReadState)
		if err == nil {
			err = n.rootSaver.saveRevision(ctx, state.GetLastChangeRevision())
		}
		n.diagnostics.RecordCheckpoint(err)
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot save a checkpoint; retrying", "error", err)
		}
	})
}

// runRelocations applies the collector's relocations to the node's ranges until ctx ends.
func (n *Node) runRelocations(ctx context.Context) {
	for n.scheduler.Wait(ctx, n.relocations.isFull) {
		names := n.relocations.take()
		n.runMaintenance(ctx, func(*cluster.Journal) (work flush.Maintenance, err error) {
			work.Relocation, err = n.trees.PlanRelocation(ctx, names)
			return work, err
		})
	}
}

// runRetention deletes the expired points and undo records of the node's ranges, idle ones
// included, periodically and after each change of the settings, until ctx ends.
func (n *Node) runRetention(ctx context.Context) {
	startTime := n.scheduler.Now()
	for ctx.Err() == nil {
		state := n.configStore.Snapshot()
		settings, interval := state.Settings, n.config.FlushInterval
		n.applyDeferred(ctx)
		n.expireUndoRecords(ctx, state, startTime)
		if settings.Retention > 0 {
			interval = min(interval, settings.Retention/minExpiriesPerRetention)
			n.expirePoints(ctx, settings, startTime)
		}
		waitContext, cancel := n.scheduler.WithTimeout(ctx, max(interval, minMaintenanceInterval))
		_, _ = n.configStore.WaitUntil(waitContext, func(state *cluster.State) bool { return state.Settings != settings })
		cancel()
	}
}

// applyDeferred completes the repair of a range that receives no further writes.
func (n *Node) applyDeferred(ctx context.Context) {
	inc, err := n.getIncarnation()
	if err != nil {
		return
	}
	if err := inc.flusher.ApplyDeferred(inc.ctx); err != nil && ctx.Err() == nil {
		slog.Warn("cannot apply the deferred writes of a damaged range; retrying", "error", err)
	}
}

func (n *Node) expirePoints(ctx context.Context, settings cluster.Settings, startTime time.Time) {
	n.runMaintenance(ctx, func(journal *cluster.Journal) (flush.Maintenance, error) {
		cutoff, err := n.computeCutoff(ctx, journal, settings.Retention, startTime, true)
		return flush.Maintenance{Maintenance: tree.Maintenance{ExpireBefore: &cutoff}, Settings: settings}, err
	})
}

func (n *Node) expireUndoRecords(ctx context.Context, state *cluster.State, startTime time.Time) {
	// An undo that has begun must keep its records, or it would restore only a part.
	if !n.undoMutex.TryLock() {
		return
	}
	defer n.undoMutex.Unlock()
	n.runMaintenance(ctx, func(journal *cluster.Journal) (work flush.Maintenance, err error) {
		ownCutoff := n.scheduler.Now().Add(-state.GetUndoPeriod()).UnixNano()
		isDue := func(r *cluster.Range) bool {
			return r.Owner == journal.ID && tree.HasDeletionsBefore(r.Root, ownCutoff)
		}
		if !slices.ContainsFunc(state.Ranges, isDue) {
			return work, nil
		}
		// Once the node has run for a whole period, each deletion from before its start has expired on any clock.
		usesExpiryClock := n.scheduler.Since(startTime) < state.GetUndoPeriod()
		cutoff, err := n.computeCutoff(ctx, journal, state.GetUndoPeriod(), startTime, usesExpiryClock)
		if err != nil {
			return work, err
		}
		return n.planUndoExpiry(ctx, journal.ID, state.Settings, cutoff)
	})
}

// planUndoExpiry returns the work that makes the deletions before cutoff permanent. It delays no flush while it reads their trees.
func (n *Node) planUndoExpiry(ctx context.Context, journal cluster.JournalID, settings cluster.Settings, cutoff int64) (flush.Maintenance, error) {
	work := tree.Maintenance{ForgetDeletionsBefore: cutoff, UndoExpiry: tree.NewUndoExpiry()}
	for _, record := range n.configStore.Snapshot().Ranges {
		if record.Owner != journal || !tree.HasDeletionsBefore(record.Root, cutoff) {
			continue
		}
		hold := n.pins.NewHold(journal)
		err := n.trees.PlanUndoExpiry(ctx, work.UndoExpiry, hold.PinRange(record.Index).Ranges[record.Index].Root, cutoff)
		if hold.Release(); err != nil && ctx.Err() == nil { // One unreadable range must not keep the records of the others.
			slog.Warn("cannot list the objects of expired deletions", "range", record.Index, "error", err)
		}
	}
	return flush.Maintenance{Maintenance: work, Settings: settings}, ctx.Err()
}

// computeCutoff returns the time before which data has exceeded maxAge, on the clocks of
// the node and of its journal group, and with usesExpiryClock on the expiry clock too.
func (n *Node) computeCutoff(ctx context.Context, journal *cluster.Journal, maxAge time.Duration, startTime time.Time, usesExpiryClock bool) (int64, error) {
	wallTime, err := n.readWallTime(ctx, journal)
	expiryTime := wallTime
	if err == nil && usesExpiryClock {
		expiryTime, err = n.readExpiryTime(ctx, wallTime, false)
	}
	if err != nil {
		return 0, err
	}
	// The monotonic clock keeps a forward step of all wall clocks from deleting points.
	monotonicNow := startTime.Add(n.scheduler.Since(startTime))
	return cluster.ComputeExpiryCutoff(maxAge, []int64{wallTime, expiryTime, monotonicNow.UnixNano()}), nil
}

// readWallTime returns the earliest wall clock of the node and of a majority of its journal group.
func (n *Node) readWallTime(ctx context.Context, journal *cluster.Journal) (int64, error) {
	clocks, err := n.groups.ReadClocks(ctx, n.configStore.Snapshot(), journal.Group)
	return slices.Min(append(clocks, n.scheduler.Now().UnixNano())), err
}

// readExpiryTime is expiryClock.readTime.
func (n *Node) readExpiryTime(ctx context.Context, wallTime int64, isConfirmed bool) (int64, error) {
	if _, err := n.waitUntilWritable(ctx); err != nil {
		return 0, err
	}
	expiryTime, err := n.expiryClock.readTime(ctx, wallTime, isConfirmed)
	if err == nil {
		hasRetention := n.configStore.Snapshot().Settings.Retention > 0
		n.diagnostics.RecordExpiryClock(hasRetention && time.Duration(wallTime-expiryTime) > maxSilentExpiryLag)
	}
	return expiryTime, err
}

// updateExpiryClock returns the time by which the expiry clock is behind the wall clocks.
func (n *Node) updateExpiryClock(ctx context.Context, journal *cluster.Journal, isConfirmed bool) (time.Duration, error) {
	wallTime, err := n.readWallTime(ctx, journal)
	if err != nil {
		return 0, err
	}
	expiryTime, err := n.readExpiryTime(ctx, wallTime, isConfirmed)
	return time.Duration(wallTime - expiryTime), err
}

// confirmTime advances the expiry clock to the wall clocks, on which an operator has chosen the retention.
func (n *Node) confirmTime(ctx context.Context) error {
	inc, err := n.getIncarnation()
	if err == nil {
		_, err = n.updateExpiryClock(ctx, inc.journal, true)
	}
	if err != nil {
		return series.Errorf(series.CodeUnavailable, "the retention is set, but the expiry clock is not: %v", err)
	}
	return nil
}

// runExpiryClock keeps the stored time of the expiry clock current until inc ends.
func (n *Node) runExpiryClock(inc *incarnation) {
	updateClock := func() {
		lag, err := n.updateExpiryClock(inc.ctx, inc.journal, false)
		if err != nil && inc.ctx.Err() == nil {
			slog.Warn("cannot update the expiry clock; retrying", "error", err)
		} else if err == nil && lag > maxSilentExpiryLag && n.configStore.Snapshot().Settings.Retention > 0 {
			slog.Warn("points expire late, because the servers were stopped, their clocks have jumped or the expiry clock is damaged; "+
				"if the clocks are right, set the retention again", "lag", lag)
		}
	}
	updateClock()
	n.scheduler.Repeat(inc.ctx, expiryClockInterval, updateClock)
}

// runMaintenance does the work that plan returns, if the node has an open journal, and logs a failure.
func (n *Node) runMaintenance(ctx context.Context, plan func(*cluster.Journal) (flush.Maintenance, error)) {
	inc, err := n.getIncarnation()
	if err != nil {
		return
	}
	work, err := plan(inc.journal)
	if err == nil {
		err = inc.flusher.MaintainTrees(inc.ctx, work)
	}
	if err != nil && ctx.Err() == nil {
		slog.Warn("tree maintenance failed and will be retried", "error", err)
	}
}
