package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

func TestCutoffs(t *testing.T) {
	const day = 24 * time.Hour
	now := int64(1000*day + 90*time.Minute)
	rules := Rules{{RawAge: 100 * day}, {Prefix: "a/", RawAge: 10 * day, StatisticsWidth: time.Second, StatisticsAge: 500 * day}, {Prefix: "a/kept"}}
	for name, expected := range map[string]tree.Cutoffs{
		"b":        tree.NewCutoffs(int64(900 * day)),
		"a/V":      {PointsBefore: int64(990*day + time.Hour), StatisticsBefore: int64(500 * day), Width: int64(time.Second)},
		"a/status": tree.NewCutoffs(int64(500 * day)),
		"a/kept/V": tree.NewCutoffs(series.MinTime),
		"":         tree.NewCutoffs(series.MinTime),
	} {
		require.Equal(t, expected, rules.ComputeCutoffs(series.Named(name), nil, now), name)
	}
	require.Equal(t, tree.NewCutoffs(int64(900*day)), rules[:1].ComputeCutoffs(series.Stream{}, nil, now), "no name could have another rule")
	id := series.IDFromName("a/kept/V")
	require.Equal(t, tree.NewCutoffs(series.MinTime), rules.ComputeCutoffs(series.Stream{ID: id, Name: id.String()}, nil, now), "the ID substitutes for an unknown name")
	require.Equal(t, tree.NewCutoffs(series.MinTime), rules[1:2].ComputeCutoffs(series.Named("b"), nil, now))
}

func TestPrefixDeletesOnlyUpToASeparator(t *testing.T) {
	const day = 24 * time.Hour
	rules := Rules{
		{Prefix: "a", RawAge: day},
		{Prefix: "b/", RawAge: 30 * day},
		{Prefix: "b/forever"},
		{Prefix: "b/long", RawAge: 90 * day},
		{Prefix: "b/short", RawAge: day},
		{Prefix: "b/summarized", RawAge: day, StatisticsWidth: time.Second, StatisticsAge: 365 * day},
		{Prefix: "c:", RawAge: day},
	}
	for name, expected := range map[string]series.RetentionRule{
		"a": rules[0], "a/V": rules[0], "a::V": rules[0], "a@5f0c3a9e-71b2-4604-8000-000000000001": rules[0], "b/short/V": rules[4], "b/summarized/V": rules[5],
		"a0/V": {}, "a.magnitude": {}, "c::V": {},
		"b/short0/V":      rules[1],
		"b/long0/V":       {Prefix: "b/", RawAge: 90 * day},
		"b/forever0/V":    {Prefix: "b/"},
		"b/summarized0/V": {Prefix: "b/", RawAge: 30 * day, StatisticsWidth: time.Second, StatisticsAge: 365 * day},
	} {
		require.Equal(t, expected, rules.FindRule(series.Named(name)), name)
	}
	id := series.StreamID{0xaa}
	require.Zero(t, rules[:1].FindRule(series.Stream{ID: id, Name: id.String()}), "the ID of a stream without a name starts with the prefix")
	now := int64(1000*day + time.Hour)
	require.Contains(t, rules.listSummarizedCutoffs(now), rules.ComputeCutoffs(series.Named("b/summarized0/V"), nil, now).PointsBefore)
}

func TestPartialPrefixKeepsTheWindowsOfBothRules(t *testing.T) {
	for _, widths := range []struct{ general, specific, expected time.Duration }{
		{time.Second, time.Minute, time.Second}, {time.Minute, time.Second, time.Second}, {time.Minute, 45 * time.Second, 15 * time.Second},
	} {
		rules := Rules{{Prefix: "dist/", RawAge: time.Hour, StatisticsWidth: widths.general}, {Prefix: "dist/sub7", RawAge: time.Hour, StatisticsWidth: widths.specific}}
		require.Equal(t, widths.expected, rules.FindRule(series.Named("dist/sub70/V")).StatisticsWidth)
		require.Equal(t, widths.specific, rules.FindRule(series.Named("dist/sub7/V")).StatisticsWidth)
	}
}
