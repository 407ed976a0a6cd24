package clusterstatus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// Fractions of a quota.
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

// diagnose returns the critical problems first, and causes before their effects.
func (o *observation) diagnose(status series.ClusterStatus) []series.Problem {
	var problems problemList
	o.diagnoseMembers(&problems, status.Voters)
	o.diagnoseDatabase(&problems)
	o.diagnoseCoordinators(&problems)
	o.diagnoseGroups(&problems, status)
	o.diagnoseSeals(&problems)
	for _, journal := range o.state.ListOpenJournals() {
		o.diagnoseNode(&problems, journal)
		o.diagnoseTokensFile(&problems, journal)
	}
	o.diagnoseObjectStores(&problems)
	o.diagnoseUnlistedStores(&problems)
	diagnoseQuarantines(&problems, status.Quarantines)
	diagnoseRanges(&problems, status)
	o.diagnoseDevices(&problems)
	slices.SortStableFunc(problems, func(a, b series.Problem) int { return cmp.Compare(a.Severity, b.Severity) })
	return problems
}

func diagnoseRanges(problems *problemList, status series.ClusterStatus) {
	ranges := status.Ranges
	if ranges.Unowned > 0 {
		action := "Start a node."
		if len(status.Nodes) > 0 {
			action = "Start a node, or run `phasordb drain --node " + quoteArgument(status.Nodes[0].Name) + " --cancel`."
		}
		if slices.ContainsFunc(status.Nodes, func(node series.NodeStatus) bool { return !node.Draining }) ||
			slices.ContainsFunc(status.DownNodes, func(node series.DownNode) bool { return node.Reachable }) {
			action = "A takeover assigns them within seconds. " +
				"If this persists, resolve the other problems and read the coordinators' logs."
		}
		problems.add(critical, "ranges_unowned", action,
			"%d of %d ranges have no owner, so their writes and queries wait", ranges.Unowned, ranges.Total)
	}
	if ranges.Unavailable > 0 {
		problems.add(critical, "ranges_unavailable", "Resolve the other problems, which name the cause.",
			"%d of %d ranges have an owner that cannot serve their writes or their queries", ranges.Unavailable, ranges.Total)
	}
	if ranges.Replaying > 0 {
		problems.add(warning, "ranges_replaying",
			"None, unless the count stops falling: then check the object store and the replaying nodes.",
			"%d ranges are replaying; they serve writes and queries, but flush nothing new", ranges.Replaying)
	}
}
