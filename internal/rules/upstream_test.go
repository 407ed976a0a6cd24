package rules

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestLiveJobCoversOnlyWhatWasDeferredBeforeItsStart(t *testing.T) {
	interval := series.Interval{Start: 10, End: 20}
	progress := &derivedProgress{changed: intervalSet{interval}, deferred: intervalSet{interval}, failed: intervalSet{interval}}
	require.True(t, progress.startLiveJob())
	require.Empty(t, progress.deferred)
	require.Empty(t, progress.failed)
}

func TestAlarmWaitsForTheBacklogOfItsInputAndThenQueriesIt(t *testing.T) {
	now, id := time.Now(), series.IDFromName("derived")
	getTime := func(ageSeconds int) int64 { return now.Add(-time.Duration(ageSeconds) * time.Second).UnixNano() }
	backlog, live := series.Interval{Start: getTime(100), End: getTime(50)}, series.Interval{Start: getTime(1), End: getTime(0)}
	upstream := &derivedRunner{outputIndexes: map[series.StreamID]int{id: 0}, progress: []derivedProgress{{outputEnd: backlog.Start - int64(time.Second)}}}
	progress := &alarmProgress{state: alarmState{SampleTime: backlog.Start - 1}, changed: intervalSet{live}}
	takeInterval := func() (series.Interval, bool) {
		return progress.takeInterval(now, progress.followUpstream(upstream.describeOutputs([]series.StreamID{id}, progress.getRelevantStart(now))))
	}
	_, exists := takeInterval()
	require.False(t, exists, "the backlog is not yet known")
	upstream.progress[0].backlog, upstream.progress[0].outputEnd = intervalSet{backlog}, live.End
	_, exists = takeInterval()
	require.False(t, exists)

	upstream.progress[0].backlog, upstream.progress[0].reordering = nil, reordering{1, backlog.End}
	taken, _ := takeInterval()
	require.Equal(t, backlog.Start, taken.Start)
}

func TestBacklogOfTheWholeHistoryBeginsWithWhatAlarmsWaitFor(t *testing.T) {
	now := time.Now()
	backlog := intervalSet{{Start: 0, End: now.UnixNano()}}
	for _, expectedStart := range []int64{now.Add(-maxJobSpan).UnixNano(), now.Add(-maxClockOffset).UnixNano(), 0} {
		taken := selectUrgentPart(backlog[0], now)
		require.Equal(t, series.Interval{Start: expectedStart, End: backlog[0].End}, taken)
		backlog.remove(taken)
	}
}
