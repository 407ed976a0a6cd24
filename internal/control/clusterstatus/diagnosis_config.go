package clusterstatus

import (
	"cmp"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/promotion"
	"github.com/phasordb/phasordb/series"
)

func (o *observation) listFailedMembers() (endpoints []string) {
	for _, member := range o.members {
		if member.ReadError != nil {
			endpoints = append(endpoints, member.Endpoint)
		}
	}
	return endpoints
}

func isMemberDown(member configstore.MemberReport) bool {
	return member.ReadError != nil && member.UsedBytes == 0 // A member without a quorum still reports its size.
}

func (o *observation) listDownCoordinators() (addresses []string) {
	for _, member := range o.members {
		if isMemberDown(member) {
			addresses = append(addresses, member.Endpoint)
		}
	}
	for server, isRunning := range o.isRunning {
		if server.Role == configstore.RoleCoordinator && !isRunning {
			addresses = append(addresses, server.Address)
		}
	}
	slices.SortFunc(addresses, compareNames)
	return addresses
}

// diagnoseQuorum reports whether the config store works.
func (o *observation) diagnoseQuorum(problems *problemList, voters []series.VoterStatus) (isWorking bool) {
	if promotion.CheckSingleLineage(configstore.ListReports(o.coordinators)) != nil {
		problems.add(critical, "promoted_twice", "Stop every server of one part, and follow \"Both sites were promoted\" in docs/sites.md.",
			"two parts of the cluster were promoted separately, so the nodes and replicas that reach both have stopped")
		return false
	}
	failed := o.listFailedMembers()
	if o.registry != nil || len(failed) < len(o.members) {
		return true
	}
	action := "Start every coordinator, or every member of an external etcd, with its data directory. " +
		"If they run, check this server's network path to them."
	if unreachable := listUnreachableVoters(voters); len(unreachable) > 0 {
		action = "Start " + strings.Join(unreachable, ", ") + ", or repair the network."
	}
	problems.add(critical, "config_store_unavailable", action+o.describePromotion(),
		"no config store member (%s) completes a read, so takeovers and flushes wait and this status may be stale", strings.Join(failed, ", "))
	return false
}

func (o *observation) diagnoseMembers(problems *problemList, voters []series.VoterStatus) {
	if !o.diagnoseQuorum(problems, voters) {
		return
	}
	o.diagnoseVoters(problems, voters)
	if o.isStale() {
		problems.add(warning, "status_stale", "Ask another node before you act on this status.",
			"this node's copy of the cluster state is behind the config store, or could not be compared with it")
	}
	for _, member := range o.members {
		switch {
		case member.IsDiverged:
			problems.add(warning, "coordinator_unreachable",
				"Restart that coordinator with the --peers of the others, or add that member to the external etcd again. "+
					"Restart no other one meanwhile.",
				"the endpoint %s serves an empty, foreign or outdated config store, and is ignored", member.Endpoint)
		case member.ReadError != nil:
			problems.add(warning, "coordinator_unreachable",
				"Restart that coordinator, or that member of an external etcd. Restart no other one meanwhile. "+
					"If it has been removed, restart the servers without it in --etcd and --peers.",
				"the config store member at %s does not complete a read", member.Endpoint)
		}
	}
}

// computeDatabaseUsage returns 0 if the member does not report its quota.
func computeDatabaseUsage(member configstore.MemberReport) float64 {
	if member.QuotaBytes <= 0 {
		return 0
	}
	return float64(member.UsedBytes) / float64(member.QuotaBytes)
}

func (o *observation) hasNoSpaceAlarm() bool {
	return slices.ContainsFunc(o.members, func(member configstore.MemberReport) bool { return member.HasNoSpaceAlarm })
}

func (o *observation) diagnoseDatabase(problems *problemList) {
	if slices.ContainsFunc(o.members, func(member configstore.MemberReport) bool { return member.HasCorruptionAlarm }) {
		problems.add(critical, "config_store_corrupt",
			"Replace the member that `etcdctl alarm list` names, and then run `etcdctl alarm disarm`.",
			"etcd has raised its CORRUPT alarm, so takeovers and flushes wait")
	}
	if o.hasNoSpaceAlarm() {
		problems.add(critical, "config_store_full",
			"Embedded members recover unaided. On an external etcd, run `etcdctl compact REVISION`, "+
				"`etcdctl defrag --cluster` and `etcdctl alarm disarm`, and set --auto-compaction-retention 5m.",
			"etcd has raised its NOSPACE alarm, under which it can refuse takeovers, flushes and the election of a coordinator")
		return
	}
	fullest := slices.MaxFunc(o.members, func(a, b configstore.MemberReport) int {
		return cmp.Compare(computeDatabaseUsage(a), computeDatabaseUsage(b))
	})
	if usage := computeDatabaseUsage(fullest); usage >= highUsage {
		problems.add(warning, "config_store_usage_high",
			"Lower --etcd-history, or --auto-compaction-retention of an external etcd.",
			"the config store member at %s uses %.0f%% of its quota of %s",
			fullest.Endpoint, 100*usage, formatBytes(fullest.QuotaBytes))
	}
}

// diagnoseCoordinators finds the coordinators that the probes of an external etcd do not cover.
func (o *observation) diagnoseCoordinators(problems *problemList) {
	if o.registry == nil {
		return
	}
	isAnyActive := len(o.registry.Candidates) > 0
	for _, coordinator := range o.registry.Coordinators {
		if o.isRunning[coordinator] {
			isAnyActive = isAnyActive || o.hasNoSpaceAlarm() // etcd grants no lease under that alarm.
			continue
		}
		problems.add(warning, "coordinator_down",
			"Start it. If it was removed permanently, run `phasordb forget --coordinator "+quoteArgument(coordinator.Name)+"`.",
			"the coordinator at %s did not pass its health check within %v", coordinator.Address, probeTimeout)
	}
	if !isAnyActive {
		problems.add(critical, "no_coordinator", "Start a coordinator. If one runs, check its network path to the config store.",
			"no coordinator is active, so the ranges of a node that fails get no new owner")
	}
}
