package rollup

import (
	"encoding/hex"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/series"
)

// fixtureBlock is the block of buildFixture at format version 5.
const fixtureBlock = "01f6ffffffffffff7f15260300000000000000800f00080012010000a77003132603000000000000008001000000060100006f132603000000000000008001000000020100007f0000000000132603000000000000008001000000040100001b152603000000000000008001000000100100008780011820030000000000000080010000808080808080c0f6800100172003000000000000008001000080808080808080f07f00132603000000000000008001000000020100007f1226020000000000000080010000040200001b1226020000000000000080010000020100001b00000000001226020000000000000080010000020100001b"

func buildFixture(t *testing.T) (rollups []Rollup) {
	flags := &Flags{Span: series.AllTime}
	for _, time := range []int64{-9, 21, 22} {
		flags.AddTime(time)
	}
	builder := &Builder{Width: 10, FullTurn: angle.DegreesPerTurn, Flags: flags, Emit: func(next *Rollup) { rollups = append(rollups, *next) },
		FindStored: func(series.Interval) (_ *Rollup, _ error) { return }}
	require.NoError(t, builder.AddPoints(series.Points{Times: []int64{-10, -9, -1, 5, 21, 22}, Values: []float64{0, 0, math.NaN(), 0, math.Inf(1), 0}}))
	builder.Finish()
	return rollups
}

func TestBlockWithConflicts(t *testing.T) {
	expected := buildFixture(t)
	expected[0].Conflicts = 2
	block := Encode(expected)
	require.Equal(t, len(block), MeasureBlock(append(block, 1, 2)))
	actual, err := Decode(block, nil)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestBlock(t *testing.T) {
	expected := buildFixture(t)
	require.Equal(t, []uint64{3, 2, 1, 1, 2, 0}, []uint64{expected[0].Count, expected[0].Unflagged.Count,
		expected[1].Count, expected[1].Unflagged.Count, expected[2].Count, expected[2].Unflagged.Count})
	block := Encode(expected)
	require.Equal(t, fixtureBlock, hex.EncodeToString(block))
	actual, err := Decode(block, nil)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for length := range block {
		_, err := Decode(block[:length], nil)
		require.True(t, series.HasCode(err, series.CodeDataLoss), "a prefix of %d bytes gives %v", length, err)
		block[length] ^= 0xff
		require.NotPanics(t, func() { _, _ = Decode(block, nil) })
		block[length] ^= 0xff
	}
}
