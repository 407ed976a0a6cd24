package tree

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// deleteAndFlush deletes all points of each of ids, and returns the pages of the resulting undo log.
func (r *testRange) deleteAndFlush(deletionID series.DeletionID, ids ...series.StreamID) []treeformat.Pointer {
	mark := memtable.Mark{ID: deletionID, Time: int64(deletionID)}
	for _, id := range ids {
		r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: mark, Interval: series.AllTime})
	}
	r.flush(Maintenance{})
	root, err := treeformat.ParseRoot(r.state.Root)
	require.NoError(r, err)
	pages, err := treeload.LoadUndoBlob(r.store.NewLoader(r.Context()), &root.UndoLog.Directory, treeformat.ParseUndoDirectory)
	require.NoError(r, err)
	return pages
}

func TestPausedCollectorKeepsDeletedPointsAfterAnotherHasCollectedItsUndoLog(t *testing.T) {
	r := newTestRange(t, defaultShape)
	r.write(testIDs[0], makeRamp(0, 5000))
	r.flush(Maintenance{})
	leafObject := r.openStream(testIDs[0]).Tops[0].LeafSpans[0].Object
	r.write(testIDs[1], makeRamp(0, 1)) // The new stream moves the metadata list out of leafObject.
	r.deleteAndFlush(1, testIDs[1])
	r.deleteAndFlush(2, testIDs[0])
	r.flush(Maintenance{ForgetDeletionsBefore: 2}) // This moves the log to an object that no record needs.

	pausedStore, pausedRoots := NewStore(r.objects, 32<<20), [][]byte{r.state.Root}
	requireLeafObjectIsKept := func() {
		err := pausedStore.VisitObjectIndexes(t.Context(), []string{leafObject}, func(indexes []*treewalk.ObjectIndex) error {
			getRoots := func(uint32) [][]byte { return pausedRoots }
			usages, err := pausedStore.MeasureUsage(t.Context(), indexes, getRoots, func(treewalk.Usage) bool { return false })
			require.NoError(t, err)
			require.Zero(t, usages[0].Reachable)
			require.False(t, usages[0].IsUnreachable())
			return nil
		})
		require.NoError(t, err)
	}
	requireLeafObjectIsKept()
	r.deleteAndFlush(3, testIDs[1])
	r.collectGarbage()
	requireLeafObjectIsKept()
}

// makeFillerIDs returns streams whose undo records need more than one page.
func makeFillerIDs() (ids []series.StreamID) {
	for index := range 1000 {
		ids = append(ids, series.IDFromName(fmt.Sprint("filler/", index)))
	}
	return ids
}

func TestDeletionBeforeADamagedPageOfTheUndoLogCannotBeUndone(t *testing.T) {
	r := newTestRange(t, defaultShape)
	r.write(testIDs[0], makeRamp(0, 10))
	r.deleteAndFlush(1, testIDs[1])
	r.deleteAndFlush(2, testIDs[0])
	r.deleteAndFlush(3, makeFillerIDs()...)
	pages := r.deleteAndFlush(4, testIDs[0])
	r.flush(Maintenance{ForgetDeletionsBefore: 2}) // This moves the directory out of the object of the last page.
	require.NoError(t, r.objects.Delete(t.Context(), []string{pages[len(pages)-1].Object}))
	r.restart()
	planUndo := func(id series.DeletionID) error {
		_, err := r.store.PlanUndo(t.Context(), r.state.Root, DeletionSet{{testIDs[0], id}: true})
		return err
	}

	// The undo of deletion 2 would restore points that deletion 4 covers.
	require.True(t, series.HasCode(planUndo(2), series.CodeDataLoss))
	r.deleteAndFlush(5, testIDs[0])
	require.True(t, series.HasCode(planUndo(2), series.CodeDataLoss))
	r.flush(Maintenance{DropsDamage: r.verify()})
	require.True(t, series.HasCode(planUndo(2), series.CodeNotFound))
	require.NoError(t, planUndo(5))
}

func TestUndoFailsWhileAnEarlierPageOfTheUndoLogIsDamaged(t *testing.T) {
	r, id, expected := newTestRange(t, defaultShape), testIDs[0], makeRamp(0, 10)
	r.write(id, expected)
	r.deleteAndFlush(1, id)
	r.deleteAndFlush(2, makeFillerIDs()...)
	r.deleteAndFlush(3, id)
	r.undo(DeletionSet{{id, 1}: true}, 1<<20, func() {}) // Only its record has the points, and deletion 3 still covers them.
	pages, requested := r.deleteAndFlush(4, testIDs[1]), DeletionSet{{id, 3}: true}
	planned, err := r.store.PlanUndo(t.Context(), r.state.Root, requested)
	require.NoError(t, err)

	restore := r.damageBothCopies(pages[0])
	_, err = r.store.PlanUndo(t.Context(), r.state.Root, requested)
	require.True(t, series.HasCode(err, series.CodeDataLoss), "PlanUndo returned %v", err)
	_, err = r.store.PlanUndo(t.Context(), r.state.Root, DeletionSet{{id, 1}: true})
	require.True(t, series.HasCode(err, series.CodeDataLoss), "PlanUndo of a deletion in the page returned %v", err)
	planned.store = r.store // The earlier store has cached the page.
	_, err = planned.PrepareStep(t.Context(), r.state.Root, 1<<20)
	require.True(t, series.HasCode(err, series.CodeDataLoss), "PrepareStep returned %v", err)

	restore()
	r.undo(requested, 1<<20, func() {})
	checkRaw(t, r.openStream(id), series.AllTime, expected)
}

