package rollup

import (
	"testing"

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
