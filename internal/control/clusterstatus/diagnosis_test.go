package clusterstatus

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/pb"
)

func makeReplicaID(member int) cluster.ReplicaID {
	return cluster.ReplicaID{Group: "g", Member: member}
}

// observeHealthyCluster returns the nodes a and b with one range each, and three replicas.
func observeHealthyCluster() *observation {
	o := newObservation(cluster.NewState(1, 2))
	o.members = []configstore.MemberReport{{Endpoint: "c1"}, {Endpoint: "c2"}}
	o.registry = &configstore.Registry{Candidates: []*pb.CandidateRecord{{}}, Nodes: []configstore.Registration{{Name: "a"}, {Name: "b"}}}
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
		}, []string{"seal_blocked", "ranges_unowned", "replica_unreachable", "replica_repairing"}, "phasordb attest"},
		"seal with every replica": {func(o *observation) {
			o.state.Journals[1].State = cluster.Sealing
			o.replicas[makeReplicaID(0)].Journals[0].Abstains = true
			o.replicas[makeReplicaID(1)].Journals[0].Abstains = true
		}, []string{"ranges_unowned", "replica_repairing", "replica_repairing"}, "takeover"},
		"no majority": {func(o *observation) {
			delete(o.replicas, makeReplicaID(0))
			delete(o.replicas, makeReplicaID(2))
		}, []string{"journal_majority_unreachable", "ranges_unavailable", "replica_unreachable", "replica_unreachable"}, "Restart"},
		"full journal": {func(o *observation) {
			o.replicas[makeReplicaID(0)].Usage.UsedBytes = 99
			o.nodes[1].FlushError = "object store is down"
		}, []string{"journal_full", "flush_failing"}, "node a to flush range 0"},
		"one coordinator": {func(o *observation) { o.members[0].ReadError = context.DeadlineExceeded }, []string{"coordinator_unreachable"}, "Restart"},
		"no coordinator":  {func(o *observation) { o.registry.Candidates = nil }, []string{"no_coordinator"}, "Start"},
		"corrupt etcd": {func(o *observation) { o.members[1].HasCorruptionAlarm = true },
			[]string{"config_store_corrupt"}, "alarm list"},
		"large etcd": {func(o *observation) { o.members[1].UsedBytes, o.members[1].QuotaBytes = 9, 10 },
			[]string{"config_store_usage_high"}, "compaction"},
		"stale mirror": {func(o *observation) { o.registry.MembershipRevision = 1 }, []string{"status_stale"}, "another node"},
		"paused node": {func(o *observation) { delete(o.nodes, 1) },
			[]string{"ranges_unavailable", "node_unreachable"}, "other problems"},
		"stalled node": {func(o *observation) { o.nodes[1].WriteStallMs = 3000 },
			[]string{"writes_stalled", "ranges_unavailable"}, "replicas"},
		"full buffer": {func(o *observation) { o.nodes[1].WriteRefusal = "overloaded" },
			[]string{"writes_refused", "ranges_unavailable"}, "--buffer-limit"},
		"node without etcd": {func(o *observation) { o.nodes[1].ConfigStoreError = "timeout" },
			[]string{"node_config_store_unreachable"}, "--etcd"},
		"missing tokens file": {func(o *observation) { o.nodes[1].TokensFileError = "no such file" },
			[]string{"tokens_file_invalid"}, "--tokens-file"},
		"single catalog copies": {func(o *observation) { o.nodes[1].UnmigratedRangeCount = 2 },
			[]string{"migration_incomplete"}, "second copies"},
		"late node": {func(o *observation) { o.nodes[1].Role = pb.PlacementRole_PLACEMENT_ROLE_LATE },
			[]string{"node_late"}, "--location"},
		"large key": {func(o *observation) { o.nodes[1].WidestRangeStreamCount = 40_001 },
			[]string{"key_too_large"}, "a key of its own"},
		"busy key": {func(o *observation) { o.nodes[1].Ranges, o.nodes[1].PointsPerSecond = []uint32{0}, []float32{6e6} },
			[]string{"key_too_busy"}, "a key of its own"},
		"late expiry clock": {func(o *observation) { o.nodes[1].IsExpiryLate = true },
			[]string{"expiry_late"}, "set the retention again"},
		"failing checkpoints": {func(o *observation) { o.nodes[1].CheckpointError = "access denied" },
			[]string{"checkpoint_failing"}, "free no journal space"},
		"failing collection": {func(o *observation) { o.nodes[1].GarbageCollectionError = "access denied" },
			[]string{"gc_failing"}, "delete objects"},
		"restarted replica": {func(o *observation) { o.replicas[makeReplicaID(1)].Journals[0].Abstains = true },
			[]string{"replica_repairing"}, "no running member"},
	} {
		o := observeHealthyCluster()
		scenario.change(o)
		problems := o.summarize().Problems
		var actual []string
		for _, problem := range problems {
			actual = append(actual, problem.Code)
		}
		if !slices.Equal(actual, scenario.expectedCodes) || len(problems) > 0 && !strings.Contains(problems[0].Action, scenario.expectedAction) {
			t.Errorf("%s: actual %+v, expected codes %v and an action with %q", name, problems, scenario.expectedCodes, scenario.expectedAction)
		}
	}
}

