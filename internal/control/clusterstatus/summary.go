package clusterstatus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/failure"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

const maxPinCount = 256

func (o *observation) summarize() series.ClusterStatus {
	status := series.ClusterStatus{
		ClusterID: fmt.Sprintf("%016x", o.state.ClusterID), Revision: o.state.Revision, Stale: o.isStale(),
		RetentionRules: o.state.Settings.ListRetentionRules(), Retention: int64(o.state.Settings.Retention), UndoPeriod: int64(o.state.GetUndoPeriod()),
		Nodes: o.listNodes(), DownNodes: o.listDownNodes(),
		Takeovers: o.listTakeovers(), Replicas: o.listReplicas(), Pins: o.listPins(),
		Coordinators: o.listCoordinators(), DownCoordinators: o.listDownCoordinators(), FormatVersion: int(o.state.FormatVersion),
		FinalizationPending: !o.state.Permits(cluster.NewestFormatVersion), FinalizationHeld: o.state.Upgrade.IsHeld,
	}
	status.Ranges = o.countRanges()
	status.Ready = status.Ranges.Serving == status.Ranges.Total
	status.ObjectStores = o.listObjectStores()
	status.Quarantines = o.listQuarantines(status.Nodes)
	status.Voters = o.listVoters()
	status.Devices = o.countDevices()
	status.Problems = o.diagnose(status)
	status.Tolerances = o.assessTolerances(status)
	status.Advisories = o.diagnoseLayout(status)
	if o.registry != nil {
		status.Events = o.registry.EventHistory.Events
	}
	status.Healthy = len(status.ListServerProblems()) == 0
	return status
}

func (o *observation) countRanges() series.RangeCounts {
	canServe := map[cluster.JournalID]bool{}
	for id, report := range o.nodes {
		journal := o.state.Journals[id]
		canServe[id] = o.hasReachableMajority(journal) && len(listNodeOutages(journal.Node, report)) == 0
	}
	counts := series.RangeCounts{Total: len(o.state.Ranges)}
	for _, record := range o.state.Ranges {
		switch {
		case !o.state.IsOpen(record.Owner):
			counts.Unowned++
		case !canServe[record.Owner] || hasMissedTransfer(o.nodes[record.Owner], record):
			counts.Unavailable++
		case len(record.Pending) > 0:
			counts.Replaying++
		default:
			counts.Serving++
		}
	}
	return counts
}

func (o *observation) hasReachableMajority(journal *cluster.Journal) bool {
	voters := o.state.ListVoters(journal)
	voterCount := len(voters)
	return len(slices.DeleteFunc(voters, func(voter *cluster.Replica) bool { return o.replicas[voter.ID] == nil })) >= cluster.Majority(voterCount)
}

// hasMissedTransfer reports whether the owner of record is cut off from the config store, and has not learned of that range.
func hasMissedTransfer(report *pb.NodeStatus, record *cluster.Range) bool {
	return report.ConfigStoreError != "" && report.Revision < record.Revision
}

