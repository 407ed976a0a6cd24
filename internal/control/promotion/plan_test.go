package promotion

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func makeMembership(members ...uint64) *pb.Membership {
	membership := &pb.Membership{}
	for _, member := range members {
		membership.Voters = append(membership.Voters, &pb.Voter{Member: member})
	}
	return membership
}

func TestPlanCoordinators(t *testing.T) {
	type reports = []*pb.CoordinatorReport
	for name, test := range map[string]struct {
		change            func(reports)
		expectedNewest    string
		expectedRestarted []string
		expectedError     error
	}{
		"LongestLog":      {change: func(reports) {}, expectedNewest: "3"},
		"TermBeforeIndex": {change: func(r reports) { r[0].Term++ }, expectedNewest: "1"},
		"Restarted":       {change: func(r reports) { r[1].HasVoted = false }, expectedNewest: "3", expectedRestarted: []string{"2"}},
		"EmptyDisk":       {change: func(r reports) { r[0] = &pb.CoordinatorReport{} }, expectedError: ErrTooFewSurvivors},
		"OtherCluster":    {change: func(r reports) { r[2].EtcdCluster++ }, expectedError: ErrTooFewSurvivors},
		"RemovalInTheLog": {change: func(r reports) {
			r[2].Memberships = append(r[2].Memberships, makeMembership(2, 3, 4, 5, 6))
		}, expectedError: ErrTooFewSurvivors},
		"PromotedTwice": {change: func(r reports) { r[0].Promotions, r[1].Promotions = []uint64{7}, []uint64{8} }, expectedError: lineage.ErrPromotedTwice},
	} {
		t.Run(name, func(t *testing.T) {
			var survivors reports
			for member := uint64(1); member <= 3; member++ {
				survivors = append(survivors, &pb.CoordinatorReport{Name: fmt.Sprint(member), EtcdCluster: 1, Member: member, HasVoted: true, Term: 2, Index: 10 + member,
					Memberships: []*pb.Membership{makeMembership(1, 2, 3, 4, 5, 6)}})
			}
			test.change(survivors)
			plan, err := PlanCoordinators(survivors)
			require.ErrorIs(t, err, test.expectedError)
			if err == nil {
				require.Equal(t, test.expectedNewest, plan.Newest.Name)
				require.Equal(t, test.expectedRestarted, plan.Restarted)
				require.True(t, plan.IsMinority)
			}
		})
	}
}

// Two members of a restored config store answer, and three from before the restore, which had been promoted.
func TestPlanCoordinatorsContinuesTheLaterGeneration(t *testing.T) {
	var reports []*pb.CoordinatorReport
	for member := uint64(1); member <= 5; member++ {
		report := &pb.CoordinatorReport{EtcdCluster: 1, Member: member, Index: 99, Promotions: []uint64{7},
			History: &pb.History{ClusterId: 5}, Memberships: []*pb.Membership{makeMembership(1, 2, 3)}}
		if member > 3 {
			report.EtcdCluster, report.Index, report.Promotions, report.History.Generation = 2, member, []uint64{8}, 1
			report.Memberships = []*pb.Membership{makeMembership(4, 5, 6)}
		}
		reports = append(reports, report)
	}
	plan, err := PlanCoordinators(reports)
	require.NoError(t, err)
	require.Equal(t, reports[3:], plan.Survivors)
}

// The command reaches both sides of a partition. Its nil Dependencies and survivors would panic at any step.
func TestRunningMajorityIsNotFenced(t *testing.T) {
	var survivors []survivor
	for member := uint64(1); member <= 6; member++ {
		survivors = append(survivors, survivor{Report: &pb.CoordinatorReport{EtcdCluster: 1, Member: member, Address: "address", IsRunning: true, HasVoted: true,
			Memberships: []*pb.Membership{makeMembership(1, 2, 3, 4, 5, 6)}}})
	}
	require.ErrorContains(t, new(promoter).promoteCoordinators(t.Context(), survivors), "do not reach each other")
}

// Member 3 rejoins as a learner, so the lost site has three of the five voters.
func TestKnownIssueSiteIsLostDuringARejoin(t *testing.T) {
	var survivors []*pb.CoordinatorReport
	for member := uint64(1); member <= 3; member++ {
		survivors = append(survivors, &pb.CoordinatorReport{Member: member, HasVoted: member < 3, Memberships: []*pb.Membership{makeMembership(1, 2, 4, 5, 6)}})
	}
	_, err := PlanCoordinators(survivors)
	expectedfailure.RequireFailure(t, err, "2 of the 5 voters")
}

func TestPlanReplicas(t *testing.T) {
	type reports = map[cluster.ReplicaID]*pb.ReplicaStatus
	first := cluster.ReplicaID{Group: "a"}
	for name, test := range map[string]struct {
		change                 func(*cluster.State, reports)
		expectedRestartedCount int
		expectedError          error
	}{
		"Half":         {change: func(*cluster.State, reports) {}},
		"TwoSurvivors": {change: func(_ *cluster.State, r reports) { delete(r, first) }, expectedError: ErrTooFewSurvivors},
		"Restarted":    {change: func(_ *cluster.State, r reports) { r[first].Journals[0].Abstains = true }, expectedRestartedCount: 1},
		"EmptyDisk": {change: func(s *cluster.State, r reports) {
			r[first].Journals[0].Abstains, s.Replicas[first].Rebuilding = true, true
		}, expectedError: ErrTooFewSurvivors},
		"JournalOfTheOtherSite": {change: func(s *cluster.State, _ reports) { s.Journals[1].NonVoters = 0b111 }, expectedError: ErrTooFewSurvivors},
		"SealedWithoutRecords": {change: func(s *cluster.State, r reports) {
			s.Journals[1].State, s.Journals[1].End = cluster.Sealed, 5
			for _, report := range r {
				report.Journals[0].MissingRecordCount = 1
			}
		}, expectedError: ErrTooFewSurvivors},
	} {
		t.Run(name, func(t *testing.T) {
			state, survivors := cluster.NewState(1, 1), reports{}
			state.Journals[1] = &cluster.Journal{ID: 1, Group: "a"}
			for member := range 6 {
				id := cluster.ReplicaID{Group: "a", Member: member}
				if state.Replicas[id] = (&cluster.Replica{ID: id, GroupSize: 6}); member < 3 {
					survivors[id] = &pb.ReplicaStatus{Journals: []*pb.ReplicaJournalStatus{{Journal: 1}}}
				}
			}
			test.change(state, survivors)
			plan, err := PlanReplicas(state, survivors)
			require.ErrorIs(t, err, test.expectedError)
			if err == nil {
				require.Len(t, plan.Absent, 3)
				require.Len(t, plan.Restarted, test.expectedRestartedCount)
				require.True(t, plan.LacksMajority)
			}
		})
	}
}
