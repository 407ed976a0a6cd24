package clusterstatus

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/series"
)

// groupSummary counts the members of a journal group.
type groupSummary struct {
	size, registeredCount, excludedCount int
	// The other counts omit the excluded members.
	reachableCount, rebuildingCount int
	// A member is impaired if it is unreachable or repairing.
	impairedCount int
}

func (g groupSummary) isMajority(memberCount int) bool {
	return memberCount >= cluster.Majority(g.size-g.excludedCount)
}

// isRepairing reports whether replica may lack acknowledged records.
func isRepairing(replica series.ReplicaStatus) bool {
	return replica.Rebuilding || replica.MissingRecordCount > 0 || replica.AbstainingJournalCount > 0
}

func (o *observation) summarizeGroups(replicas []series.ReplicaStatus) map[string]groupSummary {
	groups := map[string]groupSummary{}
	for _, replica := range replicas {
		group := groups[replica.Group]
		group.size = o.state.Replicas[cluster.ReplicaID{Group: replica.Group, Member: replica.Member}].GroupSize
		group.registeredCount++
		if replica.Excluded {
			group.excludedCount++
			groups[replica.Group] = group
			continue
		}
		if replica.Reachable {
			group.reachableCount++
		}
		if replica.Rebuilding {
			group.rebuildingCount++
		}
		if !replica.Reachable || isRepairing(replica) {
			group.impairedCount++
		}
		groups[replica.Group] = group
	}
	return groups
}

func (o *observation) diagnoseGroups(problems *problemList, status series.ClusterStatus) {
	if len(status.Replicas) == 0 {
		problems.add(critical, "journal_group_incomplete", "Start the members of a journal group with `phasordb journal`.",
			"no journal replica is registered")
	}
	groups := o.summarizeGroups(status.Replicas)
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		o.diagnoseGroup(problems, name, groups[name])
	}
	for _, replica := range status.Replicas {
		o.diagnoseReplica(problems, replica, groups[replica.Group])
		diagnoseJournalUsage(problems, replica, status.Pins)
	}
}

func (o *observation) diagnoseGroup(problems *problemList, name string, group groupSummary) {
	switch {
	case group.registeredCount < group.size:
		problems.add(warning, "journal_group_incomplete", "Start the remaining members with `phasordb journal`. "+
			"If the group is the result of a wrong --group, stop its replicas and run `phasordb drain --group "+name+"`.",
			"journal group %s has %d of %d members, so no node uses it", name, group.registeredCount, group.size)
	case !group.isMajority(group.reachableCount):
		action := "Restart the unreachable replicas with their data directories, or repair the network. Leave the others running."
		if o.registry != nil { // Otherwise the problem of the config store has the command.
			action += o.describePromotion()
		}
		problems.add(critical, "journal_majority_unreachable", action,
			"only %d of %d replicas of journal group %s answer, so its nodes serve no writes or queries",
			group.reachableCount, group.size-group.excludedCount, name)
	case group.isMajority(group.rebuildingCount):
		problems.add(critical, "possible_data_loss",
			"If the original disk of such a replica exists, delete its file `identity` and restart the replica with it. "+
				"If a takeover then stays blocked, run `phasordb attest ADDRESS` for each replica that has its original disk. "+
				"If none exists and a takeover stays blocked, run "+
				"`phasordb restore --object-store URL --replace --accept-data-loss`, and resend the data since the last flush.",
			"%d of %d replicas of journal group %s lost their disks, so acknowledged writes that were not flushed may be lost",
			group.rebuildingCount, group.size, name)
	}
}

// sealBlocker is the reason for which seals cannot finish.
type sealBlocker struct{ cause, action string }

// diagnoseSeals reports one problem for all seals that have the same blocker.
func (o *observation) diagnoseSeals(problems *problemList) {
	var blockers []sealBlocker
	nodeNames := map[sealBlocker][]string{}
	for _, journal := range o.state.ListJournals() {
		if blocker, isBlocked := o.findSealBlocker(journal); isBlocked {
			if nodeNames[blocker] == nil {
				blockers = append(blockers, blocker)
			}
			nodeNames[blocker] = append(nodeNames[blocker], journal.Node)
		}
	}
	for _, blocker := range blockers {
		subject := "node " + nodeNames[blocker][0]
		if count := len(nodeNames[blocker]); count > 1 {
			subject = fmt.Sprintf("%d nodes", count)
		}
		problems.add(critical, "seal_blocked", blocker.action, "the takeover of %s is blocked: %s", subject, blocker.cause)
	}
}

