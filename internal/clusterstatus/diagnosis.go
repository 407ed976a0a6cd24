package clusterstatus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/series"
)

// Fractions of a replica's quota.
const (
	highUsage = 0.8
	fullUsage = 0.95
)

const (
	critical = series.SeverityCritical
	warning  = series.SeverityWarning
)

type problemList []series.Problem

func (l *problemList) add(severity series.Severity, code, action, format string, arguments ...any) {
	*l = append(*l, series.Problem{Severity: severity, Code: code, Message: fmt.Sprintf(format, arguments...), Action: action})
}

// diagnose returns the critical problems first.
func (o *observation) diagnose(status series.ClusterStatus) []series.Problem {
	var problems problemList
	o.diagnoseCoordinators(&problems)
	o.diagnoseGroups(&problems, status.Replicas)
	for _, journal := range o.state.ListJournals() {
		switch journal.State {
		case cluster.Sealing:
			o.diagnoseSeal(&problems, journal)
		case cluster.Open:
			o.diagnoseNode(&problems, journal)
		}
	}
	for _, replica := range status.Replicas {
		diagnoseReplica(&problems, replica, status.Pins)
	}
	if status.Ranges.Unowned > 0 {
		action := "A takeover assigns them within seconds. If this persists, resolve the other problems and read the coordinators' logs."
		if !slices.ContainsFunc(status.Nodes, func(node series.NodeStatus) bool { return !node.Draining }) {
			action = "Start a node."
		}
		problems.add(critical, "ranges_unowned", action, "%d of %d ranges have no owner, so their writes and queries wait", status.Ranges.Unowned, status.Ranges.Total)
	}
	if status.Ranges.Replaying > 0 {
		problems.add(warning, "ranges_replaying", "None, unless the count stops falling: then check the object store and the replaying nodes.",
			"%d ranges are replaying; they accept writes, and their queries wait", status.Ranges.Replaying)
	}
	slices.SortStableFunc(problems, func(a, b series.Problem) int { return cmp.Compare(a.Severity, b.Severity) })
	return problems
}

func (o *observation) diagnoseCoordinators(problems *problemList) {
	var failed []string
	for _, endpoint := range slices.Sorted(maps.Keys(o.coordinators)) {
		if o.coordinators[endpoint] != nil {
			failed = append(failed, endpoint)
		}
	}
	if len(failed) > 0 && len(failed) == len(o.coordinators) {
		problems.add(critical, "config_store_unavailable", "Start every coordinator, and check this node's network path to them.",
			"no config store member (%s) completes a read, so takeovers and flushes wait and this status may be stale", strings.Join(failed, ", "))
		return
	}
	for _, endpoint := range failed {
		problems.add(warning, "coordinator_unreachable", "Restart that coordinator.", "the config store member at %s does not complete a read", endpoint)
	}
}

func (o *observation) diagnoseGroups(problems *problemList, replicas []series.ReplicaStatus) {
	if len(replicas) == 0 {
		problems.add(critical, "journal_group_incomplete", "Start the members of a journal group with `phasordb journal`.", "no journal replica is registered")
	}
	for start := 0; start < len(replicas); {
		group := replicas[start].Group
		size := o.state.Replicas[cluster.ReplicaID{Group: group, Member: replicas[start].Member}].GroupSize
		var registered, reachable, rebuilding int
		for ; start < len(replicas) && replicas[start].Group == group; start++ {
			if registered++; replicas[start].Reachable {
				reachable++
			}
			if replicas[start].Rebuilding {
				rebuilding++
			}
		}
		switch majority := cluster.Majority(size); {
		case registered < size:
			problems.add(warning, "journal_group_incomplete", "Start the remaining members with `phasordb journal`.",
				"journal group %s has %d of %d members, so no node uses it", group, registered, size)
		case reachable < majority:
			problems.add(critical, "journal_majority_unreachable", "Restart the group's replicas with their data directories.",
				"only %d of %d replicas of journal group %s answer, so its nodes serve no writes or queries", reachable, size, group)
		case rebuilding >= majority:
			problems.add(critical, "possible_data_loss", "Restart those replicas with their original disks if these exist. If a takeover stays blocked, run `phasordb restore --object-store URL --replace --accept-data-loss`, and resend the data since the last flush.",
				"%d of %d replicas of journal group %s lost their disks, so acknowledged writes that were not flushed may be lost", rebuilding, size, group)
		}
	}
}

