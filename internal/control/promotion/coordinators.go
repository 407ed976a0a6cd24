package promotion

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/pb"
)

// CoordinatorPlan says how the config store can continue.
type CoordinatorPlan struct {
	// Newest is the survivor whose log has every committed transaction.
	Newest *pb.CoordinatorReport
	// Survivors are the voters whose disks prove that.
	Survivors []*pb.CoordinatorReport
	// IsMinority means that the other voters could be promoted too.
	IsMinority bool
	// HasRunningMajority means that the survivors would have a quorum if they reached each other.
	HasRunningMajority bool
	// HasFence means that a promotion has stopped a survivor, and may have promoted a member that does not answer now.
	HasFence bool
	// Restarted names the survivors that the proof needs, although they have restarted since they last voted.
	Restarted []string
}

// PlanCoordinators takes one report of each member that answers. It performs no I/O.
//
// A committed entry is on a majority of the voters. If the survivors have one member of every majority, the newest
// of their logs has that entry, by the same argument as for an election in Raft.
func PlanCoordinators(reports []*pb.CoordinatorReport) (*CoordinatorPlan, error) {
	if err := CheckSingleLineage(reports); err != nil {
		return nil, err
	}
	voters := slices.DeleteFunc(OmitForeignReports(reports), func(report *pb.CoordinatorReport) bool {
		return !report.GetLastMembership().HasVoter(report.Member)
	})
	if len(voters) == 0 {
		return nil, fmt.Errorf("%w: none of the %d coordinators that answer has the disk of a voter", ErrTooFewSurvivors, len(reports))
	}
	plan := &CoordinatorPlan{Survivors: voters, Newest: slices.MaxFunc(voters, func(a, b *pb.CoordinatorReport) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
	})}
	plan.HasFence = slices.ContainsFunc(voters, func(report *pb.CoordinatorReport) bool { return report.Fence != 0 })
	membership := plan.Newest.GetLastMembership()
	running := slices.DeleteFunc(slices.Clone(voters), func(report *pb.CoordinatorReport) bool {
		return !report.IsRunning || !membership.HasVoter(report.Member)
	})
	plan.HasRunningMajority = len(running) >= cluster.Majority(len(membership.Voters))
	needsRestarted := false
	for _, membership := range plan.Newest.Memberships {
		survivors := slices.DeleteFunc(slices.Clone(voters), func(report *pb.CoordinatorReport) bool { return !membership.HasVoter(report.Member) })
		voterCount := len(membership.Voters)
		if len(survivors) < cluster.IntersectingQuorum(voterCount) {
			return nil, fmt.Errorf("%w: %d of the %d voters of the config store answer with their disks (%s), expected at least %d",
				ErrTooFewSurvivors, len(survivors), voterCount, strings.Join(listNames(survivors), ", "), cluster.IntersectingQuorum(voterCount))
		}
		plan.IsMinority = plan.IsMinority || len(survivors) < cluster.Majority(voterCount)
		needsRestarted = needsRestarted || len(survivors)-len(listRestarted(survivors)) < cluster.IntersectingQuorum(voterCount)
	}
	if needsRestarted {
		plan.Restarted = listNames(listRestarted(voters))
	}
	return plan, nil
}

// CheckSingleLineage returns lineage.ErrPromotedTwice if two of reports come from different promotions.
func CheckSingleLineage(reports []*pb.CoordinatorReport) error {
	if _, isFound := findNewestLineage(reports); !isFound {
		return lineage.ErrPromotedTwice
	}
	return nil
}

func findNewestLineage(reports []*pb.CoordinatorReport) (_ lineage.Promotions, isFound bool) {
	var lists []lineage.Promotions
	for _, report := range OmitForeignReports(reports) {
		if report.Member != 0 { // The list of a member without a log can be that of another etcd cluster.
			lists = append(lists, report.GetPromotions())
		}
	}
	return lineage.FindNewest(lists)
}

// OmitForeignReports returns reports without the members of another etcd cluster than the current one, such as a disk from before a restore.
// Their logs and their promotions do not compare with the others.
func OmitForeignReports(reports []*pb.CoordinatorReport) []*pb.CoordinatorReport {
	var members []lineage.Member
	for _, report := range reports {
		members = append(members, lineage.Member{EtcdClusterID: report.EtcdCluster, History: lineage.DecodeHistory(report.History)})
	}
	currentID := lineage.FindCurrentEtcdCluster(members)
	return slices.DeleteFunc(slices.Clone(reports), func(report *pb.CoordinatorReport) bool {
		return report.EtcdCluster != 0 && report.EtcdCluster != currentID
	})
}

