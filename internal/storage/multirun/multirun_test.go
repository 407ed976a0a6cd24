package multirun

import (
	"encoding/hex"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/codec"
	"github.com/phasordb/phasordb/series"
)

var testRuns = []series.RunID{{0x80}, {}, series.MakeRunID(1, 1), series.MakeRunID(1, 2), series.MakeRunID(2, 0)}

// drawWrite returns a write of one of runs at some of 20 times.
func drawWrite(random *rand.Rand, runs []series.RunID) (points Points) {
	run := runs[random.IntN(len(runs))]
	for time := range int64(20) {
		if random.IntN(2) == 0 {
			points.Append(Points{Times: []int64{time}, Values: []float64{float64(random.IntN(2))}})
		}
	}
	if !run.IsZero() {
		points.Runs = slices.Repeat([]series.RunID{run}, len(points.Times))
	}
	return points
}

// mergeAll returns the result with explicit runs, so that equal states are equal values.
func mergeAll(writes ...Points) (merged Points) {
	for _, write := range writes {
		merged = Merge(Points{}, merged, write)
	}
	return Points{append([]int64{}, merged.Times...), append([]float64{}, merged.Values...), padRuns(append([]series.RunID{}, merged.Runs...), len(merged.Times))}
}

func encodeBlock(points Points) []byte {
	return points.AppendBlock(nil, points.SelectPreferred(new(series.Points)))
}

func TestMerge(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawState := func() Points { return mergeAll(drawWrite(random, testRuns), drawWrite(random, testRuns)) }
	for range 2000 {
		a, b, c := drawState(), drawState(), drawState()
		require.Equal(t, mergeAll(a, b, c), mergeAll(a, mergeAll(b, c)), "associativity")
		require.Equal(t, mergeAll(a, b, c), mergeAll(a, b, c, b, c), "a repeated replay")
		first, second := drawWrite(random, testRuns[2:3]), drawWrite(random, testRuns[3:])
		require.Equal(t, mergeAll(a, first, second), mergeAll(a, second, first), "the order of arrival")

		var merger Merger
		merger.Reset(series.AllTime, 1+random.IntN(60))
		for _, write := range []Points{a, b, c} {
			merger.Add(write)
		}
		actual := mergeAll(merger.Finish())
		require.NotEmpty(t, actual.Times)
		require.Equal(t, mergeAll(mergeAll(a, b, c).Clip(merger.Interval)), actual, "a limited Merger")
	}
}

// exampleBlock is the example of docs/internals/formats/leaf.md. Its bytes must stay decodable.
const exampleBlock = "401326030a000000000000000a000000020100005f020000000000000001000000000000000101000200000000000000000100000000000000020100030d26010100000000000000000a00"

var example = Points{
	Times:  []int64{10, 10, 20, 20, 30},
	Values: []float64{1, 1, 2, 5, 3},
	Runs:   []series.RunID{testRuns[2], testRuns[3], testRuns[2], testRuns[3], testRuns[3]},
}

func TestBlock(t *testing.T) {
	t.Run("stored bytes", func(t *testing.T) {
		require.Equal(t, exampleBlock, hex.EncodeToString(encodeBlock(example)))
		block, err := hex.DecodeString(exampleBlock)
		require.NoError(t, err)
		actual, err := DecodeBlock(block, Points{})
		require.NoError(t, err)
		require.Equal(t, example, actual)
		require.Equal(t, codec.Append(nil, []int64{10, 20, 30}, []float64{1, 2, 3}), GetPreferredBlock(block))
	})
	t.Run("ordinary versions need no new format", func(t *testing.T) {
		points := Points{Times: []int64{1, 2}, Values: []float64{3, 4}, Runs: make([]series.RunID, 2)}
		require.Equal(t, codec.Append(nil, points.Times, points.Values), encodeBlock(points))
	})
	t.Run("values differ by their bits", func(t *testing.T) {
		points := Points{[]int64{1, 1, 2, 2}, []float64{0, math.Copysign(0, -1), math.NaN(), math.NaN()}, slices.Repeat(testRuns[2:4], 2)}
		actual, err := DecodeBlock(encodeBlock(points), Points{})
		require.NoError(t, err)
		require.True(t, math.Signbit(actual.Values[1]))
		require.EqualValues(t, 1, actual.CountConflicts())
	})
}

func FuzzDecodeBlock(f *testing.F) {
	block := encodeBlock(example)
	for index := range block {
		f.Add(block[:index])
		f.Add(slices.Concat(block[:index], []byte{block[index] ^ 3}, block[index+1:]))
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		if points, err := DecodeBlock(block, Points{}); err == nil {
			require.NotEmpty(t, points.Times)
			require.LessOrEqual(t, len(points.Times), max(MaxBlockVersions, len(block)/minRunBytes))
		}
	})
}
