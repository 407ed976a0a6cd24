// Package failure decides which nodes lose their ranges, and which receive none. It performs no I/O and reads no clock.
//
// Invariant: a node that runs is judged only against the other nodes that share a path with it, so
// the failure of something that they share seals none. journal/decisions/failure-detection.md has the measurements.
package failure

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
)

// Observation is what one coordinator knows at one time.
type Observation struct {
	Time  time.Time
	State *cluster.State
	// Reports has the latest report of each replica, or nil for one that does not report.
	Reports map[cluster.ReplicaID]*pb.WatchWritersResponse
	// CommitLatency is the duration of the coordinator's last or running write to the config store.
	CommitLatency time.Duration
}

// Detector accumulates the delay that each node adds to writes. The zero value is ready.
type Detector struct {
	time time.Time
	// observedTime is the time since the first observation.
	observedTime time.Duration
	state        *cluster.State
	// nodes has the open journals in the order of their creation.
	nodes         []*node
	nodesByID     map[cluster.JournalID]*node
	groups        map[string]*group
	hosts         map[cluster.Location]*host
	sites         map[cluster.Location]*siteDistances
	statuses      map[cluster.JournalID]protocol.WriterStatus
	commitLatency peakWindow[time.Duration]
	roundTrips    cluster.SiteRoundTrips
	unusable      map[cluster.JournalID]bool
	// reconnectGrace is the time that remains for the nodes to reconnect after all of them were silent.
	reconnectGrace time.Duration
	// sharedPause is the usual pause that a part of the hosts reaches.
	sharedPause time.Duration
	backoff     backoff
	suspension  suspension
}

// Observe updates the measurements. The other methods answer for the last observation.
func (d *Detector) Observe(observation Observation) {
	// A longer interval is a pause of the coordinator, or a step of its clock.
	elapsed := min(max(observation.Time.Sub(d.time), 0), protocol.HeartbeatInterval)
	d.time, d.observedTime = observation.Time, d.observedTime+elapsed
	d.applyState(observation.State)
	d.statuses = protocol.ClassifyAllWriters(d.state, observation.Reports)
	d.commitLatency.add(elapsed, observation.CommitLatency)

	d.collectReports(observation.Reports)
	for _, n := range d.nodes {
		n.applyReports(elapsed)
		n.aliveTime += elapsed
		if d.statuses[n.journal.ID] != protocol.Alive {
			n.aliveTime = 0
		}
		n.hasExited = d.statuses[n.journal.ID] == protocol.Failed && (n.hasExited || n.replicaPeak < minSharedSilence)
	}
	for _, n := range d.nodes {
		n.applyPeerLag(d.attributePeerLag(n))
		for measured := range pathCount {
			n.peaks[measured].add(elapsed, n.getRecentLag(measured))
		}
	}
	d.recordPauses()
	d.backoff.update(d.time, elapsed, d.state, d.nodes, d.hosts)
	var clusterLags typicalLags
	if len(d.nodes) > 0 {
		clusterLags.measurePaths(d.nodes, peerPath, configStorePath)
	}
	for _, g := range d.groups {
		g.measureReplicas(observation, elapsed)
		d.compareGroup(g, clusterLags, elapsed)
	}
	d.updateReconnectGrace(elapsed)
	d.suspension.update(d.time, elapsed, d.nodes, d.hosts)
}

func (d *Detector) applyState(state *cluster.State) {
	if state == d.state {
		return
	}
	previous, previousNodes := d.state, d.nodesByID
	d.state = state
	d.nodes, d.nodesByID = nil, map[cluster.JournalID]*node{}
	getDomain := state.GetFailureDomains()
	for _, journal := range state.ListOpenJournals() {
		n := previousNodes[journal.ID]
		if n == nil {
			n = &node{quorum: cluster.IntersectingQuorum(len(state.ListVoters(journal))), openedAt: d.time}
			n.rack, n.site = journal.Location.GetRack(), journal.Location.GetSite()
		}
		n.journal, n.domain = journal, getDomain(journal)
		d.nodes = append(d.nodes, n)
		d.nodesByID[journal.ID] = n
	}
	d.assignGroups()
	d.assignHosts()
	d.assignSites()
	d.suspension.applyState(state, d.nodes)
	for _, r := range state.ListTransferredRanges(previous) {
		d.countRange(r.Owner, 1)
		if previous != nil {
			d.countRange(previous.Ranges[r.Index].Owner, -1)
			if n := d.nodesByID[r.Owner]; n != nil {
				n.remainingBacklogTime = backlogTime
			}
		}
	}
}

