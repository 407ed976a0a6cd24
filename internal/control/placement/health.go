package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

const (
	// A node that is unreachable, or cannot commit to the config store, for
	// this long while most nodes are not, is sealed.
	unresponsiveTimeout = 3 * time.Second
	// So is a node that fails to use the object store for this long after a peer has succeeded.
	flushFailureTimeout = 10 * time.Second
	// That takes slowStoreTimeout while a slow store can explain the failure. It exceeds the time of the largest upload at the lowest supported rate.
	slowStoreTimeout = time.Minute
	// After a failure of all nodes, their running requests need this long to time out and to be repeated.
	outageRecoveryTime = 30 * time.Second
	// Its pending ranges move earlier, because they hold the journal space of their former owner.
	replayFailureTimeout = time.Second
	// A replay is slow if it takes minSlowReplay and slowReplayFactor times as
	// long as those of half of its peers. Until they have finished, it is slow once it
	// has made no progress for stalledReplayTimeout.
	minSlowReplay        = 3 * time.Second
	slowReplayFactor     = 2
	stalledReplayTimeout = 15 * time.Second
	// Replays that are slow on over maxFailingHosts hosts wait for the replicas or the object store. A move adds the
	// writes since the takeover to that work, so they get commonCauseFactor times as long.
	commonCauseFactor = 8
)

// HealthMonitor finds the nodes that accept writes, but do not flush or replay
// them. It acts only against a node whose peers are fine, because a
// failure of the object store or of the observer makes every node look bad.
type HealthMonitor struct {
	nodes          map[cluster.JournalID]*nodeHealth
	replayingCount int
	// lastOutageAt is the last observation in which every responsive node failed to use the object store.
	lastOutageAt time.Time
	observedAt   time.Time
}

type nodeHealth struct {
	// The zero time means that the condition does not hold.
	unresponsiveSince time.Time
	flushFailingSince time.Time // Since a peer succeeded while this node was failing.
	blockingSince     time.Time
	replayingSince    time.Time
	replayProgressAt  time.Time
	slowUntil         time.Time

	peerReplayTime     time.Duration // The longest replay that a peer completed during this node's.
	completedPeerCount int           // The number of those replays.
	// flushCount is nil before the first status, whose count may be of any age.
	flushCount *int64
	// flushedAt is the observation that showed the last flush. It is zero after a failure.
	flushedAt time.Time
	// readCount and readAt are the same for the probes that read the object store.
	readCount int64
	readAt    time.Time
	// failedAt is the last observation in which the node failed to use the object store.
	failedAt time.Time
	// provenAt is the last observation of its current failure in which a peer's success was a proof.
	provenAt time.Time
	// provenFailureTime is the part of that failure within outageRecoveryTime after a proof.
	// Unlike flushFailingSince, it is not reset by a stall of the peer.
	provenFailureTime time.Duration

	revision int64 // The newest revision of the node's replays.
	pending  []*cluster.Range
	// slowRevision is the value of revision when the replay was found to be slow, or 0.
	slowRevision int64
}

// Diagnosis is the result of one observation.
type Diagnosis struct {
	// Failed nodes are to be sealed. The value is the reason.
	Failed map[cluster.JournalID]string
	// Blocking journals are to be sealed even if they own no range, because no node can confirm the object store before that.
	Blocking []cluster.JournalID
	// SlowReplays are to be handed to other nodes.
	SlowReplays map[cluster.JournalID][]*cluster.Range
	// Unhealthy nodes should receive no ranges.
	Unhealthy map[cluster.JournalID]bool
	// Unusable are the unhealthy nodes that fail to use an object store which works for others.
	Unusable map[cluster.JournalID]bool
	// ProbeNode, if not zero, is to flush now. Its success shows that a node whose
	// flush or replay fails is at fault, and not the object store.
	ProbeNode cluster.JournalID
}

// updateSince maintains the time since which a condition has held, and returns the duration.
func updateSince(since *time.Time, holds bool, now time.Time) time.Duration {
	if !holds {
		*since = time.Time{}
		return 0
	}
	if since.IsZero() {
		*since = now
	}
	return now.Sub(*since)
}

