package coordinator

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/buildinfo"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const keyCompactionInterval = 5 * time.Second

// configStore is the part of configstore.Store that the reconciliation loops use.
type configStore interface {
	Snapshot() *cluster.State
	Watch() (*cluster.State, <-chan struct{})
	WaitUntil(context.Context, func(*cluster.State) bool) (*cluster.State, error)
	Follow(context.Context, func(*cluster.State))
	Update(context.Context, cluster.Decision) (*cluster.State, error)
	Commit(context.Context, *cluster.State, []cluster.Step) error
	WaitForQuorum(context.Context) error
	ProbeCommit(context.Context) error
}

// Controller is the running reconciliation loops of one generation.
type Controller struct {
	store    *configstore.Store
	detector *detector
	isLeader atomic.Bool
	// isCutOff is set if the monitor's last round has missed nodes or replicas that another coordinator might reach.
	isCutOff atomic.Bool
}

// startController starts tasks that end with ctx.
func startController(ctx context.Context, dependencies Dependencies, store *configstore.Store, config Config) *Controller {
	scheduler, network := dependencies.Scheduler, dependencies.Network
	proposals := newEndProposals(scheduler)
	groups := group.Client{Scheduler: scheduler, Network: network}
	sealer := &sealer{
		scheduler: scheduler, store: store, groups: groups, proposals: proposals, onDirectSeal: dependencies.OnDirectSeal,
		majority: &majorityProbe{scheduler: scheduler, store: store, reachVoters: dependencies.ReachVoters},
	}
	detector := newDetector(scheduler, network, store, sealer)
	controller := &Controller{store: store, detector: detector}
	measurements := &measurements{detector: detector, ignoresLoad: config.IgnoreLoad}
	reassigner := &reassigner{scheduler: scheduler, store: store, proposals: proposals, getPlanner: measurements.getPlanner}
	balancer := &balancer{
		scheduler:           scheduler,
		network:             network,
		store:               store,
		getPlanner:          measurements.getPlanner,
		countHealthyMembers: detector.countHealthyMembers,
		rebalancer: &rebalancer{
			scheduler: scheduler, network: network, store: store, detector: detector, getPlanner: measurements.getPlanner,
		},
	}
	monitor := &monitor{
		scheduler:    scheduler,
		network:      network,
		store:        store,
		detector:     detector,
		measurements: measurements,
		balancer:     balancer,
		isLeader:     controller.IsLeader,
		setCutOff:    controller.isCutOff.Store,
	}
	recorder := &eventRecorder{scheduler: scheduler, store: store, observed: store.Snapshot()}
	scheduler.Go(func() { detector.run(ctx) })
	scheduler.Go(func() { sealer.run(ctx) })
	scheduler.Go(func() { reassigner.run(ctx) })
	scheduler.Go(func() { monitor.run(ctx) })
	scheduler.Go(func() { balancer.runDrains(ctx, controller.IsLeader) })
	scheduler.Go(func() { recorder.run(ctx) })
	scheduler.Go(func() { controller.runElection(ctx, scheduler, config) })
	return controller
}

func (c *Controller) runElection(ctx context.Context, scheduler task.Scheduler, config Config) {
	candidate := &pb.CandidateRecord{Address: config.Address, Location: string(config.Location), Program: buildinfo.Describe()}
	c.store.Lead(ctx, configstore.ControllerElection, candidate, func(ctx context.Context) {
		ctx, resign := context.WithCancel(ctx)
		defer resign()
		scheduler.Go(func() {
			c.waitUntilCutOff(ctx, scheduler)
			resign()
		})
		c.isLeader.Store(true)
		defer c.isLeader.Store(false)
		scheduler.Repeat(ctx, keyCompactionInterval, func() {
			err := c.store.CompactRangeKeys(ctx)
			if err != nil && ctx.Err() == nil {
				slog.Warn("cannot remove superseded keys from the config store", "error", err)
			}
		})
	})
}

// GetConfigStore returns the controller's loaded Store.
func (c *Controller) GetConfigStore() *configstore.Store { return c.store }

// IsLeader reports whether this is the controller that rebalances and drains.
func (c *Controller) IsLeader() bool { return c.isLeader.Load() }

// CountHealthyMembers counts the members of a journal group that report to this controller and are not rebuilding.
func (c *Controller) CountHealthyMembers(state *cluster.State, group string) int {
	return c.detector.countHealthyMembers(state, group)
}
