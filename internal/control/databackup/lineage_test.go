package databackup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/series"
)

func makeState(generation uint64, revision int64, writer cluster.WriterID, diskID uint64) *cluster.State {
	state := cluster.NewState(7, 1)
	state.Generation, state.Revision, state.Writers[writer] = generation, revision, revision
	used, drained := cluster.ReplicaID{Group: "used"}, cluster.ReplicaID{Group: "drained"}
	state.Replicas[used] = &cluster.Replica{ID: used, GroupSize: 1, DiskID: diskID}
	state.Replicas[drained] = &cluster.Replica{ID: drained, GroupSize: 1, DiskID: 9, Draining: true}
	return state
}

func TestOnlyTheSuccessorOfABackupReplacesIt(t *testing.T) {
	const writer, otherWriter, disk, otherDisk = 1, 2, 3, 4
	previous, later, diverged := makeState(1, 10, writer, disk), makeState(1, 20, writer, disk), makeState(1, 20, otherWriter, disk)
	for name, test := range map[string]struct {
		source, saved *cluster.State
		isRefused     bool
	}{
		"later state":                    {later, later, false},
		"restore with the same disks":    {makeState(2, 1, otherWriter, disk), later, false},
		"opened copy":                    {makeState(2, 1, otherWriter, otherDisk), later, true},
		"restore of an older store":      {makeState(2, 1, otherWriter, disk), makeState(1, 5, writer, disk), true},
		"copy with the same generation":  {diverged, diverged, true},
		"restore of such a copy":         {makeState(2, 1, otherWriter, disk), diverged, true},
		"original of the backed-up copy": {makeState(0, 30, writer, disk), makeState(0, 30, writer, disk), true},
	} {
		objects := memory.New()
		require.NoError(t, checkpoint.Save(t.Context(), objects, test.saved))
		err := checkLineage(t.Context(), objects, test.source, previous)
		require.Equal(t, test.isRefused, err != nil, "%s: %v", name, err)
		require.Equal(t, test.isRefused, series.HasCode(err, series.CodeInvalid), "%s: %v", name, err)
	}
}

func TestDescentNeedsEitherTheCheckpointOrTheSuccession(t *testing.T) {
	const writer, disk = 1, 2
	base, restored := makeState(1, 20, writer, disk), makeState(2, 1, writer, disk)
	for _, damagedPrefix := range []string{checkpoint.Prefix, checkpoint.SuccessionPrefix} {
		objects := memory.New()
		require.NoError(t, checkpoint.Save(t.Context(), objects, base))
		require.NoError(t, checkpoint.RecordSuccession(t.Context(), objects, restored, base))
		var name string
		for info, err := range objects.List(t.Context(), damagedPrefix) {
			require.NoError(t, err)
			name = info.Name
		}
		requireDescent := func() {
			require.NoError(t, checkLineage(t.Context(), objects, restored, makeState(1, 10, writer, disk)), name)
			err := checkLineage(t.Context(), objects, restored, makeState(1, 30, writer, disk))
			require.True(t, series.HasCode(err, series.CodeInvalid), "a backup that is newer than the base: %v", err)
		}
		require.NoError(t, objects.Put(t.Context(), name, []byte{0}))
		requireDescent()
		require.NoError(t, objects.Delete(t.Context(), []string{name}))
		requireDescent()
	}
}

func TestSuccessionsOutlastTheDisksButExcludeAnOpenedCopy(t *testing.T) {
	const writer, firstDisk, secondDisk, thirdDisk = 1, 2, 3, 4
	for _, isOpenedCopy := range []bool{false, true} {
		objects, previous, restored := memory.New(), makeState(1, 10, writer, firstDisk), makeState(2, 1, writer, firstDisk)
		if isOpenedCopy {
			restored = makeState(2, 1, writer, secondDisk)
		}
		require.NoError(t, checkpoint.Save(t.Context(), objects, previous))
		require.NoError(t, checkpoint.RecordSuccession(t.Context(), objects, restored, previous))
		require.NoError(t, checkpoint.RecordSuccession(t.Context(), objects, makeState(3, 1, writer, secondDisk), makeState(2, 9, writer, secondDisk)))
		err := checkLineage(t.Context(), objects, makeState(3, 5, writer, thirdDisk), previous)
		require.Equal(t, isOpenedCopy, err != nil, err)
		require.Error(t, checkLineage(t.Context(), objects, makeState(4, 1, writer, thirdDisk), previous), "a copy of generation 3")
	}
}