// Observe takes the statuses that the open nodes returned after state was read.
// A node without a status is unreachable.
func (m *HealthMonitor) Observe(now time.Time, state *cluster.State, statuses map[cluster.JournalID]*pb.NodeStatus) Diagnosis {
	m.trackRanges(now, state)
	var responsiveCount int
	evidence := newStoreEvidence()
	isResponsive := func(id cluster.JournalID) bool {
		return statuses[id] != nil && !statuses[id].ConfigStoreBlocked
	}
	for id, node := range m.nodes {
		if status := statuses[id]; isResponsive(id) {
			responsiveCount++
			node.observeFlushes(now, status)
			evidence.addNode(now, state.Journals[id].GetHost(), node, status)
		}
	}
	evidence.judgeOverload(state)
	if responsiveCount > 1 && evidence.failingCount == responsiveCount {
		m.lastOutageAt = now
	}
	diagnosis := Diagnosis{
		Failed: map[cluster.JournalID]string{}, SlowReplays: map[cluster.JournalID][]*cluster.Range{},
		Unhealthy: map[cluster.JournalID]bool{}, Unusable: map[cluster.JournalID]bool{},
	}
	blockers := findConfirmationBlockers(state, statuses)
	timeoutFactor := m.getReplayTimeoutFactor(now, state)
	for id, node := range m.nodes {
		if updateSince(&node.blockingSince, blockers[id], now) > confirmationTimeout {
			diagnosis.Blocking = append(diagnosis.Blocking, id)
		}
		isOutlier := !isResponsive(id) && 2*responsiveCount >= len(m.nodes)
		if updateSince(&node.unresponsiveSince, isOutlier, now) > unresponsiveTimeout {
			diagnosis.Failed[id] = "it is unreachable, or cannot commit to the config store"
		}
		// The proof is a success during this failure, by a node that has not failed since.
		isFailing := evidence.mayBeAtFault(statuses[id]) && evidence.hasProof(statuses[id], cmp.Or(node.flushFailingSince, now))
		failureTime := updateSince(&node.flushFailingSince, isFailing, now)
		if isStoreFailing(statuses[id]) && now.Sub(node.provenAt) < outageRecoveryTime {
			node.provenFailureTime += now.Sub(m.observedAt)
		}
		if isFailing {
			node.provenAt = now
		}
		isPersistent := isFailing && node.provenFailureTime > slowStoreTimeout
		isAtFault := isPersistent || (isFailing && !evidence.mayBeSlow(statuses[id]))
		isRecovering := !isPersistent && now.Sub(m.lastOutageAt) < outageRecoveryTime
		if isPersistent || (isAtFault && failureTime > flushFailureTimeout && !isRecovering) {
			diagnosis.Failed[id] = describeStoreFailure(statuses[id])
		}
		if statuses[id].GetFlushFailingMs() > 0 && !isFailing && evidence.mayBeAtFault(statuses[id]) {
			diagnosis.ProbeNode = m.chooseProbeNode(statuses)
		}
		if len(node.pending) > 0 && m.lastOutageAt.Equal(now) { // The duration of an outage does not make a replay slow.
			node.replayingSince, node.replayProgressAt = now, now
		}
		var moved []*cluster.Range
		if isAtFault && failureTime >= replayFailureTimeout {
			moved = node.pending
		} else if node.isReplaySlow(now, m.replayingCount, timeoutFactor, evidence.failingCount > 0) {
			node.slowRevision = cmp.Or(node.slowRevision, node.revision)
			moved = node.listMovable(statuses[id].GetAdvancingRanges())
		} else {
			node.slowRevision = 0
		}
		if len(moved) > 0 {
			diagnosis.SlowReplays[id], node.slowUntil = moved, now.Add(2*stalledReplayTimeout)
		}
		if len(moved) > 0 && len(moved) == len(node.pending) {
			node.replayingSince, node.replayProgressAt = now, now
			node.peerReplayTime, node.completedPeerCount = 0, 0
		}
		isFailingIdle := isStoreFailing(statuses[id]) && len(statuses[id].Ranges) == 0
		if isAtFault && !isRecovering {
			diagnosis.Unusable[id] = true
		}
		diagnosis.Unhealthy[id] = isFailing || isFailingIdle || now.Before(node.slowUntil) || (isOutlier && statuses[id] == nil)
	}
	m.observedAt = now
	slices.Sort(diagnosis.Blocking)
	return diagnosis
}

func (n *nodeHealth) observeFlushes(now time.Time, status *pb.NodeStatus) {
	if n.flushCount != nil && status.FlushCount > *n.flushCount {
		n.flushedAt = now
	}
	if n.flushCount != nil && status.StoreReadCount > n.readCount {
		n.readAt = now
	}
	if isStoreFailing(status) {
		n.flushedAt, n.readAt, n.failedAt = time.Time{}, time.Time{}, now
	} else {
		n.provenAt, n.provenFailureTime = time.Time{}, 0
	}
	n.flushCount, n.readCount = new(status.FlushCount), status.StoreReadCount
}

