package batch_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/storage/batch"
)

func TestClonesRetainTheirTimestampsOnce(t *testing.T) {
	const pointCount = 4_000_000
	for _, frameCount := range []int{1000, 25_000, 200_000} {
		var arena batch.Arena
		var block batch.Block
		clones := make([]batch.Block, pointCount/frameCount)
		baseBytes := journaltest.MeasureLiveBytes()
		for index := range clones {
			mutation := journaltest.MakeConstantPoints(journaltest.MakeRegularTimes(int64(index), frameCount), 1)
			require.NoError(t, block.Parse(mutation.Points, 1))
			clones[index] = block.Clone(&arena)
		}
		// A clone also retains its encoded block, which has a capacity of 4 bytes for each point.
		require.Less(t, journaltest.MeasureLiveBytes()-baseBytes, 15*pointCount, "frameCount=%d", frameCount)
		for index, clone := range clones {
			require.True(t, slices.Equal(journaltest.MakeRegularTimes(int64(index), frameCount), clone.Times))
		}
	}
}
