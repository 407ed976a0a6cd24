package placement

import (
	"maps"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

const (
	// A site has recovered once most of its nodes and all of its replicas have been healthy for siteSettleTime.
	siteSettleTime = 5 * time.Second
	// The replicas postpone that for at most maxCatchUpTime, after which flushes have released the records that they lack.
	maxCatchUpTime = 5 * time.Minute
)

// RecoveryTracker finds the sites that have lost their ranges, and are not yet ready to receive them back.
// The others carry the load meanwhile, for which the cluster is sized. The zero value is ready.
//
// The commits of a node need the replicas of its site, and the link over which those catch up.
// journal/decisions/planned-moves.md has the measurements.
type RecoveryTracker struct {
	sites map[cluster.Location]*siteRecovery
}

// siteRecovery has the zero time for a condition that does not hold.
type siteRecovery struct {
	nodesHealthySince, allHealthySince time.Time
}

// FindRecovering returns the value of Planner.RecoveringSites. planner has the excluded nodes and the standbys,
// and reports the latest report of each replica. A standby site is recovering too, so it is used only for a lasting need.
func (t *RecoveryTracker) FindRecovering(
	now time.Time, state *cluster.State, planner Planner, reports map[cluster.ReplicaID]*pb.WatchWritersResponse,
) map[cluster.Location]bool {
	isOwner, hasOrphans := map[cluster.JournalID]bool{}, false
	for _, r := range state.Ranges {
		isOwner[r.Owner], hasOrphans = true, hasOrphans || !state.IsOpen(r.Owner)
	}
	// The surplus of a site is the number of its healthy nodes less that of its other nodes.
	surpluses, ownsRanges := map[cluster.Location]int{}, map[cluster.Location]bool{}
	for _, journal := range state.ListOpenJournals() {
		site := journal.Location.GetSite()
		ownsRanges[site] = ownsRanges[site] || isOwner[journal.ID]
		if planner.Excluded[journal.ID] || planner.Standbys[journal.ID] {
			surpluses[site]--
		} else {
			surpluses[site]++
		}
	}
	if t.sites == nil {
		t.sites = map[cluster.Location]*siteRecovery{}
	}
	maps.DeleteFunc(t.sites, func(site cluster.Location, _ *siteRecovery) bool { _, hasNodes := surpluses[site]; return !hasNodes })
	recovering := map[cluster.Location]bool{}
	for site, surplus := range surpluses {
		if t.sites[site] == nil {
			if ownsRanges[site] || site == "" || hasOrphans {
				continue
			}
			t.sites[site] = &siteRecovery{}
		}
		recovery, areNodesHealthy := t.sites[site], surplus >= 0
		nodesHealthyTime := updateSince(&recovery.nodesHealthySince, areNodesHealthy, now)
		allHealthyTime := updateSince(&recovery.allHealthySince, areNodesHealthy && areReplicasCaughtUp(state, site, reports), now)
		if allHealthyTime < siteSettleTime && nodesHealthyTime < maxCatchUpTime {
			recovering[site] = true
		} else if ownsRanges[site] {
			delete(t.sites, site)
		}
	}
	return recovering
}

// areReplicasCaughtUp is false if a replica of site is repairing, or if it has replicas and none of them reports.
func areReplicasCaughtUp(state *cluster.State, site cluster.Location, reports map[cluster.ReplicaID]*pb.WatchWritersResponse) bool {
	var hasReplica, hasReport bool
	for id, replica := range state.Replicas {
		if replica.Location.GetSite() != site || state.IsGroupDrained(id.Group) {
			continue
		}
		if reports[id].GetIsRepairing() {
			return false
		}
		hasReplica, hasReport = true, hasReport || reports[id] != nil
	}
	return hasReport || !hasReplica
}
