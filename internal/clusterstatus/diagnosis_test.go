package clusterstatus

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

func makeReplicaID(member int) cluster.ReplicaID {
	return cluster.ReplicaID{Group: "g", Member: member}
}

// observeHealthyCluster returns the nodes a and b with one range each, and three replicas.
func observeHealthyCluster() *observation {
	o := &observation{
		state: cluster.NewState(1, 2), coordinators: map[string]error{"c1": nil, "c2": nil},
		nodes: map[cluster.JournalID]*pb.NodeStatus{}, replicas: map[cluster.ReplicaID]*pb.ReplicaStatus{},
	}
	for index, name := range []string{"a", "b"} {
		id := cluster.JournalID(index + 1)
		o.state.Journals[id], o.nodes[id] = &cluster.Journal{ID: id, Node: name, Group: "g"}, &pb.NodeStatus{}
		o.state.Ranges[index] = &cluster.Range{Index: uint32(index), Owner: id, Epoch: 1}
	}
	for member := range 3 {
		id := makeReplicaID(member)
		o.state.Replicas[id] = &cluster.Replica{ID: id, GroupSize: 3, Address: "address-" + id.String()}
		o.replicas[id] = &pb.ReplicaStatus{
			Usage:    &pb.JournalUsage{UsedBytes: 10, QuotaBytes: 100},
			Journals: []*pb.ReplicaJournalStatus{{Journal: 1, Bytes: 10, Pins: []*pb.SegmentPin{{Bytes: 10, Range: 0}}}},
		}
	}
	return o
}

func TestProblemsNameTheCauseAndTheAction(t *testing.T) {
	for name, scenario := range map[string]struct {
		change         func(*observation)
		expectedCodes  []string
		expectedAction string // Of the first problem.
	}{
		"healthy": {change: func(*observation) {}},
		"blocked seal": {func(o *observation) {
			o.state.Journals[1].State = cluster.Sealing
			delete(o.replicas, makeReplicaID(0))
			o.replicas[makeReplicaID(1)].Journals[0].Abstains = true
		}, []string{"seal_blocked", "ranges_unowned", "replica_unreachable"}, "phasordb attest"},
		"seal with every replica": {func(o *observation) {
			o.state.Journals[1].State = cluster.Sealing
			o.replicas[makeReplicaID(0)].Journals[0].Abstains = true
			o.replicas[makeReplicaID(1)].Journals[0].Abstains = true
		}, []string{"ranges_unowned"}, "takeover"},
		"no majority": {func(o *observation) {
			delete(o.replicas, makeReplicaID(0))
			delete(o.replicas, makeReplicaID(2))
		}, []string{"journal_majority_unreachable", "replica_unreachable", "replica_unreachable"}, "Restart"},
		"full journal": {func(o *observation) {
			o.replicas[makeReplicaID(0)].Usage.UsedBytes = 99
			o.nodes[1].FlushError = "object store is down"
		}, []string{"journal_full", "flush_failing"}, "node a to flush range 0"},
		"one coordinator": {func(o *observation) { o.coordinators["c1"] = context.DeadlineExceeded }, []string{"coordinator_unreachable"}, "Restart"},
	} {
		o := observeHealthyCluster()
		scenario.change(o)
		problems := o.summarize().Problems
		var actual []string
		for _, problem := range problems {
			actual = append(actual, problem.Code)
		}
		if !slices.Equal(actual, scenario.expectedCodes) || len(problems) > 0 && !strings.Contains(problems[0].Action, scenario.expectedAction) {
			t.Errorf("%s: got %+v, expected codes %v and an action with %q", name, problems, scenario.expectedCodes, scenario.expectedAction)
		}
	}
}

func TestTakeoverShowsTheSurvivorThatPinsSegments(t *testing.T) {
	o := observeHealthyCluster()
	o.state.Journals[1].State = cluster.Sealed
	o.state.Ranges[0] = o.state.Ranges[0].Transfer(2, 7)
	status := o.summarize()
	if status.Ready || len(status.Takeovers) != 1 || status.Takeovers[0].Survivors["b"] != 1 || status.Takeovers[0].RetainedBytes != 10 ||
		len(status.Pins) != 1 || status.Pins[0].Writer != "a" || status.Pins[0].Owner != "b" || status.Nodes[0].ReplayingRangeCount != 1 {
		t.Errorf("got %+v, expected b to replay one range of a", status)
	}
}
