package placement

import (
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

const (
	// The nodes fall behind if 1/backlogDivisor of their points have come from a backlog for backlogTime.
	// The nodes average their rates over 3 s, so the backlog of one takeover is visible for that long.
	backlogDivisor = 16
	backlogTime    = 5 * time.Second
	// All sites are then used until the backlog has been gone for minAllSitesTime. That time doubles if they fall behind again within maxAllSitesTime.
	minAllSitesTime = 10 * time.Minute
	maxAllSitesTime = 24 * time.Hour
)

// backlogTracker finds that the preferred sites cannot carry the offered load. The accepted rates
// do not show that, because nodes that fall behind accept no more than their capacity.
type backlogTracker struct {
	// allSites is active while no site may be the standby.
	allSites restriction
	// behindSince is zero while the nodes keep up.
	behindSince time.Time
}

// observeStatuses ignores a backlog that begins without a standby, such as that of a lost site.
func (t *backlogTracker) observeStatuses(now time.Time, statuses map[cluster.JournalID]*pb.NodeStatus, hasStandby bool) {
	var rate, backlogRate int64 // The sum of integers does not depend on their order.
	for _, status := range statuses {
		rate, backlogRate = rate+int64(status.GetRecentPointsPerSecond()), backlogRate+int64(status.GetBacklogPointsPerSecond())
	}
	isBehind := updateSince(&t.behindSince, backlogDivisor*backlogRate > rate, now) >= backlogTime
	t.allSites.update(now, isBehind && (hasStandby || t.allSites.isActive), minAllSitesTime, maxAllSitesTime)
}