// chooseProbeNode returns the node with the smallest flush that is not empty, or zero.
func (m *HealthMonitor) chooseProbeNode(statuses map[cluster.JournalID]*pb.NodeStatus) (probeNode cluster.JournalID) {
	for _, id := range slices.Sorted(maps.Keys(m.nodes)) {
		status := statuses[id]
		if status.GetUnflushedJournalBytes() > 0 && !isStoreFailing(status) && len(m.nodes[id].pending) == 0 &&
			(probeNode == 0 || status.UnflushedJournalBytes < statuses[probeNode].UnflushedJournalBytes) {
			probeNode = id
		}
	}
	return probeNode
}

// trackRanges updates the set of nodes, and the progress of their replays.
func (m *HealthMonitor) trackRanges(now time.Time, state *cluster.State) {
	if m.nodes == nil {
		m.nodes = map[cluster.JournalID]*nodeHealth{}
	}
	maps.DeleteFunc(m.nodes, func(id cluster.JournalID, _ *nodeHealth) bool { return !state.IsOpen(id) })
	for id := range state.Journals {
		if state.IsOpen(id) && m.nodes[id] == nil {
			m.nodes[id] = &nodeHealth{}
		}
	}
	wasPending := map[uint32]bool{}
	for _, node := range m.nodes {
		for _, r := range node.pending {
			wasPending[r.Index] = true
		}
		node.pending = nil
	}
	for _, r := range state.Ranges {
		if node := m.nodes[r.Owner]; node != nil && (len(r.Pending) > 0 || wasPending[r.Index]) {
			if r.GetLastRevision() > node.revision {
				node.revision, node.replayProgressAt = r.GetLastRevision(), now
			}
			if len(r.Pending) > 0 {
				node.pending = append(node.pending, r)
			}
		}
	}
	var completed time.Duration
	var completedCount int
	m.replayingCount = 0
	for _, node := range m.nodes {
		if len(node.pending) > 0 {
			m.replayingCount++
		}
		if len(node.pending) == 0 && !node.replayingSince.IsZero() && now.After(node.slowUntil) {
			completed = max(completed, now.Sub(node.replayingSince))
			completedCount++
		}
	}
	for _, node := range m.nodes {
		if updateSince(&node.replayingSince, len(node.pending) > 0, now) == 0 {
			node.peerReplayTime, node.completedPeerCount = 0, 0
		} else {
			node.peerReplayTime = max(node.peerReplayTime, completed)
			node.completedPeerCount += completedCount
		}
	}
}

// getReplayTimeoutFactor also counts the hosts whose replays will soon be slow, because their timeouts do not end together.
// While most ranges are pending, as after a start of all nodes, every replay waits for the replicas, and so would that of a moved range.
func (m *HealthMonitor) getReplayTimeoutFactor(now time.Time, state *cluster.State) int {
	pendingCount := 0
	for _, node := range m.nodes {
		pendingCount += len(node.pending)
	}
	areMostPending := 2*pendingCount > len(state.Ranges)
	slowHosts := map[cluster.Location]bool{}
	for id, node := range m.nodes {
		if (areMostPending && len(node.pending) > 0) || node.isReplaySlow(now.Add(stalledReplayTimeout/2), m.replayingCount, 1, false) {
			slowHosts[state.Journals[id].GetHost()] = true
		}
	}
	if len(slowHosts) > maxFailingHosts {
		return commonCauseFactor
	}
	return 1
}

func (n *nodeHealth) isReplaySlow(now time.Time, replayingCount, timeoutFactor int, isAnyFlushFailing bool) bool {
	if len(n.pending) == 0 {
		return false
	}
	// Each move of a range lengthens its pending list, which is the backoff.
	backoff := len(n.pending[0].Pending)
	for _, r := range n.pending {
		backoff = min(backoff, len(r.Pending))
	}
	backoff *= timeoutFactor
	// The first peers to finish may have had the smallest shares.
	if n.completedPeerCount >= replayingCount {
		return now.Sub(n.replayingSince) > max(minSlowReplay, slowReplayFactor*n.peerReplayTime)*time.Duration(backoff)
	}
	return !isAnyFlushFailing && now.Sub(n.replayProgressAt) > stalledReplayTimeout*time.Duration(backoff)
}

// listMovable returns the pending ranges of a slow node, apart from those whose
// current step is making progress. Any other node would start that step again, and
// may take as long. A range that needs further steps moves once it has committed one.
func (n *nodeHealth) listMovable(advancingRanges []uint32) []*cluster.Range {
	return slices.DeleteFunc(slices.Clone(n.pending), func(r *cluster.Range) bool {
		return r.GetLastRevision() <= n.slowRevision && slices.Contains(advancingRanges, r.Index)
	})
}
