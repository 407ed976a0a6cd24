// Package coordinator seals the journals of failed nodes and places ranges.
//
// Its controller is a set of reconciliation loops made of idempotent,
// conditional steps. Every coordinator runs the takeover loops at once, so a
// takeover never waits for an election among them.
package coordinator

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// Dependencies connects a coordinator to its process.
type Dependencies struct {
	Scheduler task.Scheduler
	Network   peer.Network
	// OpenConfigStore returns a new Store. The coordinator needs one for each
	// generation, because it outlives a restore to keep its etcd member running.
	OpenConfigStore func() (*configstore.Store, error)
	// OnLoad, unless nil, runs as a task for each loaded Store. ctx ends before that is closed.
	OnLoad func(ctx context.Context, store *configstore.Store)
	// ReachVoters, unless nil, reports whether a majority of etcd's voters answers the embedded member.
	ReachVoters func(context.Context) bool
	// OnDirectSeal, unless nil, is called at the start of a seal that the state shows only once it has ended.
	OnDirectSeal func(cluster.JournalID)
}

// Config describes a coordinator.
type Config struct {
	// Address and Location describe the coordinator in the status.
	Address  string
	Location cluster.Location
	// RangeCount applies when the cluster is created.
	RangeCount int
	// IgnoreLoad places ranges by count. It is off because hot ranges then stay
	// together. Turn it on so that a backfill of more than a minute moves no
	// ranges (journal/decisions/benchmark-design.md).
	IgnoreLoad bool
}

// Coordinator runs one Controller for each generation of the cluster.
type Coordinator struct {
	dependencies Dependencies
	config       Config
	controller   atomic.Pointer[Controller]
}

// New returns a coordinator that is not yet running.
func New(dependencies Dependencies, config Config) *Coordinator {
	return &Coordinator{dependencies: dependencies, config: config}
}

// Run creates the cluster if it does not exist, and controls it until ctx ends.
func (c *Coordinator) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		store, err := c.dependencies.OpenConfigStore()
		if err != nil {
			return err
		}
		c.runGeneration(ctx, store)
		store.Close()
	}
	return context.Cause(ctx)
}

// runGeneration returns when ctx ends or a restore replaces the state.
func (c *Coordinator) runGeneration(ctx context.Context, store *configstore.Store) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	store.MinimizeLag()
	// These two calls fail only when ctx ends, or when a restore interrupts a migration.
	if err := store.CreateCluster(ctx, c.config.RangeCount); err != nil {
		return
	}
	if err := store.Load(ctx); err != nil {
		return
	}
	rangeCount := len(store.Snapshot().Ranges)
	if rangeCount != c.config.RangeCount {
		slog.Info("the cluster keeps the range count of its creation", "ranges", rangeCount)
	}
	scheduler := c.dependencies.Scheduler
	c.controller.Store(startController(ctx, c.dependencies, store, c.config))
	defer c.controller.Store(nil)
	if c.dependencies.OnLoad != nil {
		scheduler.Go(func() { c.dependencies.OnLoad(ctx, store) })
	}
	isReplaced := scheduler.Wait(ctx, store.Replaced())
	if isReplaced {
		slog.Warn("restarting the controller", "reason", configstore.ErrReplaced)
	}
}

// GetController returns nil while the coordinator waits for the config store.
func (c *Coordinator) GetController() *Controller { return c.controller.Load() }

// RetryConfigStoreRequests is configstore.Store.RetryRequests.
func (c *Coordinator) RetryConfigStoreRequests() {
	if controller := c.GetController(); controller != nil {
		controller.store.RetryRequests()
	}
}
