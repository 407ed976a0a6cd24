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
		require.Equal(t, expected, rules.ComputeCutoffs(series.Named(name), now), name)
	}
	require.Equal(t, tree.NewCutoffs(int64(900*day)), rules[:1].ComputeCutoffs(series.Stream{}, now), "no name could have another rule")
	id := series.IDFromName("a/kept/V")
	require.Equal(t, tree.NewCutoffs(series.MinTime), rules.ComputeCutoffs(series.Stream{ID: id, Name: id.String()}, now), "the ID substitutes for an unknown name")
	require.Equal(t, tree.NewCutoffs(series.MinTime), rules[1:2].ComputeCutoffs(series.Named("b"), now))
}
