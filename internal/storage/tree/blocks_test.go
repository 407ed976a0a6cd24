package tree

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/codec"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

func checkBlocks(r *testRange, reader *treeread.Reader, interval series.Interval, expected series.Points) {
	var actual series.Points
	addPoints := func(points series.Points) error {
		treeread.AppendPoints(&actual, points)
		return nil
	}
	require.NoError(r, reader.RawBlocks(r.Context(), interval, true, addPoints, func(part treeread.BlockPart) error {
		times, values, err := codec.Decode(part.Block, nil, nil)
		require.NoError(r, err)
		require.Len(r, times, part.BlockCount)
		require.Equal(r, times[part.SkipCount], part.First)
		treeread.AppendPoints(&actual, series.Points{Times: times, Values: values}.Slice(part.SkipCount, part.SkipCount+part.Count))
		return nil
	}))
	hasEqualBits := func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }
	if !slices.Equal(actual.Times, expected.Times) || !slices.EqualFunc(actual.Values, expected.Values, hasEqualBits) {
		r.Fatalf("RawBlocks(%v) has %d points that differ from the %d expected ones", interval, len(actual.Times), len(expected.Times))
	}
}

// checkTimeDigests returns the number of unknown digests.
func checkTimeDigests(r *testRange, reader *treeread.Reader, interval series.Interval, width int64, expected series.Points) (unknownCount int) {
	times := expected.Times
	require.NoError(r, reader.TimeDigests(r.Context(), interval, width, math.MaxInt32, func(window summary.WindowDigest) error {
		if window.Digest == 0 {
			unknownCount++
		} else if digest := summary.ComputeTimeDigest(times[:window.Count]); window.Digest != digest {
			r.Fatalf("TimeDigests(%v, %d) has %+v, expected the digest %d", interval, width, window, digest)
		}
		times = times[window.Count:]
		return nil
	}))
	require.Empty(r, times)
	return unknownCount
}

func TestTimeDigests(t *testing.T) {
	for _, writesIndex := range []bool{false, true} {
		r, id := newTestRange(t, defaultShape), series.IDFromName("a")
		r.writesIndex = writesIndex
		points := series.Points{Values: make([]float64, 100_000)}
		for frame := range int64(len(points.Values)) {
			points.Times = append(points.Times, frame*1e9/120)
		}
		r.write(id, points)
		r.flush(Maintenance{})
		unknownCount := checkTimeDigests(r, r.openStream(id), series.Interval{End: 1e12}, 3e11, points)
		require.Equal(t, writesIndex, unknownCount == 0, "only a flush of format version 5 stores digests")
	}
}
