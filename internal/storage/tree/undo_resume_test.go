package tree

import (
	"testing"

	"github.com/stretchr/testify/require"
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
