package tree

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

func TestUndoPassesPointsThatArePresentInFewReads(t *testing.T) {
	const pointCount = 500_000
	r, id, points := newTestRange(t, defaultShape), testIDs[0], makeRamp(0, pointCount)
	r.write(id, points)
	r.flush(Maintenance{})
	leafCount := pointCount / int(r.findFirstLeaf(id).Count)
	r.deleteAndFlush(1, id)
	r.write(id, points.Slice(0, pointCount*9/10)) // An interrupted undo leaves this.
	r.flush(Maintenance{})
	objects := &meteredStore{Store: r.objects}
	r.objects = objects
	r.restart()
	r.undo(DeletionSet{{id, 1}: true}, 32<<20, func() {})
	require.Less(t, objects.readCount, leafCount/5)
	r.checkContent()
}

func TestUndoReadsNoPointsBetweenDistantDeletions(t *testing.T) {
	const pointCount = 500_000
	r, id, points := newTestRange(t, defaultShape), testIDs[0], makeRamp(0, pointCount)
	r.write(id, points)
	r.flush(Maintenance{})
	requested := DeletionSet{}
	for _, start := range []int{1000, pointCount - 2000} {
		mark := memtable.Mark{ID: series.DeletionID(start), Time: 1}
		r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: mark, Interval: series.Interval{Start: points.Times[start], End: points.Times[start+100]}})
		r.write(id, makeRun(points.Times[start+50], 1, 1, func(int) float64 { return -1 }))
		requested[DeletionKey{id, mark.ID}] = true
	}
	r.flush(Maintenance{})
	objects := &meteredStore{Store: r.objects}
	r.objects = objects
	r.restart()
	r.undo(requested, 32<<20, func() {})
	undoBytes := objects.readBytes
	r.checkContent()
	require.Less(t, undoBytes, (objects.readBytes-undoBytes)/5)
}
