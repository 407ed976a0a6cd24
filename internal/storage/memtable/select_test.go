package memtable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestStoredDeltaKnowsTheNameOfItsDeletedStream(t *testing.T) {
	var buffer Buffer
	buffer.Describe(series.Named("a"))
	buffer.AppendPoint(1, 1)
	for id := range series.DeletionID(2) {
		buffer.Delete(MarkedDeletion{Mark: Mark{ID: id, Time: 1}, DeletesStream: true})
		for _, delta := range []Delta{buffer.Snapshot(), buffer.Snapshot().SelectIdentity()} {
			parsed, err := ParseDelta(delta.AppendBinary(nil))
			require.NoError(t, err)
			require.Equal(t, "a", parsed.KnownName())
			require.Nil(t, parsed.Stream())
		}
	}
}
