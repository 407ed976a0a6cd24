package restore

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/pb"
)

const placeholder = cluster.JournalID(99)

func getReplicaID(member int) cluster.ReplicaID { return cluster.ReplicaID{Group: "a", Member: member} }

// newTestCluster returns a state in which journal 2 owns range 0 at epoch 2, with
// a slice of journal 1 pending. The disks also hold journal 3, which the state
// does not know, with epoch 4 of range 0 and the first epoch of range 1.
func newTestCluster() (*cluster.State, map[cluster.ReplicaID]*disk) {
	base := cluster.NewState(7, 3)
	base.Journals[1] = &cluster.Journal{ID: 1, Group: "a", State: cluster.Sealed, End: 10}
	base.Journals[2] = &cluster.Journal{ID: 2, Group: "a"}
	base.Ranges[0] = base.Ranges[0].Transfer(1, 0).Advance([]byte("root"), 4).Transfer(2, 10)
	disks := map[cluster.ReplicaID]*disk{}
	for member := range 3 {
		id := getReplicaID(member)
		base.Replicas[id] = &cluster.Replica{ID: id, GroupSize: 3, Address: id.String(), DiskID: uint64(member + 1)}
		disks[id] = &disk{address: id.String(), id: uint64(member + 1), checkpoint: base, journals: []*pb.JournalInventory{
			{Journal: 1, Known: []*pb.Span{{First: 1, Last: 12}}, Commit: 10, Ranges: []uint32{0}, Epochs: []uint64{1}},
			{Journal: 2, Known: []*pb.Span{{First: 1, Last: uint64(20 + member)}, {First: 25, Last: 25}}, Commit: 20},
			{Journal: 3, Known: []*pb.Span{{First: 1, Last: 30}}, Commit: 29, Ranges: []uint32{0, 1}, Epochs: []uint64{4, 1}},
		}}
	}
	return base, disks
}

func TestPlanAppendsLaterEpochsAndStartsAboveThem(t *testing.T) {
	base, disks := newTestCluster()
	base.Settings.Retention = time.Hour
	planned, risks := planState(base, makeAnswers(disks), 1, placeholder)
	state, err := configstore.DecodeCheckpoint(configstore.EncodeCheckpoint(planned))
	if err != nil || len(risks) > 0 || state.Generation != 1 || state.Settings != base.Settings {
		t.Fatalf("state=%+v error=%v risks=%v, expected generation 1 and the same settings, without risks", state, err, risks)
	}
	for index, expected := range []struct {
		flushed cluster.Position
		pending []cluster.Slice
	}{
		{cluster.Position{Epoch: 1, Sequence: 4}, []cluster.Slice{{Journal: 1, Epoch: 1, End: 10}, {Journal: 2, Epoch: 2, End: 22}, {Journal: 3, Epoch: 4, End: 30}}},
		{cluster.Position{Epoch: 1}, []cluster.Slice{{Journal: 3, Epoch: 1, End: 30}}},
		{cluster.Position{Epoch: cluster.GetFirstEpoch(1)}, nil},
	} {
		actual := state.Ranges[index]
		if actual.Flushed != expected.flushed || !slices.Equal(actual.Pending, expected.pending) || !slices.Equal(actual.Root, base.Ranges[index].Root) {
			t.Errorf("range %d is %+v, expected %+v", index, actual, expected)
		}
		for actual = actual.Transfer(100, 0); len(actual.Pending) > 0; actual = actual.Advance(nil, actual.Pending[0].End) {
			if actual.Flushed.Epoch != actual.Pending[0].Epoch {
				t.Fatalf("range %d is flushed to %v while epoch %d is pending", index, actual.Flushed, actual.Pending[0].Epoch)
			}
		}
		if expected := (cluster.Position{Epoch: cluster.GetFirstEpoch(1) + 1}); actual.Flushed != expected {
			t.Errorf("after its replay, range %d is flushed to %v, expected %v", index, actual.Flushed, expected)
		}
	}
}

func TestPlanReportsWhatItCannotProve(t *testing.T) {
	for expected, damage := range map[string]func(map[cluster.ReplicaID]*disk){
		"":               func(disks map[cluster.ReplicaID]*disk) { disks[getReplicaID(2)] = &disk{} },
		"did not answer": func(disks map[cluster.ReplicaID]*disk) { delete(disks, getReplicaID(0)) },
		"lost its disks": func(disks map[cluster.ReplicaID]*disk) {
			disks[getReplicaID(0)], disks[getReplicaID(1)] = &disk{}, &disk{}
		},
		"no valid checkpoint": func(disks map[cluster.ReplicaID]*disk) { disks[getReplicaID(0)].checkpoint = nil },
		"record 23 of":        func(disks map[cluster.ReplicaID]*disk) { disks[getReplicaID(0)].journals[1].Commit = 24 },
		"record 1 of": func(disks map[cluster.ReplicaID]*disk) {
			for _, current := range disks {
				current.journals = current.journals[1:]
			}
		},
	} {
		base, disks := newTestCluster()
		damage(disks)
		_, risks := planState(base, makeAnswers(disks), 1, placeholder)
		if actual := strings.Join(risks, "\n"); !strings.Contains(actual, expected) || (expected == "") != (actual == "") {
			t.Errorf("risks are %q, expected %q", actual, expected)
		}
	}
}