func joinActions(o *observation) string {
	var actions []string
	for _, problem := range o.summarize().Problems {
		actions = append(actions, problem.Action)
	}
	return strings.Join(actions, "\n")
}

func TestEmptyDirectoryIsAdvisedOnlyIfTheOtherMembersAreComplete(t *testing.T) {
	other := makeReplicaID(1)
	for name, change := range map[string]func(*observation){
		"unreachable peer": func(o *observation) { delete(o.replicas, other) },
		"rebuilding peer":  func(o *observation) { o.state.Replicas[other].Rebuilding = true },
		"incomplete peer":  func(o *observation) { o.replicas[other].Journals[0].MissingRecordCount = 1 },
		"abstaining peer":  func(o *observation) { o.replicas[other].Journals[0].Abstains = true },
		"stale state":      func(o *observation) { o.registry = nil },
		"group of one": func(o *observation) {
			o.state.Replicas[makeReplicaID(0)].GroupSize = 1
			delete(o.state.Replicas, makeReplicaID(1))
			delete(o.state.Replicas, makeReplicaID(2))
		},
	} {
		o := observeHealthyCluster()
		delete(o.replicas, makeReplicaID(0))
		require.Contains(t, joinActions(o), "empty data directory")
		change(o)
		require.NotContains(t, joinActions(o), "empty", name)
	}
}

func TestAttestIsNotAdvisedIfItCannotUnblockTheSeal(t *testing.T) {
	o := observeHealthyCluster()
	o.state.Journals[1].State = cluster.Sealing
	delete(o.replicas, makeReplicaID(0))
	delete(o.replicas, makeReplicaID(2))
	o.replicas[makeReplicaID(1)].Journals[0].Abstains = true
	require.NotContains(t, joinActions(o), "attest")
}

func TestAdviceQuotesTheNameOfADownNode(t *testing.T) {
	o := observeHealthyCluster()
	o.registry.Nodes = append(o.registry.Nodes, configstore.Registration{Name: "rack 1's node"})
	require.Contains(t, o.summarize().DownNodes[0].Problem.Action, `forget --node 'rack 1'\''s node'`)
}

func TestTakeoverShowsTheSurvivorThatPinsSegments(t *testing.T) {
	o := observeHealthyCluster()
	o.state.Journals[1].State = cluster.Sealed
	o.state.Ranges[0] = o.state.Ranges[0].Transfer(2, 7)
	status := o.summarize()
	if status.Ready || len(status.Takeovers) != 1 || status.Takeovers[0].Survivors["b"] != 1 || status.Takeovers[0].RetainedBytes != 10 ||
		len(status.Pins) != 1 || status.Pins[0].Writer != "a" || status.Pins[0].Owner != "b" || status.Nodes[0].ReplayingRangeCount != 1 {
		t.Errorf("actual %+v, expected b to replay one range of a", status)
	}
}
