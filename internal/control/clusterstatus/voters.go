package clusterstatus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/promotion"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// listOwnCoordinators returns the members that answer, and serve this config store.
func (o *observation) listOwnCoordinators() []configstore.CoordinatorAnswer {
	return slices.DeleteFunc(slices.Clone(o.coordinators), func(answer configstore.CoordinatorAnswer) bool {
		return slices.ContainsFunc(o.members, func(member configstore.MemberReport) bool {
			return member.IsDiverged && member.Endpoint == answer.Endpoint()
		})
	})
}

// listVoters follows the newest of etcd's own lists, which can differ from the endpoints.
func (o *observation) listVoters() (voters []series.VoterStatus) {
	answers := o.listOwnCoordinators()
	var newest *pb.CoordinatorReport
	for _, answer := range answers {
		report := answer.Report
		if cmp.Or(cmp.Compare(len(report.Promotions), len(newest.GetPromotions())), cmp.Compare(report.Index, newest.GetIndex())) >= 0 {
			newest = report
		}
	}
	for _, voter := range newest.GetLastMembership().GetVoters() {
		status := series.VoterStatus{Name: cmp.Or(voter.Name, fmt.Sprintf("%x", voter.Member)), Endpoint: voter.Endpoint, State: series.VoterUnreachable}
		if index := slices.IndexFunc(answers, func(answer configstore.CoordinatorAnswer) bool { return answer.Report.Member == voter.Member }); index >= 0 {
			report := answers[index].Report
			status.Endpoint, status.Location, status.State = answers[index].Endpoint(), report.Location, series.VoterWaiting
			if report.IsRunning {
				status.State = series.VoterRunning
			}
		}
		voters = append(voters, status)
	}
	slices.SortFunc(voters, func(a, b series.VoterStatus) int { return compareNames(a.Name, b.Name) })
	return voters
}

func listUnreachableVoters(voters []series.VoterStatus) (names []string) {
	for _, voter := range voters {
		if voter.State == series.VoterUnreachable {
			names = append(names, voter.Name)
		}
	}
	return names
}

// diagnoseVoters finds the voters for which no failed endpoint accounts, such as coordinators that were only dropped from --etcd.
func (o *observation) diagnoseVoters(problems *problemList, voters []series.VoterStatus) {
	if unreachable := listUnreachableVoters(voters); len(unreachable) > len(o.listFailedMembers()) {
		problems.add(warning, "coordinator_unreachable",
			"Start each one, or remove it for good with `phasordb remove --coordinator NAME`.",
			"the config store has %d voters, of which these do not answer: %s", len(voters), strings.Join(unreachable, ", "))
	}
}

// describePromotion returns the sentence with the command that resumes service, or the empty string if the servers
// that answer do not suffice.
func (o *observation) describePromotion() string {
	answers, hasQuorum, needsAttestation := o.listOwnCoordinators(), o.registry != nil, false
	if !hasQuorum {
		reports := configstore.ListReports(answers)
		plan, err := promotion.PlanCoordinators(reports)
		isExternal := slices.ContainsFunc(reports, func(report *pb.CoordinatorReport) bool { return report.Address == "" })
		if err != nil || isExternal || plan.HasRunningMajority { // A running majority only needs an election.
			return ""
		}
		needsAttestation = len(plan.Restarted) > 0
	}
	// Without a quorum, a replica that has restarted does not answer yet.
	plan, err := promotion.PlanReplicas(o.state, o.replicas)
	if err != nil && hasQuorum {
		return ""
	}
	var endpoints []string
	for _, answer := range answers {
		endpoints = append(endpoints, answer.Endpoint())
	}
	condition, flags := "are lost, and are not promoted themselves", ""
	if needsAttestation || err != nil || len(plan.Restarted) > 0 {
		condition, flags = "are lost, are not promoted themselves, and the servers that have restarted have their original disks", " --attest"
	}
	return fmt.Sprintf(" If those that do not answer %s, run `phasordb promote%s --etcd %s`.", condition, flags, quoteArgument(strings.Join(endpoints, ",")))
}
