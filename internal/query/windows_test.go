package query

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

func TestWindowsWithoutAMeanAreReported(t *testing.T) {
	windows := []series.Window{{Count: 2, Mean: math.NaN()}, {NonFinite: 1, Mean: math.NaN()}, {Count: 1}}
	var executor Executor
	takeWarnings := executor.CollectWarnings()
	for _, err := range executor.reportOmittedMeans([]series.Stream{series.Named("angle")}, func(yield func(series.Part[[]quantity.FilteredWindow], error) bool) {
		yield(series.Part[[]quantity.FilteredWindow]{Data: quantity.KeepWindows(windows)}, nil)
	}) {
		require.NoError(t, err)
	}
	warnings := takeWarnings()
	require.Len(t, warnings, 1)
	require.Equal(t, series.WarningMeanOmitted, warnings[0].Code)
	require.EqualValues(t, 1, warnings[0].Count)
}
