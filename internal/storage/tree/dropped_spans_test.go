package tree

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestUndoOmitsExposedValuesIfALaterFlushAppliesTheDeletion(t *testing.T) {
	expected := series.Points{Times: []int64{0, 2, 4, 5, 7}, Values: []float64{1, 3, 3, 4, 1}}
	checkRaw(t, undoAfterDroppedWrite(t, series.RunID{}), series.AllTime, expected)
}

func TestKnownIssueUndoRestoresExposedValueBesideARun(t *testing.T) {
	points, err := undoAfterDroppedWrite(t, series.MakeRunID(1, 1)).ReadAt(t.Context(), []int64{2})
	require.NoError(t, err)
	if points.Values[0] == 1 {
		err = errors.New("the value that the dropped write had replaced is preferred")
	}
	expectedfailure.RequireFailure(t, err, "had replaced is preferred")
}

// undoAfterDroppedWrite writes the value 1, drops the deferred write of 2, and writes 3 and 4 in laterRun.
// A later flush applies their deletion, which it then undoes.
func undoAfterDroppedWrite(t *testing.T, laterRun series.RunID) *treeread.Reader {
	r, id, random := newTestRange(t, defaultShape), testIDs[0], rand.New(rand.NewPCG(1, 2))
	writeAndFlush := func(value float64, times ...int64) {
		var run series.RunID
		if value > 2 {
			run = laterRun
		}
		for _, time := range times {
			r.writeRun(id, run, series.Points{Times: []int64{time}, Values: []float64{value}})
		}
		r.flushDeferring()
	}
	noise := makeRun(0, 1, maxAppliedDeferredBytes/6, func(int) float64 { return random.Float64() })
	exceedFlushLimit := func() {
		r.getBuffer(testIDs[1]).Append(noise.Times, noise.Values)
		r.flushDeferring()
	}
	writeAndFlush(1, 0, 1, 2, 3, 4, 5, 6, 7)
	restore := r.damageCatalog()
	writeAndFlush(2, 1, 2, 3, 4, 5, 6)
	writeAndFlush(3, 2, 4)
	exceedFlushLimit()
	writeAndFlush(4, 5)
	exceedFlushLimit()
	r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 1, Time: 1}, Interval: series.AllTime})
	r.flushDeferring()
	restore()
	blobs, err := r.store.NewLoader(t.Context()).LoadDeferredList(new(r.parseRoot()))
	require.NoError(t, err)
	r.damageBlob(blobs[0].Pointer)
	r.repairDamage(treewalk.DamagedDeferredBlob)
	for range 3 {
		require.Error(t, RequireApplied(r.state.Root))
		r.flushDeferring()
	}
	r.undo(DeletionSet{{id, 1}: true}, 1<<20, func() {})
	return r.openStream(id)
}

func TestOnlyGapsWithAPointOrDamageAreOccupied(t *testing.T) {
	const end = 3 * treeread.RawBatchPoints * 10
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.write(id, makeRun(0, 10, end/10+2, func(int) float64 { return 1 }))
	r.flushDeferring()
	times := []int64{0, 10, 30, end, end + 10}
	gaps, err := listOccupiedGaps(t.Context(), r.openStream(id), times)
	require.NoError(t, err)
	require.Equal(t, []series.Interval{{Start: 11, End: 30}, {Start: 31, End: end}}, gaps)

	r.damageBlob(r.findFirstLeaf(id).Pointer)
	gaps, err = listOccupiedGaps(t.Context(), r.openStream(id), times[:3])
	require.NoError(t, err)
	require.Equal(t, []series.Interval{{Start: 1, End: 10}, {Start: 11, End: 30}}, gaps)
}