func TestRetentionFailsWhileTheUndoLogIsDamaged(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	expected := series.Points{Times: []int64{0}, Values: []float64{2}}
	r.write(id, series.Points{Times: []int64{0}, Values: []float64{1}})
	pages := r.deleteAndFlush(1, id)
	r.write(id, expected)
	r.flush(Maintenance{})
	restore := r.damageBothCopies(pages[0])
	update := RangeUpdate{RangeState: r.state, Range: 7, Maintenance: r.expireBefore(1)}
	roots, err := r.store.Flush(t.Context(), "journal/expiry", []RangeUpdate{update})
	if err == nil {
		r.state.Root = roots[0]
	}
	restore()
	r.undo(DeletionSet{{id, 1}: true}, 1<<20, func() {})
	checkRaw(t, r.openStream(id), series.AllTime, expected)
	require.True(t, series.HasCode(err, series.CodeDataLoss), "error: %v", err)
}

func TestUndoOmitsTheValuesThatADroppedDeferredWriteHadReplaced(t *testing.T) {
	unreplaced := series.Points{Times: []int64{0, 3}, Values: []float64{1, 1}}
	for name, test := range map[string]struct {
		isDeletionDeferred, isListDamaged bool
		expected                          series.Points
	}{
		"applied deletion":  {expected: unreplaced},
		"deferred deletion": {isDeletionDeferred: true, expected: unreplaced},
		"damaged list":      {isListDamaged: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, id := newTestRange(t, defaultShape), testIDs[0]
			r.write(id, series.Points{Times: []int64{0, 1, 2, 3}, Values: []float64{1, 1, 1, 1}})
			r.flushDeferring()
			r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 1, Time: 1}, Interval: series.AllTime})
			if !test.isDeletionDeferred {
				r.flushDeferring()
			}
			restore := r.damageCatalog()
			r.flushDeferring()
			r.write(id, series.Points{Times: []int64{1, 2}, Values: []float64{2, 2}})
			r.flushDeferring()
			restore()
			blobs, err := r.store.NewLoader(t.Context()).LoadDeferredList(new(r.parseRoot()))
			require.NoError(t, err)
			require.Equal(t, test.isDeletionDeferred, len(blobs) > 1)
			if test.isListDamaged {
				r.damageBlob(r.parseRoot().Deferred)
				r.repairDamage(treewalk.DamagedDeferredList)
			} else {
				r.damageBlob(blobs[len(blobs)-1].Pointer)
				r.repairDamage(treewalk.DamagedDeferredBlob)
			}
			r.flushDeferring()
			r.undo(DeletionSet{{id, 1}: true}, 1<<20, func() {})
			checkRaw(t, r.openStream(id), series.AllTime, test.expected)
		})
	}
}

func TestRetentionKeepsAnUndoLogWhoseDirectoryIsDamaged(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.write(id, makeRamp(0, 10))
	r.deleteAndFlush(1, id)
	root, err := treeformat.ParseRoot(r.state.Root)
	require.NoError(t, err)
	restore := r.damageBothCopies(root.UndoLog.Directory)
	r.requireRefusedFlush(r.expireBefore(-1))
	restore()
	r.undo(DeletionSet{{id, 1}: true}, 1<<20, func() {})
	r.checkContent()
}

func (r *testRange) requireRefusedFlush(maintenance Maintenance) {
	r.Helper()
	update := RangeUpdate{RangeState: r.getSnapshot(), Range: 7, Maintenance: maintenance}
	_, err := r.store.Flush(r.Context(), "journal/refused", []RangeUpdate{update})
	require.True(r, series.HasCode(err, series.CodeDataLoss), "error: %v", err)
}

