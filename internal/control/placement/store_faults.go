package placement

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// maxFailingHosts limits the hosts that are blamed for failures which an overloaded object store can cause.
const maxFailingHosts = 3

// isStoreFailing reports whether a node cannot flush, or cannot read flushed data. status may be nil.
func isStoreFailing(status *pb.NodeStatus) bool {
	return status.GetFlushFailingMs() > 0 || isReadFailing(status)
}

// isReadFailing includes the nodes of releases that report only ObjectStoreError.
func isReadFailing(status *pb.NodeStatus) bool {
	return status.GetIsStoreReadFailing() || status.GetObjectStoreError() != ""
}

// lacksAccess reports whether even the smallest requests of a node fail, for another reason than the store's load.
func lacksAccess(status *pb.NodeStatus) bool {
	return !status.GetIsStoreThrottled() && (status.GetIsStoreReadFailing() || status.GetIsStoreWriteFailing())
}

// storeEvidence tells a fault of a node from one of the object store, by the statuses of one observation.
type storeEvidence struct {
	// These are the last flush and the last probe of the nodes that have not failed since.
	lastFlushAt, lastReadAt time.Time
	failingCount            int
	// Of the other nodes, recoveredCount have failed within outageRecoveryTime, and stableCount have not.
	recoveredCount, stableCount int
	// overloadedHosts have failures that the store's load can explain.
	overloadedHosts map[cluster.Location]bool
	// throttledHosts also has those whose requests succeed in the end.
	throttledHosts map[cluster.Location]bool
	// isOverloaded is valid after judgeOverload.
	isOverloaded bool
}

func newStoreEvidence() *storeEvidence {
	return &storeEvidence{overloadedHosts: map[cluster.Location]bool{}, throttledHosts: map[cluster.Location]bool{}}
}

func (e *storeEvidence) addNode(now time.Time, host cluster.Location, node *nodeHealth, status *pb.NodeStatus) {
	if node.flushedAt.After(e.lastFlushAt) {
		e.lastFlushAt = node.flushedAt
	}
	if node.readAt.After(e.lastReadAt) {
		e.lastReadAt = node.readAt
	}
	if status.IsStoreThrottled {
		e.throttledHosts[host] = true
	}
	switch {
	case isStoreFailing(status):
		e.failingCount++
		if !lacksAccess(status) {
			e.overloadedHosts[host] = true
		}
	case now.Sub(node.failedAt) < outageRecoveryTime:
		e.recoveredCount++
	default:
		e.stableCount++
	}
}

// judgeOverload blames the store unless overloadedHosts are few, or are whole racks.
// Some flushes to an overloaded store succeed, and each takeover adds to its load.
func (e *storeEvidence) judgeOverload(state *cluster.State) {
	racks := map[cluster.Location]bool{}
	for host := range e.overloadedHosts {
		racks[host.GetRack()] = true
	}
	isSpared := func(journal *cluster.Journal) bool {
		return racks[journal.GetHost().GetRack()] && !e.overloadedHosts[journal.GetHost()]
	}
	e.isOverloaded = len(e.overloadedHosts) > maxFailingHosts && slices.ContainsFunc(state.ListOpenJournals(), isSpared)
}

// mayBeAtFault reports whether a node fails in a way that the store's load does not explain.
func (e *storeEvidence) mayBeAtFault(status *pb.NodeStatus) bool {
	sharesThrottling := status.GetIsStoreThrottled() && len(e.throttledHosts) > 1
	return isStoreFailing(status) && !sharesThrottling && (lacksAccess(status) || !e.isOverloaded)
}

// mayBeSlow reports whether a store that is slow for all nodes explains the failure in status:
// half of the working nodes have failed recently too, or only a flush is late while the node's probes pass.
func (e *storeEvidence) mayBeSlow(status *pb.NodeStatus) bool {
	return e.recoveredCount >= e.stableCount || (status.IsFlushStalled && !lacksAccess(status))
}

// hasProof reports whether another node has done, at or after since, what the node of status fails to do.
func (e *storeEvidence) hasProof(status *pb.NodeStatus, since time.Time) bool {
	return !e.lastFlushAt.Before(since) || (isReadFailing(status) && !e.lastReadAt.Before(since))
}

func describeStoreFailure(status *pb.NodeStatus) string {
	if status.FlushFailingMs > 0 {
		return "it cannot flush: " + status.FlushError
	}
	return "it cannot read the object store"
}
