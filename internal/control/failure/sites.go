package failure

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
)

// reportedLag is the entry of one replica's report for one node.
type reportedLag struct {
	*pb.WriterLag
	normalRoundTrip int64
}

// siteDistances is what the nodes of one site share, so that an observation looks it up once for each report.
type siteDistances struct {
	timing cluster.Timing
	// shortestPeak and normalRoundTrip belong to the report that is being collected.
	shortestPeak, normalRoundTrip int64
}

// assignSites sets the distances of each node.
func (d *Detector) assignSites() {
	d.sites = map[cluster.Location]*siteDistances{}
	for _, n := range d.nodes {
		n.distances = cmp.Or(d.sites[n.site], &siteDistances{})
		d.sites[n.site] = n.distances
	}
}

// collectReports distributes the entries of reports to the nodes, and measures the round trips between the sites.
func (d *Detector) collectReports(reports map[cluster.ReplicaID]*pb.WatchWritersResponse) {
	for id, report := range reports {
		if replica := d.state.Replicas[id]; replica != nil {
			d.recordRoundTrips(replica.Location.GetSite(), report)
		}
	}
	for site, distances := range d.sites {
		distances.timing = d.roundTrips.GetTiming(site)
	}
	for id, report := range reports {
		replica := d.state.Replicas[id]
		if replica == nil {
			continue
		}
		for site, distances := range d.sites {
			normal, _ := d.roundTrips.GetNormal(site, replica.Location.GetSite())
			distances.normalRoundTrip = int64(normal)
		}
		for _, lag := range report.GetLags() {
			if n := d.nodesByID[cluster.JournalID(lag.Journal)]; n != nil {
				n.reported = append(n.reported, reportedLag{lag, n.distances.normalRoundTrip})
			}
		}
	}
}

func (d *Detector) recordRoundTrips(replicaSite cluster.Location, report *pb.WatchWritersResponse) {
	for _, distances := range d.sites {
		distances.shortestPeak = math.MaxInt64
	}
	for _, lag := range report.GetLags() {
		if n := d.nodesByID[cluster.JournalID(lag.Journal)]; n != nil {
			// Current is too short for one round trip after a pause of the replica, and the normal round trip is a minimum.
			n.distances.shortestPeak = min(n.distances.shortestPeak, lag.Peak)
		}
	}
	for site, distances := range d.sites {
		if distances.shortestPeak != math.MaxInt64 {
			d.roundTrips.Record(d.time, site, replicaSite, time.Duration(distances.shortestPeak))
		}
	}
}

// subtractNormalLags returns health without what the distances between the sites explain.
func subtractNormalLags(health *pb.NodeHealth, timing cluster.Timing) *pb.NodeHealth {
	if timing == (cluster.Timing{}) {
		return health
	}
	result := &pb.NodeHealth{
		Sequence: health.Sequence, Revision: health.Revision, IsConfigStoreLate: health.IsConfigStoreLate, PeerCount: health.PeerCount,
		CommitLag:  max(health.CommitLag-int64(timing.GetCommitTime()), 0),
		HandoffLag: max(health.HandoffLag-int64(timing.GetHandoffTime()), 0),
	}
	if result.CommitLag < int64(protocol.MinLag) {
		result.CommitLag = 0
	}
	for _, peer := range health.PeerLags {
		if lag := time.Duration(peer.Lag) - timing.GetLoopTime(); lag >= protocol.MinLag {
			result.PeerLags = append(result.PeerLags, &pb.PeerLag{Journal: peer.Journal, Lag: int64(lag)})
		}
	}
	return result
}

// GetQuorumRoundTrips returns, for each site with nodes, the normal round trip to the nearest majority of their journal groups.
// It returns nil while a site has no replica that reports, or a round trip is unknown.
func (d *Detector) GetQuorumRoundTrips(reports map[cluster.ReplicaID]*pb.WatchWritersResponse) map[cluster.Location]time.Duration {
	quorumRoundTrips := map[cluster.Location]time.Duration{}
	for _, n := range d.nodes {
		var roundTrips []time.Duration
		isReporting := map[cluster.Location]bool{}
		for _, replica := range d.state.ListVoters(n.journal) {
			site := replica.Location.GetSite()
			roundTrip, isKnown := d.roundTrips.GetNormal(n.site, site)
			if !isKnown {
				return nil
			}
			roundTrips = append(roundTrips, roundTrip)
			isReporting[site] = isReporting[site] || reports[replica.ID] != nil
		}
		for _, hasReport := range isReporting {
			if !hasReport {
				return nil
			}
		}
		if len(roundTrips) > 0 {
			slices.Sort(roundTrips)
			quorumRoundTrips[n.site] = max(quorumRoundTrips[n.site], roundTrips[cluster.Majority(len(roundTrips))-1])
		}
	}
	return quorumRoundTrips
}