func TestGenerationThatBeganInAnotherObjectStoreEndsTheDescent(t *testing.T) {
	const writer, disk = 1, 2
	previous, intermediate, source := makeState(1, 10, writer, disk), makeState(2, 9, writer, disk), makeState(3, 5, writer, disk)
	fence := makeState(2, 0, writer, disk)
	for name, test := range map[string]struct {
		// saved is a second checkpoint, and base the content of the succession of source.
		saved, base *cluster.State
		isRefused   bool
	}{
		"first restore onto another store":          {nil, intermediate, true},
		"the same after an interrupted restore":     {fence, intermediate, true},
		"the same by an earlier release":            {nil, nil, true},
		"restore from before the backup":            {fence, makeState(0, 30, writer, disk), true},
		"first restore by an earlier release":       {intermediate, intermediate, false},
		"both restores by an earlier release":       {intermediate, nil, false},
		"interrupted restore by an earlier release": {fence, nil, false},
		"unused generation":                         {nil, previous, false},
	} {
		t.Run(name, func(t *testing.T) {
			objects := memory.New()
			require.NoError(t, checkpoint.Save(t.Context(), objects, previous))
			if test.saved != nil {
				require.NoError(t, checkpoint.Save(t.Context(), objects, test.saved))
			}
			if test.base != nil {
				require.NoError(t, checkpoint.RecordSuccession(t.Context(), objects, source, test.base))
			}
			if err := checkLineage(t.Context(), objects, source, previous); test.isRefused {
				require.ErrorContains(t, err, "does not continue")
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestInterruptedRestoreProvesNothingAboutAnotherWithItsGenerationNumber(t *testing.T) {
	const writer, disk = 1, 2
	previous, interrupted, other, next := makeState(1, 10, writer, disk), makeState(2, 1, writer, disk), makeState(2, 9, writer, disk), makeState(3, 5, writer, disk)
	interrupted.GenerationID, other.GenerationID, next.GenerationID = 11, 12, 13
	for name, test := range map[string]struct {
		// The first two say which objects interrupted has left.
		hasSuccession, hasCheckpoint bool
		// base is the content of the succession of source, or nil.
		source, base *cluster.State
		isRefused    bool
	}{
		"successor of the other, with the succession": {true, false, next, other, true},
		"successor of the other, with the checkpoint": {false, true, next, other, true},
		"successor of the other, with both":           {true, true, next, other, true},
		"the other itself":                            {true, true, other, nil, true},
		"repeated restore":                            {true, false, next, previous, false},
		"own successor, with the succession":          {true, false, next, interrupted, false},
		"own successor, with the checkpoint":          {false, true, next, interrupted, false},
	} {
		t.Run(name, func(t *testing.T) {
			objects := memory.New()
			require.NoError(t, checkpoint.Save(t.Context(), objects, previous))
			if test.hasSuccession {
				require.NoError(t, checkpoint.RecordSuccession(t.Context(), objects, interrupted, previous))
			}
			if test.hasCheckpoint {
				require.NoError(t, checkpoint.Save(t.Context(), objects, interrupted))
			}
			if test.base != nil {
				require.NoError(t, checkpoint.RecordSuccession(t.Context(), objects, test.source, test.base))
			}
			if err := checkLineage(t.Context(), objects, test.source, previous); test.isRefused {
				require.ErrorContains(t, err, "does not continue")
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestBackupWithoutAVersionVectorIsReplacedOnlyByItsOwnGeneration(t *testing.T) {
	source, previous := makeState(1, 20, 1, 2), makeState(1, 10, 1, 2)
	source.GenerationID, previous.Writers = 11, nil
	for generationID, isRefused := range map[uint64]bool{0: false, 11: false, 12: true} {
		previous.GenerationID = generationID
		err := checkLineage(t.Context(), memory.New(), source, previous)
		require.Equal(t, isRefused, err != nil, "generation ID %d: %v", generationID, err)
	}
}
