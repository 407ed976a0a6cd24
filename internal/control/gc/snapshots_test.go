package gc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

func TestSnapshotIsSkippedOnlyForFlushesThatFollowIt(t *testing.T) {
	const owner, earlier, later, restored cluster.JournalID = 1, 2, 3, 4
	var buffer memtable.Buffer
	buffer.AppendPoint(1, 1)
	deltas := map[series.StreamID][]memtable.Delta{series.IDFromName("a"): {buffer.Take()}}
	updates := []tree.RangeUpdate{{RangeState: tree.RangeState{Deltas: deltas}}}
	roots, err := tree.NewStore(memory.New(), 0).Flush(t.Context(), FormatObjectPrefix(owner, 5), updates)
	require.NoError(t, err)
	v := &view{state: &cluster.State{Journals: map[cluster.JournalID]*cluster.Journal{
		owner: {CreateRevision: 8}, earlier: {CreateRevision: 9}, later: {CreateRevision: 11},
		restored: {CreateRevision: 11, State: cluster.Sealed},
	}}}
	for id, expected := range map[flushID]bool{
		{owner, 5}: true, {owner, 6}: false, {earlier, 6}: true, {later, 1}: false, {restored, 1}: true,
	} {
		actual := v.mayIncludeFlush(&cluster.Snapshot{Revision: 10}, roots[0], []flushID{id, {owner, 7}})
		require.Equal(t, expected, actual, "flush %+v", id)
	}
}
