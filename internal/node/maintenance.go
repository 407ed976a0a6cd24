package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/checkpoint"
	"github.com/phasordb/phasordb/internal/gc"
	"github.com/phasordb/phasordb/internal/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

const (
	minMaintenanceInterval = 100 * time.Millisecond
	maxCollectionInterval  = 10 * time.Second
	// Points expire in steps of 1/expirySteps of the retention, and at most
	// maxExpiryStep, because each step rewrites the left edge of every tree.
	expirySteps   = 64
	maxExpiryStep = 24 * time.Hour
)

// runGarbageCollector runs the cluster's garbage collector whenever this node is elected to.
func (n *node) runGarbageCollector(ctx context.Context) {
	config := gc.Config{CompactionDelay: n.config.FlushInterval,
		Interval: max(min(n.config.FlushInterval, maxCollectionInterval), minMaintenanceInterval)}
	config.BeforeDelete = checkpoint.NewSaver(n.config.Objects)
	n.Config.Lead(ctx, "gc", func(ctx context.Context) {
		current := gc.New(config, gc.RemoteCluster{Store: n.Config, Dialer: n.Dialer}, n.config.Objects)
		defer current.Close()
		current.Run(ctx)
	})
}

// runMaintenance applies the retention and the collector's relocations to the
// node's ranges, idle ones included, until ctx ends.
func (n *node) runMaintenance(ctx context.Context) {
	var expiryTicks <-chan time.Time
	expiryStep := min(n.config.Retention/expirySteps, maxExpiryStep)
	if n.config.Retention > 0 {
		expiryTicks = time.Tick(max(min(expiryStep, n.config.FlushInterval), minMaintenanceInterval))
	}
	startTime := time.Now()
	for {
		var work tree.Maintenance
		var err error
		select {
		case <-ctx.Done():
			return
		case names := <-n.relocations:
			work.Relocation, err = n.trees.PlanRelocation(ctx, names)
		case <-expiryTicks:
			// The monotonic clock keeps a forward step of the wall clock from deleting points.
			now := time.Unix(0, min(time.Now().UnixNano(), startTime.Add(time.Since(startTime)).UnixNano()))
			work.ExpireBefore = new(now.Add(-n.config.Retention).Truncate(expiryStep).UnixNano())
		}
		if inc, incarnationErr := n.getIncarnation(); err == nil && incarnationErr == nil {
			err = inc.flusher.maintainTrees(work)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("tree maintenance failed and will be retried", "error", err)
		}
	}
}

// maintainTrees commits new roots at unchanged positions. A failure does not
// count against the node's health: damage in old data must not get it sealed.
func (f *flusher) maintainTrees(work tree.Maintenance) error {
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
