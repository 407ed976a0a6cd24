package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/placement"
)

const (
	reportTimeout   = 500 * time.Millisecond
	sealTimeout     = time.Second
	controllerDelay = 100 * time.Millisecond
	monitorInterval = 700 * time.Millisecond
)

// coordinator runs the controller. There is no leader: all coordinators compete in every step.
type coordinator struct {
	*process
	reports    map[cluster.ReplicaID]*pb.WatchWritersResponse
	reportedAt map[cluster.ReplicaID]time.Duration
	hasFailure bool
	isSealing  map[cluster.JournalID]bool
	health     placement.HealthMonitor
	unhealthy  map[cluster.JournalID]bool
}

func bootCoordinator(p *process) {
	p.loadMirror()
	c := &coordinator{process: p, reports: map[cluster.ReplicaID]*pb.WatchWritersResponse{},
		reportedAt: map[cluster.ReplicaID]time.Duration{}, isSealing: map[cluster.JournalID]bool{}}
	p.server, p.onMirror = c, c.startSeals
	c.startSeals()
	p.spawn(c.runDetector)
	p.spawn(c.runReassignment)
	p.spawnLoop(monitorInterval, c.monitor)
}

func (c *coordinator) receiveReport(id cluster.ReplicaID, report *pb.WatchWritersResponse) {
	c.reports[id], c.reportedAt[id] = report, c.now
	c.hasFailure = c.hasFailure || len(report.Failed) > 0
}

func (c *coordinator) judgeWriters() map[cluster.JournalID]protocol.Verdict {
	maps.DeleteFunc(c.reports, func(id cluster.ReplicaID, _ *pb.WatchWritersResponse) bool {
		return c.now-c.reportedAt[id] > reportTimeout
	})
	return protocol.JudgeCluster(c.mirror, c.reports)
}

func (c *coordinator) runDetector() {
	var detector protocol.FailureDetector
	for {
		c.waitUntil(reportTimeout, func() bool { return c.hasFailure })
		c.hasFailure = false
		c.beginSeals(detector.FindFailed(c.getTime(), c.judgeWriters()))
	}
}

func (c *coordinator) beginSeals(reasons map[cluster.JournalID]string) {
	c.requireNoError(c.update(cluster.BeginSeal(slices.Sorted(maps.Keys(reasons))...)))
}

func (c *coordinator) startSeals() {
	for _, journal := range c.mirror.ListJournals() {
		if journal.State == cluster.Sealing && !c.isSealing[journal.ID] {
			c.isSealing[journal.ID] = true
			c.spawn(func() {
				for c.mirror.Journals[journal.ID] == journal && !c.trySeal(journal) {
					c.sleep(controllerDelay)
				}
				delete(c.isSealing, journal.ID)
				c.startSeals()
			})
		}
	}
}

func (c *coordinator) trySeal(journal *cluster.Journal) bool {
	var members []*host
	for _, member := range c.groups[journal.Group] {
		members = append(members, member.host)
	}
	seal, err := protocol.DecideSeal(callAll(c.process, members, sealTimeout, func(r *replica, reply func(*pb.SealResponse)) {
		response, _ := r.store.Seal(&pb.SealRequest{Journal: uint64(journal.ID), Revision: journal.CreateRevision}) // Nil after an error.
		if response.GetAbstains() {
			c.count("abstentions in seals")
		}
		reply(response)
	}, func(replies []*pb.SealResponse) bool {
		_, err := protocol.DecideSeal(replies)
		return err == nil
	}))
	if err != nil {
		c.count("seal attempts without a quorum")
		return false
	}
	if len(seal.Tail) > 0 {
		c.count("tail copies")
		request := &pb.StoreTailRequest{Journal: uint64(journal.ID), Revision: journal.CreateRevision, Records: seal.Tail}
		isStored := func(replies []*pb.StoreTailResponse) bool { return protocol.CheckTailStored(replies) == nil }
		if !isStored(callAll(c.process, members, sealTimeout, func(r *replica, reply func(*pb.StoreTailResponse)) {
			r.spawn(func() { r.storeTail(request, reply) })
		}, isStored)) {
			return false
		}
	}
	c.recordProposal(journal.ID, seal.End)
	c.requireNoError(c.update(cluster.DecideEnd(journal.ID, seal.End)))
	return true
}

func (c *coordinator) getPlanner() placement.Planner {
	return placement.Planner{Excluded: placement.FindExcluded(c.mirror, c.judgeWriters(), c.unhealthy)}
}

func (c *coordinator) runReassignment() {
	for state, waitingSince := c.mirror, c.now; ; state = c.mirror {
		timeout := controllerDelay
		if len(placement.ListOrphans(state)) == 0 {
			timeout = noTimeout
		} else {
			c.commit(state, c.getPlanner().Reassign(state, c.now-waitingSince))
		}
		if c.waitUntil(timeout, func() bool { return c.mirror != state }); timeout == noTimeout {
			waitingSince = c.now
		}
	}
}

func (c *coordinator) monitor() {
	state := c.mirror
	var hosts []*host
	for _, journal := range state.ListJournals() {
		if journal.State == cluster.Open {
			hosts = append(hosts, c.journals[journal.ID].writer)
		}
	}
	statuses := map[cluster.JournalID]*pb.NodeStatus{}
	for _, status := range callAll(c.process, hosts, time.Second, func(n *node, reply func(*pb.NodeStatus)) {
		reply(&pb.NodeStatus{Journal: uint64(n.journal.ID), Revision: n.status.Revision,
			FlushCount: n.status.FlushCount, FlushFailingMs: n.status.FlushFailingMs})
	}, nil) {
		statuses[cluster.JournalID(status.GetJournal())] = status
	}
	diagnosis := c.health.Observe(c.getTime(), state, statuses)
	c.unhealthy = diagnosis.Unhealthy
	c.beginSeals(diagnosis.Failed)
	c.requireNoError(c.update(cluster.DeleteReleasedJournals))
	handoffs := map[cluster.JournalID][]cluster.Move{}
	for source, ranges := range diagnosis.SlowReplays {
		handoffs[source] = c.getPlanner().Evacuate(c.mirror, source, ranges)
	}
	if len(handoffs) == 0 && c.mirror.IsReady() {
		handoffs = c.getPlanner().Rebalance(c.mirror)
	}
	for _, source := range slices.Sorted(maps.Keys(handoffs)) {
		c.requestHandOff(source, handoffs[source])
	}
}

func (p *process) requestHandOff(source cluster.JournalID, moves []cluster.Move) {
	sendRequest(p, p.journals[source].writer, func(n *node, _ func(*struct{})) {
		if n.journal.ID == source {
			n.spawn(func() { n.handOff(moves) })
		}
	}, func(*struct{}) {})
}
