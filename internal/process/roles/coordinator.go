package roles

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/clusterstatus"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/process/etcdmember"
	"github.com/phasordb/phasordb/internal/process/server"
	"github.com/phasordb/phasordb/internal/server/coordinator"
)

const coordinatorRegistrationInterval = 10 * time.Second

// CoordinatorConfig describes a coordinator process.
type CoordinatorConfig struct {
	Coordinator coordinator.Config
	// Etcd describes the embedded member. It is nil if the config store is external.
	Etcd *etcdmember.Config
	// FinalizationDelay is clusterstatus.AutomaticFinalization.Delay.
	FinalizationDelay time.Duration
}

// RunCoordinator runs a coordinator until ctx ends or its etcd member fails.
func RunCoordinator(ctx context.Context, env *server.Environment, config CoordinatorConfig) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	config.Coordinator.Address = env.Address
	config.Coordinator.Location = env.Location
	takeovers := &takeoverTimer{startTimes: map[cluster.JournalID]time.Time{}}
	var reachVoters atomic.Pointer[func(context.Context) bool]
	component := coordinator.New(coordinator.Dependencies{
		Scheduler:       task.System,
		Network:         peer.NewNetwork(env.Dialer),
		OpenConfigStore: env.Config.Redial,
		OnLoad: func(ctx context.Context, store *configstore.Store) {
			forwardAuditLog(env, store)
			env.ServeStatusOf(store)
			defer env.ServeStatusOf(env.Config)
			env.SetReady()
			go clusterstatus.WatchServers(ctx, newStatusDependencies(env.Dialer, store), store.RecordServerEvents)
			go finalizeAutomatically(ctx, env, store, config.FinalizationDelay)
			takeovers.measureTakeovers(ctx, store)
		},
		OnDirectSeal: takeovers.recordStart,
		ReachVoters: func(ctx context.Context) bool {
			reach := reachVoters.Load()
			return reach != nil && (*reach)(ctx)
		},
	}, config.Coordinator)
	env.ExportMetrics(func(samples server.Samples) {
		collectCoordinatorMetrics(ctx, samples, component.GetController(), env.Dialer)
	})
	if config.Etcd != nil {
		config.Etcd.OnLeaderChange = component.RetryConfigStoreRequests
		config.Etcd.OnStart = func(reach func(context.Context) bool) { reachVoters.Store(&reach) }
		stopEtcd, err := etcdmember.StartSupervised(ctx, *config.Etcd, etcdmember.Identity{Address: env.Address, Location: env.Location}, env.Policy, stop)
		if err != nil {
			return err
		}
		defer stopEtcd()
	} else {
		// The status finds a coordinator with an embedded member through that member.
		registration := configstore.Registration{Role: configstore.RoleCoordinator, Name: env.Address, Address: env.Address}
		stopRegistration := env.StartRegistration(ctx, registration, renewCoordinatorRegistration)
		defer stopRegistration()
	}
	return component.Run(ctx)
}

func finalizeAutomatically(ctx context.Context, env *server.Environment, store *configstore.Store, delay time.Duration) {
	clusterstatus.AutomaticFinalization{
		Scheduler: task.System, Delay: delay, GetState: store.Snapshot, FinalizeUnlessHeld: store.FinalizeUnlessHeld,
		FindBlockers: func(ctx context.Context) clusterstatus.FinalizationBlockers {
			return clusterstatus.FindFinalizationBlockers(ctx, newStatusDependencies(env.Dialer, store), cluster.NewestFormatVersion)
		},
	}.Run(ctx)
}

// renewCoordinatorRegistration repeats the registration, because an operator may have
// deregistered the coordinator while it was cut off.
func renewCoordinatorRegistration(ctx context.Context, store *configstore.Store, registration configstore.Registration) {
	for ctx.Err() == nil {
		_ = store.Register(ctx, registration) // It fails only when ctx ends.
		task.System.Sleep(ctx, coordinatorRegistrationInterval)
	}
}

func newStatusDependencies(dialer *transport.Dialer, store *configstore.Store) clusterstatus.Dependencies {
	return clusterstatus.Dependencies{Scheduler: task.System, Network: peer.NewNetwork(dialer), ConfigStore: store, CheckHealth: dialer.CheckHealth}
}
