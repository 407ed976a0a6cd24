package coordinator

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/placement"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	monitorInterval = 500 * time.Millisecond
	// The other coordinators need the measurements only to choose survivors.
	followerPollTicks = 6
	statusTimeout     = time.Second
	// Rebalancing waits until no node has joined for this long, so that nodes
	// which start together get their ranges in one move.
	joinSettleTime = time.Second
)

// nodeStatuses has no entry for a node that did not respond.
type nodeStatuses = map[cluster.JournalID]*pb.NodeStatus

// monitor measures the nodes. On the leader, it passes each measurement to the balancer.
type monitor struct {
	scheduler    task.Scheduler
	network      peer.Network
	store        configStore
	measurements *measurements
	balancer     *balancer
	isLeader     func() bool

	health placement.HealthMonitor
	joins  joinTracker
}

func (m *monitor) run(ctx context.Context) {
	tickCount := 0
	m.scheduler.Repeat(ctx, monitorInterval, func() {
		tickCount++
		if m.isLeader() || tickCount%followerPollTicks == 0 {
			m.runRound(ctx)
		}
	})
}

func (m *monitor) runRound(ctx context.Context) {
	state := m.store.Snapshot()
	statuses := m.pollNodes(ctx, state)
	if !m.isLeader() {
		// Only the leader's lease shows that the config store works, and so that a blocked node is at fault.
		for _, status := range statuses {
			status.ConfigStoreBlocked = false
		}
	}
	now := m.scheduler.Now()
	diagnosis := m.health.Observe(now, state, statuses)
	m.measurements.recordStatuses(len(state.Ranges), statuses, diagnosis.Unhealthy)
	m.joins.observeState(now, state)
	if m.isLeader() {
		mayRebalance := now.Sub(m.joins.lastJoinTime) >= joinSettleTime
		m.balancer.reconcilePlacement(ctx, diagnosis, statuses, mayRebalance)
	}
}

func (m *monitor) pollNodes(ctx context.Context, state *cluster.State) nodeStatuses {
	ctx, cancel := m.scheduler.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return peer.PollNodes(ctx, m.scheduler, m.network, state)
}
