package rollup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestCompareWords(t *testing.T) {
	// The samples have the times 0 to 9 and 90 to 99. The words have the multiples of step.
	for name, test := range map[string]struct {
		step                      int64
		flags, laterFlags         []int64
		withoutDigest, withDigest WordAgreement
	}{
		"slow words flag a dropout":      {10, []int64{20, 30}, []int64{20, 30}, WordsMayDiffer, WordsAgree},
		"more slow words than samples":   {2, []int64{20, 22}, []int64{20, 22}, WordsAgree, WordsAgree},
		"a flag is added":                {10, nil, []int64{90}, WordsMayDiffer, WordsDiffer},
		"a flag moves":                   {1, []int64{1}, []int64{2}, WordsAgree, WordsDiffer},
		"a good word replaces a flag":    {1, []int64{1, 2}, []int64{2}, WordsDiffer, WordsDiffer},
		"a flag on a sample is the same": {10, []int64{90}, []int64{90}, WordsAgree, WordsAgree},
	} {
		for addsDigests, expected := range map[bool]WordAgreement{false: test.withoutDigest, true: test.withDigest} {
			var built []Rollup
			builder := &Builder{Width: 100, Flags: &Flags{Span: series.AllTime}, AddsFlagDigests: addsDigests,
				Emit: func(next *Rollup) { built = append(built, *next) }, FindStored: func(series.Interval) (_ *Rollup, _ error) { return }}
			for _, time := range test.flags {
				builder.Flags.AddTime(time)
			}
			for index := range int64(20) {
				require.NoError(t, builder.AddPoints(series.Points{Times: []int64{index + index/10*80}, Values: []float64{1}}))
			}
			builder.Finish()
			stored, err := Decode(Encode(built), nil)
			require.NoError(t, err)
			require.Equal(t, built, stored)
			digest := EmptyFlagDigest
			for _, time := range test.laterFlags {
				digest = digest.WithTime(time)
			}
			actual := stored[0].CompareWords(uint64(100/test.step), uint64(len(test.laterFlags)), digest)
			require.Equal(t, expected, actual, "%s, addsDigests=%t", name, addsDigests)
		}
	}
}

func TestBackfillOfAnOutageGetsItsOwnRollup(t *testing.T) {
	var stored []Rollup
	template := Builder{Width: int64(time.Minute), Emit: func(next *Rollup) { stored = append(stored, *next) }}
	template.FindStored = func(interval series.Interval) (found *Rollup, _ error) {
		for _, kept := range stored {
			if kept.Last >= interval.Start && kept.First < interval.End && (found == nil || kept.First < found.First) {
				found = &kept
			}
		}
		return found, nil
	}
	// expireSeconds adds 10 points for each of seconds.
	expireSeconds := func(seconds ...int64) []series.Interval {
		builder := template
		var points series.Points
		for index := range int64(10 * len(seconds)) {
			points.Times, points.Values = append(points.Times, seconds[index/10]*1e9+index%10*1e8), append(points.Values, 1)
		}
		for _, part := range []series.Points{points.Slice(0, 20), points.Slice(20, len(points.Times))} {
			require.NoError(t, builder.AddPoints(part))
		}
		builder.Finish()
		return builder.Expired
	}
	require.Len(t, expireSeconds(0, 1, 20, 21, 40, 41), 1)
	require.Len(t, stored, 3)
	require.Equal(t, []series.Interval{{Start: 10e9, End: 30.9e9 + 1}}, expireSeconds(10, 11, 20, 21, 30), "the second rollup is repeated")
	require.Equal(t, []uint64{20, 10}, []uint64{stored[3].Count, stored[4].Count})
	require.Len(t, stored, 5)
}
