package databackup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

func TestBackupDeletesAnObjectWithADamagedIndexUnlessItMayBeNeeded(t *testing.T) {
	for name, test := range map[string]struct {
		prepare func(*run)
		isKept  bool
	}{
		"unneeded":             {func(r *run) { r.next.Ranges[0].Root = nil }, false},
		"needed by a range":    {func(*run) {}, true},
		"below a damaged root": {func(r *run) { r.next.Ranges[0].Root[1] ^= 1 }, true},
		"needed by a snapshot": {func(r *run) {
			require.NoError(t, snapshot.WriteManifest(t.Context(), r.destination, 1, r.next.ListRoots()))
			r.next.Snapshots["kept"], r.next.Ranges[0].Root = &cluster.Snapshot{Snapshot: series.Snapshot{ID: 1, Name: "kept"}}, nil
		}, true},
	} {
		r := newCopiedRun(t)
		require.NoError(t, r.writeInventory(t.Context(), r.destination, formatRunName(r.next), []string{earlierObject}))
		r.next.Revision++
		test.prepare(r)
		data, err := objectstore.ReadWhole(t.Context(), r.destination, earlierObject)
		require.NoError(t, err)
		data[0] ^= 1
		require.NoError(t, r.destination.Put(t.Context(), earlierObject, data))
		_, err = r.deleteUnneeded(t.Context())
		require.NoError(t, err, name)
		isPresent, err := objectstore.HasObject(t.Context(), r.destination, earlierObject)
		require.NoError(t, err)
		require.Equal(t, test.isKept, isPresent, name)
	}
}
