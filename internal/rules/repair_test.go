package rules

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

func TestRepairKeepsNoDerivedPointsOfTheFuture(t *testing.T) {
	now, input := time.Unix(1000, 0), series.Named("input")
	for end, expected := range map[int64]int64{1: 1 + int64(maxTolerance), now.Add(time.Hour).UnixNano(): now.UnixNano(), series.EndOfTime: now.UnixNano()} {
		lost := listLostEnds([]client.Damage{{Stream: input, Interval: series.Interval{End: end}}}, now)
		require.Equal(t, expected, lost.byStream[input.ID], "end=%d", end)
	}
}