// assignGroups forgets a group without open journals.
func (d *Detector) assignGroups() {
	previous := d.groups
	d.groups = map[string]*group{}
	for _, n := range d.nodes {
		name := n.journal.Group
		g := d.groups[name]
		if g == nil {
			g = cmp.Or(previous[name], &group{})
			g.nodes = nil
			g.setMembers(d.time, d.state.ListIncludedMembers(name))
			d.groups[name] = g
		}
		g.nodes = append(g.nodes, n)
	}
}

func (d *Detector) countRange(owner cluster.JournalID, change int) {
	if n := d.nodesByID[owner]; n != nil {
		n.rangeCount += change
	}
}

// NeedsCommitLatency reports whether an owner waits for the config store. Only a write
// of the coordinator can then show whether the node or the config store is at fault.
func (d *Detector) NeedsCommitLatency() bool {
	return slices.ContainsFunc(d.nodes, func(n *node) bool {
		return n.rangeCount > 0 && n.lags[configStorePath] > baseTolerances[configStorePath]/2
	})
}

// HasOverdueOwner reports whether an owner is about to count as silent.
func (d *Detector) HasOverdueOwner() bool {
	return slices.ContainsFunc(d.nodes, func(n *node) bool { return n.rangeCount > 0 && n.isOverdue() })
}

// ReachesPeers reports whether a node has reported that other nodes reach it.
func (d *Detector) ReachesPeers(id cluster.JournalID) bool {
	n := d.nodesByID[id]
	return d.statuses[id] == protocol.Alive && n.health.GetPeerCount() > 0 && n.getFailedPeerFraction(time.Second) < 1
}

// ListFailures returns the journals to seal. reported has the reason for each further suspect that the caller has found.
func (d *Detector) ListFailures(reported map[cluster.JournalID]string) (failures []cluster.Failure) {
	reasons := d.findSuspects()
	// A suspect still serves writes, so it keeps its journal unless another node can take over.
	maySealSuspects := slices.ContainsFunc(d.nodes, func(n *node) bool {
		id := n.journal.ID
		return d.statuses[id] != protocol.Failed && !n.journal.Draining && !n.isLate() && reasons[id] == "" && reported[id] == ""
	})
	maps.Copy(reasons, reported)
	for _, n := range d.nodes {
		id := n.journal.ID
		switch {
		case d.sharesSilence(n):
		case d.suspension.exempts(n) && !n.hasExited && reported[id] == "":
		case d.statuses[id] == protocol.Failed && (n.hasExited || n.isSilentFor(minSharedSilence, 0, &d.backoff)):
			const reason = "it exited, or sends nothing to a majority of its journal group"
			failures = append(failures, cluster.Failure{Journal: id, Reason: reason, IsSuspicion: !n.hasExited})
		case reasons[id] != "" && n.rangeCount > 0 && maySealSuspects:
			failures = append(failures, cluster.Failure{Journal: id, Reason: reasons[id], IsSuspicion: true})
		}
	}
	return failures
}

// findSuspects adds to each suspect the late nodes of its host, and the hosts that are about to follow,
// so that one fault causes one takeover.
func (d *Detector) findSuspects() map[cluster.JournalID]string {
	maxDelay := 1.0
	if slices.ContainsFunc(d.nodes, func(n *node) bool { return n.isSuspect(maxDelay) }) {
		maxDelay = sharedTakeoverCost
	}
	isSuspected := map[cluster.Location]bool{}
	for _, n := range d.nodes {
		if n.isSuspect(maxDelay) {
			isSuspected[n.domain] = true
		}
	}
	reasons := map[cluster.JournalID]string{}
	for _, n := range d.nodes {
		if isSuspected[n.domain] && (n.isLate() || (n.wasLate && n.healthyTime < takeoverCost)) {
			reasons[n.journal.ID] = cmp.Or(n.describeLatePaths(), "it has just been late, like another node of its host")
		}
	}
	return reasons
}
