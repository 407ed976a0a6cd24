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

// listCoordinatorReports returns the reports of the members that answer, and serve this config store.
func (o *observation) listCoordinatorReports() (reports []*pb.CoordinatorReport) {
	for _, member := range o.members {
		if member.Coordinator != nil && !member.IsDiverged {
			reports = append(reports, member.Coordinator)
		}
	}
	return reports
}

// findMembership returns etcd's own list of voters, which can differ from the endpoints. It is nil if no member reports one.
func (o *observation) findMembership() *pb.Membership {
	var newest *pb.CoordinatorReport
	for _, member := range o.members {
		report := member.Coordinator
		if member.ReadError == nil && report != nil {
			return promotion.GetLastMembership(report)
		}
		if !member.IsDiverged && cmp.Or(cmp.Compare(report.GetTerm(), newest.GetTerm()), cmp.Compare(report.GetIndex(), newest.GetIndex())) >= 0 {
			newest = cmp.Or(report, newest)
		}
	}
	return promotion.GetLastMembership(newest)
}

func (o *observation) listVoters() (voters []series.VoterStatus) {
	for _, voter := range o.findMembership().GetVoters() {
		status := series.VoterStatus{Name: cmp.Or(voter.Name, fmt.Sprintf("%x", voter.Member)), State: series.VoterUnreachable}
		index := slices.IndexFunc(o.members, func(member configstore.MemberReport) bool { return member.Coordinator.GetMember() == voter.Member })
		if index >= 0 {
			report := o.members[index].Coordinator
			status.Endpoint, status.Location, status.State = o.members[index].Endpoint, report.Location, series.VoterWaiting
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
		problems.add(warning, "voter_not_in_endpoints",
			"Add each running coordinator to --etcd. Remove each retired one with `phasordb forget --coordinator NAME`.",
			"the config store has %d voters, of which these answer at no address in --etcd: %s", len(voters), strings.Join(unreachable, ", "))
	}
}

// describePromotion returns the sentence with the command that resumes service, or the empty string if the servers that answer do not suffice.
func (o *observation) describePromotion(hasQuorum bool) string {
	needsAttestation := false
	if !hasQuorum {
		reports := o.listCoordinatorReports()
		plan, err := promotion.PlanCoordinators(reports)
		if err != nil || slices.ContainsFunc(reports, func(report *pb.CoordinatorReport) bool { return report.Address == "" }) {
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
	for _, member := range o.members {
		endpoints = append(endpoints, member.Endpoint)
	}
	condition, flags := "are lost, and nobody promotes them", ""
	if needsAttestation || err != nil || len(plan.Restarted) > 0 {
		condition, flags = "are lost, nobody promotes them, and the servers that have restarted have their original disks", " --attest"
	}
	return fmt.Sprintf(" If those that do not answer %s, run `phasordb promote%s --etcd %s`.", condition, flags, quoteArgument(strings.Join(endpoints, ",")))
}