// compareNames compares the lengths first, so that node-9 precedes node-10.
func compareNames(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

// getWriteRate returns points a second. During a rolling upgrade, some nodes report only the rates of their ranges.
func getWriteRate(report *pb.NodeStatus) (sum float64) {
	if report != nil && report.RecentPointsPerSecond != nil {
		return *report.RecentPointsPerSecond
	}
	for _, rate := range report.GetPointsPerSecond() {
		sum += float64(max(rate, 0)) // A rate that is not yet measured is negative.
	}
	return sum
}

func (o *observation) getNodeName(id cluster.JournalID) string {
	if journal := o.state.Journals[id]; journal != nil {
		return journal.Node
	}
	return ""
}

func (o *observation) listNodes() (nodes []series.NodeStatus) {
	owned, replaying := map[cluster.JournalID]int{}, map[cluster.JournalID]int{}
	for _, record := range o.state.Ranges {
		owned[record.Owner]++
		replaying[record.Owner] += min(1, len(record.Pending))
	}
	isQuarantined := failure.FindQuarantined(o.now, o.state)
	for id, journal := range o.state.Journals {
		if journal.State != cluster.Open {
			continue
		}
		report := o.nodes[id]
		node := series.NodeStatus{
			Name: journal.Node, Address: journal.Address, Journal: id.String(), Group: journal.Group, Draining: journal.Draining,
			RangeCount: owned[id], ReplayingRangeCount: replaying[id], Reachable: report != nil,
			AcceptedPointCount: report.GetAcceptedPointCount(), BufferedBytes: report.GetBufferedBytes(),
			UnflushedJournalBytes: report.GetUnflushedJournalBytes(), ReplayedBytes: report.GetReplayedBytes(), FlushCount: report.GetFlushCount(),
			PointsPerSecond: getWriteRate(report), Location: string(journal.Location), Restriction: o.getRestriction(journal, isQuarantined[id]),
		}
		if report != nil {
			node.ProgramVersion = convertProgram(report.Program)
		}
		nodes = append(nodes, node)
	}
	slices.SortFunc(nodes, func(a, b series.NodeStatus) int {
		return cmp.Or(compareNames(a.Name, b.Name), cmp.Compare(a.Journal, b.Journal))
	})
	return nodes
}

func (o *observation) listTakeovers() (takeovers []series.TakeoverStatus) {
	unassigned, survivors := map[cluster.JournalID]int{}, map[cluster.JournalID]map[string]int{}
	for _, record := range o.state.Ranges {
		if !o.state.IsOpen(record.Owner) {
			unassigned[record.Owner]++
		}
		for _, slice := range record.Pending {
			if survivors[slice.Journal] == nil {
				survivors[slice.Journal] = map[string]int{}
			}
			survivors[slice.Journal][o.getNodeName(record.Owner)]++
		}
	}
	for _, journal := range o.state.ListJournals() {
		takeover := series.TakeoverStatus{
			Node: journal.Node, Journal: journal.ID.String(), State: journal.State.String(),
			UnassignedRangeCount: unassigned[journal.ID], Survivors: survivors[journal.ID],
		}
		hasDrained := journal.Draining && takeover.UnassignedRangeCount == 0
		if journal.State == cluster.Open || hasDrained {
			takeover.State = "handoff"
			if takeover.Survivors == nil {
				continue
			}
		}
		for _, rangeCount := range takeover.Survivors {
			takeover.ReplayingRangeCount += rangeCount
		}
		for _, report := range o.replicas {
			takeover.RetainedBytes = max(takeover.RetainedBytes, protocol.FindJournalStatus(report, journal.ID).GetBytes())
		}
		takeovers = append(takeovers, takeover)
	}
	return takeovers
}

func (o *observation) listReplicas() (replicas []series.ReplicaStatus) {
	for id, record := range o.state.Replicas {
		report := o.replicas[id]
		if report == nil && o.state.IsGroupDrained(id.Group) {
			continue // It was stopped on purpose.
		}
		replica := series.ReplicaStatus{
			Group: id.Group, Member: id.Member, Address: record.Address, Rebuilding: record.Rebuilding, Draining: record.Draining,
			Reachable: report != nil, UsedBytes: report.GetUsage().GetUsedBytes(), QuotaBytes: report.GetUsage().GetQuotaBytes(),
			Location: string(record.Location), Excluded: record.IsExcluded,
		}
		for _, journal := range report.GetJournals() {
			replica.SegmentCount += int(journal.SegmentCount)
			replica.MissingRecordCount += int64(journal.MissingRecordCount)
			if journal.Abstains {
				replica.AbstainingJournalCount++
			}
		}
		if report != nil {
			replica.ProgramVersion = convertProgram(report.Program)
		}
		replicas = append(replicas, replica)
	}
	slices.SortFunc(replicas, func(a, b series.ReplicaStatus) int {
		return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Member, b.Member))
	})
	return replicas
}

// listPins takes the pins of each journal from the replica that retains most of it.
func (o *observation) listPins() (pins []series.SegmentPin) {
	largest := map[cluster.JournalID]*pb.ReplicaJournalStatus{}
	for _, replica := range o.state.ListReplicas() {
		for _, journal := range o.replicas[replica.ID].GetJournals() {
			if id := cluster.JournalID(journal.Journal); journal.Bytes >= largest[id].GetBytes() {
				largest[id] = journal
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(largest)) {
		for _, pin := range largest[id].Pins {
			if int(pin.Range) >= len(o.state.Ranges) {
				continue
			}
			pins = append(pins, series.SegmentPin{
				Journal: id.String(), Writer: o.getNodeName(id), FirstSequence: pin.Span.GetFirst(), LastSequence: pin.Span.GetLast(),
				SegmentCount: int(pin.SegmentCount), Bytes: pin.Bytes, Range: pin.Range, Owner: o.getNodeName(o.state.Ranges[pin.Range].Owner),
			})
		}
	}
	slices.SortStableFunc(pins, func(a, b series.SegmentPin) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return pins[:min(len(pins), maxPinCount)]
}
