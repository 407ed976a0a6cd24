package failure

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
)

const (
	// maxReportGap is the longest time between two reports of a healthy replica.
	maxReportGap = protocol.HeartbeatInterval + 2*protocol.LivenessTickInterval
	// The age of reports falls by 1/clockDriftDivisor of the time, because the clock of a suspended machine loses time.
	clockDriftDivisor = 8
	// After an outage of any length, a node needs at most maxRecoveryAllowance to replace its connections and to send its window.
	maxRecoveryAllowance = 2 * protocol.ReplicaTimeout
	// A group is congested once the commits of its median owner have repeatedly waited for minCongestedLag. Its nodes get unequal shares of
	// its slowest replica, and a seal would wait for that too. So for congestionTime, the paths that include a commit get congestionAllowance.
	minCongestedLag     = 100 * time.Millisecond
	congestionTime      = 5 * time.Second
	congestionAllowance = 10 * time.Second
)

// group holds the measurements of what the nodes of one journal group share.
type group struct {
	nodes   []*node
	members []member
	// replicaLag is the time for which the fastest majority of the replicas has not synced, or not reported.
	replicaLag      time.Duration
	replicaLagPeaks peakWindow[time.Duration]
	// recoveryAllowance is the time that remains for the nodes to recover from a shared delay. It raises every tolerance.
	recoveryAllowance time.Duration
	// remainingCongestionTime is congestionTime, less the time since the group was last congested.
	remainingCongestionTime time.Duration
}

// member has the last report of one replica.
type member struct {
	id     cluster.ReplicaID
	report *pb.WatchWritersResponse
	// reportedAt is when report would have arrived, had its path been as fast as that of the earlier ones.
	reportedAt  time.Time
	isConnected bool
}

// applyReport returns the time for which the replica has not synced, or its measurements have been out of date.
// A slow link queues the reports, and a coordinator behind it would otherwise count each lag for longer than it lasted.
func (m *member) applyReport(now time.Time, report *pb.WatchWritersResponse) (lag time.Duration) {
	lag = max(now.Sub(m.reportedAt)-maxReportGap, time.Duration(report.GetSyncLag()))
	if report != nil && report != m.report {
		interval := time.Duration(report.Uptime - m.report.GetUptime())
		m.reportedAt = m.reportedAt.Add(interval + interval/clockDriftDivisor)
		if !m.isConnected || interval <= 0 || m.reportedAt.After(now) {
			m.reportedAt = now
		}
		m.report = report
	}
	m.isConnected = report != nil
	return lag
}

// setMembers keeps the reports unless the replicas have changed.
func (g *group) setMembers(now time.Time, replicas []*cluster.Replica) {
	if slices.EqualFunc(replicas, g.members, func(replica *cluster.Replica, m member) bool { return replica.ID == m.id }) {
		return
	}
	g.members = nil
	for _, replica := range replicas {
		g.members = append(g.members, member{id: replica.ID, reportedAt: now})
	}
}

// measureReplicas finds the delays that the lags of the nodes do not show: an idle node
// waits for no sync, and the reports of all nodes stop while the replicas do.
func (g *group) measureReplicas(observation Observation, elapsed time.Duration) {
	var lags []time.Duration
	for index := range g.members {
		m := &g.members[index]
		lags = append(lags, m.applyReport(observation.Time, observation.Reports[m.id]))
	}
	if len(lags) == 0 {
		return
	}
	slices.Sort(lags)
	g.replicaLag = lags[cluster.Majority(len(lags))-1]
	g.replicaLagPeaks.add(elapsed, g.replicaLag)
}

// updateRecoveryAllowance lets the tolerance for a long sharedLag fall only as fast as time passes.
// The nodes recover from it at different times, and a takeover would not speed up the last of them.
func (g *group) updateRecoveryAllowance(elapsed, sharedLag time.Duration) {
	g.recoveryAllowance = max(g.recoveryAllowance-elapsed, computeRecoveryAllowance(sharedLag))
}

// updateCongestion reports whether the group has recently been congested.
func (g *group) updateCongestion(elapsed time.Duration, references []*node) bool {
	g.remainingCongestionTime = max(g.remainingCongestionTime-elapsed, 0)
	if getLowerMedian(selectOwners(references), func(n *node) time.Duration { return n.peaks[commitPath].getSustained() }) >= minCongestedLag {
		g.remainingCongestionTime = congestionTime
	}
	return g.remainingCongestionTime > 0
}

func computeRecoveryAllowance(sharedLag time.Duration) time.Duration {
	return min((toleranceFactor-1)*max(sharedLag-takeoverCost, 0), maxRecoveryAllowance)
}
