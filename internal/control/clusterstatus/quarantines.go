package clusterstatus

import (
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

func (o *observation) getRestriction(journal *cluster.Journal, isQuarantined bool) series.Restriction {
	quarantine, role := o.state.Quarantines[journal.Node], o.nodes[journal.ID].GetRole()
	switch {
	case isQuarantined:
		return series.RestrictionExcluded
	case role == pb.PlacementRole_PLACEMENT_ROLE_STANDBY || role == pb.PlacementRole_PLACEMENT_ROLE_RECOVERING,
		role == pb.PlacementRole_PLACEMENT_ROLE_GROUP_OVERLOADED && !o.state.OwnsRanges(journal.ID):
		return series.RestrictionStandby
	case quarantine.IsRampingUp(o.now) && !quarantine.IsActive(o.now):
		return series.RestrictionProbation
	default:
		return series.RestrictionNone
	}
}

// listQuarantines omits the quarantines that are only the memory of a failure.
func (o *observation) listQuarantines(nodes []series.NodeStatus) (quarantines []series.QuarantineStatus) {
	for _, record := range o.state.ListQuarantines() {
		quarantine := series.QuarantineStatus{
			Host: string(record.Host), Node: record.Node, Cause: "failed", Reason: record.Reason,
			Level: record.GetLevel(o.now), Start: record.Start.UnixNano(),
		}
		if record.IsSuspicion {
			quarantine.Cause = "slow"
		}
		switch {
		case record.IsActive(o.now):
			quarantine.State, quarantine.End = series.RestrictionExcluded, record.End.UnixNano()
		case record.IsRampingUp(o.now):
			quarantine.State, quarantine.End = series.RestrictionProbation, record.GetRampUpEnd().UnixNano()
		default:
			continue
		}
		isNeededForCapacity := slices.ContainsFunc(nodes, func(node series.NodeStatus) bool {
			return node.Name == record.Node && node.Restriction == series.RestrictionNone
		})
		if isNeededForCapacity {
			quarantine.State = series.RestrictionNone
		}
		quarantines = append(quarantines, quarantine)
	}
	return quarantines
}

// diagnoseQuarantines reports each excluded host once. The short exclusion after a single exit is no problem.
func diagnoseQuarantines(problems *problemList, quarantines []series.QuarantineStatus) {
	longest := map[string]series.QuarantineStatus{}
	for _, quarantine := range quarantines {
		isProblem := quarantine.State == series.RestrictionExcluded && quarantine.Level > 1
		if isProblem && quarantine.End > longest[quarantine.Host].End {
			longest[quarantine.Host] = quarantine
		}
	}
	for _, host := range slices.Sorted(maps.Keys(longest)) {
		quarantine := longest[host]
		problems.add(warning, "host_excluded",
			"Check the host's network, CPU and memory, and the node's log. It returns unaided, or at once after "+
				"`phasordb readmit --host "+quoteArgument(host)+"`.",
			"host %s is excluded until %s, because of node %s: %s",
			host, formatTime(quarantine.End), quarantine.Node, quarantine.Reason)
	}
}
