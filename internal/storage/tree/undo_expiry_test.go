package tree

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// expirePoints applies a retention, which the model replays like a deletion that is never undone.
func (r *undoRange) expirePoints(cutoff int64) {
	r.flush(r.expireBefore(cutoff))
	for _, id := range testIDs {
		expiry := memtable.MarkedDeletion{Interval: series.Interval{Start: series.MinTime, End: cutoff}}
		r.mutations = append(r.mutations, modelMutation{id: id, deletion: expiry})
	}
}

// endUndoPeriods keeps in r.undoable the earlier deletions that are still listed, because their undo must be exact too.
func (r *undoRange) endUndoPeriods(cutoff int64) {
	r.flush(Maintenance{ForgetDeletionsBefore: cutoff})
	listed, err := r.store.ListDeletions(r.Context(), r.state)
	require.NoError(r, err)
	r.undoable = slices.DeleteFunc(r.undoable, func(deletion series.Deletion) bool {
		isListed := slices.ContainsFunc(listed, func(other series.Deletion) bool { return other.ID == deletion.ID })
		return deletion.Time < cutoff && !isListed
	})
	r.checkList()
}

func TestUndoIsExactWhilePointsAndOtherDeletionsExpire(t *testing.T) {
	runSeeds(t, func(base *testRange, g *generator) {
		r := &undoRange{testRange: base, isUndone: map[series.DeletionID]bool{}}
		r.version1FlushCount = 0
		for range 12 {
			for range 10 {
				r.mutate(g)
			}
			r.flush(Maintenance{})
			if g.IntN(3) == 0 {
				r.expirePoints(g.pickTime())
			}
			r.endUndoPeriods(int64(len(r.mutations) - 10 - g.IntN(10)))
			r.collectGarbage()
			r.undoRandomly(g)
			r.replayModel()
			r.checkContent()
		}
	})
}

func TestUndoneDeletionExpiresWithTheLaterOneThatWithholdsItsPoints(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.write(id, makeRamp(0, 100))
	r.deleteAndFlush(1, id)
	r.deleteAndFlush(2, testIDs[1])
	r.deleteAndFlush(3, id)
	r.undo(DeletionSet{{id, 1}: true}, 1<<20, func() {})
	r.flush(Maintenance{ForgetDeletionsBefore: 3})
	r.collectGarbage()
	listed, err := r.store.ListDeletions(t.Context(), r.state)
	require.NoError(t, err)
	require.Len(t, listed, 1, "the deletion from the other stream must expire on time")

	r.undo(DeletionSet{{id, 3}: true}, 1<<20, func() {})
	r.checkContent()
	r.flush(Maintenance{ForgetDeletionsBefore: 4})
	require.False(t, HasDeletionsBefore(r.state.Root, series.EndOfTime))
}

func TestDeletionExpiresWithItsLastRetry(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.write(id, makeRamp(0, 100))
	r.deleteAndFlush(1, id)
	r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 1, Time: 2}, Interval: series.AllTime})
	r.flush(Maintenance{})
	r.flush(Maintenance{ForgetDeletionsBefore: 2})
	r.undo(DeletionSet{{id, 1}: true}, 1<<20, func() {})
	r.checkContent()
}

func TestUndoDoesNotRestoreAPointWhoseReplacementWasDroppedAsDamaged(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.write(id, series.Points{Times: []int64{1, 2}, Values: []float64{1, 1}})
	r.deleteAndFlush(1, id)
	r.write(id, series.Points{Times: []int64{2}, Values: []float64{2}})
	r.flush(Maintenance{})
	r.objects = damagedBlobStore{r.objects, r.openStream(id).Tops[0].Pointer}
	r.restart()
	r.flush(Maintenance{DropsDamage: r.verify()})
	r.undo(DeletionSet{{id, 1}: true}, 1<<20, func() {})
	checkRaw(t, r.openStream(id), series.AllTime, series.Points{Times: []int64{1}, Values: []float64{1}})
}

func TestUndoAllocatesInProportionToTheDeletionsOfAStream(t *testing.T) {
	measureAllocatedBytes := func(deletionCount int) uint64 {
		r, id, requested := newTestRange(t, defaultShape), testIDs[0], DeletionSet{}
		points := makeRamp(0, 10*deletionCount)
		r.write(id, points)
		for index := range deletionCount {
			if index%(deletionCount/4) == 0 {
				r.flush(Maintenance{})
			}
			mark, start := memtable.Mark{ID: series.DeletionID(index), Time: 1}, points.Times[10*index]
			r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: mark, Interval: series.Interval{Start: start, End: start + 1}})
			requested[DeletionKey{id, mark.ID}] = true
		}
		r.flush(Maintenance{})
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		r.undo(requested, 32<<20, func() {})
		runtime.ReadMemStats(&after)
		r.checkContent()
		return after.TotalAlloc - before.TotalAlloc
	}
	require.Less(t, measureAllocatedBytes(4000), 16*measureAllocatedBytes(500), "8 times the deletions")
}

func TestFlushThatEndsAnUndoPeriodReadsNoDeletedTree(t *testing.T) {
	for _, isPlanned := range []bool{false, true} {
		r, id := newTestRange(t, tinyShape), testIDs[0]
		r.write(id, makeRamp(0, 2000))
		r.flush(Maintenance{})
		treeObjects := r.verify().ReachableBytes
		r.deleteAndFlush(1, id)
		r.collectGarbage()
		work := Maintenance{ForgetDeletionsBefore: 2, UndoExpiry: NewUndoExpiry()}
		if isPlanned {
			require.NoError(t, r.store.PlanUndoExpiry(t.Context(), work.UndoExpiry, r.state.Root, work.ForgetDeletionsBefore))
		}
		r.store = NewStore(interceptedStore{r.objects, func(request treeformat.Pointer) error {
			if treeObjects[request.Object] > 0 {
				return errInjected
			}
			return nil
		}}, 0)
		r.flush(work)
		r.restart()
		r.collectGarbage()
		require.Len(t, listObjects(t, r.objects), len(r.verify().ReachableBytes), "isPlanned=%t", isPlanned)
	}
}