func listRestarted(reports []*pb.CoordinatorReport) []*pb.CoordinatorReport {
	return slices.DeleteFunc(slices.Clone(reports), (*pb.CoordinatorReport).GetHasVoted)
}

func listNames(reports []*pb.CoordinatorReport) (names []string) {
	for _, report := range reports {
		names = append(names, report.Name)
	}
	return names
}

type survivor = configstore.CoordinatorAnswer

// findSurvivors asks repeatedly, because a coordinator that has just started answers only after a second.
func (p *promoter) findSurvivors(ctx context.Context) (survivors []survivor) {
	ctx, cancel := p.Scheduler.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for ok := true; ok; ok = p.Scheduler.Sleep(ctx, pollInterval) {
		if answers := p.ConfigStore.DescribeCoordinators(ctx); len(answers) >= len(survivors) {
			survivors = answers
		}
	}
	return survivors
}

// planCoordinators refuses a plan that needs an attestation which the operator has not given.
func (p *promoter) planCoordinators(survivors []survivor) (*CoordinatorPlan, error) {
	plan, err := PlanCoordinators(configstore.ListReports(survivors))
	if err == nil && len(plan.Restarted) > 0 && !p.config.AttestsDisks {
		return nil, newAttestationError("coordinator", plan.Restarted)
	}
	return plan, err
}

// promoteCoordinators gives the config store a quorum among survivors, and updates their reports.
func (p *promoter) promoteCoordinators(ctx context.Context, survivors []survivor) error {
	for _, next := range survivors {
		if next.Report.Address == "" {
			return fmt.Errorf("the config store has no quorum, and %s is an external etcd or a coordinator of release 0.4.0: "+
				"give it a quorum first, as the runbook describes", next.Endpoint())
		}
	}
	// A refusal after the fences would keep the survivors from voting when the others return.
	firstPlan, err := p.planCoordinators(survivors)
	if err != nil {
		return err
	}
	if firstPlan.HasRunningMajority {
		return fmt.Errorf("a majority of the coordinators runs without a quorum (%s), so they do not reach each other, or are electing a leader; nothing was changed: "+
			"run the command on a machine of the side that is to continue, or stop the coordinators of the other side", strings.Join(listNames(firstPlan.Survivors), ", "))
	}
	request := &pb.PromotionRequest{Promotion: p.id}
	isFenced := func(report *pb.CoordinatorReport) bool { return report.Fence == p.id && !report.IsRunning }
	if err := p.runStep(ctx, "stop", survivors, etcd.Coordinator.Fence, request, isFenced); err != nil {
		return err
	}
	// A member drops its fence when it joins a quorum. Only a second reading shows that all had one at the same time.
	if err := p.runStep(ctx, "read", survivors, nil, nil, isFenced); err != nil {
		return err
	}
	plan, err := p.planCoordinators(survivors)
	if err != nil {
		return fmt.Errorf("after the coordinators had stopped voting: %w", err)
	}
	// Without an ID of its own, this history would be an ancestor of an interrupted promotion's, and its members would join that.
	request.IsMinority = plan.IsMinority || firstPlan.HasFence
	index := slices.IndexFunc(survivors, func(next survivor) bool { return next.Report == plan.Newest })
	if err := p.runStep(ctx, "promote", survivors[index:index+1], etcd.Coordinator.Promote, request, (*pb.CoordinatorReport).GetIsRunning); err != nil {
		return err
	}
	p.result.Coordinators, p.result.NewestCoordinator = listNames(plan.Survivors), plan.Newest.Name
	return nil
}

// runStep calls send, unless that is nil, for each of targets until one call has succeeded.
// It replaces the report of each target by a later one that satisfies isDone.
func (p *promoter) runStep(
	ctx context.Context, operation string, targets []survivor,
	send func(etcd.Coordinator, context.Context, *pb.PromotionRequest) error, request *pb.PromotionRequest, isDone func(*pb.CoordinatorReport) bool,
) error {
	ctx, cancel := p.Scheduler.WithTimeout(ctx, restartTimeout)
	defer cancel()
	return p.Scheduler.ForEach(ctx, len(targets), len(targets), func(ctx context.Context, index int) error {
		target, isSent := &targets[index], send == nil
		for ok := true; ok; ok = p.Scheduler.Sleep(ctx, pollInterval) {
			if report, err := target.Describe(ctx); err == nil && isDone(report) {
				target.Report = report
				return nil
			}
			isSent = isSent || send(target.Coordinator, ctx, request) == nil
		}
		return fmt.Errorf("%s coordinator %s: no result within %v; read its log, and run the command again", operation, target.Report.Name, restartTimeout)
	})
}
