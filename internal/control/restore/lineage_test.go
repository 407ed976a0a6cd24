package restore

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/pb"
)

// rollBackFlush returns state without the flush of range 0, at a higher revision.
func rollBackFlush(state *cluster.State) *cluster.State {
	rolledBack := state.Clone()
	rolledBack.Revision += 100
	rolledBack.Ranges[0] = new(cluster.Range).Transfer(1, 0).Transfer(2, 10)
	return rolledBack
}

func listCandidates(disks map[cluster.ReplicaID]*disk) (candidates []candidate) {
	for _, next := range makeAnswers(disks) {
		candidates = append(candidates, candidate{state: next.disk.checkpoint, source: next.disk.address, disk: next.disk})
	}
	return candidates
}

func TestRolledBackStateWithAHigherRevisionIsARiskAndNotTheBase(t *testing.T) {
	expected, disks := newTestCluster()
	stored := candidate{state: rollBackFlush(expected), source: "the object store"}
	base, risks := chooseByDescent(append(listCandidates(disks), stored))
	require.Same(t, expected, base.state)
	require.Len(t, risks, 1)
	require.Contains(t, risks[0], "the object store have diverged")
}

func TestHeadOfTheChainIsTheBaseOfDivergedStates(t *testing.T) {
	for name, test := range map[string]struct {
		change       func(head, lost *cluster.State)
		expectedRisk string
	}{
		"lost flush":      {func(_, _ *cluster.State) {}, ""},
		"version 4":       {func(head, lost *cluster.State) { lost.FormatVersion = cluster.FormatVersion4 }, "have diverged: in the first"},
		"outdated store":  {func(head, lost *cluster.State) { lost.Checkpointed.Revision = head.Revision + 1 }, "have diverged: in the first"},
		"reissued epochs": {func(head, _ *cluster.State) { head.Ranges[0] = &cluster.Range{Epoch: 9, Owner: 5} }, "has flushed an epoch"},
	} {
		t.Run(name, func(t *testing.T) {
			lost, disks := newTestCluster()
			head := rollBackFlush(lost)
			lost.Writers[1], head.Writers[2] = lost.Revision, head.Revision
			test.change(head, lost)
			base, risks := chooseBase(append(listCandidates(disks), candidate{state: head, source: "the object store"}), head)
			if test.expectedRisk != "" {
				require.Contains(t, strings.Join(risks, "\n"), test.expectedRisk)
				return
			}
			require.Same(t, head, base.state)
			require.Empty(t, risks)
		})
	}
}

func TestOnlyANewDiskMayHaveARolledBackState(t *testing.T) {
	for diskID, expectedRiskCount := range map[uint64]int{3: 1, 99: 0} {
		expected, disks := newTestCluster()
		diverged := disks[getReplicaID(2)]
		diverged.id, diverged.checkpoint = diskID, rollBackFlush(expected)
		base, risks := chooseByDescent(listCandidates(disks))
		require.Same(t, expected, base.state)
		require.Len(t, risks, expectedRiskCount)
	}
}

func TestPlanReportsAnEpochThatTwoJournalsHave(t *testing.T) {
	for _, epoch := range []uint64{1, 2, 4} {
		base, disks := newTestCluster()
		first := disks[getReplicaID(0)]
		first.journals = append(first.journals, &pb.JournalInventory{Journal: 4, Ranges: []uint32{0}, Epochs: []uint64{epoch}})
		_, risks := planState(base, makeAnswers(disks), 1, placeholder)
		require.Contains(t, strings.Join(risks, "\n"), "the journals have diverged", "epoch=%d", epoch)
	}
}

func TestHigherRevisionOfAnotherSourceDoesNotJustifyFreedRecords(t *testing.T) {
	saved, disks := newTestCluster()
	disks[getReplicaID(0)].freedBy = &pb.StateVersion{ClusterId: 7, Revision: saved.Revision + 1}
	_, risks := planState(rollBackFlush(saved), makeAnswers(disks), 1, placeholder)
	require.Contains(t, strings.Join(risks, "\n"), "has freed records")
}

func TestRetiredAddressInARolledBackConfigStoreNeedNotAnswer(t *testing.T) {
	base, disks := newTestCluster()
	replaced, id := rollBackFlush(base), getReplicaID(0)
	replaced.Replicas[id] = &cluster.Replica{ID: id, Revision: replaced.Revision, GroupSize: 3, Address: "retired"}
	r := &restorer{replaced: replaced, result: Result{Base: base}}
	require.Empty(t, r.describeSilentReplacements(makeAnswers(disks)))
}

func TestRevertedRangesContinueTheStoredCheckpointOnlyIfTheBaseDoes(t *testing.T) {
	stored, _ := newTestCluster()
	later, restored := stored.Clone(), stored.Clone()
	later.Revision++
	restored.Generation++
	require.Same(t, stored, findCommonAncestor(later, stored))
	for _, base := range []*cluster.State{restored, rollBackFlush(stored)} {
		actual, err := configstore.DecodeCheckpoint(configstore.EncodeCheckpoint(findCommonAncestor(base, stored)))
		require.NoError(t, err)
		require.Equal(t, base.Generation, actual.Generation)
		require.EqualValues(t, firstRevision, actual.Revision)
		require.Len(t, actual.Replicas, len(base.Replicas))
	}
}

func TestCheckpointOfAnotherRestoreWithTheSameGenerationIsNoAncestor(t *testing.T) {
	interrupted, _ := newTestCluster()
	interrupted.GenerationID = 11
	stored, err := configstore.DecodeCheckpoint(configstore.EncodeCheckpoint(interrupted))
	require.NoError(t, err)
	require.Equal(t, interrupted.GenerationID, stored.GenerationID)
	base := stored.Clone()
	base.GenerationID, base.Revision = 12, stored.Revision+1
	require.ErrorContains(t, lineage.CheckDescent(base, stored), "of another restore")
	require.Equal(t, base.GenerationID, findCommonAncestor(base, stored).GenerationID)
}

func TestLostSettingIsARiskAfterEveryWriterIsReplaced(t *testing.T) {
	stored, rolledBack := makeVersionedState(cluster.NewestFormatVersion, 10), makeVersionedState(cluster.NewestFormatVersion, 20)
	stored.Writers[1], rolledBack.Settings.Retention = stored.Revision, time.Hour
	for index := range cluster.WriterID(cluster.MaxWriterCount) {
		rolledBack.Writers[2+index] = rolledBack.Revision
	}
	r := newRestorerWithCheckpoint(t, stored)
	r.config.AcceptsDataLoss = false
	r.offerState(candidate{state: rolledBack, source: "the backup"})
	require.NoError(t, r.readObjectStore(t.Context()))
	require.ErrorContains(t, r.planResult(t.Context(), nil), "lacks the settings")
}