func TestPlanReportsADiskThatTheLastRestoreDidNotInclude(t *testing.T) {
	former, disks := newTestCluster()
	base := *former
	base.Generation = 1
	_, risks := planState(&base, makeAnswers(disks), 2, placeholder)
	require.Empty(t, risks, "the last restore has registered every disk")
	base.Replicas[getReplicaID(0)] = &cluster.Replica{ID: getReplicaID(0), GroupSize: 3, Rebuilding: true}
	_, risks = planState(&base, makeAnswers(disks), 2, placeholder)
	require.Len(t, risks, 1)
	require.Contains(t, risks[0], "has records of generation 0")
}

func TestPlanReportsRecordsThatALaterStateHasFreed(t *testing.T) {
	for name, test := range map[string]struct {
		freedBy           *pb.StateVersion
		expectedRiskCount int
	}{
		"same state":         {&pb.StateVersion{ClusterId: 7, Generation: 1, Revision: 10}, 0},
		"earlier generation": {&pb.StateVersion{ClusterId: 7, Generation: 0, Revision: 11}, 0},
		"other cluster":      {&pb.StateVersion{ClusterId: 8, Generation: 1, Revision: 11}, 0},
		"later revision":     {&pb.StateVersion{ClusterId: 7, Generation: 1, Revision: 11}, 1},
		"later generation":   {&pb.StateVersion{ClusterId: 7, Generation: 2, Revision: 9}, 1},
	} {
		base, disks := newTestCluster()
		base.Generation, base.Revision = 1, 10
		disks[getReplicaID(0)].freedBy = test.freedBy
		_, risks := planState(base, makeAnswers(disks), 3, placeholder)
		require.Len(t, risks, test.expectedRiskCount, name)
	}
}

func makeAnswers(disks map[cluster.ReplicaID]*disk) (answers []answer) {
	for id, found := range disks {
		found.replica = id
		answers = append(answers, answer{disk: found})
	}
	return answers
}

func TestPlanKeepsTheEndOfASealThatNoCheckpointShows(t *testing.T) {
	// Record 22 either continues the segment whose file ends at 20, or is in a later one.
	for segmentStart, expectedEnd := range map[uint64]uint64{15: 20, 21: 22} {
		base, disks := newTestCluster()
		disks[getReplicaID(0)].journals[1].LastInFile = 20
		disks[getReplicaID(2)].journals[1].Logged = []*pb.Span{{First: segmentStart, Last: 22}}
		state, risks := planState(base, makeAnswers(disks), 1, placeholder)
		require.Empty(t, risks)
		require.Equal(t, expectedEnd, state.Journals[2].End)
		require.Equal(t, expectedEnd, state.Ranges[0].Pending[1].End)
	}
}

func TestPlanIgnoresASupersededDiskBesideItsReplacement(t *testing.T) {
	base, disks := newTestCluster()
	superseded := answer{disk: &disk{replica: getReplicaID(2), address: "old", id: 99, checkpoint: base}}
	for _, answers := range [][]answer{append(makeAnswers(disks), superseded), append([]answer{superseded}, makeAnswers(disks)...)} {
		state, risks := planState(base, answers, 1, placeholder)
		require.Empty(t, risks)
		require.Equal(t, base.Replicas, state.Replicas)
		require.EqualValues(t, 22, state.Journals[2].End, "only the registered disk has record 22")
	}
}

func TestPlanTakesNoSupersededDiskForItsSilentReplacement(t *testing.T) {
	base, disks := newTestCluster()
	id := getReplicaID(2)
	disks[id] = &disk{address: "old", id: 99, checkpoint: base}
	_, risks := planState(base, makeAnswers(disks), 1, placeholder)
	require.Equal(t, []string{describeSilentReplica(base.Replicas[id])}, risks)

	state, risks := planState(base, append(makeAnswers(disks), answer{disk: &disk{replica: id, address: "new"}}), 1, placeholder)
	require.Empty(t, risks)
	require.Equal(t, "new", state.Replicas[id].Address)
}

func TestPlanPrefersADiskToItsCopy(t *testing.T) {
	base, disks := newTestCluster()
	copied := answer{disk: &disk{replica: getReplicaID(2), address: "copy", id: disks[getReplicaID(2)].id, checkpoint: base}}
	state, risks := planState(base, append(makeAnswers(disks), copied), 1, placeholder)
	require.Empty(t, risks)
	require.Equal(t, base.Replicas, state.Replicas)
}

// A superseded replica can save a checkpoint that names its replacement.
func TestPlanCountsSupersededDisksAsLost(t *testing.T) {
	base, disks := newTestCluster()
	disks[getReplicaID(0)].id, disks[getReplicaID(1)].id = 98, 99
	_, risks := planState(base, makeAnswers(disks), 1, placeholder)
	require.Equal(t, []string{describeLostGroup("a", base)}, risks)
}

