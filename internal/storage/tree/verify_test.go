package tree

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// repairDamage requires the range to have only damage of the expected kind, and drops it.
func (r *testRange) repairDamage(expected treewalk.DamageKind) {
	r.Helper()
	verified := r.verify()
	require.NotEmpty(r, verified.Damages)
	for _, damage := range verified.Damages {
		require.Equal(r, expected, damage.Kind)
	}
	first, second := verified.SplitRepair()
	for _, step := range []*Verification{first, second} {
		if len(step.Damages) > 0 {
			r.flush(Maintenance{DropsDamage: step})
		}
	}
	require.Empty(r, r.verify().Damages)
}

func TestDamageOfAnUndoLogIsReportedAndDropped(t *testing.T) {
	const pointCount = 20000
	for name, test := range map[string]struct {
		kind        treewalk.DamageKind
		listedCount int
	}{
		"directory": {treewalk.DamagedUndoLog, 0},
		"page":      {treewalk.DamagedUndoLog, 0},
		"record":    {treewalk.DamagedUndoRecord, 1},
		"leaf":      {treewalk.DamagedDeletedPoints, 2},
	} {
		t.Run(name, func(t *testing.T) {
			r, id, points := newTestRange(t, defaultShape), testIDs[0], makeRamp(0, pointCount)
			r.write(id, points)
			r.deleteAndFlush(1, testIDs[1])
			leaf := r.findFirstLeaf(id)
			pages := r.deleteAndFlush(2, id)
			root, records, err := r.store.loadUndoLog(t.Context(), r.state.Root)
			require.NoError(t, err)
			blob := map[string]treeformat.Pointer{
				"directory": root.UndoLog.Directory, "page": pages[0], "record": records[1].Deltas, "leaf": leaf.Pointer,
			}[name]
			if test.kind == treewalk.DamagedUndoLog {
				r.damageBothCopies(blob)
			} else {
				r.damageBlob(blob)
			}
			_, err = r.store.ListDeletions(t.Context(), r.state)
			require.Equal(t, test.kind == treewalk.DamagedUndoLog, series.HasCode(err, series.CodeDataLoss), "error: %v", err)

			r.repairDamage(test.kind)
			listed, err := r.store.ListDeletions(t.Context(), r.state)
			require.NoError(t, err)
			require.Len(t, listed, test.listedCount)
			if name == "leaf" {
				r.undo(DeletionSet{{id, 2}: true}, 1<<20, func() {})
				checkRaw(t, r.openStream(id), series.AllTime, points.Slice(int(leaf.Count), pointCount))
			}
		})
	}
}

func TestOneDamagedByteOfAnUndoLogMakesNoDeletionPermanent(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.write(id, makeRamp(0, 10))
	r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 1, Time: 1}, Interval: series.AllTime})
	r.flushDeferring()
	pages := r.deleteAndFlush(2)
	r.damageBlob(r.parseRoot().UndoLog.Directory)
	r.damageBlob(pages[0])
	listed, err := r.store.ListDeletions(t.Context(), r.state)
	require.NoError(t, err)
	require.Len(t, listed, 1)
	r.repairDamage(treewalk.DamagedUndoCopy)
	r.undo(DeletionSet{{id, 1}: true}, 1<<20, func() {})
	r.checkContent()
}

func TestDamagedSecondCopyOfAnUndoLogIsReportedAndReplaced(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.write(id, makeRamp(0, 10))
	deletions := DeletionSet{{id, 1}: true, {id, 2}: true}
	for _, deletionID := range []series.DeletionID{1, 2} {
		r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: deletionID, Time: 1}, Interval: series.AllTime})
		r.flushDeferring()
	}
	pages := r.deleteAndFlush(3)
	r.damageBlob(*treeformat.LocateSecondCopy(new(r.parseRoot().UndoLog.Directory)))
	r.damageBlob(*treeformat.LocateSecondCopy(&pages[0]))
	require.Len(t, r.verify().Damages, 2)
	r.repairDamage(treewalk.DamagedUndoCopy)
	r.undo(deletions, 1<<20, func() {})
	r.checkContent()
}

func TestVerificationOmitsOnlyWhatTheVerifiedRootShares(t *testing.T) {
	r, id := newTestRange(t, tinyShape), testIDs[0]
	r.write(id, makeRamp(0, 500))
	r.flush(Maintenance{})
	snapshot, leaf := r.state.Root, r.findFirstLeaf(id)
	countDamages := func() int {
		defer r.damageBlob(leaf.Pointer)()
		result := Verification{VerifiedRoot: r.state.Root}
		require.NoError(t, r.store.VerifyRange(t.Context(), 7, snapshot, &result))
		return len(result.Damages)
	}
	r.write(id, makeRamp(1<<40, 500))
	r.flush(Maintenance{})
	require.Zero(t, countDamages())
	r.write(id, makeRamp(0, 1))
	r.flush(Maintenance{})
	require.Equal(t, 1, countDamages())
}

