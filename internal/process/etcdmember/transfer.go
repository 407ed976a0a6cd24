package etcdmember

import (
	"context"
	"log/slog"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// A leader is slow at minSlowLatency, if that is slowLeaderFactor times the latency of a peer.
	minSlowLatency   = 20 * time.Millisecond
	slowLeaderFactor = 4
	// A transfer drops the proposals that arrive during it, so a member waits before its next one.
	transferBackoff = 10 * time.Second
	// The distance of a leader counts after minDistantTermDuration, when the takeovers that came with its election have ended.
	minDistantTermDuration = 5 * time.Second
)

// avoidSlowLeadership transfers the leadership whenever this member has it with a slow disk, or far from a majority.
// A quorum can commit without a slow follower, but every commit waits for the leader.
func (m *leaderMonitor) avoidSlowLeadership(ctx context.Context) {
	for followedAt := time.Now(); task.System.Sleep(ctx, syncProbeInterval); {
		if m.server.Leader() != m.server.MemberID() {
			followedAt = time.Now()
			continue
		}
		latency, _ := m.meter.getLatency()
		if time.Since(followedAt) >= minDistantTermDuration {
			latency += m.voters.getCommitDistance()
		}
		if latency < minSlowLatency {
			continue
		}
		target, targetLatency := m.findFastestPeer(ctx)
		if target == 0 || latency < slowLeaderFactor*targetLatency {
			continue
		}
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		err := m.server.MoveLeader(requestContext, uint64(m.server.MemberID()), uint64(target))
		cancel()
		slog.Warn("requested a transfer of the etcd leadership, because this member's disk is slow or its site is distant",
			"latency", latency.String(), "target", target.String(), "targetLatency", targetLatency.String(), "error", err)
		task.System.Sleep(ctx, transferBackoff)
	}
}

// findFastestPeer returns zero if no other voter reports its latency.
func (m *leaderMonitor) findFastestPeer(ctx context.Context) (fastest types.ID, lowestLatency time.Duration) {
	for _, id := range listSurvivors(m.server, m.server.MemberID()) {
		latency := m.voters.fetchLatency(ctx, id)
		if latency != 0 && (fastest == 0 || latency < lowestLatency) {
			fastest, lowestLatency = id, latency
		}
	}
	return fastest, lowestLatency
}

// reportLatency implements getLatencyMethod.
func (m *leaderMonitor) reportLatency() uint64 {
	latency := m.meter.reportLatency()
	if latency == 0 {
		return 0
	}
	return latency + uint64(m.voters.getCommitDistance())
}