// findSealBlocker reports a seal that has neither enough voting replicas nor all replicas.
func (o *observation) findSealBlocker(journal *cluster.Journal) (_ sealBlocker, isBlocked bool) {
	if journal.State != cluster.Sealing {
		return sealBlocker{}, false
	}
	members := o.state.ListVoters(journal)
	var unreachable, abstaining, attestable []string
	for _, member := range members {
		if report := o.replicas[member.ID]; report == nil {
			unreachable = append(unreachable, member.ID.String())
		} else if protocol.FindJournalStatus(report, journal.ID).GetAbstains() {
			abstaining = append(abstaining, member.ID.String())
			if !member.Rebuilding {
				attestable = append(attestable, member.Address)
			}
		}
	}
	missingVoteCount := cluster.IntersectingQuorum(len(members)) - (len(members) - len(unreachable) - len(abstaining))
	if len(unreachable) == 0 || len(abstaining) == 0 || missingVoteCount <= 0 {
		return sealBlocker{}, false
	}
	action := "Restart replica " + strings.Join(unreachable, " and ") + " with its data directory."
	if len(attestable) >= missingVoteCount {
		action += " If that is impossible, and the disk of the replica at " + strings.Join(attestable, " and ") +
			" is known to be intact (not restored from a snapshot), run `phasordb attest " +
			strings.Join(attestable, " ") + "`."
	}
	cause := fmt.Sprintf("replica %s is unreachable, and replica %s abstains because it restarted",
		strings.Join(unreachable, " and "), strings.Join(abstaining, " and "))
	return sealBlocker{cause, action}, true
}

func (o *observation) diagnoseReplica(problems *problemList, replica series.ReplicaStatus, group groupSummary) {
	id := cluster.ReplicaID{Group: replica.Group, Member: replica.Member}
	switch {
	case replica.Excluded:
		problems.add(warning, "replica_excluded", "Start it, with its data directory or an empty one. It catches up and votes again by itself.",
			"journal replica %s at %s has not caught up since a promotion excluded it", id, replica.Address)
	case !replica.Reachable:
		action := "Restart it with its data directory. "
		// Any majority of the group may be the only one that has an acknowledged write.
		if group.isMajority(group.impairedCount) || o.isStale() {
			action += "Do not replace its disk now: that can lose acknowledged writes. " +
				"If the disk is lost, first bring the other members back, or follow the runbook for a lost majority."
		} else {
			action += "If its disk is lost, start a replacement with the same --group and --member and an empty data directory."
		}
		problems.add(warning, "replica_unreachable", action,
			"journal replica %s at %s did not answer within %v", id, replica.Address, probeTimeout)
	case isRepairing(replica):
		problems.add(warning, "replica_repairing", "Restart or replace no running member of the group until it has finished.",
			"journal replica %s is catching up; it is known to lack %d records, and abstains for %d journals",
			id, replica.MissingRecordCount, replica.AbstainingJournalCount)
	}
}

func diagnoseJournalUsage(problems *problemList, replica series.ReplicaStatus, pins []series.SegmentPin) {
	if replica.Reachable && replica.QuotaBytes == 0 {
		problems.add(critical, "journal_full", "Free space on the disk of its data directory. Never delete journal files.",
			"journal replica %s/%d has no quota, because its disk is full", replica.Group, replica.Member)
		return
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
		action += fmt.Sprintf(" The largest pin is %s that wait for node %s to flush range %d.",
			formatBytes(pins[0].Bytes), pins[0].Owner, pins[0].Range)
	}
	problems.add(severity, code, action, "journal replica %s/%d uses %.0f%% of its quota of %s",
		replica.Group, replica.Member, 100*usage, formatBytes(replica.QuotaBytes))
}
