package source

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/codec"
	"github.com/phasordb/phasordb/series"
)

// drawChunk usually has the times of the previous call, and otherwise differs in one of its times, its bounds or its form.
func drawChunk(random *rand.Rand, start int64, hasJitter bool) (*pb.Chunk, series.Points) {
	const blockCount = 600
	points, jitter := series.Points{Times: make([]int64, blockCount), Values: make([]float64, blockCount)}, rand.New(rand.NewPCG(1, 1))
	for index := range points.Times {
		points.Times[index], points.Values[index] = start+int64(index)*1000, float64(random.IntN(100))
		if hasJitter {
			points.Times[index] += jitter.Int64N(500)
		}
	}
	skipCount, count := 100, 400
	switch random.IntN(30) {
	case 0:
		points.Times[skipCount+random.IntN(count)]++
	case 1:
		skipCount++
	case 2:
		count--
	case 3:
		return pb.NewColumnChunk(points), points
	}
	if start > 0 {
		return &pb.Chunk{Block: codec.Append(nil, points.Times, points.Values), Count: blockCount}, points
	}
	chunk := &pb.Chunk{Block: codec.Append(nil, points.Times, points.Values), BlockCount: blockCount, SkipCount: uint32(skipCount), Count: uint32(count)}
	return chunk, points.Slice(skipCount, skipCount+count)
}

func TestOnlyEqualTimesAreSkipped(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, hasJitter := range []bool{false, true} {
		var chunks []*pb.Chunk
		var segments []series.Segment
		var expected series.Points
		for streamIndex := range 300 {
			for position := range 2 + random.IntN(20)/19 {
				chunk, points := drawChunk(random, int64(position)*1e6, hasJitter)
				chunks, expected.Times, expected.Values = append(chunks, chunk), append(expected.Times, points.Times...), append(expected.Values, points.Values...)
				segments = series.ExtendSegments(segments, streamIndex, len(expected.Times))
			}
		}
		decoded, err := decodeChunks(t.Context(), chunks, markRepeatedTimes(segments, chunks), series.Points{})
		require.NoError(t, err)
		var actualTimes, times []int64
		repeatedCount := 0
		for _, segment := range segments {
			if segment.RepeatsTimes {
				repeatedCount++
			} else {
				times = decoded.Times[len(actualTimes):segment.End]
			}
			actualTimes = append(actualTimes, times...)
		}
		require.True(t, slices.Equal(expected.Times, actualTimes) && slices.Equal(expected.Values, decoded.Values), "hasJitter=%t", hasJitter)
		require.Greater(t, repeatedCount, len(segments)/3)
	}
}
