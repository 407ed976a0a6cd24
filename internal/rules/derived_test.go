package rules

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

func TestLiveJobCoversOnlyWhatWasDeferredBeforeItsStart(t *testing.T) {
	interval := series.Interval{Start: 10, End: 20}
	progress := &derivedProgress{changed: intervalSet{interval}, deferred: intervalSet{interval}}
	require.True(t, progress.startLiveJob())
	require.Empty(t, progress.deferred)
}

func TestLiveJobNeedsNoRequestForLateSamplesWithoutWords(t *testing.T) {
	input, status, output := series.Named("pmu/V"), series.Named("pmu/status"), series.Named("derived")
	planned := &instance{
		rule: &Rule{}, output: output, quantity: quantity.FromStream(input), inputIDs: []series.StreamID{input.ID},
		statusIDs: []series.StreamID{status.ID}, readIDs: []series.StreamID{input.ID, status.ID, output.ID},
	}
	compute := func(isLive bool) (found difference, withheld series.Interval) {
		// Only the sample at time 11 has a word, and only that at 12 has a stored result.
		found.actual = series.Points{Times: []int64{12}, Values: []float64{5}}
		current := job{instance: planned, interval: series.Interval{Start: 10, End: 20}, isLive: isLive, points: []series.Points{
			{Times: []int64{11, 12, 13}, Values: []float64{1, 2, 3}}, {Times: []int64{11}, Values: []float64{0}}, found.actual,
		}}
		withheld = (&derivedRunner{}).computeExpected(t.Context(), &current, &found)
		return found, withheld
	}
	found, withheld := compute(true)
	require.Empty(t, found.unconfirmedTimes)
	require.Equal(t, []int64{11, 12}, found.expected.Times)
	require.Equal(t, series.Interval{Start: 13, End: 14}, withheld)

	found, withheld = compute(false)
	require.Equal(t, []int64{13}, found.unconfirmedTimes)
	require.Equal(t, []int64{11, 12, 13}, found.expected.Times)
	require.Less(t, withheld.End, withheld.Start)
}