func TestRepairReadsNoLeafAndKeepsPointsThatReplacedTheDamage(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.write(id, makeRamp(0, 100))
	r.write(testIDs[1], makeRamp(0, 100))
	r.flush(Maintenance{})
	unreportedLeaf := r.findFirstLeaf(testIDs[1])
	r.damageBlob(r.findFirstLeaf(id).Pointer)
	verified := r.verify()
	r.deleteInterval(id, series.AllTime)
	r.write(id, makeRamp(0, 50))
	r.flush(Maintenance{})
	restore := r.damageBlob(unreportedLeaf.Pointer)
	r.flush(Maintenance{DropsDamage: verified})
	restore()
	r.checkContent()
}

func TestRepairDropsOnlyTheDamagedDeferredBlob(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	points := makeRamp(0, 30)
	r.write(id, points.Slice(0, 10))
	r.flushDeferring()
	restore := r.damageCatalog()
	for _, start := range []int{10, 20} {
		r.write(id, points.Slice(start, start+10))
		r.flushDeferring()
	}
	restore()
	blobs, err := r.store.NewLoader(t.Context()).LoadDeferredList(new(r.parseRoot()))
	require.NoError(t, err)
	r.damageBlob(blobs[1].Pointer)
	r.repairDamage(treewalk.DamagedDeferredBlob)
	checkRaw(t, r.openStream(id), series.AllTime, points.Slice(0, 20))
}

func TestRepairOfBothCatalogCopiesKeepsDeferredWrites(t *testing.T) {
	r, id, points := newTestRange(t, defaultShape), testIDs[0], makeRamp(0, 20)
	r.describe(id, "name")
	r.write(id, points.Slice(0, 10))
	r.flushDeferring()
	r.damageCatalog()
	r.write(id, points.Slice(10, 20))
	r.flushDeferring()
	require.Equal(t, "name", r.verify().Damages[0].Stream.Name)
	r.repairDamage(treewalk.DamagedCatalog)
	r.flushDeferring()
	checkRaw(t, r.openStream(id), series.Interval{Start: points.Times[10], End: series.EndOfTime}, points.Slice(10, 20))
	require.EqualValues(t, 10, r.verify().PointCount) // The package salvage saves the others.
}

func TestRepairOfACatalogKeepsTheIntactLeaves(t *testing.T) {
	for index, name := range []string{"catalog", "copy of the catalog", "metadata", "copy of the metadata"} {
		t.Run(name, func(t *testing.T) {
			r, id, points := newTestRange(t, defaultShape), testIDs[0], makeRamp(0, 20)
			r.describe(id, "name")
			r.write(id, points)
			r.flushDeferring()
			root := r.parseRoot()
			r.damageBlob(*[]*treeformat.Pointer{
				&root.Catalog, &root.CatalogCopy, &root.Metadata, treeformat.LocateSecondCopy(&root.Metadata),
			}[index])
			checkContent := func() {
				checkRaw(t, r.openStream(id), series.AllTime, points)
				stream, err := r.openStream(id).Stream(t.Context())
				require.NoError(t, err)
				require.Equal(t, "name", stream.Name)
				content, err := r.store.CountContent(t.Context(), [][]byte{r.state.Root})
				require.NoError(t, err)
				require.EqualValues(t, 20, content.PointCount)
			}
			checkContent()
			r.repairDamage(treewalk.DamagedRootBlobCopy)
			checkContent()
		})
	}
}

func TestMaintenanceAddsTheSecondCopiesThatAnEarlierFormatLacks(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.version1FlushCount = 1
	r.describe(id, "name")
	r.write(id, makeRamp(0, 20))
	r.flush(Maintenance{})
	r.write(id, makeRamp(1<<40, 20))
	r.flushDeferring()
	require.True(t, LacksSecondCopies(r.state.Root), "a write does not replace the metadata list")
	roots, err := r.store.Flush(t.Context(), "copies", []RangeUpdate{{RangeState: r.state, Range: 7,
		Maintenance: Maintenance{AddsSecondCopies: true}}})
	require.NoError(t, err)
	r.state.Root = roots[0]
	require.False(t, LacksSecondCopies(r.state.Root))
	r.damageBlob(r.parseRoot().Metadata)
	stream, err := r.openStream(id).Stream(t.Context())
	require.NoError(t, err)
	require.Equal(t, "name", stream.Name)
}

func TestLossOfTheObjectOfACatalogCostsOnlyTheNodesInThatObject(t *testing.T) {
	r, points := newTestRange(t, defaultShape), makeRamp(0, 20)
	for _, id := range testIDs[:2] {
		r.write(id, points)
		r.flushDeferring()
	}
	r.collectGarbage()
	require.NoError(t, r.objects.Delete(t.Context(), []string{r.parseRoot().Catalog.Object}))
	r.restart()
	checkRaw(t, r.openStream(testIDs[0]), series.AllTime, points)
	r.flush(Maintenance{DropsDamage: r.verify()})
	repaired := r.verify()
	require.Empty(t, repaired.Damages)
	require.EqualValues(t, len(points.Times), repaired.PointCount, "the lost object had the only node of the second stream")
	checkRaw(t, r.openStream(testIDs[0]), series.AllTime, points)
}
