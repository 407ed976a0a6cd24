// Package coordinator is the coordinator role: a member of the embedded config
// store, and the controller that seals failed nodes and places ranges.
//
// The controller is a set of reconciliation loops made of idempotent,
// conditional steps. Every coordinator runs the takeover loops at once, so a
// takeover never waits for an election among them.
package coordinator

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/etcdmember"
	"github.com/phasordb/phasordb/internal/placement"
	"github.com/phasordb/phasordb/internal/server"
)

// Config describes a coordinator.
type Config struct {
	// Etcd is nil if the config store is external.
	Etcd *etcdmember.Config
	// RangeCount applies when the cluster is created.
	RangeCount int
	// IgnoreLoad places ranges by count. It is off because hot ranges then stay
	// together. Turn it on so that a backfill of more than a minute moves no
	// ranges (journal/benchmark-design.md).
	IgnoreLoad bool
}

type controller struct {
	*server.Environment
	detector    *detector
	ignoresLoad bool
	// planner holds the latest measurements of the nodes.
	planner  atomic.Pointer[placement.Planner]
	isLeader atomic.Bool
}

// Run runs a coordinator until ctx ends or its etcd member fails.
func Run(ctx context.Context, env *server.Environment, config Config) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if config.Etcd != nil {
		stopEtcd, err := etcdmember.Start(ctx, *config.Etcd, env.Policy, stop)
		if err != nil {
			return err
		}
		defer stopEtcd()
	}
	if env.Config.CreateCluster(ctx, config.RangeCount) != nil || env.Config.Load(ctx) != nil {
		return context.Cause(ctx)
	}
	if actual := len(env.Config.Snapshot().Ranges); actual != config.RangeCount {
		slog.Info("the cluster keeps the range count of its creation", "ranges", actual)
	}
	c := &controller{Environment: env, detector: newDetector(env), ignoresLoad: config.IgnoreLoad}
	c.planner.Store(&placement.Planner{})
	go c.detector.run(ctx)
	go c.runSeals(ctx)
	go c.runReassignment(ctx)
	go c.runMonitor(ctx)
	go env.Config.Lead(ctx, "controller", func(ctx context.Context) {
		c.isLeader.Store(true)
		defer c.isLeader.Store(false)
		<-ctx.Done()
	})
	env.SetReady()
	<-ctx.Done()
	return context.Cause(ctx)
}