func TestPlanRegistersOnlyTheReplicasThatAnswered(t *testing.T) {
	base, disks := newTestCluster()
	delete(disks, getReplicaID(0))
	disks[getReplicaID(1)].address = "moved"
	state, _ := planState(base, makeAnswers(disks), 1, placeholder)
	require.Equal(t, &cluster.Replica{ID: getReplicaID(0), GroupSize: 3, Rebuilding: true}, state.Replicas[getReplicaID(0)])
	moved := state.Replicas[getReplicaID(1)]
	require.Equal(t, "moved", moved.Address)
	require.False(t, moved.Rebuilding)
	require.True(t, disks[getReplicaID(1)].isRegisteredAs(moved))

	state, _ = planState(base, nil, 1, placeholder)
	require.Empty(t, state.Replicas)
	for _, slice := range state.Ranges[0].Pending {
		require.Zero(t, slice.End, "no replica can serve journal %v", slice.Journal)
	}
}

func TestPlanKeepsUnknownFieldsAndKeys(t *testing.T) {
	base, disks := newTestCluster()
	base.Unknown, base.Settings.Unknown, base.UnknownKeys = "cluster", "settings", map[string]string{"key": "value"}
	base.Ranges[0].Unknown, base.Ranges[0].Pending[0].Unknown = "range", "slice"
	base.Journals[2].Unknown, base.Replicas[getReplicaID(0)].Unknown = "journal", "replica"
	state, _ := planState(base, makeAnswers(disks), 1, placeholder)
	actual := []string{state.Unknown, state.Settings.Unknown, state.UnknownKeys["key"], state.Ranges[0].Unknown,
		state.Ranges[0].Pending[0].Unknown, state.Journals[2].Unknown, state.Replicas[getReplicaID(0)].Unknown}
	require.Equal(t, []string{"cluster", "settings", "value", "range", "slice", "journal", "replica"}, actual)
}

func TestDiskOfALaterFormatVersionIsNotTakenForLost(t *testing.T) {
	later := cluster.NewState(7, 1)
	later.FormatVersion++
	found := new(restorer).decodeInventory("address", &pb.DiskInventory{Checkpoint: configstore.EncodeCheckpoint(later)})
	require.ErrorIs(t, checkFormatVersions([]answer{{}, {disk: found}}), configstore.ErrUnsupportedVersion)
}

func TestIncompleteGroupIsNeededUntilItIsDrained(t *testing.T) {
	base, disks := newTestCluster()
	id := cluster.ReplicaID{Group: "mistyped", Member: 2}
	base.Replicas[id] = &cluster.Replica{ID: id, GroupSize: 3, Address: id.String(), DiskID: 9}
	listRisks := func() []string {
		_, risks := planState(base, makeAnswers(disks), 1, placeholder)
		return risks
	}
	expected := []string{describeSilentReplica(base.Replicas[id])}
	require.Equal(t, expected, listRisks())

	steps, err := cluster.SetGroupDraining(id.Group, true)(base)
	require.NoError(t, err)
	require.Len(t, steps, 1)
	base.Replicas[id] = steps[0].Replica
	require.Empty(t, listRisks())

	base.Journals[77] = &cluster.Journal{ID: 77, Group: id.Group}
	require.Equal(t, expected, listRisks(), "with a journal in the group")
}

func TestPlanKeepsADrainedGroupOnlyIfAReplicaAnswers(t *testing.T) {
	base, disks := newTestCluster()
	id := cluster.ReplicaID{Group: "drained"}
	base.Replicas[id] = &cluster.Replica{ID: id, GroupSize: 1, Address: id.String(), DiskID: 9, Draining: true}
	state, _ := planState(base, makeAnswers(disks), 1, placeholder)
	require.True(t, state.IsGroupDrained(id.Group))

	for replica, lost := range disks {
		disks[replica] = &disk{replica: replica, address: lost.address}
	}
	state, _ = planState(base, makeAnswers(disks), 1, placeholder)
	require.Equal(t, base.Replicas[id], state.Replicas[id], "after the loss of all used disks")

	state, _ = planState(base, nil, 1, placeholder)
	require.Empty(t, state.Replicas)
}

func TestPlanCountsACopyFromAnEarlierStartAsALostDisk(t *testing.T) {
	for savedStartToken, expectedRiskCount := range map[uint64]int{0: 0, 1: 1} {
		base, _ := newTestCluster()
		_, disks := newTestCluster()
		record := base.Replicas[getReplicaID(0)]
		record.StartToken, record.SavedStartToken = 1, savedStartToken
		disks[getReplicaID(1)] = &disk{}
		planned, risks := planState(base, makeAnswers(disks), 1, placeholder)
		require.Len(t, risks, expectedRiskCount)
		require.False(t, planned.Replicas[record.ID].HasSavedStartAfter(disks[record.ID].checkpoint), "the inspected disk must start")
	}
}
