package clusterstatus

import (
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// minReportedStall equals the threshold of the alert PhasorDBWriteStall.
const minReportedStall = 2 * time.Second

func (o *observation) diagnoseNode(problems *problemList, journal *cluster.Journal) {
	report := o.nodes[journal.ID]
	if report == nil {
		problems.add(warning, "node_unreachable",
			"Check whether its process has exited or is frozen, and then its network. If it has failed, other nodes take its ranges over.",
			"node %s at %s did not answer within %v", journal.Node, journal.Address, probeTimeout)
		return
	}
	*problems = append(*problems, listNodeOutages(journal.Node, report)...)
	if report.ConfigStoreError != "" && o.registry != nil {
		problems.add(warning, "node_config_store_unreachable", "Check the node's --etcd and its network path to those members.",
			"node %s cannot reach the config store, so it cannot flush or receive ranges: %s",
			journal.Node, report.ConfigStoreError)
	}
	diagnosePlacement(problems, journal.Node, report)
	diagnoseFlushes(problems, journal.Node, report)
	diagnoseGarbageCollection(problems, journal.Node, report)
	if report.CheckpointError != "" && report.ObjectStoreError == "" && report.FlushError == "" {
		problems.add(warning, "checkpoint_failing",
			"Resolve the error. Until then, the replicas free no journal space, and writes are refused once the journal is full.",
			"node %s cannot save a checkpoint: %s", journal.Node, report.CheckpointError)
	}
	if report.BlockingDamage != "" {
		problems.add(critical, "damage_blocks_writes",
			"Run `phasordb verify`, and restore the object that it prints. If that is lost, run `phasordb verify --range INDEX --drop-damaged`.",
			"node %s refuses some writes, such as those to streams with IDs of their own, because it cannot check them: %s", journal.Node, report.BlockingDamage)
	}
	if report.UnmigratedRangeCount > 0 {
		problems.add(warning, "migration_incomplete",
			"Wait while the node writes the second copies. If this persists, check its log, and run `phasordb verify`.",
			"node %s has %d ranges from before format version 4, whose catalogs have only one copy", journal.Node, report.UnmigratedRangeCount)
	}
	if report.IsExpiryLate {
		problems.add(warning, "expiry_late",
			"The servers were stopped, their clocks have jumped, or both objects of the expiry clock are damaged. "+
				"If the clocks are right, set the retention again with `phasordb retention`.",
			"node %s deletes expired points over a day late, or not at all", journal.Node)
	}
}

// listNodeOutages returns the problems that make the ranges of a reachable node unavailable.
func listNodeOutages(name string, report *pb.NodeStatus) (problems problemList) {
	if stall := time.Duration(report.WriteStallMs) * time.Millisecond; stall > minReportedStall {
		problems.add(critical, "writes_stalled",
			"Check the replicas of its journal group, their disks, and the node's network path to them.",
			"node %s has been unable to commit a write for %v", name, stall)
	}
	if report.ObjectStoreError != "" {
		problems.add(critical, "object_store_unavailable",
			"Check the object store, and the node's --object-store, mount and credentials. Delete and restore nothing.",
			"node %s cannot read the object store, so its flushes and its queries of flushed data fail: %s",
			name, report.ObjectStoreError)
	}
	if report.WriteRefusal != "" {
		problems.add(critical, "writes_refused", "Check that the nodes can flush. If they can, raise --quota or --buffer-limit.",
			"node %s refuses all writes: %s", name, report.WriteRefusal)
	}
	return problems
}

func diagnoseFlushes(problems *problemList, name string, report *pb.NodeStatus) {
	const consequence = " Writes are refused once the journal is full."
	switch {
	case report.FlushError == "":
	case report.FlushFailingMs == 0:
		problems.add(warning, "flush_failing",
			"Run `phasordb verify`, and restore the object that it prints. If that is lost, run `phasordb verify --range INDEX --drop-damaged`. "+
				"Until then, snapshots and backups fail, and the range can fill the journal.",
			"node %s cannot flush one or more ranges: %s", name, report.FlushError)
	default:
		problems.add(warning, "flush_failing", "Check the object store and the config store."+consequence,
			"node %s has failed to flush for %v: %s",
			name, time.Duration(report.FlushFailingMs)*time.Millisecond, report.FlushError)
	}
}

func diagnoseGarbageCollection(problems *problemList, name string, report *pb.NodeStatus) {
	switch {
	case report.IsGarbageCollectionSuspended:
		problems.add(warning, "gc_suspended",
			"The object store grows until the named object is deleted. First make sure that no other cluster uses the store, "+
				"and copy the store if you may need the data that this cluster does not know: collection deletes that permanently.",
			"node %s reports that %s", name, report.GarbageCollectionError)
	case report.GarbageCollectionError != "":
		problems.add(warning, "gc_failing",
			"Resolve the error, and check that the nodes may list and delete objects. The object store grows meanwhile.",
			"garbage collection keeps failing on node %s: %s", name, report.GarbageCollectionError)
	}
}

func (o *observation) listDownNodes() (nodes []series.DownNode) {
	registrations := o.listNodesWithoutJournal()
	for _, node := range registrations {
		argument := quoteArgument(node.Name)
		if len(registrations) > printedMessageCount { // Equal actions are printed once.
			argument = "NAME"
		}
		problem := series.Problem{Severity: warning, Code: "node_down"}
		if o.isRunning[node] {
			problem.Message = fmt.Sprintf("node %s at %s runs, but has not joined the cluster", node.Name, node.Address)
			problem.Action = "Read its log. It needs the config store, the object store and a complete journal group."
		} else {
			problem.Message = fmt.Sprintf("node %s at %s is down, and was not drained", node.Name, node.Address)
			problem.Action = "Restart it if its process has exited or is frozen, and otherwise check its network. " +
				"If it was removed permanently, run `phasordb forget --node " + argument + "`."
		}
		nodes = append(nodes,
			series.DownNode{Name: node.Name, Address: node.Address, Reachable: o.isRunning[node], Problem: problem})
	}
	slices.SortFunc(nodes, func(a, b series.DownNode) int { return compareNames(a.Name, b.Name) })
	return nodes
}
