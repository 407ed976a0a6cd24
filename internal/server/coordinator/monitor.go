package coordinator

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/failure"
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
	// The status reports a node that has been excluded for minReportedExclusion.
	minReportedExclusion = 10 * time.Second
)

// nodeStatuses has no entry for a node that did not respond.
type nodeStatuses = map[cluster.JournalID]*pb.NodeStatus

// monitor measures the nodes. On the leader, it passes each measurement to the balancer.
type monitor struct {
	scheduler    task.Scheduler
	network      peer.Network
	store        configStore
	detector     *detector
	measurements *measurements
	balancer     *balancer
	isLeader     func() bool
	setCutOff    func(bool)

	health placement.HealthMonitor
	joins  joinTracker
	// excludedSince has the nodes that are excluded without a quarantine, and own no range.
	excludedSince map[cluster.JournalID]time.Time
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
	m.setCutOff(detectCutOff(state, statuses, m.detector.listUnreachableGroups(state)) || m.missesReachableNode(state, statuses))
	if !m.isLeader() {
		// Only the leader's lease shows that the config store works, and so that a blocked node is at fault.
		for _, status := range statuses {
			status.ConfigStoreBlocked = false
		}
	}
	now := m.scheduler.Now()
	diagnosis := m.health.Observe(now, state, statuses)
	overloads := m.measurements.recordStatuses(now, state, statuses, diagnosis.Unhealthy, m.isLeader())
	m.detector.inspect(func(detector *failure.Detector) { detector.SetUnusable(diagnosis.Unusable) })
	m.joins.observeState(now, state)
	if m.isLeader() {
		for _, overload := range overloads {
			m.scheduler.Go(func() { m.balancer.shedLoad(ctx, overload, statuses) })
		}
		m.sealSuspects(ctx, diagnosis.Failed, statuses)
		m.sealBlocking(ctx, diagnosis.Blocking)
		m.updateQuarantines(ctx)
		mayRebalance := now.Sub(m.joins.lastJoinTime) >= joinSettleTime
		m.balancer.reconcilePlacement(ctx, diagnosis, statuses, mayRebalance)
	}
}

// sealSuspects omits a node that other nodes reach, if only this coordinator does not.
func (m *monitor) sealSuspects(ctx context.Context, reasons map[cluster.JournalID]string, statuses nodeStatuses) {
	m.detector.inspect(func(detector *failure.Detector) {
		maps.DeleteFunc(reasons, func(id cluster.JournalID, _ string) bool { return statuses[id] == nil && detector.ReachesPeers(id) })
	})
	m.detector.sealFailed(ctx, reasons)
}

// sealBlocking quarantines no node, because a fault of its journal group or of one link is enough to make it block.
func (m *monitor) sealBlocking(ctx context.Context, blocking []cluster.JournalID) {
	if len(blocking) == 0 {
		return
	}
	slog.Warn("sealing the journals that keep all nodes from confirming the object store", "journals", blocking)
	ctx, cancel := m.scheduler.WithTimeout(ctx, actionTimeout)
	defer cancel()
	_, _ = m.store.Update(ctx, cluster.BeginSeal(blocking...)) // The next round repeats an update that fails.
}

// updateQuarantines prolongs those whose nodes fail their trials, and deletes those that have decayed.
func (m *monitor) updateQuarantines(ctx context.Context) {
	ctx, cancel := m.scheduler.WithTimeout(ctx, actionTimeout)
	defer cancel()
	var failingNodes map[string]bool
	m.detector.inspect(func(detector *failure.Detector) { failingNodes = detector.FindFailedTrials() })
	now := m.scheduler.Now()
	// The next round repeats an update that fails.
	_, _ = m.store.Update(ctx, cluster.ProlongQuarantines(now, func(quarantine *cluster.Quarantine) bool { return failingNodes[quarantine.Node] }))
	_, _ = m.store.Update(ctx, cluster.DeleteQuarantines(func(quarantine *cluster.Quarantine) bool { return quarantine.GetLevel(now) == 0 }))
}

func (m *monitor) pollNodes(ctx context.Context, state *cluster.State) nodeStatuses {
	ctx, cancel := m.scheduler.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if !m.isLeader() {
		m.excludedSince = nil
		return peer.PollNodes(ctx, m.scheduler, m.network, state)
	}
	roles := m.findRoles(state)
	return peer.PollJournalsWith(ctx, m.scheduler, m.network, state.ListOpenJournals(), func(id cluster.JournalID) *pb.GetNodeStatusRequest {
		return &pb.GetNodeStatusRequest{Role: new(roles[id])}
	})
}

// findRoles returns the reason for which each node receives no ranges, unless the state shows it.
func (m *monitor) findRoles(state *cluster.State) map[cluster.JournalID]pb.PlacementRole {
	now, planner := m.scheduler.Now(), m.measurements.getPlanner()
	quarantined := failure.FindQuarantined(now, state)
	roles, excludedSince := map[cluster.JournalID]pb.PlacementRole{}, map[cluster.JournalID]time.Time{}
	for id, journal := range state.Journals {
		if planner.Standbys[id] {
			roles[id] = pb.PlacementRole_PLACEMENT_ROLE_STANDBY
		} else if planner.RecoveringSites[journal.Location.GetSite()] {
			roles[id] = pb.PlacementRole_PLACEMENT_ROLE_RECOVERING
		} else if planner.OverloadedGroups[journal.Group] {
			roles[id] = pb.PlacementRole_PLACEMENT_ROLE_GROUP_OVERLOADED
		}
	}
	for id, isExcluded := range planner.Excluded {
		if isExcluded && !quarantined[id] && !state.OwnsRanges(id) {
			excludedSince[id] = cmp.Or(m.excludedSince[id], now)
			if now.Sub(excludedSince[id]) >= minReportedExclusion {
				roles[id] = pb.PlacementRole_PLACEMENT_ROLE_LATE
			}
		}
	}
	m.excludedSince = excludedSince
	return roles
}