func TestExpiryKeepsTheLaterDeletionsOfAnUnreadableUndoLog(t *testing.T) {
	for _, part := range []string{"directory", "page"} {
		r, id := newTestRange(t, defaultShape), testIDs[0]
		r.write(id, makeRamp(0, 10))
		r.deleteAndFlush(1, testIDs[1])
		pages := r.deleteAndFlush(5, id)
		restore := r.damageBothCopies(map[string]treeformat.Pointer{"directory": r.parseRoot().UndoLog.Directory, "page": pages[0]}[part])
		r.requireRefusedFlush(Maintenance{ForgetDeletionsBefore: 2})
		restore()
		r.flush(Maintenance{ForgetDeletionsBefore: 2})
		r.undo(DeletionSet{{id, 5}: true}, 1<<20, func() {})
		checkRaw(t, r.openStream(id), series.AllTime, makeRamp(0, 10))
	}
}

func TestDeletionWaitsBesideAnUnreadableUndoLog(t *testing.T) {
	r, points := newTestRange(t, defaultShape), makeRamp(0, 10)
	r.write(testIDs[0], points)
	r.write(testIDs[1], points)
	r.deleteAndFlush(1, testIDs[0])
	restore := r.damageBothCopies(r.parseRoot().UndoLog.Directory)
	r.getBuffer(testIDs[1]).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 2, Time: 2}, Interval: series.AllTime})
	r.write(series.IDFromName("other"), points)
	r.requireRefusedFlush(Maintenance{})
	r.flushDeferring()
	root := r.parseRoot()
	deferred, err := r.store.NewLoader(t.Context()).LoadDeferredList(&root)
	require.NoError(t, err)
	require.Len(t, deferred, 1, "the other stream's write is applied")
	checkRaw(t, r.openStream(testIDs[1]), series.AllTime, series.Points{})

	restore()
	r.flushDeferring()
	r.undo(DeletionSet{{testIDs[0], 1}: true, {testIDs[1], 2}: true}, 1<<20, func() {})
	r.checkContent()
}

func TestCollectorKeepsDeletedPointsBelowAnUnreadableNode(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	for index := range int64(4) {
		r.write(id, makeRamp(index*50_000, 50_000))
		r.flush(Maintenance{})
	}
	tops := r.openStream(id).Tops
	r.deleteAndFlush(1, id)
	intact := r.objects
	for _, top := range tops {
		r.damageBlob(top.Pointer)
	}
	r.collectGarbage()
	r.objects = intact
	r.restart()
	r.undo(DeletionSet{{id, 1}: true}, 1<<20, func() {})
	r.checkContent()
}

func TestUndoRestoresTheWritesThatFollowADroppedDeferredWrite(t *testing.T) {
	for _, hasEarlierDeletion := range []bool{false, true} {
		r, id := newTestRange(t, defaultShape), testIDs[0]
		r.write(id, series.Points{Times: []int64{0, 1, 2}, Values: []float64{1, 1, 1}})
		r.flushDeferring()
		restore, deletions := r.damageCatalog(), DeletionSet{}
		deferDeletion := func(deletion series.DeletionID) {
			r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: deletion, Time: 1}, Interval: series.AllTime})
			r.flushDeferring()
			deletions[DeletionKey{id, deletion}] = true
		}
		if hasEarlierDeletion {
			deferDeletion(1)
		}
		r.write(id, series.Points{Times: []int64{1, 2}, Values: []float64{2, 2}})
		r.flushDeferring()
		r.write(id, series.Points{Times: []int64{2}, Values: []float64{3}})
		r.flushDeferring()
		deferDeletion(2)
		restore()
		blobs, err := r.store.NewLoader(t.Context()).LoadDeferredList(new(r.parseRoot()))
		require.NoError(t, err)
		r.damageBlob(blobs[len(blobs)-3].Pointer)
		r.repairDamage(treewalk.DamagedDeferredBlob)
		r.flushDeferring()
		r.undo(deletions, 1<<20, func() {})
		checkRaw(t, r.openStream(id), series.AllTime, series.Points{Times: []int64{0, 2}, Values: []float64{1, 3}})
	}
}

func TestMutationsAreDeferredBehindADroppedList(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.write(id, series.Points{Times: []int64{0, 1}, Values: []float64{1, 1}})
	r.flushDeferring()
	restoreCatalog := r.damageCatalog()
	r.write(id, series.Points{Times: []int64{1}, Values: []float64{2}})
	r.flushDeferring()
	restoreCatalog()
	restoreList := r.damageBlob(r.parseRoot().Deferred)
	first, _ := r.verify().SplitRepair()
	r.flush(Maintenance{DropsDamage: first})
	restoreList()

	// A replay takes several flushes, and the repair is repeated after a crash.
	later := series.Points{Times: []int64{5}, Values: []float64{3}}
	r.write(id, later)
	r.flushDeferring()
	r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 1, Time: 1}, Interval: series.AllTime})
	r.flushDeferring()
	r.repairDamage(treewalk.DamagedDeferredBlob)
	r.flushDeferring()
	r.undo(DeletionSet{{id, 1}: true}, 1<<20, func() {})
	checkRaw(t, r.openStream(id), series.AllTime, later)
}
