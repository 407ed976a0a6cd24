package client

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestStreamAtOrAboveTheTagLimitAcceptsOnlyUpdatesThatAddNoTag(t *testing.T) {
	for _, tagCount := range []int{series.MaxTagCount, 3 * series.MaxTagCount} {
		stored := series.Named("a")
		stored.Tags = map[string]string{}
		for index := range tagCount {
			stored.Tags[strconv.Itoa(index)] = "old"
		}
		for _, changes := range []map[string]string{{"0": "new"}, {"0": ""}, {"0": "", "added": "new"}} {
			update, err := planTagUpdate(stored, changes)
			require.NoError(t, err)
			require.Equal(t, changes, update.Tags)
		}
		_, err := planTagUpdate(stored, map[string]string{"added": "new"})
		require.ErrorContains(t, err, "limit is 64")
	}
}
