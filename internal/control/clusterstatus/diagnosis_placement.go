package clusterstatus

import (
	"github.com/phasordb/phasordb/internal/control/placement"
	"github.com/phasordb/phasordb/internal/pb"
)

// diagnosePlacement reports what rebalancing cannot repair.
func diagnosePlacement(problems *problemList, name string, report *pb.NodeStatus) {
	const keyAction = "The streams of one placement key are always on one node. " +
		"Give each substation or device a key of its own."
	if report.Role == pb.PlacementRole_PLACEMENT_ROLE_LATE {
		problems.add(warning, "node_late",
			"Check its host and its network paths. If it is in another site, it and the replicas need a --location that names their sites.",
			"node %s receives no ranges, because its host is slower than the others or fails to reach a store", name)
	}
	if report.WidestRangeStreamCount > placement.MaxKeyStreamCount {
		problems.add(warning, "key_too_large", keyAction, "range %d on node %s receives writes of %d streams, expected at most %d",
			report.WidestRange, name, report.WidestRangeStreamCount, placement.MaxKeyStreamCount)
	}
	for position, rate := range report.PointsPerSecond {
		if rate > placement.NodeCapacity {
			problems.add(warning, "key_too_busy", keyAction, "range %d on node %s receives %.0f points a second, expected at most %d",
				report.Ranges[position], name, rate, placement.NodeCapacity)
		}
	}
}
