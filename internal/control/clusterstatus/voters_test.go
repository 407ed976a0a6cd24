package clusterstatus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

type namedCoordinator struct {
	etcd.Coordinator
	endpoint string
}

func (c namedCoordinator) Endpoint() string { return c.endpoint }

// setVoters makes the first runningCount of voterCount voters the only endpoints.
func (o *observation) setVoters(runningCount, voterCount int) {
	membership := &pb.Membership{}
	o.members, o.coordinators = nil, nil
	for index := range voterCount {
		name, id := fmt.Sprint("c", index), uint64(index+1)
		membership.Voters = append(membership.Voters, &pb.Voter{Member: id, Name: name})
		if index < runningCount {
			report := &pb.CoordinatorReport{Member: id, IsRunning: true, Location: name, Memberships: []*pb.Membership{membership}}
			o.members = append(o.members, configstore.MemberReport{Endpoint: name})
			o.coordinators = append(o.coordinators, configstore.CoordinatorAnswer{Coordinator: namedCoordinator{endpoint: name}, Report: report})
		}
	}
}

func TestVotersThatAreOnlyDroppedFromTheEndpointsStillCount(t *testing.T) {
	o := observeHealthyCluster()
	o.setVoters(3, 3)
	require.Equal(t, []series.Tolerance{{Failure: series.FailureMachine, Outcome: series.OutcomeContinues}}, o.summarize().Tolerances)
	o.setVoters(3, 5)
	status := o.summarize()
	require.False(t, status.Healthy)
	require.Contains(t, status.Problems[0].Message, "c3, c4")
	require.Equal(t, series.OutcomeNeedsOperator, status.Tolerances[0].Outcome)
}

func TestLossOfTheOnlySynchronizedStoreLosesData(t *testing.T) {
	o := observeHealthyCluster()
	for id, replica := range o.state.Replicas {
		replica.Location = cluster.Location(fmt.Sprintf("s%d/r/h", id.Member))
	}
	o.state.Stores.Stores = []cluster.Store{{Name: "s0"}, {Name: "s1"}}
	require.Equal(t, series.OutcomeContinues, o.summarize().Tolerances[1].Outcome)
	o.state.Stores.Stores[1].State = cluster.StoreJoining
	require.Equal(t, series.Tolerance{Failure: series.FailureSite, Outcome: series.OutcomeLosesData,
		Reason: "without site s0, 0 of 2 object stores with all data remain"}, o.summarize().Tolerances[1])
}

func TestConfiguredStoreThatIsNotListedDoesNotCount(t *testing.T) {
	o := observeHealthyCluster()
	for id, replica := range o.state.Replicas {
		replica.Location = cluster.Location(fmt.Sprintf("s%d/r/h", id.Member))
	}
	o.unlistedStores.addResponse(&pb.CheckStoreResponse{ConfiguredStores: []string{""}, SynchronizedStores: []string{""}})
	require.Equal(t, series.OutcomeContinues, o.summarize().Tolerances[1].Outcome, "a store without a site")
	o.unlistedStores.addResponse(&pb.CheckStoreResponse{ConfiguredStores: []string{"s0", "s1"}, SynchronizedStores: []string{"s0"}})
	status := o.summarize()
	require.Equal(t, series.Tolerance{Failure: series.FailureSite, Outcome: series.OutcomeLosesData,
		Reason: "without site s0, 0 of 2 object stores with all data remain"}, status.Tolerances[1])
	require.Len(t, status.Problems, 1)
	require.Equal(t, "object_store_absent", status.Problems[0].Code)
}

func TestDrainedNodeDoesNotCount(t *testing.T) {
	o := observeHealthyCluster()
	o.state.Journals[2].Draining = true
	require.Equal(t, series.Tolerance{Failure: series.FailureMachine, Outcome: series.OutcomeNeedsOperator,
		Reason: "without machine a, 0 of 2 nodes remain"}, o.summarize().Tolerances[0])
}
