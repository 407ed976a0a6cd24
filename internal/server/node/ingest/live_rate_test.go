package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// makeLiveFrames returns two mutations of sizeBytes for each period of timestamps in [start, end).
func makeLiveFrames(start, end, period time.Duration, sizeBytes int64) (mutations []pendingMutation) {
	for last := start; last < end; last += period {
		frames := pendingMutation{liveTime: int64(time.Hour + last), liveSpan: period, sizeBytes: sizeBytes}
		mutations = append(mutations, frames, frames)
	}
	return mutations
}

func TestLiveRateFollowsTheTimestampsFromTheFirstRequest(t *testing.T) {
	const period = 50 * time.Millisecond
	var meter liveRateMeter
	meter.recordMutations(makeLiveFrames(0, 3*period, period, 1000))
	require.InEpsilon(t, 40_000, meter.getBytesPerSecond(), 0.01)
	meter.recordMutations(makeLiveFrames(3*period, 30*time.Second, period, 1000))
	require.InEpsilon(t, 40_000, meter.getBytesPerSecond(), 0.01, "a backlog arrives at once")
	meter.recordMutations(makeLiveFrames(30*time.Second, 34*time.Second, period, 100))
	require.InEpsilon(t, 4000, meter.getBytesPerSecond(), 0.25)
}

func TestHistoryHasNoLiveRate(t *testing.T) {
	var meter liveRateMeter
	for index := range int64(1000) {
		meter.recordMutations([]pendingMutation{
			{sizeBytes: 1 << 20},
			{sizeBytes: 1 << 20, liveTime: int64(time.Hour) + index*int64(time.Millisecond), liveSpan: time.Hour},
			{sizeBytes: 1 << 20, liveTime: int64(time.Hour)},
		})
	}
	require.Zero(t, meter.getBytesPerSecond())
}

func TestBurstOfDenseTimestampsHasNoLiveRate(t *testing.T) {
	var meter liveRateMeter
	meter.recordMutations(makeLiveFrames(0, time.Millisecond, 8*time.Microsecond, 64<<10))
	require.Zero(t, meter.getBytesPerSecond())
}
