package tree

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

func TestUndoOmitsExposedValuesIfALaterFlushAppliesTheDeletion(t *testing.T) {
	for name, laterRun := range map[string]series.RunID{"OrdinaryWrite": {}, "Run": series.MakeRunID(1, 1)} {
		t.Run(name, func(t *testing.T) {
			expected := series.Points{Times: []int64{0, 2, 4, 5, 7}, Values: []float64{1, 3, 3, 4, 1}}
			checkRaw(t, undoAfterDroppedWrite(t, laterRun, series.AllTime), series.AllTime, expected)
		})
	}
	t.Run("OutsideTheDeletion", func(t *testing.T) {
		expected := series.Points{Times: []int64{0, 2, 4, 5, 7}, Values: []float64{1, 3, 3, 4, 1}}
		checkRaw(t, undoAfterDroppedWrite(t, series.MakeRunID(1, 1), series.Interval{Start: 2, End: 6}), series.AllTime, expected)
	})
}

// undoAfterDroppedWrite writes the value 1, drops the deferred write of 2, and writes 3 and 4 in laterRun.
// A later flush applies the deletion of the interval deleted, which it then undoes.
func undoAfterDroppedWrite(t *testing.T, laterRun series.RunID, deleted series.Interval) *treeread.Reader {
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
	r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 1, Time: 1}, Interval: deleted})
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
