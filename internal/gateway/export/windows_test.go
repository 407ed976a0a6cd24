package export

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

func TestWindowsWithoutAMeanAreReported(t *testing.T) {
	windows := []series.Window{{Count: 2, Mean: math.NaN()}, {NonFinite: 1, Mean: math.NaN()}, {Count: 1}}
	var request Request
	for _, err := range request.reportOmittedMeans([]series.Stream{series.Named("angle")}, func(yield func(client.Part[[]quantity.FilteredWindow], error) bool) {
		yield(client.Part[[]quantity.FilteredWindow]{Data: quantity.KeepWindows(windows)}, nil)
	}) {
		require.NoError(t, err)
	}
	require.Len(t, request.warnings, 1)
	require.Equal(t, series.WarningMeanOmitted, request.warnings[0].Code)
	require.EqualValues(t, 1, request.warnings[0].Count)
}
