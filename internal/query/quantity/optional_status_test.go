package quantity

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

type unlistableCatalog struct{ memorySource }

func (unlistableCatalog) FindNeighbors(context.Context, []series.StreamID, series.StreamFilter, int) ([]series.Stream, int, error) {
	return nil, 0, errors.New("the call has listed its whole range")
}

func TestStatusLookupOfALargeKeyListsNoRange(t *testing.T) {
	catalog, stored := unlistableCatalog{newEmptySource(10)}, make([]*Quantity, 2048)
	catalog.addStream("key::pmu7/STAT", nil, map[int64]float64{})
	for index := range stored {
		stored[index] = FromStream(series.Named(fmt.Sprint("key::pmu", index, "/V")))
	}
	_, err := FindOptionalStatusStreams(t.Context(), catalog, stored)
	require.NoError(t, err)
	require.Equal(t, "key::pmu7/STAT", stored[7].GetStatusStream().Name)
	require.Nil(t, stored[8].GetStatusStream())
}
