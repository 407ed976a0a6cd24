package load

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDivideStreams(t *testing.T) {
	t.Run("equal", func(t *testing.T) {
		for _, counts := range [][2]int{{40000, 8}, {40000, 1000}, {1003, 7}, {5, 5}} {
			for index, actual := range divideStreams(counts[0], counts[1], 1, 1) {
				expected, _ := getShare(counts[0], index, counts[1])
				require.Equal(t, expected, actual)
			}
		}
	})
	t.Run("unequal", func(t *testing.T) {
		bounds := divideStreams(800_000, 1000, 100, 1)
		var sizes []int
		for index := range 1000 {
			sizes = append(sizes, bounds[index+1]-bounds[index])
		}
		require.InDelta(t, 38, slices.Min(sizes), 1)
		require.InDelta(t, 3710, slices.Max(sizes), 20)
		require.False(t, slices.IsSorted(sizes))
	})
}
