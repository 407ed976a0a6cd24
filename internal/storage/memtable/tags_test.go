package memtable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestSnapshotDoesNotSeeLaterTagUpdates(t *testing.T) {
	var buffer Buffer
	buffer.UpdateTags(series.Stream{Tags: map[string]string{"bay": "1"}})
	snapshot := buffer.Snapshot()
	buffer.UpdateTags(series.Stream{Tags: map[string]string{"bay": "2"}})
	identity := buffer.SnapshotIdentity()
	buffer.UpdateTags(series.Stream{Tags: map[string]string{"unit": "V"}})

	require.Equal(t, map[string]string{"bay": "1"}, snapshot.TagChanges())
	require.Equal(t, map[string]string{"bay": "2"}, identity.TagChanges())
	require.Equal(t, map[string]string{"bay": "2", "unit": "V"}, buffer.Take().TagChanges())
}
