//go:build e2e

package operationstest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/storage/objectstore/directory"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// checkUndoOfUnflushedDeletion drops a deferred overwrite of 900 of 1,000 points, or its list, while a later deletion is unflushed.
func checkUndoOfUnflushedDeletion(t *testing.T, isListDamaged bool, expectedCount int) {
	c := startCluster(t, localcluster.Config{NodeCount: 1, RangeCount: 1})
	connection, node := c.ConnectClient(t.Context()), localcluster.NodeName(0)
	deleteInterval := func(interval series.Interval) {
		ack, err := connection.NewWriter(client.WriterOptions{}).DeleteInterval(t.Context(), series.Named("a"), interval)
		require.NoError(t, err)
		require.NoError(t, ack.Wait(t.Context()))
	}
	c.writeNoise(connection, "a", 0, 1000)
	restore := c.hideUndoLog(connection, "other")
	deleteInterval(series.Interval{Start: -2, End: -1}) // It needs the undo log, so the flush defers the stream.
	c.writeNoise(connection, "a", 100, 900)

	root := c.readRoot("a")
	damaged := root.Deferred
	if !isListDamaged {
		objects, err := directory.Open(c.GetObjectDirectory())
		require.NoError(t, err)
		blobs, err := tree.NewStore(objects, 0).NewLoader(t.Context()).LoadDeferredList(&root)
		require.NoError(t, err)
		damaged = blobs[len(blobs)-1].Pointer
	}
	c.Apply(c.Kill, node) // That empties its cache.
	flipObjectBit(t, c.listObjects(damaged.Object)[0], int(damaged.Offset))
	restore()
	c.Apply(c.Restart, node)

	deleteInterval(series.AllTime)
	verification, err := connection.Verify(t.Context(), client.VerifyOptions{Ranges: []uint32{0}, DropDamage: true})
	require.NoError(t, err)
	require.Len(t, verification.Damages, 1)
	undoAllDeletions(t, connection)
	points, err := connection.Raw(t.Context(), series.IDFromName("a"), series.AllTime)
	require.NoError(t, err)
	require.Len(t, points.Times, expectedCount)
}

// The undo restores none of the 900 replaced values. A dropped list does not show which of the 1,000 those are.
func TestUndoAfterRepairRestoresNoReplacedValue(t *testing.T) {
	t.Parallel()
	t.Run("dropped write", func(t *testing.T) { checkUndoOfUnflushedDeletion(t, false, 100) })
	t.Run("dropped list", func(t *testing.T) { checkUndoOfUnflushedDeletion(t, true, 0) })
}