// diagnoseSeal reports a seal that has neither a majority of voting replicas nor all replicas.
func (o *observation) diagnoseSeal(problems *problemList, journal *cluster.Journal) {
	members := o.state.ListMembers(journal.Group)
	var unreachable, abstaining, attestable []string
	for _, member := range members {
		if report := o.replicas[member.ID]; report == nil {
			unreachable = append(unreachable, member.ID.String())
		} else if findJournal(report, journal.ID).GetAbstains() {
			if abstaining = append(abstaining, member.ID.String()); !member.Rebuilding {
				attestable = append(attestable, member.Address)
			}
		}
	}
	if len(unreachable) == 0 || len(abstaining) == 0 || len(members)-len(unreachable)-len(abstaining) >= cluster.Majority(len(members)) {
		return
	}
	action := "Restart replica " + strings.Join(unreachable, " and ") + " with its data directory."
	if len(attestable) > 0 {
		action += " If that is impossible, and the disk of the replica at " + strings.Join(attestable, " and ") +
			" is known to be intact (not restored from a snapshot), run `phasordb attest " + strings.Join(attestable, "` and `phasordb attest ") + "`."
	}
	problems.add(critical, "seal_blocked", action, "the takeover of node %s is blocked: replica %s is unreachable, and replica %s abstains because it restarted",
		journal.Node, strings.Join(unreachable, " and "), strings.Join(abstaining, " and "))
}

func (o *observation) diagnoseNode(problems *problemList, journal *cluster.Journal) {
	if report := o.nodes[journal.ID]; report == nil {
		problems.add(warning, "node_unreachable", "Check the node's process and network. If it has failed, other nodes take its ranges over.",
			"node %s at %s did not answer within %v", journal.Node, journal.Address, probeTimeout)
	} else if report.FlushError != "" && report.FlushFailingMs == 0 {
		problems.add(warning, "flush_failing", "Run `phasordb verify`, and restore the object or delete the interval that it prints. Writes are refused once the journal or the buffer is full.",
			"node %s cannot flush one or more ranges: %s", journal.Node, report.FlushError)
	} else if report.FlushError != "" {
		problems.add(warning, "flush_failing", "Check the object store and the config store. Writes are refused once the journal or the buffer is full.",
			"node %s has failed to flush for %v: %s", journal.Node, time.Duration(report.FlushFailingMs)*time.Millisecond, report.FlushError)
	}
}

func diagnoseReplica(problems *problemList, replica series.ReplicaStatus, pins []series.SegmentPin) {
	id := cluster.ReplicaID{Group: replica.Group, Member: replica.Member}
	switch {
	case !replica.Reachable:
		problems.add(warning, "replica_unreachable", "Restart it, or start a replacement with the same --group and --member and an empty data directory.",
			"journal replica %s at %s did not answer within %v", id, replica.Address, probeTimeout)
	case replica.Rebuilding || replica.MissingRecordCount > 0:
		problems.add(warning, "replica_repairing", "Restart no other member of the group until it has finished.",
			"journal replica %s is copying records from its peers; %d are known to be missing", id, replica.MissingRecordCount)
	}
	usage := float64(replica.UsedBytes) / float64(max(1, replica.QuotaBytes))
	if usage < highUsage {
		return
	}
	severity, code := warning, "journal_usage_high"
	if usage >= fullUsage {
		severity, code = critical, "journal_full"
	}
	action := "Check that the nodes can flush to the object store, or raise --quota."
	if len(pins) > 0 {
		action += fmt.Sprintf(" The largest pin is %s that wait for node %s to flush range %d.", humanize.IBytes(uint64(pins[0].Bytes)), pins[0].Owner, pins[0].Range)
	}
	problems.add(severity, code, action, "journal replica %s uses %.0f%% of its quota of %s", id, 100*usage, humanize.IBytes(uint64(replica.QuotaBytes)))
}
