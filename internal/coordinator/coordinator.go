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
	"time"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/configstore"
	"github.com/phasordb/phasordb/internal/etcdmember"
	"github.com/phasordb/phasordb/internal/placement"
	"github.com/phasordb/phasordb/internal/server"
)

const registrationInterval = 10 * time.Second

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
	var current atomic.Pointer[controller]
	env.ExportMetrics(func(samples server.Samples) { collectMetrics(ctx, current.Load(), samples) })
	if config.Etcd != nil {
		config.Etcd.OnLeaderChange = func() {
			if c := current.Load(); c != nil {
				c.Config.RetryRequests()
			}
		}
		stopEtcd, err := etcdmember.Start(ctx, *config.Etcd, env.Policy, stop)
		if err != nil {
			return err
		}
		defer stopEtcd()
	} else {
		// The status finds a coordinator with an embedded member through that member.
		registration := configstore.Registration{Role: configstore.RoleCoordinator, Name: env.Address, Address: env.Address}
		stopRegistration := env.StartRegistration(ctx, registration, renewRegistration)
		defer stopRegistration()
	}
	for ctx.Err() == nil {
		if err := runController(ctx, env, config, &current); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// renewRegistration repeats the registration, because an operator may have
// deregistered the coordinator while it was cut off.
func renewRegistration(ctx context.Context, store *configstore.Store, registration configstore.Registration) {
	for ctx.Err() == nil {
		_ = store.Register(ctx, registration) // It fails only when ctx ends.
		clock.Sleep(ctx, registrationInterval)
	}
}

// runController returns when ctx ends or a restore replaces the state. It has its
// own connection, because the process must outlive that to keep its member running.
func runController(ctx context.Context, parent *server.Environment, config Config, current *atomic.Pointer[controller]) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	store, err := parent.Config.Redial()
	if err != nil {
		return err
	}
	defer store.Close()
	store.MinimizeLag()
	if store.CreateCluster(ctx, config.RangeCount) != nil || store.Load(ctx) != nil {
		return nil // They fail only when ctx ends.
	}
	if actual := len(store.Snapshot().Ranges); actual != config.RangeCount {
		slog.Info("the cluster keeps the range count of its creation", "ranges", actual)
	}
	env := &server.Environment{Dialer: parent.Dialer, Config: store}
	c := &controller{Environment: env, detector: newDetector(env), ignoresLoad: config.IgnoreLoad}
	c.planner.Store(&placement.Planner{})
	current.Store(c)
	defer current.Store(nil)
	go c.measureTakeovers(ctx)
	go c.detector.run(ctx)
	go c.runSeals(ctx)
	go c.runReassignment(ctx)
	go c.runMonitor(ctx)
	go env.Config.Lead(ctx, configstore.ControllerElection, func(ctx context.Context) {
		c.isLeader.Store(true)
		defer c.isLeader.Store(false)
		<-ctx.Done()
	})
	parent.SetReady()
	select {
	case <-ctx.Done():
	case <-store.Replaced():
		slog.Warn("restarting the controller", "reason", configstore.ErrReplaced)
	}
	return nil
}
