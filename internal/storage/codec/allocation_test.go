//go:build !race

// The race detector makes sync.Pool discard items at random.

package codec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAppendAndDecodeDoNotAllocate(t *testing.T) {
	buffer, times, values := make([]byte, 0, 1<<20), make([]int64, 0, MaxPoints), make([]float64, 0, MaxPoints)
	for seed := range uint64(100) {
		points := generateDistortedPoints(seed)
		allocationCount := testing.AllocsPerRun(10, func() {
			_, _, err := Decode(Append(buffer, points.Times, points.Values), times, values)
			require.NoError(t, err)
		})
		if allocationCount != 0 {
			t.Fatalf("seed=%d: a round trip made %g allocations, expected 0", seed, allocationCount)
		}
	}
}
