package quantity

import (
	"context"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

// degradedSource has an unavailable range that contains none of its streams.
type degradedSource struct{ memorySource }

func (degradedSource) FindStreamsWithOwnIDs(context.Context, series.StreamFilter, int) ([]series.Stream, error) {
	return nil, series.Errorf(series.CodeUnavailable, "the range has no owner")
}

func TestUnavailableRange(t *testing.T) {
	findStatus := func(stream series.Stream) error {
		return FindStatusStreams(t.Context(), degradedSource{}, []*Quantity{FromStream(stream)}, false)
	}
	t.Run("NoStatusStream", func(t *testing.T) {
		require.NoError(t, findStatus(series.Named("meter/V")))
		require.NoError(t, findStatus(series.Named("north::meter/V")))
	})
	t.Run("UnknownName", func(t *testing.T) {
		_, err := Parse(t.Context(), degradedSource{}, `"unknown"`)
		require.True(t, series.HasCode(err, series.CodeNotFound), err)
	})
	t.Run("OwnID", func(t *testing.T) {
		require.ErrorContains(t, findStatus(series.Stream{ID: uuid.New(), Name: "meter/V"}), "search all ranges")
	})
}
