package quantity

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

// Batches of one point are too short for a regular block, so they give the result of the rule itself.
func TestRegularBlocksChangeNoGap(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 40 {
		points, maxDistance := series.Points{Times: []int64{0}, Values: make([]float64, 3000)}, uint64(20+random.IntN(3000))
		for len(points.Times) < len(points.Values) {
			distance := 10 + random.Int64N(2)
			if random.IntN(400) == 0 {
				distance = 1 + random.Int64N(130)
			}
			points.Times = append(points.Times, points.Times[len(points.Times)-1]+distance)
		}
		regularCount := 0
		listGaps := func(batchCount int) (isGap []bool) {
			buffer := lookaheadBuffer{maxDistance: maxDistance}
			visit := func(next *neighborhood) {
				if isGap = append(isGap, next.exceedsNeighbors()); next.isRegular {
					regularCount++
				}
			}
			for start := 0; start < len(points.Times); start += batchCount {
				buffer.addPoints(points.Slice(start, start+batchCount))
				buffer.visitPoints(points.Times[start+batchCount-1], visit)
			}
			buffer.visitPoints(series.EndOfTime, visit)
			return isGap
		}
		require.Equal(t, listGaps(1), listGaps(1000))
		require.True(t, regularCount > 0 || maxDistance < 200)
	}
}
